package revise

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/media"
)

// A dub or a file of subtitles must be known again after it was corrected, which changes its content, and after it
// was renamed, which changes its path. Otherwise a track that an operator removed would come back, and one that was
// added by hand would be listed twice. So its tracks are known by both.

// companion identifies a track that is made from another file than the master. It is zero for any other track.
type companion struct {
	path    string // see source.FromMaster
	content string
}

func (l *list) companion(e entry) companion {
	var location, content string
	switch {
	case l.isSidecar(e):
		location = source.Beside(l.master(), l.recipeOf(e).Subtitles[e.InRecipe().Number()].Sidecar)
	case e.file != nil && e.Rendition.Kind() != media.Video:
		location, content = e.file.Source.Location, fmt.Sprintf("%.12x", sha256.Sum256(e.file.Source.Digest))
	default:
		return companion{}
	}
	part := e.InRecipe().String()
	switch r := l.recipeOf(e); {
	case r == nil:
	case e.Rendition.Kind() == media.Audio:
		part = audioPart(r, e.InRecipe().Number())
	default: // a sidecar has no digest
		subtitles := r.Subtitles[e.InRecipe().Number()]
		part, content = subtitles.Part, fmt.Sprint(subtitles.Sum)
	}
	return companion{source.FromMaster(l.master(), location) + "#" + part, content + "#" + part}
}

// part says which of its file's tracks it is.
func (c companion) part() string {
	_, part, _ := strings.Cut(c.content, "#")
	return part
}

// digest is its content, with no part.
func (c companion) digest() string {
	digest, _, _ := strings.Cut(c.content, "#")
	return digest
}

// file is its path, with no part.
func (c companion) file() string { return strings.TrimSuffix(c.path, "#"+c.part()) }

// audioPart names one of a file's audio tracks. Its number leaves out passed AC-3, which comes and goes with the options.
func audioPart(r *recipe.Recipe, n int) string {
	number := n
	for _, audio := range r.AudioTracks[:n] {
		if audio.Dolby != nil {
			number--
		}
	}
	if r.AudioTracks[n].Dolby != nil {
		return fmt.Sprint("ac3-", number)
	}
	return media.Audio.Track(number).String()
}

// unwanted is the plan's Unwanted, with each track that a listed dub's recipe has and the list lacks. Those are removals
// too, but releases up to cluster version 7 recorded them under numbers that counted passed AC-3.
// It has those dubs' layouts too.
func (l *list) unwanted() []string {
	all := slices.Clone(l.base.Unwanted)
	for _, e := range l.tracks {
		r := l.recipeOf(e)
		if !e.isDub() || e.isAdded() || r == nil {
			continue
		}
		for n := range r.AudioTracks {
			c := l.companion(entry{Track: media.Track{Rendition: media.Audio.Track(n)}, file: e.file})
			if !l.foundAt(c.path) && !slices.Contains(all, c.asUnwanted()) {
				all = append(all, c.asUnwanted())
			}
		}
		all = withLayout(all, l.companion(e).file(), l.layoutOf(e))
	}
	return all
}

// master is empty for a stand-in.
func (l *list) master() string {
	if l.base.Source == nil {
		return ""
	}
	return l.base.Source.Location
}

// beforeContent parts the two halves of an item of media.Plan.Unwanted. No path holds it.
const beforeContent = "\x00"

func (c companion) asUnwanted() string { return c.path + beforeContent + c.content }

// oldUnwanted is how releases up to cluster version 6 recorded the removal of a track.
func (l *list) oldUnwanted(e entry) string {
	if l.isSidecar(e) {
		subtitles := l.recipeOf(e).Subtitles[e.InRecipe().Number()]
		return subtitles.Sidecar + "#" + subtitles.Part
	}
	return fileName(&e.file.Source) + "#" + e.InRecipe().String()
}

// UnnotedRemovals gives items for Unwanted, from a title's revisions with the newest first. Releases up to cluster
// version 6 made no note when an added track was removed, but the revision before the removal still lists it.
func UnnotedRemovals(revisions []*media.Title) (items []string) {
	for i := 1; i < len(revisions); i++ {
		before, after := revisions[i], revisions[i-1]
		isNext := after.ID.Revision() == before.ID.Revision()+1
		if !isNext || len(after.Plan.Files) >= len(before.Plan.Files) || !sameDigest(before.Plan.Source, after.Plan.Source) {
			continue
		}
		was := listOf(before)
		for _, e := range was.tracks {
			if !e.isAdded() || slices.ContainsFunc(after.Plan.Sources(), e.wasAddedFrom) {
				continue
			}
			c := was.companion(e)
			wasCorrected := listOf(after).foundAt(c.path)
			if !wasCorrected && !slices.Contains(revisions[0].Plan.Unwanted, c.asUnwanted()) {
				items = append(items, c.asUnwanted())
			}
		}
	}
	return append(items, unnotedLayouts(revisions, items)...)
}

// foundAt reports whether the list has a track that an import found at a path.
func (l *list) foundAt(path string) bool {
	return slices.ContainsFunc(l.tracks, func(e entry) bool { return !e.isAdded() && l.companion(e).path == path })
}

// Wanted drops from a probe's plan the tracks that an operator has removed from the title, or has added to it.
func Wanted(old *media.Title, probed media.Plan) media.Plan {
	plan, _ := wanted(old, probed)
	return plan
}

// wanted also has notes on the choices that a corrected dub leaves in doubt.
func wanted(old *media.Title, probed media.Plan) (_ media.Plan, notes []string) {
	was, found := listOf(old), listOfPlan(&probed)
	var added []companion
	for _, e := range was.tracks {
		if e.isAdded() && addedStillFit(old, &probed) {
			added = append(added, was.companion(e))
		}
	}
	unwanted := was.unwanted()
	found.base.Unwanted = unwanted
	isCorrectedOut := func(e entry, before layout) bool {
		c := found.correct(e, before)
		found.noteCorrection(e, c)
		for _, note := range c.notes {
			if !slices.Contains(notes, note) {
				notes = append(notes, note)
			}
		}
		return slices.Contains(c.out, e.Rendition)
	}
	var followed []entry
	found.leaveOut(func(e entry) bool {
		own := found.companion(e)
		oldDub, isCorrected := was.otherDubAt(found, e)
		isImported := was.foundAt(own.path)
		if isCorrected {
			isImported = !oldDub.isAdded()
		}
		isItsCopy := func(c companion) bool {
			if e.isDub() { // a mix that the added file does not list was left out of it
				return c.digest() == own.digest()
			}
			return c.content == own.content
		}
		switch {
		case own == companion{}:
			return false
		case !isImported && slices.ContainsFunc(added, isItsCopy):
			return true
		case isCorrected:
			return isCorrectedOut(e, was.layoutOf(oldDub))
		case isImported:
			return false
		case !e.isDub() && slices.ContainsFunc(added, func(c companion) bool { return c.path == own.path }):
			return false // see corrects
		}
		before, isNoted := found.layoutFound(e, was, unwanted)
		switch {
		case isNoted && isCorrectedOut(e, before):
			return true
		case isNoted && found.isDeliveryOf(e, own.file(), before, unwanted):
			return false
		case !isNoted && found.wasRemoved(e, unwanted), found.wasRenamed(e, unwanted):
			followed = append(followed, e)
			return true
		}
		return !isNoted && slices.Contains(unwanted, found.oldUnwanted(e))
	})
	for _, e := range followed { // after the layouts, which know nothing of these removals
		found.noteRemoved(e)
	}
	if len(old.Plan.Unwanted)+len(added) == 0 {
		return probed, notes
	}
	return found.plan(), notes
}

// wasRenamed reports whether a removed track has this content, and no file is left at its path. Two dubs may be alike.
func (l *list) wasRenamed(e entry, unwanted []string) bool {
	own := l.companion(e)
	return slices.ContainsFunc(unwanted, func(item string) bool {
		removed := companionIn(item)
		return removed.content == own.content && removed.file() != own.file() && !l.foundAt(removed.path)
	})
}

// wasRemoved goes by a track's path. It serves for subtitles, and for a dub whose layout was never noted.
//
// If none of the removals at a dub's path has its content, then nothing tells which of its tracks they meant, and all
// stay out.
func (l *list) wasRemoved(e entry, unwanted []string) bool {
	own := l.companion(e)
	isNumbered := wasRemovedFrom(unwanted, own.file(), own.digest())
	return slices.ContainsFunc(unwanted, func(item string) bool {
		if !strings.Contains(item, beforeContent) {
			return false // see oldUnwanted
		}
		removed := companionIn(item)
		if isNumbered || !e.isDub() {
			return removed.path == own.path
		}
		return removed.file() == own.file()
	})
}

func companionIn(item string) companion {
	path, content, _ := strings.Cut(item, beforeContent)
	return companion{path, content}
}

// corrects reports whether a probe found other content in the file that a track was added from, and its own nowhere.
// The new track then takes the old one's place, which could no longer be made.
func (l *list) corrects(added companion) bool {
	hasMoved := slices.ContainsFunc(l.tracks, func(e entry) bool { return l.companion(e).content == added.content })
	isAtItsPath := func(e entry) bool { return !e.isAdded() && l.companion(e).file() == added.file() }
	return slices.ContainsFunc(l.tracks, isAtItsPath) && !hasMoved
}
