package wire

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
)

// LoadEvery is how often a deputy sends its Load.
const LoadEvery = 100 * time.Millisecond

// Load goes from a deputy to the coordinator, and keeps its lease. It calls for a Briefing.
type Load struct {
	Authority share.Authority `cbor:"1,keyasint"`
	Sent      time.Duration   `cbor:"2,keyasint"` // on the deputy's clock
	// Informed says that the share's workers have had the time to report, so that the figures can be believed.
	Informed bool  `cbor:"3,keyasint,omitempty"`
	Fleet    Fleet `cbor:"4,keyasint"`
	Leases   int   `cbor:"5,keyasint,omitempty"`
	// Busy is the part of the last few seconds that the queue has spent working.
	Busy float64 `cbor:"6,keyasint,omitempty"`
	// Movable has the slots in service by their workers' slice. It leaves out the deputy's own.
	Movable map[int]int `cbor:"7,keyasint,omitempty"`
	// Moving says that a worker which the table gives to another share has yet to leave this one.
	Moving bool `cbor:"9,keyasint,omitempty"`
	// Behind says that the deputy's ledger trails, so that another member would do better.
	Behind bool `cbor:"10,keyasint,omitempty"`
	// Unmovable is the slots of workers that know nothing of shares.
	Unmovable int `cbor:"8,keyasint,omitempty"`
}

// Briefing goes from the coordinator to a deputy whose lease stands.
type Briefing struct {
	Authority   share.Authority `cbor:"1,keyasint"` // the deputy's
	Coordinator member.ID       `cbor:"2,keyasint"`
	// Answers is the Sent of the load.
	Answers time.Duration `cbor:"9,keyasint"`
	// Followed is a time, on the deputy's clock, after which a majority followed the coordinator.
	Followed time.Duration `cbor:"3,keyasint"`
	// MajorityLikely says that it has reason to think that one is up still.
	MajorityLikely bool   `cbor:"8,keyasint,omitempty"`
	Census         Census `cbor:"4,keyasint"`
	// Fleet and Leases are those of all shares together.
	Fleet  Fleet `cbor:"5,keyasint"`
	Leases int   `cbor:"6,keyasint,omitempty"`
	// Serial orders the briefings of one epoch.
	Serial uint64 `cbor:"7,keyasint"`
}

// ShareState is one share, for operators.
type ShareState struct {
	Number share.Number
	Deputy member.ID
	Titles float64 // its part of the catalogue
	Fleet  Fleet
	Leases int
	Busy   float64
}

// Plus adds up two shares' fleets.
func (f Fleet) Plus(other Fleet) Fleet {
	return Fleet{f.Workers + other.Workers, f.Slots + other.Slots, f.WorkerSlots + other.WorkerSlots, f.SlotsWanted + other.SlotsWanted}
}

// Authority is that of the queue which gave the orders.
func (o *Orders) Authority() share.Authority { return share.Read(o.Epoch, o.Share, o.Queue) }

// Authority is that of the queue which answers.
func (a *Answers) Authority() share.Authority { return share.Read(a.Epoch, a.Share, a.Queue) }

// OrdersOf gives empty orders of some queue.
func OrdersOf(a share.Authority) Orders {
	return Orders{Epoch: a.Epoch, Share: a.Share, Queue: a.Written()}
}

// AnswersOf gives empty answers of some queue.
func AnswersOf(a share.Authority) Answers {
	return Answers{Epoch: a.Epoch, Share: a.Share, Queue: a.Written()}
}

// GrantedBy names the queue under whose grant the result was made.
func (r *Result) GrantedBy() share.Lease { return share.Read(r.Claim.Epoch, 0, r.Queue).Lease }
