package recipe

import (
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/media"
)

// Options are what a catalogue's row says about how its source is to be read. A recipe keeps those that
// it was planned with, so that a later import can tell whether they have changed.
type Options struct {
	Layout string `cbor:"1,keyasint,omitempty"` // as package layout reads it
	// Profile is as it was defined at the import.
	Profile profile.Profile `cbor:"2,keyasint,omitzero"`
	// PartFrames, if set, is that of the title's last revision. Tracks can be kept only if it stays the same.
	PartFrames uint32 `cbor:"3,keyasint,omitempty"`
}

// OptionsOf gives those of a plan. A stand-in has none, nor has a title of an earlier release.
func OptionsOf(plan *media.Plan) Options {
	var r Recipe
	if plan.Source == nil || codec.Unmarshal(plan.Source.Recipe, &r) != nil {
		return Options{}
	}
	return r.Options
}
