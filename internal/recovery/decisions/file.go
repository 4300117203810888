// Package decisions keeps a file of takedowns beside a node's copies, where it outlives every ledger.
//
// A cluster that is recovered from an old ledger or backup would otherwise serve titles again that had been
// withdrawn or deleted since, and accept revoked tokens. So each node writes those decisions to this file too. At
// its start, it checks that its ledger has all that the file has. If not, it merges the file like a backup, before
// it serves.
//
// The file is a series of frames. Each is a merge.State with the restrictions, tombstones and credentials that
// changed since the frame before, and a head, which says how far the log had come. The file is rewritten only from
// a ledger that has all of it, so no rewrite loses a decision.
//
// With the keys of a million titles the file has a gigabyte, so only one frame's titles are in memory at a time.
package decisions

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/ledger/readlease"
	"github.com/wick-cluster/wick/internal/media"
)

// fileName ends in the version of the format.
const fileName = "decisions.5"

// Store is the folder of a node's copies.
type Store interface {
	ReadNote(name string) ([]byte, error)
	ReadNoteAt(name string, offset, size int) ([]byte, error)
	WriteNote(name string, data []byte) error
	RenameNote(from, to string) error
	AppendNote(name string, data []byte, sync bool) error
	ReserveNote(name string, room int) error
	RemoveNote(name string) error
}

// frame is stored after its length and its CRC-32C, each four bytes and big-endian.
type frame struct {
	State merge.State `cbor:"1,keyasint"` // without its titles
	// Titles is an encoded []merge.Title, which a start need not read.
	Titles cbor.RawMessage `cbor:"2,keyasint,omitempty"`
	// Catalog is the ledger's CatalogVersion at the state's head.
	Catalog uint64 `cbor:"3,keyasint,omitempty"`
	// Nonces are those of the log's decisions since the frame before. They tell the log from a fork of it.
	Nonces *ledger.Nonces `cbor:"4,keyasint,omitempty"`
	// Version is the cluster's at the state's head. Programs of versions 5 and 6 left it out.
	Version member.Version `cbor:"5,keyasint,omitempty"`
	// Leases says how long a node that a recovery gives up may still serve. Programs before version 8 left it out.
	Leases *readlease.Record `cbor:"6,keyasint,omitempty"`
	// Successions is the ledger's setting of that name, if it has changed since the frame before.
	Successions []byte `cbor:"7,keyasint,omitempty"`
	// Joins are the ledger's, if they have changed since the frame before.
	Joins ledger.Joins `cbor:"8,keyasint,omitempty"`
	// Doubts is the ledger's DoubtsSetting, if it has changed since the frame before.
	Doubts []byte `cbor:"20,keyasint,omitempty"`
}

func newFrame(state merge.State, catalog uint64) frame {
	f := frame{State: state, Catalog: catalog}
	if len(state.Titles) > 0 {
		f.Titles, _ = cbor.Marshal(state.Titles) // plain data
	}
	f.State.Titles = nil
	return f
}

const frameHeader = 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (f frame) encode() []byte {
	body, _ := cbor.Marshal(f) // plain data
	data := binary.BigEndian.AppendUint32(nil, uint32(len(body)))
	data = binary.BigEndian.AppendUint32(data, crc32.Checksum(body, castagnoli))
	return append(data, body...)
}

// readFrame gives the frame at an offset, and where the next begins. That is zero if the frame is missing, torn or damaged.
func readFrame(store Store, offset int) (f frame, next int, _ error) {
	header, err := store.ReadNoteAt(fileName, offset, frameHeader)
	if len(header) < frameHeader {
		return f, 0, err
	}
	size, sum := int(binary.BigEndian.Uint32(header)), binary.BigEndian.Uint32(header[4:])
	body, err := store.ReadNoteAt(fileName, offset+frameHeader, size)
	if len(body) < size || crc32.Checksum(body, castagnoli) != sum || codec.Unmarshal(body, &f) != nil {
		return frame{}, 0, err
	}
	return f, offset + frameHeader + size, nil
}

// outline is a file without its titles.
type outline struct {
	frames []frame
	titled []int // the offsets of the frames that have titles
	size   int
	whole  bool // nothing follows those frames
}

// readOutline stops at a frame that is torn or damaged. Every other node has a file too.
func readOutline(store Store) (o outline, _ error) {
	for {
		f, next, err := readFrame(store, o.size)
		if err != nil {
			return o, err
		}
		if next == 0 {
			rest, err := store.ReadNoteAt(fileName, o.size, 1)
			o.whole = len(rest) == 0
			return o, err
		}
		if len(f.Titles) > 0 {
			o.titled = append(o.titled, o.size)
		}
		f.Titles = nil
		o.frames, o.size = append(o.frames, f), next
	}
}

// summary is the frames, joined, without their titles.
type summary struct {
	merge.State
	nonces      ledger.Nonces
	leases      *readlease.Record
	successions []byte
	doubts      []byte
	joins       ledger.Joins
}

// isIn reports whether a ledger has been through all of the frames. A failed read counts as no.
func (s summary) isIn(l *ledger.Ledger) bool {
	fork, err := l.ForkOf(s.nonces, s.State)
	if err != nil || !l.Follows(fork.Stamps(s.Heads)...) {
		return false
	}
	again, err := l.ForkOf(s.nonces, s.State) // the ledger may have moved between the two reads
	return err == nil && again == fork
}

// File is one node's file.
type File struct {
	store   Store
	history member.History
	// merged says that the node's ledger has had all that the file held when the node started.
	merged atomic.Bool
	// awaited is what the file then had.
	awaited summary

	mu      sync.Mutex
	read    bool
	summary summary
	catalog uint64
	version member.Version
	// size is the file's, and base is what it was after the last rewrite. Size is zero if nothing may be appended.
	size, base     int
	reserved       int  // the size up to which the disk has set room aside
	hasOld         bool // the notes of an earlier release are still there
	oldCredentials bool // and the credentials are theirs
	foreign        bool // and their deletions may be another cluster's
}

// Open reads the file. If the disk fails, the next use tries again. History is that of the node's log at its start.
func Open(store Store, history member.History) *File {
	f := &File{store: store, history: history}
	_ = f.load()
	f.awaited = f.summary
	f.awaited.Credentials = maps.Clone(f.summary.Credentials)
	return f
}

func (f *File) load() error {
	if f.read {
		return nil
	}
	file, err := readOutline(f.store)
	if err != nil {
		return err
	}
	old, err := readOldNotes(f.store)
	if err != nil {
		return err
	}
	f.read, f.hasOld = true, len(old.State.Heads) > 0
	f.foreign = !ownsOldDeletions(f.store, f.history)
	f.oldCredentials = len(file.frames) == 0 && old.State.Credentials != nil
	f.take(append([]frame{old}, file.frames...))
	if old.State.Credentials != nil {
		// Release 0.4 has run here since the frames were written, and its note has the later word. It has forgotten
		// their nonces too, which would pass for a fork.
		f.summary.nonces = ledger.Nonces{}
	}
	if file.whole && !f.hasOld {
		f.size, f.base = file.size, file.size
	}
	return nil
}

// take adds frames to the summary.
func (f *File) take(frames []frame) {
	all := f.summary.State
	for _, next := range frames {
		all.Trail = append(all.Trail, next.State.Trail...)
		f.catalog, f.version = next.Catalog, next.Version
		if len(next.State.Heads) > 0 {
			f.summary.leases = next.Leases
		}
		if next.Joins != nil {
			f.summary.joins = next.Joins
		}
		if next.Successions != nil {
			f.summary.successions = next.Successions
		}
		if next.Doubts != nil {
			f.summary.doubts = next.Doubts
		}
		if next.Nonces != nil {
			f.summary.nonces = f.summary.nonces.Then(*next.Nonces)
		}
	}
	all = merge.Join(all, merge.State{})
	order := merge.NewOrder(all.Trail)
	for _, next := range frames {
		all.Heads = merge.Latest(append(all.Heads, next.State.Heads...), order)
		if all.Credentials == nil && len(next.State.Credentials) > 0 {
			all.Credentials = merge.Credentials{}
		}
		for name, value := range next.State.Credentials { // in place, since there may be a million
			all.Credentials[name] = value.Join(all.Credentials[name], order)
		}
	}
	f.summary.State = all
}

// Empty reports whether a folder remembers no decision that a new cluster would undo.
func Empty(store Store) bool {
	file, _ := readOutline(store)
	old, _ := readOldNotes(store)
	decides := func(f frame) bool { return len(f.Titles)+len(f.State.Credentials) > 0 }
	return len(file.titled) == 0 && !slices.ContainsFunc(append(file.frames, old), decides)
}

// Unmerged reports whether a ledger may still lack a takedown that the file had when the node started.
func (f *File) Unmerged(l *ledger.Ledger) bool {
	if !f.merged.Load() && f.awaited.isIn(l) {
		f.merged.Store(true)
	}
	return !f.merged.Load()
}

// Revocations names the settings under ledger.RevokedPrefix that the file had when the node started.
func (f *File) Revocations() (names []string) {
	for name := range f.awaited.Credentials {
		if strings.HasPrefix(name, ledger.RevokedPrefix) {
			names = append(names, name)
		}
	}
	return names
}

// Leases is the record that the file had when the node started, or nil.
func (f *File) Leases() *readlease.Record { return f.awaited.leases }

// Precedes reports whether a history began with a recovery, and the file may be from before that ended.
func (f *File) Precedes(h member.History) bool {
	if f.awaited.leases != nil && f.awaited.leases.Reopened == h {
		return false
	}
	return h.Recovered()
}

// Successions is the setting that the file had when the node started, or nil.
func (f *File) Successions() []byte { return f.awaited.successions }

// Joins are those that the file had when the node started.
func (f *File) Joins() ledger.Joins { return f.awaited.joins }

// Doubts is the setting that the file had when the node started, or nil.
func (f *File) Doubts() []byte { return f.awaited.doubts }

// source gives all that the file holds.
func (f *File) source() (merge.Source, error) {
	file, err := readOutline(f.store)
	if err != nil {
		return merge.Source{}, err
	}
	old, err := readOldNotes(f.store)
	unstamped := !slices.ContainsFunc(f.summary.Heads, func(head merge.Stamp) bool { return head.Index != unplaced })
	return merge.Source{State: f.summary.State, Walk: walk(f.backward(file, old)), Foreign: f.foreign, Vouched: unstamped}, err
}

var errChanged = errors.New("the file of decisions changed while it was being read")

// backward reads the frames that have titles from the last back, and ends with the one from an earlier release's notes.
func (f *File) backward(file outline, old frame) iter.Seq2[frame, error] {
	return func(yield func(frame, error) bool) {
		for _, offset := range slices.Backward(file.titled) {
			read, next, err := readFrame(f.store, offset)
			if next == 0 && err == nil {
				err = errChanged
			}
			if !yield(read, err) {
				return
			}
		}
		yield(old, nil)
	}
}

// walk goes from the last frame back. Only a title's last mention gives its media: a node notes a source's
// digest or new place without a decision, so no stamp would tell the later plan from the earlier.
func walk(frames iter.Seq2[frame, error]) iter.Seq2[merge.Title, error] {
	return func(yield func(merge.Title, error) bool) {
		seen := map[media.TitleID]bool{}
		for f, err := range frames {
			var titles []merge.Title
			if len(f.Titles) > 0 {
				err = codec.Unmarshal(f.Titles, &titles)
			}
			if err != nil {
				yield(merge.Title{}, err)
				return
			}
			for _, title := range titles {
				if seen[title.ID] {
					title = title.Restrictions()
				}
				seen[title.ID] = true
				if !yield(title, nil) {
					return
				}
			}
		}
	}
}
