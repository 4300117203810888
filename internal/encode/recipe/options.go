package recipe

import (
	"time"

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
	PartFrames  uint32      `cbor:"3,keyasint,omitempty"`
	Preparation Preparation `cbor:"4,keyasint,omitzero"`
}

// Preparation is what is done to a master, and to each further file of its title. Zero values do nothing.
type Preparation struct {
	Start    time.Duration `cbor:"1,keyasint,omitempty"`
	End      time.Duration `cbor:"2,keyasint,omitempty"`
	Loudness float64       `cbor:"3,keyasint,omitempty"` // the target, in LUFS
	Cues     Times         `cbor:"4,keyasint,omitempty"` // in the whole master
}

// ForFiles keeps only what bears on a title's further files, such as dubs.
func (o Options) ForFiles() Options {
	audio := profile.Profile{StereoBitrate: o.Profile.StereoBitrate, PassAC3: o.Profile.PassAC3}
	return Options{Profile: audio, Preparation: o.Preparation}
}

// MasterLength is how long a title would be if it were not trimmed.
func MasterLength(plan *media.Plan) time.Duration {
	r, err := Of(plan)
	if err != nil || r.Master.Length == 0 {
		return plan.Length()
	}
	return r.Master.Length
}

// OptionsOf gives those of a plan. A stand-in has none, nor has a title of an earlier release.
func OptionsOf(plan *media.Plan) Options {
	var r Recipe
	if plan.Source == nil || codec.Unmarshal(plan.Source.Recipe, &r) != nil {
		return Options{}
	}
	return r.Options
}

// AudioLead is for how long a film's whole master plays its own audio before its first picture. A dub starts after that.
func AudioLead(film *media.Plan) time.Duration {
	r, err := Of(film)
	if err != nil { // it is of release 0.1, and takes no dubs
		return 0
	}
	return r.Master.Skipped - r.SinceFirstPicture()
}
