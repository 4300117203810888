package revise

import (
	"bytes"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
)

// A dub's file may hold several mixes, such as French and German. Once it is corrected, their numbers mean nothing:
// French may have gained a 5.1, or Spanish may have come between the two. So each old mix has an heir among the new
// ones, which is found by what the file says of them. The heir takes over its labels, or its removal.

// mix is a stereo track of a file, and any 5.1 of the same sound.
type mix struct {
	tracks   []entry // as the recipe has them, whether they are listed or not
	listed   []entry
	language string // as the file gave it, or empty if that is not known
	role     media.Role
}

// shown is the language that viewers are told, which may be an operator's.
func (m mix) shown() string {
	if len(m.listed) == 0 {
		return ""
	}
	return m.listed[0].Language
}

func (m mix) lacks(e entry) bool {
	return !slices.ContainsFunc(m.listed, func(listed entry) bool { return listed.InRecipe() == e.InRecipe() })
}

// mixesOf gives those of a dub's file.
func (l *list) mixesOf(dub entry) (mixes []mix) {
	r := l.recipeOf(dub)
	if r == nil {
		return nil
	}
	for n, audio := range r.AudioTracks {
		if n == 0 || !audio.Surround {
			mixes = append(mixes, mix{language: audio.Language, role: audio.Role})
		}
		m := &mixes[len(mixes)-1]
		m.tracks = append(m.tracks, entry{Track: media.Track{Rendition: media.Audio.Track(n)}, file: dub.file})
		at := slices.IndexFunc(l.tracks, func(e entry) bool { return e.file == dub.file && e.InRecipe() == media.Audio.Track(n) })
		if at < 0 {
			continue
		}
		e := l.tracks[at]
		m.listed = append(m.listed, e)
		if m.language == "" && !e.Labelled {
			m.language, m.role = e.Language, e.Role
		}
	}
	return mixes
}

// likenesses tell an old mix's heir, with the surest first. Mixes that are alike keep their order.
var likenesses = []func(old, now mix) bool{
	func(old, now mix) bool {
		return now.language != "" && now.language == old.language && now.role == old.role
	},
	func(old, now mix) bool { return now.language != "" && now.language == old.language },
	func(old, now mix) bool { return now.language != "" && now.language == old.shown() },
	func(old, now mix) bool { return now.language == "" && old.language == "" },
}

// heirsOf gives each old mix's place among the new ones, or -1.
func heirsOf(old, now []mix) []int {
	heirs := slices.Repeat([]int{-1}, len(old))
	if keepTheirPlaces(old, now) {
		for i := range heirs {
			heirs[i] = i
		}
		return heirs
	}
	for _, isLike := range likenesses {
		for i := range old {
			for j := range now {
				if heirs[i] < 0 && !slices.Contains(heirs, j) && isLike(old[i], now[j]) {
					heirs[i] = j
				}
			}
		}
	}
	return heirs
}

// keepTheirPlaces reports whether the mixes are as many as before, and nothing says that any is another.
func keepTheirPlaces(old, now []mix) bool {
	if len(old) == 1 && len(now) == 1 {
		return true
	}
	return slices.EqualFunc(old, now, func(was, is mix) bool {
		switch {
		case is.language == "":
			return true
		case was.language != "":
			return was.language == is.language && was.role == is.role
		}
		liesElsewhere := slices.ContainsFunc(now, func(other mix) bool { return other.language == was.shown() })
		return is.language == was.shown() || !liesElsewhere
	})
}

// correction is what becomes of a dub's tracks once its file has been read anew.
type correction struct {
	heirs    map[media.Rendition]media.Rendition // from each listed old track to the first track of its mix's heir
	out      []media.Rendition                   // the new tracks that count as removed
	unwanted []string                            // items that say so to later imports
}

// goneMix begins the part of an item of media.Plan.Unwanted that names a removed mix which its file no longer has.
// Its language follows, if that is known.
const goneMix = "#language "

// correct compares an old dub's file with the one that another list has in its place. Each is given by any of its tracks.
func (l *list) correct(oldDub entry, found *list, dub entry) correction {
	c := correction{heirs: map[media.Rendition]media.Rendition{}}
	old, now := l.mixesOf(oldDub), found.mixesOf(dub)
	heirs, gone := heirsOf(old, now), found.companion(dub).file()+goneMix
	for i, m := range old {
		if heirs[i] < 0 && len(m.listed) == 0 {
			c.unwanted = append(c.unwanted, gone+m.language+beforeContent)
		}
	}
	removals := slices.Concat(l.base.Unwanted, c.unwanted)
	for j, m := range now {
		i := slices.Index(heirs, j)
		for _, e := range m.listed {
			var isOut bool
			if i < 0 {
				isOut = mayBeGone(m, gone, removals)
			} else {
				isOut = l.hasRemoved(old[i], found.isSurround(e), found.isPassed(e))
			}
			if isOut {
				c.out, c.unwanted = append(c.out, e.Rendition), append(c.unwanted, found.companion(e).asUnwanted())
			}
		}
		if i >= 0 && len(m.listed) > 0 {
			for _, e := range old[i].listed {
				c.heirs[e.Rendition] = m.listed[0].Rendition
			}
		}
	}
	return c
}

// mayBeGone reports whether a mix that is nobody's heir may be a removed one. Where nothing tells, it stays out.
func mayBeGone(m mix, gone string, removals []string) bool {
	return slices.ContainsFunc(removals, func(item string) bool {
		language, isOfItsFile := strings.CutPrefix(strings.TrimSuffix(item, beforeContent), gone)
		mayBeIt := language == m.language || language == "" || m.language == ""
		return isOfItsFile && mayBeIt
	})
}

// hasRemoved reports whether a mix has lost all of its tracks, or that of one form.
func (l *list) hasRemoved(m mix, surround, passed bool) bool {
	hasLostIt := func(e entry) bool { return l.isSurround(e) == surround && l.isPassed(e) == passed && m.lacks(e) }
	return len(m.listed) == 0 || slices.ContainsFunc(m.tracks, hasLostIt)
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
	for _, listed := range l.tracks {
		if !listed.isDub() || l.companion(listed).file() != place {
			continue
		}
		if bytes.Equal(listed.file.Source.Digest, e.file.Source.Digest) {
			return entry{}, false
		}
		other, found = listed, true
	}
	return other, found
}
