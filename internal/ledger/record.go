// Package ledger is the replicated, write-once record of titles and saved segments.
package ledger

import (
	"strconv"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// Record says that a segment is saved. Its digest, size and epoch never change.
type Record struct {
	Digest  media.Digest
	Size    uint32
	Epoch   member.Epoch
	Holders []member.ID
	Facts   Facts
}

// Facts are the optional part of a record. A record that has any needs version 2.
type Facts struct {
	Checksum media.Checksum `cbor:"1,keyasint,omitempty"` // of the bytes, and quicker to check than Digest
	Archived bool           `cbor:"2,keyasint,omitempty"` // an archive holds the bytes
}

// plainRecord is a record on the wire, where it is an array. Facts, if there are any, are a fifth element.
type plainRecord struct {
	_       struct{} `cbor:",toarray"`
	Digest  media.Digest
	Size    uint32
	Epoch   member.Epoch
	Holders []member.ID
}

// fiveElements is the first byte of a CBOR array of that length.
const fiveElements = 0x85

// MarshalCBOR writes a record without facts as version 1 does.
func (r Record) MarshalCBOR() ([]byte, error) {
	if r.Facts == (Facts{}) {
		return encoding.Marshal(plainRecord{Digest: r.Digest, Size: r.Size, Epoch: r.Epoch, Holders: r.Holders})
	}
	return encoding.Marshal([]any{r.Digest, r.Size, r.Epoch, r.Holders, r.Facts})
}

// UnmarshalCBOR reads either form.
func (r *Record) UnmarshalCBOR(data []byte) error {
	var full struct {
		_       struct{} `cbor:",toarray"`
		Digest  media.Digest
		Size    uint32
		Epoch   member.Epoch
		Holders []member.ID
		Facts   Facts
	}
	if len(data) > 0 && data[0] == fiveElements {
		err := decoding.Unmarshal(data, &full)
		*r = Record{full.Digest, full.Size, full.Epoch, full.Holders, full.Facts}
		return err
	}
	var plain plainRecord
	err := decoding.Unmarshal(data, &plain)
	*r = Record{Digest: plain.Digest, Size: plain.Size, Epoch: plain.Epoch, Holders: plain.Holders}
	return err
}

// Receipt is a holder's word that it has synced a copy. It is good while the holder runs
// under the same boot, and in log entries up to Until.
type Receipt struct {
	_     struct{} `cbor:",toarray"`
	Node  member.ID
	Boot  member.Boot
	Until member.LogIndex
}

// Claim asks for a segment to be recorded.
type Claim struct {
	_        struct{} `cbor:",toarray"`
	Key      media.Key
	Epoch    member.Epoch // of the lease under which it was made
	Digest   media.Digest
	Size     uint32
	Receipts []Receipt
	Checksum media.Checksum `cbor:"-"` // needs version 2, unless it is zero
}

// plainClaim is a claim as version 1 writes it. One that has a checksum is a pair of the two.
type plainClaim Claim

type checkedClaim struct {
	_        struct{} `cbor:",toarray"`
	Claim    plainClaim
	Checksum media.Checksum
}

// MarshalCBOR writes a claim without a checksum as version 1 does.
func (c Claim) MarshalCBOR() ([]byte, error) {
	if c.Checksum == 0 {
		return encoding.Marshal(plainClaim(c))
	}
	return encoding.Marshal(checkedClaim{Claim: plainClaim(c), Checksum: c.Checksum})
}

// UnmarshalCBOR reads either form.
func (c *Claim) UnmarshalCBOR(data []byte) error {
	if len(data) > 0 && data[0] == fiveElements {
		return decoding.Unmarshal(data, (*plainClaim)(c))
	}
	var both checkedClaim
	err := decoding.Unmarshal(data, &both)
	*c = Claim(both.Claim)
	c.Checksum = both.Checksum
	return err
}

// Move changes a record's holders to Keep and the nodes of Add, if they are still From.
type Move struct {
	_      struct{} `cbor:",toarray"`
	Key    media.Key
	Digest media.Digest
	From   []member.ID
	Keep   []member.ID
	Add    []Receipt
}

// Adoption puts back a record from a backup. It was saved once, so it needs no lease and no receipts:
// its hash stands even if its copies have to be made again.
type Adoption struct {
	_      struct{} `cbor:",toarray"`
	Key    media.Key
	Record Record
}

// Verdict is the ledger's answer to a claim, a move, an eviction or an adoption.
type Verdict uint8

// The verdicts. Only Accepted changes the ledger.
const (
	Accepted   Verdict = iota
	StaleEpoch         // the claim's epoch is not the term of its log entry
	Duplicate          // the segment has this digest already
	Conflict           // the segment has another digest already
	BadCopies          // fewer than two good receipts from different nodes
	Unknown            // no such title or segment, or no record to move
	Moved              // the holders, or the source, are no longer From, or a claim's cut is no longer the title's
)

var verdictNames = [...]string{"accepted", "stale epoch", "duplicate", "conflict", "bad copies", "unknown", "moved"}

func (v Verdict) String() string {
	if int(v) >= len(verdictNames) {
		return "verdict " + strconv.Itoa(int(v))
	}
	return verdictNames[v]
}
