package legacy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// The first byte of a key says what it holds.
const (
	SpaceSwitch  = 'g' // name of a switch -> the index at which it was last decided
	SpaceListing = 'l' // catalogue id -> Listing
	SpaceRank    = 'p' // inverted popularity, current revision -> nothing
	SpaceSpent   = 's' // catalogue id -> []Spent
	SpaceTitle   = 't' // revision -> popularity, frames, name, plan
	SpaceDeleted = 'x' // deleted revision -> the count of deletions with it, and from version 4 its frames
)

// Reader reads the ledger's store.
type Reader func(key []byte) (value []byte, found bool, err error)

// Write sets a key of the store, or removes it.
type Write struct {
	Key, Value []byte
	Remove     bool
}

var errCorrupt = errors.New("the ledger holds a damaged value")

func keyOf(space byte, id media.TitleID) []byte { return append([]byte{space}, id...) }

func rankKey(popularity float64, id media.TitleID) []byte {
	key := binary.BigEndian.AppendUint64([]byte{SpaceRank}, ^math.Float64bits(math.Abs(popularity)))
	return append(key, id...)
}

// Listing is what a title's revisions share. Most titles have the first one, which is not stored.
type Listing struct {
	Revision     int          `cbor:"1,keyasint"` // the newest; if that is deleted, the whole title is
	Availability Availability `cbor:"2,keyasint"`
	Decided      Decisions    `cbor:"3,keyasint,omitzero"`  // from version 3
	HadSource    bool         `cbor:"4,keyasint,omitempty"` // the title is deleted, and was no stand-in
	Asked        Decisions    `cbor:"5,keyasint,omitzero"`  // where values were asked for, if that was earlier
	Quotes       Quotes       `cbor:"6,keyasint,omitzero"`
}

// Availability says when a title may be played.
type Availability struct {
	Withdrawn bool       `cbor:"1,keyasint,omitempty"`
	From      media.Date `cbor:"2,keyasint,omitempty"`
	Until     media.Date `cbor:"3,keyasint,omitempty"`
}

// Decisions says at which index of the log each of a title's values was last decided, or zero.
type Decisions struct {
	Media      member.LogIndex `cbor:"1,keyasint,omitempty"` // its source, or its deletion
	Name       member.LogIndex `cbor:"2,keyasint,omitempty"`
	Popularity member.LogIndex `cbor:"3,keyasint,omitempty"`
	Withdrawn  member.LogIndex `cbor:"4,keyasint,omitempty"`
	From       member.LogIndex `cbor:"5,keyasint,omitempty"`
	Until      member.LogIndex `cbor:"6,keyasint,omitempty"`
}

// Quotes says which restrictions were decided in another log, and came by a note on a disk.
type Quotes struct {
	Withdrawn Quote[bool]       `cbor:"1,keyasint,omitzero"`
	From      Quote[media.Date] `cbor:"2,keyasint,omitzero"`
	Until     Quote[media.Date] `cbor:"3,keyasint,omitzero"`
}

// Quote is one of those. Own is the value that this ledger had before, and Decided is when.
type Quote[T comparable] struct {
	Place   Place           `cbor:"1,keyasint"`
	Value   T               `cbor:"2,keyasint"`
	Own     T               `cbor:"3,keyasint,omitzero"`
	Decided member.LogIndex `cbor:"4,keyasint,omitempty"`
}

// Place is an index in the log whose trail has a term of this name.
type Place struct {
	TermID string          `cbor:"1,keyasint"`
	Index  member.LogIndex `cbor:"2,keyasint"`
}

func (read Reader) listing(id media.TitleID) (Listing, error) {
	value, found, err := read(keyOf(SpaceListing, id.Base()))
	if !found || err != nil {
		return Listing{Revision: 1}, err
	}
	var listing Listing
	err = decode(value, &listing)
	return listing, err
}

func (read Reader) spent(id media.TitleID) (spent []Spent, err error) {
	value, found, err := read(keyOf(SpaceSpent, id.Base()))
	if found && err == nil {
		err = decode(value, &spent)
	}
	return spent, err
}

func (read Reader) isDeleted(id media.TitleID) (bool, error) {
	_, deleted, err := read(keyOf(SpaceDeleted, id))
	return deleted, err
}

// title is a stored revision, with its plan still encoded.
type title struct {
	popularity float64
	frames     uint32
	name       string
	shape      []byte
}

func (t *title) encode() []byte {
	value := binary.AppendUvarint(nil, bits.ReverseBytes64(math.Float64bits(t.popularity)))
	value = binary.AppendUvarint(value, uint64(t.frames))
	value = binary.AppendUvarint(value, uint64(len(t.name)))
	return append(append(value, t.name...), t.shape...)
}

func (read Reader) title(id media.TitleID) (title, bool, error) {
	value, found, err := read(keyOf(SpaceTitle, id))
	if !found || err != nil {
		return title{}, false, err
	}
	var numbers [3]uint64
	for i := range numbers {
		number, size := binary.Uvarint(value)
		if size <= 0 {
			return title{}, false, errCorrupt
		}
		numbers[i], value = number, value[size:]
	}
	nameLength := numbers[2]
	if nameLength > uint64(len(value)) {
		return title{}, false, errCorrupt
	}
	popularity := math.Float64frombits(bits.ReverseBytes64(numbers[0]))
	return title{popularity, uint32(numbers[1]), string(value[:nameLength]), value[nameLength:]}, true, nil
}

func (t *title) hasSource() bool {
	plan, _ := parsePlan(t.shape) // it was parsed at its import
	return plan.Source != nil
}

type plan struct {
	Timescale     uint32 `cbor:"1,keyasint"`
	FrameTicks    uint32 `cbor:"2,keyasint"`
	Frames        uint32 `cbor:"3,keyasint"`
	SegmentFrames uint32 `cbor:"4,keyasint"`
	PartFrames    uint32 `cbor:"5,keyasint"`
	Build         string `cbor:"6,keyasint"`
	StandIn       *struct {
		Burn       float64 `cbor:"1,keyasint"`
		BytesScale float64 `cbor:"2,keyasint"`
	} `cbor:"7,keyasint,omitempty"`
	Source *Source `cbor:"8,keyasint,omitempty"`
	Listed []track `cbor:"9,keyasint,omitempty"`
}

// Source says where a title's file is, and how to know it.
type Source struct {
	Location    string   `cbor:"1,keyasint"`
	Fingerprint string   `cbor:"2,keyasint"`
	Recipe      []byte   `cbor:"3,keyasint"`
	Digest      []byte   `cbor:"4,keyasint,omitempty"`
	Mark        uint64   `cbor:"5,keyasint,omitempty"`
	Version     string   `cbor:"6,keyasint,omitempty"`
	Within      []string `cbor:"7,keyasint,omitempty"`
}

type track struct {
	Rendition uint8  `cbor:"1,keyasint"`
	Price     int64  `cbor:"2,keyasint"`
	Language  string `cbor:"3,keyasint,omitempty"`
	Name      string `cbor:"4,keyasint,omitempty"`
	Role      uint8  `cbor:"5,keyasint,omitempty"`
	Default   bool   `cbor:"6,keyasint,omitempty"`
	Forced    bool   `cbor:"7,keyasint,omitempty"`
}

const maxParts = 16

func parsePlan(shape []byte) (plan, error) {
	var p plan
	if err := decode(shape, &p); err != nil {
		return p, fmt.Errorf("its plan is unreadable: %w", err)
	}
	p.Frames = 0
	switch {
	case p.Timescale == 0 || p.FrameTicks == 0 || p.SegmentFrames == 0 || p.PartFrames == 0:
		return p, errors.New("its plan has no frame rate or no segment length")
	case len(p.Listed) == 0 && uint64(p.SegmentFrames) > 2*uint64(p.PartFrames):
		return p, errors.New("its plan cuts a segment into more than two parts, and lists no tracks")
	case uint64(p.SegmentFrames) > maxParts*uint64(p.PartFrames):
		return p, fmt.Errorf("its plan cuts a segment into more than %d parts", maxParts)
	case p.Build == "" || (p.StandIn == nil) == (p.Source == nil):
		return p, errors.New("its plan does not name exactly one encoder")
	}
	for i, t := range p.Listed {
		inOrder := i == 0 || t.Rendition > p.Listed[i-1].Rendition
		if !inOrder || t.Rendition == math.MaxUint8 {
			return p, errors.New("its tracks are out of order")
		}
	}
	return p, nil
}

// Superseded reports whether a claim was made from a file that another has since replaced. The claim
// names its file by a hash of the fingerprint, or by zero if a digest had settled the bytes.
func Superseded(read Reader, id media.TitleID, cut uint64) (bool, error) {
	if cut == 0 {
		return false, nil
	}
	stored, known, err := read.title(id)
	if !known {
		return false, err
	}
	plan, err := parsePlan(stored.shape)
	if err != nil {
		return false, err
	}
	return plan.Source == nil || xxhash.Sum64String(plan.Source.Fingerprint)|1 != cut, nil
}
