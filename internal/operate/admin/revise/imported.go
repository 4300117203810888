package revise

import (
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
			return e.Language == language && l.importedAt(e) != "" && l.isMadeFrom(e, probed)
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

// supersede drops old tracks from a plan, and gives their labels to the new ones, if those are as many.
func supersede(plan *media.Plan, old []entry, added []media.Rendition) media.Plan {
	l := listOfPlan(plan)
	for i, e := range old {
		if len(old) == len(added) {
			labelsOf(e.Track).putOn(&l.tracks[l.find(added[i])].Track)
		}
		l.tracks = slices.DeleteFunc(l.tracks, func(listed entry) bool { return listed.Rendition == e.Rendition })
	}
	l.replaceLostDefault(plan)
	return l.plan()
}
