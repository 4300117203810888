package revise

import (
	"slices"

	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/encode/recipe"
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
		if !askedTheSame(r.was.recipeOf(old), r.next.recipeOf(found), found.Rendition) {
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

// askedTheSame reports whether two recipes show the same frames in a rung, under the same caps.
func askedTheSame(old, found *recipe.Recipe, rung media.Rendition) bool {
	if old == nil || found == nil || old.Origin != found.Origin || old.Edition != found.Edition {
		return false
	}
	return capsOf(old, rung) == capsOf(found, rung)
}

func capsOf(r *recipe.Recipe, rendition media.Rendition) profile.Rung {
	ladder, _ := r.Options.Profile.Ladder() // its import has read it
	rung, _ := ladder.Find(rendition)       // a standby rung is in no ladder, and has no cap
	rung.Rendition = rendition
	return rung
}
