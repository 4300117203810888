package revise

import (
	"path"
	"slices"
	"strings"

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
func supersede(plan *media.Plan, old []entry, added []media.Rendition) (media.Plan, []media.Rendition) {
	l := listOfPlan(plan)
	if len(old) == 0 {
		return l.plan(), added
	}
	companionOf := func(r media.Rendition) companion { return l.companion(l.tracks[l.find(r)]) }
	l.base.Unwanted = l.unwanted()
	first := l.companion(old[0])
	kept := slices.DeleteFunc(slices.Clone(added), func(r media.Rendition) bool {
		inOldFile := strings.TrimSuffix(first.path, first.part()) + companionOf(r).part() + beforeContent
		isListed := slices.ContainsFunc(old, func(e entry) bool { return l.companion(e).part() == companionOf(r).part() })
		return !isListed && slices.ContainsFunc(l.base.Unwanted, func(item string) bool { return strings.HasPrefix(item, inOldFile) })
	})
	if len(kept) == 0 {
		kept = added
	}
	for i, e := range old {
		was, heir := l.companion(e), i
		if len(old) != len(kept) {
			heir = slices.IndexFunc(kept, func(r media.Rendition) bool {
				return companionOf(r).content == was.content
			})
		}
		if heir < 0 {
			continue
		}
		labelsOf(e.Track).putOn(&l.tracks[l.find(kept[heir])].Track)
		if companionOf(kept[heir]).path != was.path { // the heir's removal would not keep this file out
			l.base.Unwanted = append(l.base.Unwanted, was.asUnwanted())
		}
	}
	l.tracks = slices.DeleteFunc(l.tracks, func(listed entry) bool {
		if slices.Contains(added, listed.Rendition) {
			return !slices.Contains(kept, listed.Rendition)
		}
		return slices.ContainsFunc(old, func(e entry) bool { return e.Rendition == listed.Rendition })
	})
	l.replaceLostDefault(plan)
	return l.plan(), kept
}
