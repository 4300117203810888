package wire

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/room"
)

// View is the little that every node knows of the coordinator's state.
type View struct {
	Coordinator     member.ID    `cbor:"1,keyasint"`
	Epoch           member.Epoch `cbor:"2,keyasint"`
	Up              member.Set   `cbor:"3,keyasint"`
	Leases          int          `cbor:"4,keyasint,omitempty"`
	UnderReplicated int          `cbor:"5,keyasint,omitempty"`
	// Full says that the viewers who are watching need every slot.
	Full bool `cbor:"6,keyasint,omitempty"`
	// Credit is the price of the first segments for which each origin may admit viewers without asking,
	// until the next view. It is 0 while viewers wait in line.
	Credit time.Duration `cbor:"8,keyasint"`
	Room   room.Outlook  `cbor:"9,keyasint"`
	// BitrateCap is set while slots are too short for everybody to get the whole ladder.
	BitrateCap *BitrateCap `cbor:"10,keyasint,omitempty"`
	// Advises says that the coordinator answers steering polls with a Throughput, though it may cap nobody.
	Advises bool `cbor:"13,keyasint,omitempty"`
	// Booked is the reference slots that the admitted viewers need.
	Booked float64 `cbor:"11,keyasint,omitempty"`
	// Unbooked is each origin's share of the slot time in one segment's length that is left for new viewers.
	// A coordinator of release 0.4 sends none.
	Unbooked *time.Duration `cbor:"12,keyasint,omitempty"`
	// Large asks origins to send once a tick whatever is in no hurry.
	Large bool `cbor:"40,keyasint,omitempty"`
	// Unreadable lists titles whose sources keep viewers waiting.
	Unreadable []media.TitleID `cbor:"20,keyasint,omitempty"`
	Fleet      Fleet           `cbor:"30,keyasint,omitzero"`
	// Briefed is the Serial of the Briefing from which a deputy has what concerns the whole cluster.
	Briefed uint64 `cbor:"60,keyasint,omitempty"`
}

// Fleet is what the cluster has to encode with, and what it should have.
type Fleet struct {
	Workers     int `cbor:"1,keyasint,omitempty"` // that are up, and no members
	Slots       int `cbor:"2,keyasint,omitempty"` // in service, of members and workers
	WorkerSlots int `cbor:"3,keyasint,omitempty"` // the workers' part of those
	// SlotsWanted would give every viewer the whole ladder, and refuse nobody.
	SlotsWanted int `cbor:"4,keyasint,omitempty"`
}

// BitrateCap says how short new viewers' ladders are.
type BitrateCap struct {
	// Limit is the most that a viewer may add for a rung's bits, over their price in the standard list.
	Limit float64 `cbor:"2,keyasint"`
}

// Overview is the coordinator's state, for operators.
type Overview struct {
	View    View
	Nodes   []NodeState
	Workers WorkerSummary
	Queued  ByClass // jobs that wait for a worker
	// Need is the share of the live slots that admitted viewers need.
	Need     float64 `cbor:"Claimed"` // the first release's name
	Failures []FailedSegment
	// Given counts the viewers of about the last minute by the rungs that they got, from the refused with none.
	Given [media.Tiers + 1]float64
	// TooCostly counts those of them whose ladders were short though the slots were idle.
	TooCostly float64 `cbor:",omitempty"`
	// Carries is nil until the coordinator has read a sample of the catalogue.
	Carries *Audience `cbor:",omitempty"`
	// Prepared is empty unless viewers are offered prepared ladders.
	Prepared map[media.Form]Saving `cbor:",omitempty"`
	// Builds lists the encoders that live members and workers have. An empty list proves nothing: the nodes may
	// still be testing theirs, and an older coordinator sends none.
	Builds []string `cbor:",omitempty"`
	// Shares is empty while there is only one.
	Shares []ShareState `cbor:",omitempty"`
}

// Saving is the share of viewers who are offered a prepared form, and that of all video's bits which its devices are spared.
type Saving struct{ Viewers, Bits float64 }

// Audience is how many viewers the slots could carry at once, with what is saved now.
type Audience struct{ WholeLadder, NoneRefused int }

// WorkerSummary describes the workers that are no members. There may be thousands, so it names only a few.
type WorkerSummary struct {
	Running      ByClass // slots in use
	OutOfService int
	Examples     []NodeState // of those that are out of service
}

// NodeState is one member or worker, as the coordinator knows it.
type NodeState struct {
	ID      member.ID
	Host    string // of a worker
	Up      bool
	Slots   int
	Running ByClass // slots in use
	Leases  int
	Cost    float64 // time that its encodes take, over their list price
	Fault   string  // why it gets no work
	Notice  string  // why it lacks an encoder
	Tight   bool    // its disk is too full for prewarm
	Stored  uint64  // bytes of its copies, spare ones too
}

// FailedSegment is a segment that the cluster can't make just now. It may stand for its whole title.
type FailedSegment struct {
	Key     media.Key
	Reason  string
	RetryIn time.Duration
	// MayPass says that the failure does not make its title a broken one, unless it lasts.
	MayPass bool `cbor:",omitempty"`
}

// JobState is a segment that is queued or being encoded.
type JobState struct {
	Key    media.Key
	Class  Class
	Worker member.ID // None while it is queued
}

// The coordinator's calls.
const (
	OverviewPath = "/v1/coordinator/overview" // nothing in, Overview out
	WorkersPath  = "/v5/coordinator/workers"  // nothing in, []NodeState out
	JobsPath     = "/v1/coordinator/jobs"     // a title's id in, []JobState out
	// SharePrefix, put before one of those, asks a deputy about its own share.
	SharePrefix = "/v10/share"
)
