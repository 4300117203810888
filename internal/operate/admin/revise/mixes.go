package revise

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
)

// Once a dub's file is corrected, the numbers of its mixes mean nothing: French may have gained a 5.1, or Spanish may
// have come between French and German. So an old mix has an heir among the new ones only where the file leaves no
// choice. The heir takes over its labels, or its removal. Any other new mix stays out if it may be a removed one.

// How much a new mix's tag says that it is an old one.
const (
	unlike   = iota
	related  // as pt and pt-BR
	namesake // the same language
	twin     // and the same role
)

func likeness(old, now mix) int {
	isSame := now.Language == old.Language || now.Language == old.Shown
	switch {
	case now.Language == "":
		return unlike
	case isSame && now.Role == old.Role:
		return twin
	case isSame:
		return namesake
	case areRelated(now.Language, old.Language), areRelated(now.Language, old.Shown):
		return related
	}
	return unlike
}

func areRelated(a, b string) bool {
	a, _, _ = strings.Cut(a, "-")
	b, _, _ = strings.Cut(b, "-")
	return a != "" && a == b
}

// contradicts reports whether two deliveries give one place different languages. Either may be wrong.
func contradicts(old, now mix) bool {
	return old.Language != "" && now.Language != "" && likeness(old, now) == unlike
}

// succession compares the mixes of two deliveries.
type succession struct {
	old   layout
	now   []mix
	heirs []int // each old mix's place among the new ones, or -1
}

func successionOf(old, now layout) succession {
	s := succession{old, now.Mixes, slices.Repeat([]int{-1}, len(old.Mixes))}
	if old.isSameFile(now) || s.keepTheirPlaces() {
		for i := range s.heirs {
			s.heirs[i] = i
		}
		return s
	}
	for least := twin; least > unlike; least-- {
		for i := range old.Mixes {
			_, alike := s.unpaired(func(was, is int) bool { return was == i && s.likeness(was, is) >= least })
			s.pair(s.unpaired(func(was, is int) bool { return slices.Contains(alike, is) && s.likeness(was, is) >= least }))
		}
	}
	was, is := s.unpaired(func(int, int) bool { return true })
	if !slices.ContainsFunc(is, func(j int) bool { return s.now[j].Language != "" }) {
		s.pair(was, is)
	}
	return s
}

func (s succession) likeness(was, is int) int { return likeness(s.old.Mixes[was], s.now[is]) }

// keepTheirPlaces reports whether the mixes are as many as before, and no tag says that one has moved.
func (s succession) keepTheirPlaces() bool {
	if len(s.old.Mixes) != len(s.now) {
		return false
	}
	for i := range s.now {
		for j := range s.now {
			if s.likeness(i, j) > max(s.likeness(i, i), s.likeness(j, j)) {
				return false
			}
		}
	}
	return true
}

// unpaired gives the old mixes with no heir and the new ones that are nobody's, as far as they match each other.
func (s succession) unpaired(match func(was, is int) bool) (old, now []int) {
	for i, heir := range s.heirs {
		for j := range s.now {
			if heir < 0 && !slices.Contains(s.heirs, j) && match(i, j) {
				old, now = append(old, i), append(now, j)
			}
		}
	}
	slices.Sort(now)
	return slices.Compact(old), slices.Compact(now)
}

// pair lets mixes that are alike keep their order, if they are as many as before.
func (s succession) pair(old, now []int) {
	if len(old) != len(now) {
		return
	}
	for n, i := range old {
		s.heirs[i] = now[n]
	}
}

// mayBeRemoved reports whether a new mix may be a removed one, though it is not its heir. To be the heir of a mix
// that was in doubt says nothing either way.
func (s succession) mayBeRemoved(j int) bool {
	m, from := s.now[j], slices.Index(s.heirs, j)
	wasWanted := from >= 0 && !s.old.Mixes[from].isOut()
	for i, old := range slices.Concat(s.old.Mixes, s.old.Gone) {
		var mayBeIt bool
		switch {
		case !old.Removed:
		case wasWanted:
			isMoreLike := likeness(old, m) > s.likeness(from, j)
			isUntold := old.Language == "" && contradicts(s.old.Mixes[from], m)
			mayBeIt = isMoreLike || isUntold
		default:
			hasHeir := i < len(s.heirs) && s.heirs[i] >= 0
			isFound := hasHeir || s.hasNamesakeOut(old) // otherwise it may have been given any tag
			mayBeIt = !isFound || m.Language == "" || likeness(old, m) > unlike
		}
		if mayBeIt {
			return true
		}
	}
	return false
}

// hasNamesakeOut reports whether a removed mix is like a new one that no wanted mix accounts for.
func (s succession) hasNamesakeOut(removed mix) bool {
	for j, m := range s.now {
		from := slices.Index(s.heirs, j)
		isWanted := from >= 0 && !s.old.Mixes[from].isOut()
		if !isWanted && likeness(removed, m) > unlike {
			return true
		}
	}
	return false
}

// takerOfLabels gives the new mix that gets an old one's labels, or -1. With no heir, that is the first in its
// language, unless another old mix has a claim to it.
func (s succession) takerOfLabels(i int) int {
	old, heir := s.old.Mixes[i], s.heirs[i]
	if heir >= 0 && !contradicts(old, s.now[heir]) {
		return heir
	}
	_, alike := s.unpaired(func(was, is int) bool { return was == i && areRelated(old.Shown, s.now[is].Language) })
	rivals, _ := s.unpaired(func(was, is int) bool { return slices.Contains(alike, is) && s.likeness(was, is) > unlike })
	if len(rivals) != 1 {
		return -1
	}
	return slices.MaxFunc(alike, func(a, b int) int { return s.likeness(i, a) - s.likeness(i, b) })
}

// next gives the new file's layout.
func (s succession) next(now layout) layout {
	if s.old.isSameFile(now) {
		return s.old
	}
	d := layout{Digest: now.Digest, Mixes: slices.Clone(s.now), Gone: s.old.Gone}
	for j := range d.Mixes {
		m := &d.Mixes[j]
		if from := slices.Index(s.heirs, j); from >= 0 {
			old := s.old.Mixes[from]
			m.Removed, m.NoSurround, m.NoPassed = old.Removed, old.NoSurround, old.NoPassed
		} else {
			for _, gone := range s.old.Gone {
				if likeness(gone, *m) > unlike {
					m.loseAs(gone)
				}
			}
		}
		if !m.Removed {
			m.Doubted = s.mayBeRemoved(j)
		}
	}
	for i, old := range s.old.Mixes {
		isLost := func(language string) bool { return language != "" && language != s.now[s.heirs[i]].Language }
		isNameless := old.Language == "" && old.Shown == "" // so its heir is only a guess
		isGone := s.heirs[i] < 0 || isNameless || isLost(old.Language) || isLost(old.Shown)
		if old.Removed && isGone {
			d = d.withGone(old)
		} else if s.heirs[i] < 0 {
			d = d.withGoneInPart(old)
		}
	}
	return d
}

// correction is what becomes of a dub's tracks once its file has been read anew.
type correction struct {
	heirs map[media.Rendition]media.Rendition // from each listed old track to the first track that takes its labels
	out   []media.Rendition                   // the new tracks that count as removed
	next  layout
	notes []string
}

// correct compares a dub's file, which is given by any of its tracks, with the layout that was there before.
func (l *list) correct(dub entry, old layout) correction {
	now := layout{Digest: dub.file.Source.Digest, Mixes: l.mixesOf(dub)}
	s, name := successionOf(old, now), fileName(&dub.file.Source)
	c := correction{heirs: map[media.Rendition]media.Rendition{}, next: s.next(now)}
	for j, m := range c.next.Mixes {
		for _, e := range now.Mixes[j].listed {
			if l.lacks(m, e) {
				c.out = append(c.out, e.Rendition)
			}
		}
		from := slices.Index(s.heirs, j)
		isRetagged := from >= 0 && contradicts(old.Mixes[from], m)
		inDoubt := m.Doubted || isRetagged
		if inDoubt && m.isOut() {
			c.notes = append(c.notes, fmt.Sprintf("Mix %d (%s) of %q is left out, since it may be one that you removed. "+
				`If it is another, add a file that has only that mix, with "wick catalog track add".`,
				j+1, cmp.Or(m.Language, "no language"), name))
		}
	}
	for i, m := range old.Mixes {
		j := s.takerOfLabels(i)
		isTaken := j >= 0 && !c.next.Mixes[j].isOut() && len(now.Mixes[j].listed) > 0
		for _, e := range m.listed {
			if isTaken {
				c.heirs[e.Rendition] = now.Mixes[j].listed[0].Rendition
			} else if e.Labelled && !l.isSurround(e) {
				c.notes = append(c.notes, fmt.Sprintf("The labels that were set on %s (%q) are not kept, since nothing tells which mix of %q it is now. Set them again.",
					e.Rendition, e.Name, name))
			}
		}
	}
	if !c.next.hasWantedMix() {
		c.next = old // so that a better delivery can still be told apart
	}
	return c
}

// lacks reports whether one of a mix's tracks is to stay out.
func (l *list) lacks(m mix, e entry) bool {
	switch {
	case m.isOut():
		return true
	case l.isPassed(e):
		return m.NoPassed
	}
	return l.isSurround(e) && m.NoSurround
}

// noteCorrection tells later imports what stays out of a dub's file. Its tracks' own items serve if it is renamed.
func (l *list) noteCorrection(dub entry, c correction) {
	for _, r := range c.out {
		l.noteRemoved(l.tracks[l.find(r)])
	}
	l.base.Unwanted = withLayout(l.base.Unwanted, l.companion(dub).file(), c.next)
}

// isPassed reports whether a dub's track is AC-3 that is passed through.
func (l *list) isPassed(e entry) bool {
	return l.recipeOf(e).AudioTracks[e.InRecipe().Number()].Dolby != nil
}

// otherDubAt gives a track of the dub that lies where a track's own file does, if it has other content.
func (l *list) otherDubAt(own *list, e entry) (other entry, found bool) {
	if !e.isDub() {
		return entry{}, false
	}
	place := own.companion(e).file()
	if slices.ContainsFunc(l.dubsAt(place), func(listed entry) bool { return sameDigest(&listed.file.Source, &e.file.Source) }) {
		return entry{}, false
	}
	return l.lastDubAt(place)
}
