// Package prepare says which prepared ladders a title is to have. The planner of prewarm makes those, and origins
// offer those and no others, so an operator can take a form away from new viewers at once.
//
// The choice belongs to a profile's present definition, and not to the copy that a title was imported with. So it
// changes no plan, and needs no import.
package prepare

import (
	"cmp"
	"slices"

	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Usual is what a profile prepares unless it says otherwise.
//
// AV1 sends about half of the quick ladder's bytes, where slow H.264 sends two thirds. It is off because it comes on top
// of H.264, at twice that form's CPU, and only some devices play it. Turn it on where most do, and cores idle. See
// journal/prepared-search.md.
var Usual = media.Forms(0).With(media.SlowH264)

// Settings is the part of the ledger that holds the profiles.
type Settings interface {
	Setting(name string) ([]byte, bool)
}

// ProfileOf names a revision's profile.
func ProfileOf(plan *media.Plan) string {
	return cmp.Or(recipe.OptionsOf(plan.Whole()).Profile.Name, profile.Standard)
}

// Forms gives those of a profile, and reports whether an operator chose them.
func Forms(s Settings, name string) (_ media.Forms, chosen bool) {
	var defined profile.Definition
	value, isSet := s.Setting(ledger.ProfilePrefix + name)
	if !isSet || codec.Unmarshal(value, &defined) != nil || defined.Prepare == nil {
		return Usual, false
	}
	return *defined.Prepare, true
}

// FormsOf gives those of a revision.
func FormsOf(s Settings, plan *media.Plan) media.Forms {
	if !plan.Preparable() {
		return 0
	}
	forms, _ := Forms(s, ProfileOf(plan))
	return forms
}

// Tracks lists what new viewers of a revision get once it is prepared. Slow H.264 takes the place of the quick rungs.
func Tracks(s Settings, plan *media.Plan) []media.Track {
	forms, tracks := FormsOf(s, plan), slices.Clone(plan.Tracks())
	if forms.Has(media.SlowH264) {
		tracks = tracks[len(plan.Rungs()):]
	}
	for _, form := range forms.List() {
		tracks = append(tracks, plan.LadderIn(form)...)
	}
	return tracks
}

// TypicalBitrate is that of the quick rung which the median viewer takes, as the import measured it.
func TypicalBitrate(plan *media.Plan) int {
	rung := plan.Track(plan.RungFor(media.R720.Tier()))
	if plan.Source != nil {
		if r, n, err := recipe.OfTrack(plan.OfFile(rung.File), rung.Rendition); err == nil {
			return r.Rungs[n].Average
		}
	}
	return rung.Rendition.Bitrate()
}
