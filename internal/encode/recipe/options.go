package recipe

import (
	"fmt"
	"strings"

	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/media"
)

// Options are what a catalogue's row says about how its source is to be read. A recipe keeps those that
// it was planned with, so that a later import can tell whether they have changed.
type Options struct {
	Layout string `cbor:"1,keyasint,omitempty"` // as package layout reads it
	// Ladder names the rungs, lowest first, as in "240p,720p,2160p". If it is empty, they are the standard ones.
	Ladder string `cbor:"2,keyasint,omitempty"`
}

// Rungs reads the ladder.
func (o Options) Rungs() (ladder []media.Rendition, _ error) {
	if o.Ladder == "" {
		return media.Ladder, nil
	}
	for name := range strings.SplitSeq(o.Ladder, ",") {
		r, err := media.ParseRendition(name)
		if err != nil {
			return nil, err
		}
		if r.Kind() != media.Video {
			return nil, fmt.Errorf("%s is not video", r)
		}
		if len(ladder) > 0 && r.Height() <= ladder[len(ladder)-1].Height() {
			return nil, fmt.Errorf("the ladder %q must go from the lowest rung up", o.Ladder)
		}
		ladder = append(ladder, r)
	}
	return ladder, nil
}

// OptionsOf gives those of a plan. A stand-in has none, nor has a title of an earlier release.
func OptionsOf(plan *media.Plan) Options {
	var r Recipe
	if plan.Source == nil || codec.Unmarshal(plan.Source.Recipe, &r) != nil {
		return Options{}
	}
	return r.Options
}
