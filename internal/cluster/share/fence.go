package share

import (
	"cmp"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// Authority is a queue's right to give orders: a share's lease, under the epoch that last renewed it.
type Authority struct {
	Epoch member.Epoch `cbor:"1,keyasint"`
	Share Number       `cbor:"2,keyasint,omitempty"`
	Lease Lease        `cbor:"3,keyasint"`
}

// First is the authority of a coordinator whose cluster has one share.
func First(epoch member.Epoch) Authority { return Authority{Epoch: epoch, Lease: FirstLease(epoch)} }

// Read gives the authority of a message, which leaves out a lease that follows from its epoch.
func Read(epoch member.Epoch, n Number, written Lease) Authority {
	return Authority{Epoch: epoch, Share: n, Lease: cmp.Or(written, FirstLease(epoch))}
}

// Written is the lease as a message has it.
func (a Authority) Written() Lease {
	if a.IsFirst() {
		return 0
	}
	return a.Lease
}

// IsFirst reports whether the epoch says it all, as in releases without shares.
func (a Authority) IsFirst() bool { return a.Lease == FirstLease(a.Epoch) }

// Before orders the authorities of one share.
func (a Authority) Before(other Authority) bool {
	if a.Epoch != other.Epoch {
		return a.Epoch < other.Epoch
	}
	return a.Lease.Before(other.Lease)
}

// Fence remembers the newest authority that a node has heard of, in any way. It only rises.
type Fence struct {
	epoch member.Epoch
	least [Max]Authority
}

// Epoch is the highest that the fence knows.
func (f *Fence) Epoch() member.Epoch { return f.epoch }

// Observe takes the epoch of a coordinator.
func (f *Fence) Observe(epoch member.Epoch) { f.epoch = max(f.epoch, epoch) }

// Follow takes a table, which ends every earlier lease that it does not list.
func (f *Fence) Follow(t *Table) {
	if t == nil {
		return
	}
	for n, s := range t.Shares {
		f.raise(Authority{Epoch: t.Epoch, Share: Number(n), Lease: cmp.Or(s.Lease, t.Newest.Next())})
	}
}

// Admit reports whether an authority may still stand. If so, it ends those before it.
func (f *Fence) Admit(a Authority) bool {
	if a.Share >= Max || a.Epoch < f.epoch || a.Before(f.least[a.Share]) {
		return false
	}
	f.raise(a)
	return true
}

func (f *Fence) raise(a Authority) {
	f.Observe(a.Epoch)
	if f.least[a.Share].Before(a) {
		f.least[a.Share] = a
	}
}
