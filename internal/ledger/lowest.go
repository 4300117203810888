package ledger

import (
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/media"
)

// The types here have the fields that versions 2 and 3 knew, and never change. A field that is
// added to a plan, a source or an edit thus needs a higher version, without anyone having to
// remember to say so. A field that is added to the entry itself must be named in lowestVersion.

type secondPlan[Source any] struct {
	Timescale     uint32 `cbor:"1,keyasint"`
	FrameTicks    uint32 `cbor:"2,keyasint"`
	Frames        uint32 `cbor:"3,keyasint"`
	SegmentFrames uint32 `cbor:"4,keyasint"`
	PartFrames    uint32 `cbor:"5,keyasint"`
	Build         string `cbor:"6,keyasint"`
	StandIn       *struct {
		Burn       float64 `cbor:"1,keyasint"`
		BytesScale float64 `cbor:"2,keyasint"`
	} `cbor:"7,keyasint"`
	Source Source        `cbor:"8,keyasint"`
	Listed []secondTrack `cbor:"9,keyasint"`
}

type secondSource struct {
	Location    string `cbor:"1,keyasint"`
	Fingerprint string `cbor:"2,keyasint"`
	Recipe      []byte `cbor:"3,keyasint"`
	Digest      []byte `cbor:"4,keyasint"`
	Mark        uint64 `cbor:"5,keyasint"`
}

type thirdSource struct {
	secondSource
	Version string `cbor:"6,keyasint"`
}

type secondTrack struct {
	Rendition uint8  `cbor:"1,keyasint"`
	Price     int64  `cbor:"2,keyasint"`
	Language  string `cbor:"3,keyasint"`
	Name      string `cbor:"4,keyasint"`
	Role      uint8  `cbor:"5,keyasint"`
	Default   bool   `cbor:"6,keyasint"`
	Forced    bool   `cbor:"7,keyasint"`
}

type secondRelocation[Source any] struct {
	ID   string `cbor:"1,keyasint"`
	From Source `cbor:"2,keyasint"`
	To   Source `cbor:"3,keyasint"`
}

type secondEdit struct {
	ID         any `cbor:"1,keyasint"`
	Name       any `cbor:"2,keyasint"`
	Popularity any `cbor:"3,keyasint"`
	Withdrawn  any `cbor:"4,keyasint"`
	From       any `cbor:"5,keyasint"`
	Until      any `cbor:"6,keyasint"`
}

type secondDeletion struct {
	ID    any `cbor:"1,keyasint"`
	Whole any `cbor:"2,keyasint"`
}

// fits reports whether the older type has a place for all that is set in these values.
func fits[Older, T any](values []T) bool {
	return len(values) == 0 || decoding.Unmarshal(must(encoding.Marshal(values)), new([]Older)) == nil
}

// lowestVersion is the lowest version of a running cluster that can express the entry.
func (e *entry) lowestVersion() member.Version {
	switch {
	case len(e.Cuts)+len(e.IfSaved) > 0 || e.Since != 0:
		return member.Version4
	case !plansFit[thirdSource](e, 3) || !fits[secondEdit](e.Edits) || !fits[secondDeletion](e.Delete):
		return member.Version4
	case !plansFit[secondSource](e, 2) || e.Decided != 0 || len(e.If)+len(e.Spent) > 0:
		return member.Version3
	}
	return member.Oldest
}

// plansFit reports whether a release with this kind of source, and recipes up to this one, reads the entry's plans.
func plansFit[Source any](e *entry, lastRecipe int) bool {
	return fits[secondRelocation[Source]](e.Relocate) && !slices.ContainsFunc(e.Shapes, func(shape []byte) bool {
		return decoding.Unmarshal(shape, new(secondPlan[Source])) != nil || recipeOf(shape) > lastRecipe
	})
}

// recipeOf is the version of a shape's recipe, or 0 for a stand-in.
func recipeOf(shape []byte) int {
	var plan media.Plan
	var recipe struct {
		Version int `cbor:"1,keyasint"`
	}
	if decoding.Unmarshal(shape, &plan) == nil && plan.Source != nil {
		_ = codec.Unmarshal(plan.Source.Recipe, &recipe) // no encoder could follow one that does not decode
	}
	return recipe.Version
}
