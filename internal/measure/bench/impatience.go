package bench

import (
	"errors"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/measure/bench/playlist"
)

// An impatient viewer does what Apple's player is reported to do: it gives up any request after giveUpAfter,
// drops that variant for good, and fails when none is left.
const giveUpAfter = 4 * time.Second

var errGaveUp = errors.New("given up after " + giveUpAfter.String())

// choose gives the player's choice or, if that was dropped, the nearest rung below it or else above it.
func (v *viewer) choose(choice int) (variant playlist.Variant) {
	for rung, each := range v.master.Variants {
		nearer := rung <= choice || variant.Video.URI == ""
		if nearer && !slices.Contains(v.dropped, each.Video) {
			variant = each
		}
	}
	return variant
}

// drop gives a variant up, and reports whether any is left.
func (v *viewer) drop(variant playlist.Variant) bool {
	v.dropped = append(v.dropped, variant.Video)
	return v.choose(0).Video.URI != ""
}
