package ledger

import (
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// The types here have the fields that version 2 knew, and never change. A field that is
// added to a plan, a source or an edit thus needs a higher version, without anyone having to
// remember to say so. A field that is added to the entry itself must be named in lowestVersion.

type secondPlan struct {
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
	Source secondSource  `cbor:"8,keyasint"`
	Listed []secondTrack `cbor:"9,keyasint"`
}

type secondSource struct {
	Location    string `cbor:"1,keyasint"`
	Fingerprint string `cbor:"2,keyasint"`
	Recipe      []byte `cbor:"3,keyasint"`
	Digest      []byte `cbor:"4,keyasint"`
	Mark        uint64 `cbor:"5,keyasint"`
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

type secondRelocation struct {
	ID   string       `cbor:"1,keyasint"`
	From secondSource `cbor:"2,keyasint"`
	To   secondSource `cbor:"3,keyasint"`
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
	if e.Decided != 0 || len(e.If)+len(e.Spent) > 0 || slices.ContainsFunc(e.Shapes, needsVersion3) ||
		!fits[secondRelocation](e.Relocate) || !fits[secondEdit](e.Edits) || !fits[secondDeletion](e.Delete) {
		return member.Version3
	}
	return member.Oldest
}

func needsVersion3(shape []byte) bool {
	var plan secondPlan
	if decoding.Unmarshal(shape, &plan) != nil {
		return true
	}
	var recipe struct {
		Version int `cbor:"1,keyasint"`
	}
	_ = cbor.Unmarshal(plan.Source.Recipe, &recipe) // a stand-in has none
	return recipe.Version > 2
}
