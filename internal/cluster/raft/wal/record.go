package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
)

// Position names one entry. Two logs that share a position agree on everything up to it.
type Position struct {
	_     struct{} `cbor:",toarray"`
	Index uint64
	Term  uint64
}

// Before reports whether a log that ends at p is less up to date than one that ends at q.
func (p Position) Before(q Position) bool {
	if p.Term != q.Term {
		return p.Term < q.Term
	}
	return p.Index < q.Index
}

// Entry is one entry of the log. Its data is shared and never modified.
type Entry struct {
	_     struct{} `cbor:",toarray"`
	Index uint64
	Term  uint64
	Data  []byte
}

// Position is where the entry stands.
func (e Entry) Position() Position { return Position{Index: e.Index, Term: e.Term} }

// Follow reports whether the entries can stand after prev in a log.
func Follow(prev Position, entries []Entry) bool {
	for _, e := range entries {
		if e.Index != prev.Index+1 || e.Index == 0 || e.Term < max(prev.Term, 1) {
			return false
		}
		prev = e.Position()
	}
	return true
}

// State is what a node must remember besides its entries.
type State struct {
	Self   member.ID `cbor:"1,keyasint"`
	Term   uint64    `cbor:"2,keyasint"`
	Vote   member.ID `cbor:"3,keyasint"`
	Commit uint64    `cbor:"4,keyasint"`
	// Intact is set while the log is believed to hold all that the node ever acknowledged.
	Intact bool `cbor:"5,keyasint,omitempty"`
	// Forced means that an operator has founded or recovered the cluster here, so a restart handshake may go on with
	// too few intact logs.
	Forced bool `cbor:"6,keyasint,omitempty"`
}

// Batch is one change to the log.
type Batch struct {
	State      State  `cbor:"1,keyasint"`
	Membership []byte `cbor:"2,keyasint,omitempty"` // replaces the stored membership unless empty
	// Entries replace whatever follows Prev.
	Prev    Position `cbor:"3,keyasint"`
	Entries []Entry  `cbor:"4,keyasint,omitempty"`
	// Reset empties the log first, and makes Prev its base.
	Reset bool `cbor:"5,keyasint,omitempty"`
}

// A segment file is a magic string, a version byte and records. A record is its payload's length,
// a checksum, and the payload: the batches of one Write in CBOR. The checksum covers the segment's
// number too, so that a file under the wrong name is noticed.
const (
	magic      = "wicklog"
	version    = 1
	fileHeader = len(magic) + 1
	frameSize  = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(segment uint64, payload []byte) uint32 {
	return crc32.Update(uint32(segment), castagnoli, payload)
}

func appendRecord(buf *bytes.Buffer, segment uint64, batches []Batch) error {
	start := buf.Len()
	buf.Write(make([]byte, frameSize))
	if err := cbor.MarshalToBuffer(batches, buf); err != nil {
		return err
	}
	record := buf.Bytes()[start:]
	binary.LittleEndian.PutUint32(record, uint32(len(record)-frameSize))
	binary.LittleEndian.PutUint32(record[4:], checksum(segment, record[frameSize:]))
	return nil
}

// frame gives what the first record's payload would be, and the checksum that it should have.
func frame(data []byte) (payload []byte, sum uint32) {
	if len(data) < frameSize {
		return nil, 0
	}
	size := uint64(binary.LittleEndian.Uint32(data))
	if size > uint64(len(data)-frameSize) {
		return nil, 0
	}
	return data[frameSize : frameSize+size], binary.LittleEndian.Uint32(data[4:])
}

// holdsRecord reports whether a good record starts at any offset. Damage may have taken the
// lengths that lead to it. Checking the CBOR first spares most false starts a long checksum.
func holdsRecord(segment uint64, data []byte) bool {
	for at := range data {
		if payload, sum := frame(data[at:]); len(payload) > 0 && cbor.Wellformed(payload) == nil && checksum(segment, payload) == sum {
			return true
		}
	}
	return false
}

// scanSegment visits the batches of a segment file up to its first bad record, and returns that
// record's offset. A torn write leaves nothing good after it, so a good record there means rot.
func scanSegment(segment uint64, data []byte, visit func(Batch) error) (end int, rotten bool, err error) {
	if len(data) < fileHeader {
		return 0, false, nil
	}
	if string(data[:len(magic)]) != magic {
		return 0, holdsRecord(segment, data), nil
	}
	if v := data[len(magic)]; v != version {
		return 0, false, fmt.Errorf("the log has format %d, and this build reads format %d", v, version)
	}
	for rest := data[fileHeader:]; ; end = len(data) - len(rest) {
		payload, sum := frame(rest)
		if len(payload) == 0 || checksum(segment, payload) != sum {
			return end, holdsRecord(segment, rest), nil
		}
		rest = rest[frameSize+len(payload):]
		var batches []Batch
		if err := codec.Unmarshal(payload, &batches); err != nil {
			return end, false, err
		}
		for _, b := range batches {
			if err := visit(b); err != nil {
				return end, false, err
			}
		}
	}
}
