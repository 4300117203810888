package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// Command is one entry of the log. Titles, Edits, Relocate and Delete change the catalogue, in that
// order and all or none. Then come erasures, boots, voids, settings, adoptions, claims, moves,
// evictions and prunings, each seeing those before it. A refused part does not hold back the others, but an operator's
// settings are refused together with its titles.
type Command struct {
	Claims   []Claim         `cbor:"1,keyasint,omitempty"`
	Moves    []Move          `cbor:"2,keyasint,omitempty"`
	Boots    []BootNote      `cbor:"3,keyasint,omitempty"`
	Titles   []media.Title   `cbor:"4,keyasint,omitempty"`
	Settings []Setting       `cbor:"5,keyasint,omitempty"`
	Voids    []Void          `cbor:"6,keyasint,omitempty"`
	Adopt    []Adoption      `cbor:"7,keyasint,omitempty"`
	Edits    []Edit          `cbor:"8,keyasint,omitempty"`
	Relocate []Relocation    `cbor:"9,keyasint,omitempty"`
	Delete   []Deletion      `cbor:"10,keyasint,omitempty"`
	Erase    []media.TitleID `cbor:"11,keyasint,omitempty"` // deleted revisions, of whose records some are to go
	Evict    []Eviction      `cbor:"13,keyasint,omitempty"`
	Reassign []Reassignment  `cbor:"100,keyasint,omitempty"`
	Prune    []Pruning       `cbor:"120,keyasint,omitempty"`

	// Shares replaces the table of shares, and Authority is that of the deputy which sends the command. If either is
	// out of date, the whole command is refused as Unmet. See shares.go.
	Shares    *share.Table     `cbor:"110,keyasint,omitempty"`
	Authority *share.Authority `cbor:"111,keyasint,omitempty"`

	// Since, if set, is the last index that the command's author can have seen. No value of a title, and no
	// switch, that was decided after it is written, and no title that has such a value is deleted whole.
	Since member.LogIndex `cbor:"31,keyasint,omitempty"`
	// Requires says which losses refuse the whole command. See place.go.
	Requires Requirement `cbor:"80,keyasint,omitempty"`
	// Defaults says that the edits and relocations are no decisions. Any decision counts as later.
	Defaults bool `cbor:"60,keyasint,omitempty"`
	// If has the whole command refused as Unmet, unless these settings have these values.
	If []Setting `cbor:"15,keyasint,omitempty"`
	// IfFewer does the same, unless each of these prefixes begins the names of fewer than so many settings.
	IfFewer []Count `cbor:"81,keyasint,omitempty"`
	// Growth, if set, has it refused unless the catalogue has room for its new titles.
	Growth *Growth `cbor:"82,keyasint,omitempty"`
	// Orphans are the names of tracks that a disk has stored and the ledger does not know. Those of titles that are
	// deleted whole are marked as deleted too.
	Orphans []media.TitleID `cbor:"70,keyasint,omitempty"`

	// Merge is a piece of a backup, or of a disk's file.
	Merge *merge.State `cbor:"50,keyasint,omitempty"`

	// Nonce, if set, has the command applied only once, however often it is sent.
	Nonce []byte `cbor:"12,keyasint,omitempty"`
	// Once, if set, does the same for all commands that have this key, whoever sends them. See idempotent.go.
	Once []byte `cbor:"61,keyasint,omitempty"`
	// Answer is passed on to the result, so that it is kept under Once.
	Answer []byte `cbor:"62,keyasint,omitempty"`

	// AfterUpgrade has the command wait for the end of an upgrade. It is for one whose fields the last release knows,
	// but not their meaning, such as a new kind of setting that every node must obey.
	AfterUpgrade bool `cbor:"-"`

	// Then has further commands, which are applied after this one, if and only if it is. See staged.go.
	Then []Command `cbor:"-"`
	// Package commit sets these, to send a large change.
	Piece *Piece `cbor:"63,keyasint,omitempty"`
	Step  *Step  `cbor:"64,keyasint,omitempty"`
	Drop  string `cbor:"65,keyasint,omitempty"` // a change that was never sealed
}

// BootNote says that a node has started again, which voids the receipts of its earlier boots.
type BootNote struct {
	_    struct{} `cbor:",toarray"`
	Node member.ID
	Boot member.Boot
	// Seen is the last index that the node had applied when it wrote the note. If it is set, and
	// another boot of the node was noted after it, the note is ignored: a late copy of a dead
	// process's note must not bring that process's receipts back to life.
	Seen member.LogIndex
}

// Void withdraws the receipts of one boot of a node that are good until Through or earlier.
// It lets a node sweep its unrecorded copies without waiting for an idle log to get that far.
type Void struct {
	_       struct{} `cbor:",toarray"`
	Node    member.ID
	Boot    member.Boot
	Through member.LogIndex
}

// Setting is a small named value that every node keeps in memory. A nil Value deletes it.
type Setting struct {
	_     struct{} `cbor:",toarray"`
	Name  string
	Value []byte
}

// Count is a number of settings whose names begin alike.
type Count struct {
	_        struct{} `cbor:",toarray"`
	Prefix   string
	Settings int
}

// Growth is how many titles a command adds, and the most that the catalogue may then have.
type Growth struct {
	_           struct{} `cbor:",toarray"`
	Adds, Limit uint64
}

// Result is what a command did.
type Result struct {
	Claims  []Verdict `cbor:"1,keyasint,omitempty"` // one for each claim
	Moves   []Verdict `cbor:"2,keyasint,omitempty"` // one for each move
	Added   int       `cbor:"3,keyasint,omitempty"` // new revisions
	Updated int       `cbor:"4,keyasint,omitempty"` // titles whose name or popularity changed
	Refused string    `cbor:"5,keyasint,omitempty"` // why the catalogue was not changed, or how the command is malformed
	Adopted []Verdict `cbor:"6,keyasint,omitempty"` // one for each adoption

	Relocated []Verdict `cbor:"7,keyasint,omitempty"` // one for each relocation
	Evicted   []Verdict `cbor:"8,keyasint,omitempty"` // one for each eviction

	Reassigned []Verdict `cbor:"100,keyasint,omitempty"` // one for each reassignment
	Pruned     Dropped   `cbor:"120,keyasint,omitzero"`

	// Overtaken says that some of the command lost to a decision after its Since. The rest was applied.
	Overtaken bool `cbor:"30,keyasint,omitempty"`
	// Lost has the titles of which something lost. It is empty if that was a switch.
	Lost []media.TitleID `cbor:"60,keyasint,omitempty"`
	// Skipped has the titles that were left wholly alone, since they changed while the command was on its way.
	// Its sender must try those again, or say that they were not changed.
	Skipped []media.TitleID `cbor:"61,keyasint,omitempty"`

	Answer []byte `cbor:"62,keyasint,omitempty"`
	// Repeated says that this is the result of an earlier command with the same Once.
	Repeated bool `cbor:"63,keyasint,omitempty"`

	oldResult
}

// commandMagic begins a command. Its version follows, as one byte.
const commandMagic = "wl"

// entry is a Command as the log holds it. Every node receives and syncs an import, and most titles'
// plans differ only in length, so each distinct rest of a plan (its shape) is sent once.
type entry struct {
	version member.Version
	old     *oldEntry // nil unless the entry is of version 4 or earlier

	Claims   []plainClaim `cbor:"1,keyasint,omitempty"`
	Moves    []Move       `cbor:"2,keyasint,omitempty"`
	Boots    []BootNote   `cbor:"3,keyasint,omitempty"`
	Titles   []titleRow   `cbor:"4,keyasint,omitempty"` // in order of id
	Settings []Setting    `cbor:"5,keyasint,omitempty"`
	Shapes   [][]byte     `cbor:"6,keyasint,omitempty"` // each a media.Plan with no frames
	Voids    []Void       `cbor:"7,keyasint,omitempty"`
	Adopt    []Adoption   `cbor:"8,keyasint,omitempty"`

	Edits    []Edit          `cbor:"9,keyasint,omitempty"`
	Relocate []Relocation    `cbor:"10,keyasint,omitempty"`
	Delete   []Deletion      `cbor:"11,keyasint,omitempty"`
	Erase    []media.TitleID `cbor:"12,keyasint,omitempty"`
	Nonce    []byte          `cbor:"13,keyasint,omitempty"`
	Evict    []Eviction      `cbor:"14,keyasint,omitempty"`
	Reassign []Reassignment  `cbor:"100,keyasint,omitempty"`
	Prune    []Pruning       `cbor:"120,keyasint,omitempty"`
	// Checksums has one for each claim, if any has one. Every node decodes every claim, and Claim's
	// own form would have it read each of them twice.
	Checksums []media.Checksum `cbor:"15,keyasint,omitempty"`

	Shares    *share.Table     `cbor:"110,keyasint,omitempty"`
	Authority *share.Authority `cbor:"111,keyasint,omitempty"`

	If      []Setting       `cbor:"17,keyasint,omitempty"`
	Orphans []media.TitleID `cbor:"70,keyasint,omitempty"`

	Since    member.LogIndex `cbor:"32,keyasint,omitempty"`
	Requires Requirement     `cbor:"80,keyasint,omitempty"`
	IfFewer  []Count         `cbor:"81,keyasint,omitempty"`
	Growth   *Growth         `cbor:"82,keyasint,omitempty"`
	Defaults bool            `cbor:"60,keyasint,omitempty"`
	Once     []byte          `cbor:"61,keyasint,omitempty"`
	Answer   []byte          `cbor:"62,keyasint,omitempty"`
	Piece    *Piece          `cbor:"63,keyasint,omitempty"`
	Step     *Step           `cbor:"64,keyasint,omitempty"`
	Drop     string          `cbor:"65,keyasint,omitempty"`

	Merge *merge.State `cbor:"50,keyasint,omitempty"`
}

func (e *entry) changesCatalog() bool {
	return len(e.Titles)+len(e.Edits)+len(e.Relocate)+len(e.Delete)+len(e.Orphans) > 0 || e.Merge != nil
}

// Repeatable reports whether applying the command a second time, after others, can do no harm.
func (c Command) Repeatable() bool {
	if c.Step != nil || c.Merge != nil || len(c.Then) > 0 {
		return false
	}
	return len(c.Settings)+len(c.Titles)+len(c.Edits)+len(c.Relocate)+len(c.Delete) == 0
}

type titleRow struct {
	_          struct{} `cbor:",toarray"`
	ID         media.TitleID
	Name       string
	Popularity float64
	Frames     uint32
	Shape      uint32 // index into Shapes
}

var (
	encoding = must(cbor.EncOptions{ShortestFloat: cbor.ShortestFloat16}.EncMode())
	decoding = codec.Strict
)

// must is for calls that only a mistake in this package's own types could make fail.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Encode gives an entry of the newest version, which raises the cluster's to that. A node sends what Ledger.Encode gives.
func (c Command) Encode() []byte { return encodeEntry(member.Newest, c.entry()) }

func encodeEntry(version member.Version, fields any) []byte {
	header := append([]byte(commandMagic), byte(version))
	return append(header, must(encoding.Marshal(fields))...)
}

func (c Command) entry() *entry {
	e := &entry{
		Moves: c.Moves, Boots: c.Boots, Voids: c.Voids, Settings: c.Settings, Adopt: c.Adopt,
		Edits: c.Edits, Delete: c.Delete, Erase: c.Erase, Nonce: c.Nonce, Evict: c.Evict, Reassign: c.Reassign, Prune: c.Prune,
		If: c.If, IfFewer: c.IfFewer, Growth: c.Growth, Since: c.Since, Requires: c.Requires, Orphans: c.Orphans, Merge: c.Merge,
		Shares: c.Shares, Authority: c.Authority,
		Defaults: c.Defaults, Once: c.Once, Answer: c.Answer, Piece: c.Piece, Step: c.Step, Drop: c.Drop,
	}
	e.Claims, e.Checksums = slices.Grow(e.Claims, len(c.Claims)), slices.Grow(e.Checksums, len(c.Claims))
	for _, claim := range c.Claims {
		e.Claims, e.Checksums = append(e.Claims, plainClaim(claim)), append(e.Checksums, claim.Checksum)
	}
	if cmp.Or(e.Checksums...) == 0 {
		e.Checksums = nil
	}
	e.Titles, e.Shapes = packTitles(c.Titles)
	for _, r := range c.Relocate {
		e.Relocate = append(e.Relocate, r.withoutRecipes())
	}
	return e
}

func packTitles(titles []media.Title) (rows []titleRow, shapes [][]byte) {
	rows = make([]titleRow, len(titles))
	numbers := map[string]uint32{}
	for i, t := range titles {
		frames := t.Plan.Frames
		t.Plan.Frames = 0
		shape := must(encoding.Marshal(t.Plan))
		n, known := numbers[string(shape)]
		if !known {
			n = uint32(len(shapes))
			numbers[string(shape)] = n
			shapes = append(shapes, shape)
		}
		rows[i] = titleRow{ID: t.ID, Name: t.Name, Popularity: t.Popularity, Frames: frames, Shape: n}
	}
	slices.SortStableFunc(rows, func(a, b titleRow) int { return cmp.Compare(a.ID, b.ID) })
	return rows, shapes
}

func decodeEntry(data []byte) (*entry, error) {
	rest, ok := bytes.CutPrefix(data, []byte(commandMagic))
	if !ok || len(rest) == 0 || rest[0] == 0 {
		return nil, errors.New("no command header")
	}
	e, err := decodeVersion(member.Version(rest[0]), rest[1:])
	if err != nil {
		return nil, err
	}
	if e.Checksums != nil && len(e.Checksums) != len(e.Claims) {
		return nil, errors.New("its checksums do not match its claims")
	}
	for i, sum := range e.Checksums {
		e.Claims[i].Checksum = sum
	}
	return e, nil
}

func decodeVersion(version member.Version, data []byte) (*entry, error) {
	switch {
	case version > member.Newest:
		return nil, newerVersion(uint64(version))
	case version < member.Version5:
		return decodeOldEntry(version, data)
	}
	e := &entry{version: version}
	return e, decode(data, e)
}

// decode reads CBOR whole. A field that this program does not know is never passed over.
func decode(data []byte, into any) error {
	err := decoding.Unmarshal(data, into)
	if _, unknown := errors.AsType[*cbor.UnknownFieldError](err); unknown {
		return fmt.Errorf("%w: %w", err, ErrNewerFormat)
	}
	return err
}
