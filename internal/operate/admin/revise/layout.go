package revise

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
)

// A dub's file may hold several mixes, such as French and German. Its layout says what they are, and which of them an
// operator has removed. A file with a removal has its layout noted in media.Plan.Unwanted, since the removal must
// outlast a delivery that lacks the mix, and a time when the file is missing.

type layout struct {
	Digest []byte
	Mixes  []mix // in the file's order
	Gone   []mix `json:",omitempty"` // mixes of earlier deliveries that were removed, whole or in part, and may return
}

// mix is a stereo track of a file, and any 5.1 of the same sound.
type mix struct {
	Language string     `json:",omitempty"` // as the file gave it, or empty if that is not known
	Role     media.Role `json:",omitempty"`
	Shown    string     `json:",omitempty"` // the language that viewers were told, which may be an operator's

	Removed    bool `json:",omitempty"`
	Doubted    bool `json:",omitempty"` // it is left out since it may be a removed one
	NoSurround bool `json:",omitempty"` // its 5.1 was removed
	NoPassed   bool `json:",omitempty"` // its AC-3 was removed

	listed []entry
}

func (m mix) isOut() bool { return m.Removed || m.Doubted }

func (d layout) hasWantedMix() bool {
	return slices.ContainsFunc(d.Mixes, func(m mix) bool { return !m.isOut() })
}

// withGone adds a removed mix that the file may no longer have.
func (d layout) withGone(m mix) layout {
	isIt := func(gone mix) bool { return gone.Removed && gone.Language == m.Language && gone.Shown == m.Shown }
	if !slices.ContainsFunc(d.Gone, isIt) {
		d.Gone = append(slices.Clip(d.Gone), mix{Language: m.Language, Role: m.Role, Shown: m.Shown, Removed: true})
	}
	return d
}

// withGoneInPart adds a wanted mix that the file no longer has, if its 5.1 or AC-3 was removed.
func (d layout) withGoneInPart(m mix) layout {
	isIt := func(gone mix) bool {
		return gone.Language == m.Language && gone.Shown == m.Shown && gone.NoSurround == m.NoSurround && gone.NoPassed == m.NoPassed
	}
	hasLoss := m.NoSurround || m.NoPassed
	if hasLoss && !slices.ContainsFunc(d.Gone, isIt) {
		d.Gone = append(slices.Clip(d.Gone), mix{Language: m.Language, Role: m.Role, Shown: m.Shown, NoSurround: m.NoSurround, NoPassed: m.NoPassed})
	}
	return d
}

// loseAs gives a mix the removals of another's 5.1 and AC-3.
func (m *mix) loseAs(other mix) {
	m.NoSurround = m.NoSurround || other.NoSurround
	m.NoPassed = m.NoPassed || other.NoPassed
}

// mixesOf gives those of a dub's file, as its recipe and the list have them.
func (l *list) mixesOf(dub entry) (mixes []mix) {
	r := l.recipeOf(dub)
	if r == nil {
		return nil
	}
	for n, audio := range r.AudioTracks {
		if n == 0 || !audio.Surround {
			mixes = append(mixes, mix{Language: audio.Language, Role: audio.Role, Removed: true})
		}
		m := &mixes[len(mixes)-1]
		at := slices.IndexFunc(l.tracks, func(e entry) bool { return e.file == dub.file && e.InRecipe() == media.Audio.Track(n) })
		switch {
		case at >= 0:
			e := l.tracks[at]
			m.listed, m.Shown, m.Removed = append(m.listed, e), e.Language, false
			if m.Language == "" && !e.Labelled {
				m.Language, m.Role = e.Language, e.Role
			}
		case audio.Dolby != nil:
			m.NoPassed = true
		case audio.Surround:
			m.NoSurround = true
		}
	}
	return mixes
}

// layoutOf gives that of a listed dub's file, with what was noted of it earlier.
func (l *list) layoutOf(dub entry) layout {
	noted, later := notedLayout(l.base.Unwanted, l.listedFrom(dub))
	d := layout{Digest: dub.file.Source.Digest, Mixes: l.mixesOf(dub), Gone: noted.Gone}
	for i, m := range noted.Mixes {
		switch {
		case !d.isSameFile(noted) && m.Removed:
			d = d.withGone(m)
		case d.isSameFile(noted) && d.Mixes[i].Removed:
			m.Removed = !m.Doubted
			d.Mixes[i] = m
		case d.isSameFile(noted): // the recipe can't show the removal of a track that this delivery lacks
			wasAddedAgain := slices.ContainsFunc(d.Mixes[i].listed, func(e entry) bool { return l.lacks(m, e) })
			if !wasAddedAgain {
				d.Mixes[i].loseAs(m)
			}
		}
	}
	if slices.ContainsFunc(later, func(item string) bool { return l.isPastTheEnd(dub, item) }) {
		d = d.withGone(mix{})
	}
	return d
}

// layoutWithout gives a dub's layout once one of its listed tracks is removed, with those of its mix that follow it.
func (l *list) layoutWithout(e entry) layout {
	d := l.layoutOf(e)
	for i := range d.Mixes {
		m := &d.Mixes[i]
		at := slices.IndexFunc(m.listed, func(listed entry) bool { return listed.Rendition == e.Rendition })
		switch {
		case at == 0:
			m.Removed = true
		case at > 0:
			m.NoSurround = m.NoSurround || !l.isPassed(e)
			m.NoPassed = m.NoPassed || slices.ContainsFunc(m.listed[at:], l.isPassed)
		}
	}
	return d
}

// noteRemoval gives Unwanted the layout of a dub's path, once one of its listed tracks is removed.
//
// To remove an earlier delivery's track is the last step of a correction, so it takes nothing from the latest delivery.
func (l *list) noteRemoval(e entry, unwanted []string) []string {
	file, without := l.companion(e).file(), l.layoutWithout(e)
	last, _ := l.lastDubAt(file) // e is listed
	if sameDigest(&last.file.Source, &e.file.Source) {
		return withLayout(unwanted, file, without)
	}
	return withLatestLayout(unwanted, file, l.layoutOf(last).after(without))
}

// after gives a layout the removed mixes of an earlier delivery that have no sure heir in it.
func (d layout) after(earlier layout) layout {
	d.Gone = successionOf(earlier, d).next(d).Gone
	return d
}

func (d layout) isSameFile(other layout) bool {
	return bytes.Equal(d.Digest, other.Digest) && len(d.Mixes) == len(other.Mixes)
}

// isPastTheEnd reports whether an item removes a track of a dub's file by a number that the file no longer has.
// Releases up to cluster version 8 noted nothing but the number.
func (l *list) isPastTheEnd(dub entry, item string) bool {
	r := l.recipeOf(dub)
	part, isOfItsFile := strings.CutPrefix(companionIn(item).path, l.companion(dub).file()+"#")
	if !strings.Contains(item, beforeContent) {
		part, isOfItsFile = strings.CutPrefix(item, fileName(&dub.file.Source)+"#")
	}
	if r == nil || !isOfItsFile || !strings.HasPrefix(part, "audio") {
		return false
	}
	for n := range r.AudioTracks {
		if audioPart(r, n) == part {
			return false
		}
	}
	return true
}

// layoutItem begins the item of media.Plan.Unwanted that has a file's layout. To older releases it names no track.
func layoutItem(file string) string { return file + "#layout" + beforeContent }

// notedLayout has no mixes if none was noted. It takes in the items before it, and later has the others.
func notedLayout(unwanted []string, file string) (_ layout, later []string) {
	for i, item := range unwanted {
		var d layout
		text, isItsLayout := strings.CutPrefix(item, layoutItem(file))
		if isItsLayout && json.Unmarshal([]byte(text), &d) == nil {
			return d, unwanted[i+1:]
		}
	}
	return layout{}, unwanted
}

// lastLayout gives the noted layout of a file that may be listed no more. A later removal, as by an older release,
// may have meant any of its mixes.
func lastLayout(unwanted []string, file string) (_ layout, isNoted bool) {
	d, later := notedLayout(unwanted, file)
	if slices.ContainsFunc(later, func(item string) bool { return companionIn(item).file() == file }) {
		for i := range d.Mixes {
			d.Mixes[i].Removed = true
		}
	}
	return d, len(d.Mixes) > 0
}

// withLayout notes a file's layout in place of any earlier one, if the title has or needs any notes. A wanted file
// needs its layout then, since the notes may name one of its earlier paths or deliveries.
func withLayout(unwanted []string, file string, d layout) []string {
	hasLoss := func(m mix) bool { return m.isOut() || m.NoSurround || m.NoPassed }
	if !slices.ContainsFunc(slices.Concat(d.Mixes, d.Gone), hasLoss) && len(unwanted) == 0 {
		return unwanted
	}
	return withLatestLayout(unwanted, file, d)
}

// withLatestLayout notes it for any title, for the sake of lastDubAt.
func withLatestLayout(unwanted []string, file string, d layout) []string {
	isEarlier := func(item string) bool { return strings.HasPrefix(item, layoutItem(file)) }
	text, _ := json.Marshal(d) // it has only plain values
	return append(slices.DeleteFunc(slices.Clone(unwanted), isEarlier), layoutItem(file)+string(text))
}

// unnotedLayouts gives the layouts that releases up to cluster version 8 did not note, of dubs that were missing from
// the last import. The newest revision that lists such a dub has its layout, unless more was removed from it since.
func unnotedLayouts(revisions []*media.Title, unnoted []string) (items []string) {
	if len(revisions) == 0 || len(revisions[0].Plan.Unwanted) == 0 {
		return nil
	}
	unwanted, seen := slices.Concat(revisions[0].Plan.Unwanted, unnoted), map[string]bool{}
	for i, revision := range revisions {
		l := listOf(revision)
		for _, e := range l.tracks {
			if !e.isDub() {
				continue
			}
			file := l.companion(e).file()
			removals := func(all []string) []string {
				return slices.DeleteFunc(slices.Clone(all), func(item string) bool { return companionIn(item).file() != file })
			}
			_, isNoted := lastLayout(unwanted, file)
			isLast := i > 0 && !seen[file] && !e.isAdded()
			seen[file] = true
			if isLast && !isNoted && len(removals(unwanted)) > 0 && slices.Equal(removals(unwanted), removals(l.base.Unwanted)) {
				items = withLayout(items, file, l.layoutOf(e))
			}
		}
	}
	return items
}
