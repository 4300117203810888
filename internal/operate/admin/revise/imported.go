package revise

import (
	"errors"
	"path"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/media"
)

// An operator may add a dub or subtitles that an import has already taken from beside the master. That must make no
// second track. If the file has since been corrected or moved, the old track can't be made, so the new one replaces it.

// importedFrom gives the tracks that an import made of the probed file, which it knows by its place or else by its content.
func (l *list) importedFrom(probed *media.Plan, given Labels) []entry {
	language := probed.Listed[0].Language
	assign(&language, given.Language)
	at := slices.IndexFunc(l.tracks, func(e entry) bool { return given.fits(e) && l.importedAt(e) == probed.Source.Location })
	if at < 0 {
		at = slices.IndexFunc(l.tracks, func(e entry) bool {
			keepsName := given.Language == nil && path.Base(l.importedAt(e)) == path.Base(probed.Source.Location)
			isMeant := keepsName || e.Language == language // the track may have been given another language than its file's
			return isMeant && l.importedAt(e) != "" && l.isMadeFrom(e, probed)
		})
	}
	if at < 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(l.tracks), func(e entry) bool { return l.importedAt(e) != l.importedAt(l.tracks[at]) })
}

func (given Labels) fits(e entry) bool { return e.Language == "" || given.keepsLanguage(&e.Track) }

// importedAt is the location of a sidecar or a dub that an import found. It is empty for any other track.
func (l *list) importedAt(e entry) string {
	switch {
	case e.isAdded():
		return ""
	case l.isSidecar(e):
		return source.Beside(l.master(), l.recipeOf(e).Subtitles[e.InRecipe().Number()].Sidecar)
	case e.isDub():
		return e.file.Source.Location
	}
	return ""
}

// isMadeFrom reports whether an imported track has the probed file's audio, or its cues.
func (l *list) isMadeFrom(e entry, probed *media.Plan) bool {
	if e.isDub() {
		return e.file.Source.SameContent(probed.Source)
	}
	found, err := recipe.Of(probed)
	own := l.recipeOf(e).Subtitles[e.InRecipe().Number()]
	return err == nil && slices.ContainsFunc(found.Subtitles, func(s recipe.Subtitles) bool { return s.Sum == own.Sum })
}

func (l *list) isUpToDate(imported []entry, probed *media.Plan) bool {
	return !slices.ContainsFunc(imported, func(e entry) bool { return l.importedAt(e) != probed.Source.Location || !l.isMadeFrom(e, probed) })
}

// supersede removes an imported file's tracks from a plan, and gives their labels to the added ones. Of those, it
// keeps and returns the ones that an operator had not removed from the old file.
func supersede(plan *media.Plan, old []entry, added []media.Rendition) (media.Plan, []media.Rendition, error) {
	l := listOfPlan(plan)
	if len(old) == 0 {
		return l.plan(), added, nil
	}
	l.base.Unwanted = l.unwanted()
	oldTrack, newTrack := l.tracks[l.find(old[0].Rendition)], l.tracks[l.find(added[0])]
	var c correction
	if oldTrack.isDub() && newTrack.isDub() {
		c = l.correct(newTrack, l.layoutOf(oldTrack))
	} else {
		c = l.correctSubtitles(old, added)
	}
	switch {
	case len(c.out) < len(added):
		if newTrack.isDub() {
			l.noteCorrection(newTrack, c)
		}
	case newTrack.isDub() && len(l.mixesOf(newTrack)) > 1:
		return media.Plan{}, nil, errors.New("each of its mixes may be one that you removed: tag their languages, or add a file with only the one that you want")
	default: // the operator has asked for just this
		c.out = nil
	}
	for _, e := range old {
		was := l.companion(e)
		if was.file() != l.companion(newTrack).file() { // the new file's removal would not keep this one out
			l.base.Unwanted = append(l.base.Unwanted, was.asUnwanted())
		}
		heir, ok := c.heirs[e.Rendition]
		if !ok {
			continue
		}
		from, to, _ := l.mixOf(heir) // it is listed, and is no video
		for i := from; i < to; i++ {
			inherit(&l.tracks[i].Track, e.Track)
		}
	}
	l.tracks = slices.DeleteFunc(l.tracks, func(listed entry) bool {
		isOld := slices.ContainsFunc(old, func(e entry) bool { return e.Rendition == listed.Rendition })
		return isOld || slices.Contains(c.out, listed.Rendition)
	})
	l.replaceLostDefault(plan)
	return l.plan(), slices.DeleteFunc(slices.Clone(added), func(r media.Rendition) bool { return slices.Contains(c.out, r) }), nil
}

// Doubts has notes on the removals and labels that are in doubt, if the probed file replaces an imported dub.
func Doubts(title *media.Title, probed *media.Plan, given Labels) []string {
	was := listOf(title)
	plan, old := was.plan(), was.importedFrom(probed, given)
	added, err := plan.Attach(probed)
	if err != nil || len(old) == 0 || !old[0].isDub() || added[0].Kind() != media.Audio {
		return nil
	}
	l := listOfPlan(&plan)
	c := l.correct(l.tracks[l.find(added[0])], was.layoutOf(old[0]))
	if len(c.out) == len(added) { // see supersede
		return nil
	}
	return c.notes
}

// inherit gives a track the labels of the one that it replaces, unless only its own file knows the language.
func inherit(heir *media.Track, old media.Track) {
	if old.Labelled || old.Language != "" || heir.Language == "" {
		labelsOf(old).putOn(heir)
	}
	heir.Default = old.Default
}

// correctSubtitles knows a file's tracks by their parts, which are names such as a class of SAMI.
func (l *list) correctSubtitles(old []entry, added []media.Rendition) correction {
	c := correction{heirs: map[media.Rendition]media.Rendition{}}
	oldFile := l.companion(old[0]).file()
	for _, r := range added {
		part := l.companion(l.tracks[l.find(r)]).part()
		at := slices.IndexFunc(old, func(e entry) bool { return l.companion(e).part() == part })
		if len(old) == 1 && len(added) == 1 {
			at = 0
		}
		if at >= 0 {
			c.heirs[old[at].Rendition] = r
		} else if slices.ContainsFunc(l.base.Unwanted, func(item string) bool { return companionIn(item).path == oldFile+"#"+part }) {
			c.out = append(c.out, r)
		}
	}
	return c
}
