package ledger

import (
	"strconv"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
)

// The types that the ledger shares with workers, which must not import it.
type (
	// Record says that a segment is saved.
	Record = saved.Record
	// Facts are the optional part of a record.
	Facts = saved.Facts
	// Receipt is a holder's word that it has synced a copy.
	Receipt = saved.Receipt
	// Claim asks for a segment to be recorded.
	Claim = saved.Claim
)

// plainClaim is a claim as the log has it, without its checksum.
type plainClaim Claim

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
