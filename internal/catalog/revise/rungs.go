package revise

import (
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

// An import tunes each rung against those beside it. So the 720p of one ladder may have other bytes than the 720p
// of another, though an operator asked the same of both. Such a rung keeps its old recipe, and with that its
// name and its saved segments. The plan then lists the master a second time, as a file with that recipe.

// keepRungs swaps each new rung of an unchanged master for the old one that was planned to the same order.
func (r *replacement) keepRungs() {
	files := map[*media.File]*media.File{} // from each old file to its place in the next list
	for i, found := range r.next.tracks {
		if found.Rendition.Kind() != media.Video || found.ID != "" {
			continue
		}
		at := slices.IndexFunc(r.was.tracks, func(old entry) bool { return old.Rendition == found.Rendition })
		if at < 0 {
			continue
		}
		old := r.was.tracks[at]
		if !r.stays(old, found) {
			continue
		}
		if files[old.file] == nil {
			files[old.file] = r.masterWithRecipeOf(old)
		}
		old.Nth = uint8(old.InRecipe().Number() + 1)
		old.Standby = found.Standby
		old.file = files[old.file]
		r.next.tracks[i] = old
	}
}

// masterWithRecipeOf is the master where it lies now, with the recipe and the build of one of the old tracks.
func (r *replacement) masterWithRecipeOf(old entry) *media.File {
	own := r.was.base.OfFile(old.File)
	file := &media.File{Build: own.Build, Source: *r.found.base.Source}
	file.Source.Recipe = own.Source.Recipe
	return file
}

// stays reports whether an old rung shows the same frames as a new one, at the same size and under the same caps.
func (r *replacement) stays(old, found entry) bool {
	had, asked := r.was.recipeOf(old), r.next.recipeOf(found)
	if had == nil || asked == nil || had.Origin != asked.Origin || had.Edition != asked.Edition {
		return false
	}
	was, now := had.Rungs[old.InRecipe()], asked.Rungs[found.InRecipe()]
	if was.Width != now.Width || was.Height != now.Height {
		return false
	}
	// Their imports have read both ladders. A standby rung is in neither.
	oldLadder, _ := had.Options.Profile.Ladder()
	ladder, _ := asked.Options.Profile.Ladder()
	for _, higher := range ladder {
		isCappedBelowIt := higher.MaxBitrate > 0 && higher.MaxBitrate <= was.Peak
		if higher.Rendition.Height() > old.Rendition.Height() && isCappedBelowIt {
			return false
		}
	}
	oldCaps, _ := oldLadder.Find(old.Rendition)
	caps, _ := ladder.Find(old.Rendition)
	return oldCaps.MaxBitrate == caps.MaxBitrate && oldCaps.MaxFrameRate == caps.MaxFrameRate
}
