// Package share says who runs the queue for which titles and workers.
//
// One queue can't carry a large fleet, so the coordinator divides the work into shares. A share is some titles and some
// workers. It is leased to a member, its deputy, which runs a queue for it. The Table of shares is in the ledger, and
// only the coordinator writes it. A smaller cluster needs no table: it has share 0 alone, which each new coordinator
// takes for itself.
//
// A queue's messages carry its Authority, and a Fence rejects those of a deposed epoch or an ended lease. Any queue may
// make any segment, and the first hash wins. So a node whose table is out of date costs time, and never a wrong byte.
package share

import (
	"cmp"
	"hash/fnv"
	"iter"
	"math/bits"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// Max is how many shares a cluster can have.
	Max = 32
	// TitleSlices is how many groups the titles are hashed into. A slice moves as a whole.
	TitleSlices = 128
	// WorkerSlices is the same for workers.
	WorkerSlices = 1024
)

// Number names a share. It is below Max.
type Number uint8

// Lease names one appointment of a deputy, and so one queue. Its low half is the epoch in which it was given, and its
// high half counts the leases of that epoch. So the lease that a coordinator begins with equals its epoch, which is
// how releases without shares name a queue.
type Lease uint64

// FirstLease is the one that an epoch's coordinator holds while the cluster has one share.
func FirstLease(epoch member.Epoch) Lease { return Lease(epoch) }

// Next is the lease that the same coordinator gives after this one.
func (l Lease) Next() Lease { return l + 1<<32 }

// Before reports whether l was given earlier than other.
func (l Lease) Before(other Lease) bool {
	return bits.RotateLeft64(uint64(l), 32) < bits.RotateLeft64(uint64(other), 32)
}

// Share is one row of the table. It is vacant if it has no deputy.
type Share struct {
	Deputy member.ID `cbor:"1,keyasint,omitempty"`
	// Boot is the deputy's process. A queue lives in memory, so its lease must not pass to the next one.
	Boot  member.Boot `cbor:"2,keyasint,omitempty"`
	Lease Lease       `cbor:"3,keyasint,omitempty"`
	// Guests and SlotsWanted are what the deputy before had, which a new one expects until it has heard for itself.
	Guests      int `cbor:"4,keyasint,omitempty"`
	SlotsWanted int `cbor:"5,keyasint,omitempty"`
}

// Table is the shares of a cluster. One that has been published never changes. Nil is that of a cluster which has
// never been divided.
type Table struct {
	// Epoch is that of the coordinator which wrote it. A deputy acts under no other.
	Epoch member.Epoch `cbor:"1,keyasint"`
	// Version counts the tables.
	Version uint64 `cbor:"2,keyasint"`
	// Newest is the last lease that was given.
	Newest  Lease                `cbor:"3,keyasint"`
	Shares  [Max]Share           `cbor:"4,keyasint"`
	Titles  [TitleSlices]Number  `cbor:"5,keyasint"`
	Workers [WorkerSlices]Number `cbor:"6,keyasint"`
}

// Leased yields the shares that are not vacant, in order.
func (t *Table) Leased() iter.Seq2[Number, Share] {
	return func(yield func(Number, Share) bool) {
		for n := 0; t != nil && n < Max; n++ {
			if t.Shares[n].Deputy != member.None && !yield(Number(n), t.Shares[n]) {
				return
			}
		}
	}
}

// Count is the number of shares, which is at least 1.
func (t *Table) Count() (count int) {
	for range t.Leased() {
		count++
	}
	return max(1, count)
}

// Divided reports whether there are several shares. Only then does a lease outlive its epoch.
func (t *Table) Divided() bool { return t.Count() > 1 }

// Valid reports whether every slice belongs to a share that has a deputy, and a share that is alone is share 0.
func (t *Table) Valid() bool {
	for _, slices := range [][]Number{t.Titles[:], t.Workers[:]} {
		for _, n := range slices {
			if n >= Max || t.Shares[n].Deputy == member.None {
				return false
			}
		}
	}
	return t.Divided() || t.Shares[0].Deputy != member.None
}

// Follows reports whether the table was written after another.
func (t *Table) Follows(other *Table) bool {
	if t == nil || other == nil {
		return t != nil
	}
	return cmp.Or(cmp.Compare(t.Epoch, other.Epoch), cmp.Compare(t.Version, other.Version)) > 0
}

// Holder is a share as it stands under some coordinator, which may be member.None during an election.
func (t *Table) Holder(n Number, coordinator member.ID, epoch member.Epoch) Share {
	switch {
	case t.Divided():
		return t.Shares[n]
	case n != 0:
		return Share{}
	case t == nil || t.Epoch < epoch:
		return Share{Deputy: coordinator, Lease: FirstLease(epoch)}
	}
	return t.Shares[0]
}

// Grants reports whether the table gives an authority.
func (t *Table) Grants(a Authority) bool {
	renewed := !t.Divided() || t.Epoch == a.Epoch
	return renewed && a.Share < Max && t.Holder(a.Share, member.None, a.Epoch).Lease == a.Lease
}

// Vacant reports whether a share has no queue, nor is about to get one.
func (t *Table) Vacant(n Number) bool {
	if t == nil {
		return n != 0
	}
	return t.Shares[n].Deputy == member.None
}

// OfTitle is the share of a title, with all its revisions and tracks.
func (t *Table) OfTitle(id media.TitleID) Number {
	if t == nil {
		return 0
	}
	return t.Titles[SliceOfTitle(id)]
}

// OfWorker is the share that a node's slots work for. A deputy's work for its own, so that every share has a member
// for the jobs that only a member may do.
func (t *Table) OfWorker(id member.ID) Number {
	if t == nil {
		return 0
	}
	if n, is := t.OfDeputy(id); is {
		return n
	}
	return t.Workers[SliceOfWorker(id)]
}

// OfDeputy is the share that a member is the deputy of. It has at most one.
func (t *Table) OfDeputy(id member.ID) (_ Number, is bool) {
	for n, s := range t.Leased() {
		if s.Deputy == id {
			return n, true
		}
	}
	return 0, false
}

// SliceOfTitle is also the page on which package audience keeps the title's popularity.
func SliceOfTitle(id media.TitleID) int {
	h := fnv.New64a()
	_, _ = h.Write([]byte(id.Base())) // a hash never fails
	return int(h.Sum64() % TitleSlices)
}

// SliceOfWorker needs no hash: members are numbered from 1, and other workers' ids are random.
func SliceOfWorker(id member.ID) int { return int(id % WorkerSlices) }
