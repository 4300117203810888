// Package legacy has the catalogue's rules of cluster versions 1 to 4, which releases 0.1 to 0.4 wrote.
//
// Two things need them. A node that opens an older folder replays the end of its log. And during a
// rolling upgrade, old and new nodes apply one log, and must come to the same ledger.
//
// So nothing here may change, not even to fix a bug, and its types share no field with today's
// commands. TestOldLogsGiveTheLedgersOfTheirRelease holds the rules to what 0.4 made of the same logs.
package legacy

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/media"
)

// Changes is the part of a log entry that changes the catalogue. Titles, Edits, Relocate and Delete
// are applied in that order, and all or none.
type Changes struct {
	Titles   []TitleRow   `cbor:"4,keyasint,omitempty"` // in order of id
	Shapes   [][]byte     `cbor:"6,keyasint,omitempty"` // each a plan with no frames
	Edits    []Edit       `cbor:"9,keyasint,omitempty"`
	Relocate []Relocation `cbor:"10,keyasint,omitempty"`
	Delete   []Deletion   `cbor:"11,keyasint,omitempty"`
	// Decided is the index at which an import began. Later decisions stand.
	Decided member.LogIndex `cbor:"16,keyasint,omitempty"`
	Spent   []Spent         `cbor:"18,keyasint,omitempty"`
	// IfSaved refuses the entry unless these revisions have just so many saved segments.
	IfSaved []Tally `cbor:"31,keyasint,omitempty"`
	// Since is the index that the sender had seen. Values that were decided after it are left alone.
	Since member.LogIndex `cbor:"32,keyasint,omitempty"`

	// Prerelease has the entry applied as by the builds between 0.3 and 0.4, such as commit 5d01528. They wrote
	// version 4 too, but placed an edit where it landed, and not where it was asked for. The ledger sets it.
	Prerelease bool `cbor:"-"`
}

// ChangesCatalog reports whether ChangeCatalog has anything to do.
func (c *Changes) ChangesCatalog() bool {
	return len(c.Titles)+len(c.Edits)+len(c.Relocate)+len(c.Delete) > 0
}

// IsEmpty reports whether the entry needs none of these rules.
func (c *Changes) IsEmpty() bool {
	return !c.ChangesCatalog() && len(c.Spent)+len(c.IfSaved) == 0 && c.Since == 0
}

// TitleRow imports one revision.
type TitleRow struct {
	_          struct{} `cbor:",toarray"`
	ID         media.TitleID
	Name       string
	Popularity float64
	Frames     uint32
	Shape      uint32 // index into Shapes
}

// Edit changes a title's values. A nil field keeps its value.
type Edit struct {
	ID         media.TitleID `cbor:"1,keyasint"`
	Name       *string       `cbor:"2,keyasint,omitzero"`
	Popularity *float64      `cbor:"3,keyasint,omitzero"`
	Withdrawn  *bool         `cbor:"4,keyasint,omitzero"`
	From       *media.Date   `cbor:"5,keyasint,omitzero"`
	Until      *media.Date   `cbor:"6,keyasint,omitzero"`
	Media      media.TitleID `cbor:"7,keyasint,omitempty"` // the revision that an import adds or confirms
	Ahead      bool          `cbor:"8,keyasint,omitempty"` // the title need not have been imported yet
	Quotes     Quotes        `cbor:"9,keyasint,omitzero"`
}

// Relocation says where a revision's source now is.
type Relocation struct {
	ID   media.TitleID `cbor:"1,keyasint"`
	From *Source       `cbor:"2,keyasint,omitempty"` // what the source must still be
	To   Source        `cbor:"3,keyasint"`
}

// Deletion deletes a replaced revision, or a whole title.
type Deletion struct {
	ID    media.TitleID `cbor:"1,keyasint"`
	Whole bool          `cbor:"2,keyasint,omitempty"`
	Alone bool          `cbor:"3,keyasint,omitempty"` // the revision may be the current one, or a later
}

// Spent says that a lost ledger gave a revision's id to a plan.
type Spent struct {
	_    struct{} `cbor:",toarray"`
	ID   media.TitleID
	Plan string
}

// Tally says how many of a revision's segments are saved.
type Tally struct {
	_     struct{} `cbor:",toarray"`
	ID    media.TitleID
	Saved uint32
}

// ErrUnknownField means that a value has a field which no release up to 0.4 wrote.
var ErrUnknownField = errors.New("it has a field that its version does not know")

var encoding, _ = cbor.EncOptions{ShortestFloat: cbor.ShortestFloat16}.EncMode() // the options are valid

func encode(value any) []byte {
	data, err := encoding.Marshal(value)
	if err != nil {
		panic(err) // only a mistake in this package's own types can cause it
	}
	return data
}

func decode(data []byte, into any) error {
	err := codec.Strict.Unmarshal(data, into)
	if _, unknown := errors.AsType[*cbor.UnknownFieldError](err); unknown {
		return fmt.Errorf("%w: %w", err, ErrUnknownField)
	}
	return err
}
