package ledger

import (
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// The types here have the fields that an older version knew, and never change. A field that is
// added to a plan, a source or an edit thus needs a higher version, without anyone having to
// remember to say so. A field that is added to the entry itself must be named in lowestVersion.

// knownPlan is a plan whose source and tracks are of one version.
type knownPlan[Source, Tracks any] struct {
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
	Source Source `cbor:"8,keyasint"`
	Listed Tracks `cbor:"9,keyasint"`
}

type firstSource struct {
	Location    string `cbor:"1,keyasint"`
	Fingerprint string `cbor:"2,keyasint"`
	Recipe      []byte `cbor:"3,keyasint"`
}

type secondSource struct {
	firstSource
	Digest []byte `cbor:"4,keyasint"`
	Mark   uint64 `cbor:"5,keyasint"`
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

// lowestVersion is the lowest version that can express the entry.
func (e *entry) lowestVersion() member.Version {
	version := member.Version1
	switch {
	case e.Decided != 0, len(e.If) > 0,
		!fits[secondRelocation](e.Relocate) || !fits[secondEdit](e.Edits) || !fits[secondDeletion](e.Delete):
		return member.Version3
	case len(e.Edits)+len(e.Relocate)+len(e.Delete)+len(e.Erase)+len(e.Nonce)+len(e.Evict)+len(e.Checksums) > 0,
		slices.ContainsFunc(e.Titles, func(row titleRow) bool { return row.ID != row.ID.Base() }),
		slices.ContainsFunc(e.Adopt, func(a Adoption) bool { return a.Record.Facts != Facts{} }):
		version = member.Version2
	}
	for _, shape := range e.Shapes {
		version = max(version, shapeVersion(shape))
	}
	return version
}

func shapeVersion(shape []byte) member.Version {
	var second knownPlan[secondSource, []secondTrack]
	if decoding.Unmarshal(shape, &second) != nil {
		return member.Version3
	}
	version := recipeVersion(second.Source.Recipe)
	if second.Listed != nil || decoding.Unmarshal(shape, new(knownPlan[firstSource, any])) != nil {
		version = max(version, member.Version2)
	}
	return version
}

// recipeVersion reads the first field of any recipe. Recipes 1 to 3 came with the cluster's versions of the same numbers.
func recipeVersion(recipe []byte) member.Version {
	var head struct {
		Version member.Version `cbor:"1,keyasint"`
	}
	_ = cbor.Unmarshal(recipe, &head) // a stand-in has none
	return min(max(head.Version, member.Version1), member.Version3)
}
