package pool

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/zeebo/xxh3"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// The coordinator asks for a cost several times for each segment, and to parse a recipe takes far longer than to hash it.
// So the recipes of the titles that are being watched stay parsed, by their hash.
var costRecipes, _ = lru.New[xxh3.Uint128, *recipe.Recipe](1 << 16) // fails only for a size below 1

// recipeForCost is recipe.OfTrack, but its result is shared, and has only the picture and the rungs.
func recipeForCost(plan *media.Plan, rendition media.Rendition) (_ *recipe.Recipe, n int, _ error) {
	track := plan.Track(rendition)
	if plan.Source == nil || track == nil {
		return recipe.OfTrack(plan, rendition) // for its error
	}
	hash, n := xxh3.Hash128(plan.Source.Recipe), track.InRecipe().Number()
	r, cached := costRecipes.Get(hash)
	if cached {
		lacksRung := rendition.Kind() == media.Video && n >= len(r.Rungs)
		if !lacksRung {
			return r, n, nil
		}
	}
	r, n, err := recipe.OfTrack(plan, rendition)
	if err != nil {
		return nil, 0, err
	}
	r = &recipe.Recipe{Version: r.Version, Video: r.Video, Rungs: r.Rungs}
	costRecipes.Add(hash, r)
	return r, n, nil
}
