package wire

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
	"github.com/wick-cluster/wick/internal/storage/room"
)

// ReportEvery is how often a worker reports, which renews all its leases.
const ReportEvery = 200 * time.Millisecond

// Serial orders the grants of one queue.
type Serial uint64

// Orders go from a queue to a worker. Orders of a new queue, even empty, call for a report.
type Orders struct {
	Epoch    member.Epoch `cbor:"1,keyasint"`
	Grants   []Grant      `cbor:"2,keyasint,omitempty"`
	Releases []Release    `cbor:"3,keyasint,omitempty"`
	// Linger, if set, asks the worker to spare a coordinator that has many. A result that is no start's may wait this
	// long to share a packet, and reports may be brief.
	Linger time.Duration `cbor:"20,keyasint,omitempty"`
	// KeepsBuilds lets a brief report leave out its builds. A queue of version 9 would take such a worker to have none.
	KeepsBuilds bool `cbor:"21,keyasint,omitempty"`
	// Extensions go only to a worker that takes them. They are obeyed between the releases and the grants.
	Extensions []Extension `cbor:"4,keyasint,omitempty"`
	// AdoptsRuns grants anew all that a report's Runs listed.
	AdoptsRuns bool `cbor:"5,keyasint,omitempty"`
	// Share and Queue complete the sender's Authority.
	Share share.Number `cbor:"60,keyasint,omitempty"`
	Queue share.Lease  `cbor:"61,keyasint,omitempty"`
}

// Grant gives a worker a lease, or changes the terms of one that it holds.
type Grant struct {
	Key    media.Key   `cbor:"1,keyasint"`
	Plan   *media.Plan `cbor:"2,keyasint"` // nil stands for that of the segment before
	Serial Serial      `cbor:"3,keyasint"`
	Terms  Terms       `cbor:"4,keyasint"`
	// TakesOver says that the worker had an Extension for the segment, whose result will do.
	TakesOver bool `cbor:"15,keyasint,omitempty"`
	// Origin is the node that will serve the segment, and so the best place for its second copy.
	Origin member.ID `cbor:"5,keyasint,omitempty"`
	// Shared says that another node makes the second part and will deliver it.
	Shared bool `cbor:"6,keyasint,omitempty"`
	// For, if set, asks only for the second part, to be delivered to that node.
	For member.ID `cbor:"7,keyasint,omitempty"`
	// OneSlot asks for the parts to be made one after the other, which takes longer and less CPU.
	OneSlot bool `cbor:"20,keyasint,omitempty"`
}

// Release ends a lease, finished or not, unless it was granted again after Serial.
type Release struct {
	_      struct{} `cbor:",toarray"`
	Key    media.Key
	Serial Serial
}

// Report is all that a worker holds and can do.
type Report struct {
	Slots   int      `cbor:"1,keyasint"`
	Builds  []string `cbor:"2,keyasint,omitempty"` // encoders that it reproduces
	Held    []Held   `cbor:"3,keyasint,omitempty"`
	Running ByClass  `cbor:"4,keyasint"`           // slots in use
	Fault   string   `cbor:"5,keyasint,omitempty"` // why it can take no work
	Notice  string   `cbor:"6,keyasint,omitempty"` // why it lacks an encoder
	Tight   bool     `cbor:"7,keyasint,omitempty"` // its disk is too full for prewarm
	// Brief says that Held lists only the leases that were granted since the last report.
	Brief bool `cbor:"40,keyasint,omitempty"`
	// SameBuilds stands for the Builds of the last report that was not brief.
	SameBuilds bool `cbor:"70,keyasint,omitempty"`
	// TakesExtensions is set from version 6 on. Extended is the slots that they ask for.
	TakesExtensions bool  `cbor:"41,keyasint,omitempty"`
	Extended        int   `cbor:"42,keyasint,omitempty"`
	Runs            []Run `cbor:"43,keyasint,omitempty"`
	// Sparse says that the next report comes one ReportEvery later than usual, since Orders.Linger is that long.
	Sparse bool `cbor:"44,keyasint,omitempty"`
	// FollowsShares is set from version 10 on. A cluster's version does not wait for workers that are no members.
	FollowsShares bool `cbor:"61,keyasint,omitempty"`
	// Erred says how the node was found to make wrong bytes, if it was.
	Erred string `cbor:"30,keyasint,omitempty"`
	// Only a worker that is no member sends Host, the name of its machine, Zone and Presence.
	Zone     string   `cbor:"33,keyasint,omitempty"`
	Host     string   `cbor:"31,keyasint,omitempty"`
	Presence Presence `cbor:"32,keyasint,omitempty"`
	// A member's heartbeat as a holder travels with its report.
	Holder
	// Stuck lists the leases that make no progress, and Waiting those that wait for their source.
	Stuck   []media.Key `cbor:"10,keyasint,omitempty"`
	Waiting []media.Key `cbor:"11,keyasint,omitempty"`
	// Hung lists those of the stuck that get no CPU time at all. The others may only share a busy machine.
	Hung []media.Key `cbor:"20,keyasint,omitempty"`
	// AwaitingHost lists the leases that are encoded, and whose saves only wait for a slow second host.
	AwaitingHost []media.Key `cbor:"45,keyasint,omitempty"`
}

// Presence says how far a worker is with stopping.
type Presence uint8

// The steps of stopping.
const (
	Staying Presence = iota
	Leaving          // it takes no new lease, and finishes those that it has
	Gone             // this is its last report
)

// Holder is what a member says of the copies that it keeps.
type Holder struct {
	// UnderReplicated is this node's share of the segments that lack a live copy.
	UnderReplicated int       `cbor:"8,keyasint,omitempty"`
	Disk            room.Disk `cbor:"9,keyasint,omitzero"`
	// Unfit says that the node should be no deputy, since it is starting, stopping or being emptied.
	Unfit bool `cbor:"60,keyasint,omitempty"`
}

// Held is a lease as its worker knows it.
type Held struct {
	_      struct{} `cbor:",toarray"`
	Key    media.Key
	Queue  share.Lease // that granted it
	Serial Serial
	Terms  Terms
}

// Result ends a worker's part in a lease: with a claim, or with a failure.
type Result struct {
	Claim   saved.Claim `cbor:"1,keyasint"` // after a failure, only its Key and Epoch are set
	Failure *Failure    `cbor:"2,keyasint,omitempty"`
	// Cost is the time that the encode took over its list price, or 0 if it was not measured.
	Cost   float64 `cbor:"3,keyasint,omitempty"`
	Timing Timing  `cbor:"4,keyasint"`
	// SlotTime is what the lease used of this node's slots.
	SlotTime time.Duration `cbor:"5,keyasint,omitempty"`
	// Extended says that the segment came with an Extension. Price is then its list price, and
	// Again says that an earlier coordinator was sent the claim too.
	Extended bool          `cbor:"6,keyasint,omitempty"`
	Price    time.Duration `cbor:"7,keyasint,omitempty"`
	Again    bool          `cbor:"8,keyasint,omitempty"`
	// Queue is read by GrantedBy.
	Queue share.Lease `cbor:"60,keyasint,omitempty"`
}

// Failure says why a lease gave no segment.
type Failure struct {
	Reason string `cbor:"1,keyasint"`
	// NoCopies says that the bytes were made, but two disks did not take them.
	NoCopies bool `cbor:"2,keyasint,omitempty"`
	// Crashed says that the encoder failed without blaming the source, so it may not fail again.
	Crashed bool `cbor:"3,keyasint,omitempty"`
	// Unavailable says that the source did not answer, which may pass.
	Unavailable bool `cbor:"4,keyasint,omitempty"`
}

// Timing is where the time to save a segment went.
type Timing struct {
	_                           struct{} `cbor:",toarray"`
	Queue, Encode, Copy, Commit time.Duration
}
