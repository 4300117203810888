package raft

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
	"github.com/wick-cluster/wick/internal/codec"
)

// wireVersion is the first byte of every message.
const wireVersion = 1

type kind uint8

// The kinds of message, with the fields that each uses besides Term. The numbers are on the wire.
const (
	kindAppend     kind = iota + 1 // At (before Entries), Entries, Index (commit), Applied, Stamp, Nonce (the membership's version), Nodes (the monitors, if not the first choice); a heartbeat if empty
	kindAck                        // Index (matched), Stamp, Applied; or Reject and At (a hint); Node (the leader) if relayed
	kindBehind                     // Index (to copy through), Nodes (to copy from), At (needless for a log that has it)
	kindResign                     // Node (the successor); in an ousting also Nodes (the leader) and Turn (oustings in vain)
	kindPreVote                    // At (the candidate's last), Turn, Index (of its membership), Reject (too few answer it), New (it outwaits slow voters, and hears the receiver)
	kindPreVoted                   // Reject, At (the voter's last), Boot (its incarnation)
	kindVote                       // as kindPreVote
	kindVoted                      // as kindPreVoted
	kindHandOff                    // Turn; from a slow voter also At (before Entries) and Entries (which the candidate lacks)
	kindRead                       // Nonce
	kindReadAt                     // Nonce, Index
	kindReadmit                    // Nonce (the boot), Index (of the asker's membership)
	kindReadmitted                 // Nonce, Index (to copy through), Nodes, Membership
	kindWho                        // Index (of the asker's membership)
	kindKnown                      // Node (the leader), Membership, Reject (the receiver was removed)
	kindHandshake                  // Nonce (the call), Round, Index (of the membership), Reject (nobody answers), New (it knows a busy answer)
	kindPresent                    // Nonce, Round, Stamp (echoed for a convener of release 0.4), At, Boot, Intact, Forced, Index, Membership, Reject (its disk is busy)
	kindVerdict                    // Boot, At (the best log), Node (its holder), Size (how many answered), Forced, New (copy that log, since the convener can't), Membership
	kindHello                      // keeps a connection open; with a Stamp it is a monitor's ping, Reject its complaint, and New says that it can't dial the leader
	kindBulk                       // Size (of the next append, which may take a while to arrive)
	kindRelay                      // Parcels, Nodes (to pass them to)
	kindParcels                    // Parcels
	kindScout                      // asks whether a campaign is wanted
	kindScouted                    // Reject
	kindPong       kind = iota + 6 // Stamp; the five before it were used by the first release, and are ignored
	kindEnd
)

type message struct {
	Kind    kind         `cbor:"1,keyasint"`
	Term    uint64       `cbor:"2,keyasint,omitempty"`
	At      wal.Position `cbor:"3,keyasint,omitzero"`
	Entries []wal.Entry  `cbor:"4,keyasint,omitempty"`
	Index   uint64       `cbor:"5,keyasint,omitempty"`
	// Stamp is the leader's clock when it sent an append. Acks echo it.
	Stamp      stamp       `cbor:"6,keyasint,omitempty"`
	Applied    uint64      `cbor:"7,keyasint,omitempty"`
	Reject     bool        `cbor:"8,keyasint,omitempty"`
	Size       int         `cbor:"9,keyasint,omitempty"`
	Node       member.ID   `cbor:"10,keyasint,omitempty"`
	Nodes      []member.ID `cbor:"11,keyasint,omitempty"`
	Turn       int         `cbor:"12,keyasint,omitempty"`
	Nonce      uint64      `cbor:"13,keyasint,omitempty"`
	Round      round       `cbor:"14,keyasint,omitempty"`
	Boot       uint64      `cbor:"15,keyasint,omitempty"`
	Intact     bool        `cbor:"16,keyasint,omitempty"`
	Forced     bool        `cbor:"17,keyasint,omitempty"`
	Membership *membership `cbor:"18,keyasint,omitempty"`
	Parcels    []parcel    `cbor:"19,keyasint,omitempty"`
	Lineage    lineage     `cbor:"21,keyasint,omitzero"` // the sender's, in all but the wrappers of relays
	New        bool        `cbor:"22,keyasint,omitempty"`
	// Release 0.4 uses key 23.
}

func (m *message) encode() []byte {
	buf := bytes.NewBuffer(make([]byte, 0, 64))
	buf.WriteByte(wireVersion)
	if err := cbor.MarshalToBuffer(m, buf); err != nil {
		panic(err) // the type has nothing that CBOR can't hold
	}
	return buf.Bytes()
}

func decodeMessage(data []byte) (*message, error) {
	if len(data) == 0 || data[0] != wireVersion {
		return nil, fmt.Errorf("the message is not of version %d", wireVersion)
	}
	m := new(message)
	if err := codec.Unmarshal(data[1:], m); err != nil {
		return nil, err
	}
	switch {
	case m.Kind == 0 || m.Kind >= kindEnd:
		return nil, fmt.Errorf("unknown kind of message %d", m.Kind)
	case m.Term == 0 && m.Kind <= kindHandOff:
		return nil, errors.New("the message has no term")
	case !wal.Follow(m.At, m.Entries),
		len(m.Entries) > 0 && m.Entries[len(m.Entries)-1].Term > m.Term:
		return nil, errors.New("the message's entries are out of order")
	case m.Turn < 0:
		return nil, errors.New("the message has a negative turn")
	case m.Membership != nil:
		return m, m.Membership.check()
	}
	return m, nil
}

// The first byte of an entry says what the rest is. An empty entry opens a term or readmits a node.
const (
	entryCommand    = 1
	entryMembership = 2
)

// entryOverhead is about what an entry takes in memory beyond its data.
const entryOverhead = 64

func sizeOf(entries []wal.Entry) (size int) {
	for _, e := range entries {
		size += len(e.Data) + entryOverhead
	}
	return size
}

// payload is an entry's content if it is of the given kind, and else nil.
func payload(e wal.Entry, kind byte) []byte {
	if len(e.Data) == 0 || e.Data[0] != kind {
		return nil
	}
	return e.Data[1:]
}
