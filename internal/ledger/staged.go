package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Every save waits behind the entry before it, while that is sent and while it is applied. So a large
// change can't be one entry. Yet it must be made whole or not at all, whichever node dies meanwhile.
// It therefore passes through the log in three phases:
//
//  1. Its parts, each an encoded command, are staged in pieces. Nothing else changes.
//  2. The first step seals it, and applies the first part. If that is refused, the change is dropped.
//  3. Each further step applies the next part. Any node can send these, since they carry no data.
//
// The seal is the commit point: an unsealed change has no effect, and a sealed one is never dropped.
// So a later part is never refused. If another decision has got in its way, the ledger leaves that
// title alone and lists it as skipped.

// MaxPiece is the most bytes of a command that one entry carries.
const MaxPiece = 256 << 10

// Piece is a run of bytes of one part of a staged change. Parts and pieces count from zero.
type Piece struct {
	_      struct{} `cbor:",toarray"`
	Change string   // a random name
	Part   uint32
	Number uint32
	Data   []byte
}

// Step applies one part of a staged change. Only the first, which is the seal, gives the totals.
type Step struct {
	_      struct{} `cbor:",toarray"`
	Change string
	Part   uint32
	Parts  uint32
	Pieces uint32
}

// Command gives the command that takes the step. Whoever sends it gets the same result.
func (s Step) Command() Command {
	return Command{Step: &s, Once: fmt.Appendf(nil, "step/%s/%d", s.Change, s.Part)}
}

// StagedChange is a large change on its way through the log.
type StagedChange struct {
	Name   string
	Pieces uint32 // that have arrived
	Parts  uint32 // zero until it is sealed
	Next   uint32 // the first part that is still to be applied
	Adds   uint64 // the titles that it has yet to add, if it stated its Growth
}

// Sealed reports whether the change is certain to be made.
func (c StagedChange) Sealed() bool { return c.Parts > 0 }

// NotStaged is the Result.Refused of a step whose change has been dropped, or lacks a piece.
const NotStaged = "the change took too long to send, and was dropped"

// StagedChanges lists the unfinished large changes, in order of name.
func (l *Ledger) StagedChanges() []StagedChange {
	return slices.SortedFunc(maps.Values(l.state.Load().staged), func(a, b StagedChange) int {
		return strings.Compare(a.Name, b.Name)
	})
}

func stagedKey(change string) []byte { return append([]byte{spaceStaged}, change...) }

// piecesKey begins the keys of all of a change's pieces.
func piecesKey(change string) []byte {
	return append(appendNumbers([]byte{spacePiece}, uint64(len(change))), change...)
}

func partKey(change string, part uint32) []byte {
	return binary.BigEndian.AppendUint32(piecesKey(change), part)
}

func parseStaged(key []byte, f *fields) StagedChange {
	change := StagedChange{Name: string(key[1:]), Pieces: uint32(f.number()), Parts: uint32(f.number()), Next: uint32(f.number())}
	if len(f.rest) > 0 {
		change.Adds = f.number()
	}
	return change
}

// promisedTitles counts the catalogue's titles, with those that sealed changes have yet to add.
func (s *state) promisedTitles() uint64 {
	titles := s.titles
	for _, change := range s.staged {
		titles += change.Adds
	}
	return titles
}

// openStep puts the part that an entry's step names in the entry's place.
func (l *Ledger) openStep(e *entry, result *Result) (*entry, error) {
	step := e.Step
	change := l.state.Load().staged[step.Change]
	if !change.awaits(step) {
		result.Refused = NotStaged
		return &entry{Nonce: e.Nonce}, nil
	}
	var data []byte
	err := each(l.db, partKey(step.Change, step.Part), partKey(step.Change, step.Part+1), func(_, piece []byte) (bool, error) {
		data = append(data, piece...)
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	part, err := decodeEntry(data)
	if errors.Is(err, ErrNewerFormat) {
		return nil, err
	}
	if err != nil {
		part, result.Refused = &entry{}, "malformed command: "+err.Error()
	}
	part.version, part.Nonce, part.Once, part.Step = e.version, e.Nonce, e.Once, step
	part.Piece, part.Drop = nil, ""
	return part, nil
}

func (c StagedChange) awaits(step *Step) bool {
	if c.Sealed() {
		return step.Part == c.Next
	}
	complete := c.Pieces > 0 && c.Pieces == step.Pieces
	return complete && step.Part == 0 && step.Parts > 0
}

// afterSeal reports whether the entry is a part that may not be refused.
func (e *entry) afterSeal() bool { return e.Step != nil && e.Step.Part > 0 }

func (e *entry) changesStaged() bool { return e.Piece != nil || e.Step != nil || e.Drop != "" }

// changeStaged runs last, since a seal depends on the entry's result.
func (t *txn) changeStaged(e *entry, result *Result) error {
	switch {
	case e.Piece != nil:
		return t.stage(e.Piece)
	case e.Step != nil:
		return t.advance(e.Step, e.Growth, result.Refused != "")
	case e.Drop != "" && !t.staged[e.Drop].Sealed():
		return t.unstage(e.Drop)
	}
	return nil
}

// stage passes over a piece that comes again.
func (t *txn) stage(p *Piece) error {
	change := t.staged[p.Change]
	key := binary.BigEndian.AppendUint32(partKey(p.Change, p.Part), p.Number)
	_, repeated, err := t.ledger.db.get(key)
	if repeated || change.Sealed() || err != nil {
		return err
	}
	t.batch.set(key, p.Data)
	change.Name = p.Change
	change.Pieces++
	t.writeStaged(change)
	return nil
}

func (t *txn) advance(step *Step, growth *Growth, refused bool) error {
	change := t.staged[step.Change]
	if step.Part == 0 {
		change.Parts = step.Parts
	}
	if growth != nil {
		change.Adds = growth.Adds
	}
	if added := int(t.titles) - t.ledger.TitleCount(); added > 0 {
		change.Adds -= min(change.Adds, uint64(added))
	}
	change.Next++
	sealRefused := step.Part == 0 && refused
	if sealRefused || change.Next == change.Parts {
		return t.unstage(step.Change)
	}
	t.writeStaged(change)
	return t.removeKeys(partKey(step.Change, step.Part), partKey(step.Change, step.Part+1))
}

func (t *txn) writeStaged(c StagedChange) {
	t.staged = maps.Clone(t.staged)
	t.staged[c.Name] = c
	value := appendNumbers(nil, uint64(c.Pieces), uint64(c.Parts), uint64(c.Next))
	if c.Adds > 0 { // never before version 7
		value = appendNumbers(value, c.Adds)
	}
	t.batch.set(stagedKey(c.Name), value)
}

func (t *txn) unstage(change string) error {
	t.staged = maps.Clone(t.staged)
	delete(t.staged, change)
	t.batch.remove(stagedKey(change))
	return t.removeKeys(piecesKey(change), append(piecesKey(change), lastKey...))
}

func (t *txn) removeKeys(lo, hi []byte) error {
	return each(t.ledger.db, lo, hi, func(key, _ []byte) (bool, error) {
		t.batch.remove(key)
		return true, nil
	})
}
