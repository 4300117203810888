// Package saved has the three statements by which a segment comes to be saved: a holder's receipt,
// a worker's claim, and the ledger's record. Their encodings are part of the log and of messages.
package saved

import (
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/media"
)

// Record says that a segment is saved. Its digest and size never change, nor does its epoch unless it is pruned.
type Record struct {
	Digest  media.Digest
	Size    uint32
	Epoch   member.Epoch
	Holders []member.ID
	Facts   Facts
}

// Evicted reports whether the archive alone holds the segment.
func (r Record) Evicted() bool { return r.Facts.Archived && len(r.Holders) == 0 }

// InReach reports whether a node that is up, or the archive, should have the segment. It takes the archive's state.
// One that the cluster writes to has every segment, and a borrowed one only those whose records say so.
func (r Record) InReach(isUp func(member.ID) bool, archive ArchiveState) bool {
	mayBeArchived := archive.IsWritten || r.Facts.Archived
	inArchive := mayBeArchived && !archive.Fails
	return inArchive || slices.ContainsFunc(r.Holders, isUp)
}

// ArchiveState is what a node knows of the cluster's archive.
type ArchiveState struct{ IsWritten, Fails bool }

// Facts are the optional part of a record. A record that has any needs version 2.
type Facts struct {
	Checksum media.Checksum `cbor:"1,keyasint,omitempty"` // of the bytes, and quicker to check than Digest
	Archived bool           `cbor:"2,keyasint,omitempty"` // an archive holds the bytes
	// Pruned says that only the hash is kept. The segment is then unsaved, and few reads of a ledger show its record.
	Pruned bool `cbor:"3,keyasint,omitempty"`
	// PrunedIn is the history in which it was shown that the bytes can be made again. Only there may copies be
	// deleted on the record's word: any other may have lost the news that the segment was saved again.
	PrunedIn member.History `cbor:"4,keyasint,omitempty"`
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
		return cbor.Marshal(plainRecord{Digest: r.Digest, Size: r.Size, Epoch: r.Epoch, Holders: r.Holders})
	}
	return cbor.Marshal([]any{r.Digest, r.Size, r.Epoch, r.Holders, r.Facts})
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
		err := codec.Strict.Unmarshal(data, &full)
		*r = Record{full.Digest, full.Size, full.Epoch, full.Holders, full.Facts}
		return err
	}
	var plain plainRecord
	err := codec.Strict.Unmarshal(data, &plain)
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

// Record is what the ledger makes of a claim, if all its receipts are good.
func (c Claim) Record() Record {
	r := Record{Digest: c.Digest, Size: c.Size, Epoch: c.Epoch, Facts: Facts{Checksum: c.Checksum}}
	for _, receipt := range c.Receipts {
		r.Holders = append(r.Holders, receipt.Node)
	}
	return r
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
		return cbor.Marshal(plainClaim(c))
	}
	return cbor.Marshal(checkedClaim{Claim: plainClaim(c), Checksum: c.Checksum})
}

// UnmarshalCBOR reads either form.
func (c *Claim) UnmarshalCBOR(data []byte) error {
	if len(data) > 0 && data[0] == fiveElements {
		return codec.Strict.Unmarshal(data, (*plainClaim)(c))
	}
	var both checkedClaim
	err := codec.Strict.Unmarshal(data, &both)
	*c = Claim(both.Claim)
	c.Checksum = both.Checksum
	return err
}
