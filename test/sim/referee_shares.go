package sim

import (
	"maps"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// leaseBook is the referee's own record of who may give orders.
type leaseBook struct {
	tables   []writtenTable
	replaced time.Duration // when a deputy last was
	granted  map[share.Authority]bool
	endedAt  map[share.Lease]member.LogIndex // the entry that left it out of the table
	order    map[share.Lease]int             // in which they were given
	begun    map[share.Lease]bool
	claimed  map[grantID]bool // by workers
}

type writtenTable struct {
	*share.Table
	at time.Duration
}

func newLeaseBook() leaseBook {
	return leaseBook{
		granted: map[share.Authority]bool{}, endedAt: map[share.Lease]member.LogIndex{}, order: map[share.Lease]int{},
		begun: map[share.Lease]bool{}, claimed: map[grantID]bool{},
	}
}

func (b *leaseBook) last() *share.Table {
	if len(b.tables) == 0 {
		return nil
	}
	return b.tables[len(b.tables)-1].Table
}

func (b *leaseBook) grant(a share.Authority) {
	b.granted[a] = true
	if b.order[a.Lease] == 0 {
		b.order[a.Lease] = len(b.order) + 1
	}
}

// endAllBut ends the leases that an entry does not keep.
func (b *leaseBook) endAllBut(kept map[share.Lease]bool, index member.LogIndex) {
	for lease := range b.order {
		if !kept[lease] && b.endedAt[lease] == 0 {
			b.endedAt[lease] = index
		}
	}
}

// elected takes a new term's first entry. An only share falls to the new coordinator, and several wait for their renewal.
func (r *referee) elected(term member.Epoch, index member.LogIndex) {
	if r.last().Count() == 1 {
		r.endAllBut(nil, index)
		r.grant(share.Authority{Epoch: term, Lease: share.Lease(term)})
	}
}

// wrote takes a table that the ledger has accepted.
func (r *referee) wrote(table *share.Table, term member.Epoch, index member.LogIndex) {
	w, before := r.world, r.last()
	w.note(member.None, "entry %d, term %d: table %d of epoch %d: %v", index, term, table.Version, table.Epoch, maps.Collect(table.Leased()))
	if table.Epoch != term || int(table.Version) != len(r.tables)+1 {
		w.fail(fenced, "table %d of epoch %d was written in term %d, after table %d", table.Version, table.Epoch, term, len(r.tables))
	}
	kept, deputies := map[share.Lease]bool{}, map[member.ID]bool{}
	for n, s := range table.Leased() {
		if r.endedAt[s.Lease] != 0 || kept[s.Lease] || deputies[s.Deputy] {
			w.fail(oneQueue, "table %d gives lease %x, or a share to %v, a second time", table.Version, s.Lease, s.Deputy)
		}
		kept[s.Lease], deputies[s.Deputy] = true, true
		switch {
		case before == nil:
		case before.Shares[n].Lease == s.Lease && before.Epoch < term:
			w.stats.Renewals++
		case before.Shares[n].Lease != s.Lease && !before.Vacant(n):
			w.stats.Replacements++
			r.replaced = w.Now
		}
		r.grant(share.Authority{Epoch: term, Share: n, Lease: s.Lease})
	}
	if table.Count() < before.Count() {
		w.stats.DroppedShares++
	}
	if before != nil && before.Titles != table.Titles {
		w.stats.TitleMoves++
	}
	if before != nil && before.Workers != table.Workers {
		w.stats.WorkerMoves++
	}
	r.endAllBut(kept, index)
	r.tables = append(r.tables, writtenTable{table, w.Now})
}

func (r *referee) began(p *process, lease share.Lease) {
	if r.begun[lease] {
		r.world.fail(oneQueue, "%v begins a second queue under lease %x", p.id, lease)
	}
	r.begun[lease] = true
}

// spoke checks that a queue bears only an authority that it was given.
func (r *referee) spoke(p *process, a share.Authority) {
	if !r.granted[a] {
		r.world.fail(fenced, "%v speaks as %+v, which no coordinator granted", p.id, a)
	}
}

// proposed checks that a queue passes on only the claims of its own grants.
func (r *referee) proposed(p *process, lease share.Lease, c *ledger.Command) {
	if c.Authority != nil {
		r.spoke(p, *c.Authority)
	}
	for _, claim := range c.Claims {
		if !r.claimed[grantID{claim.Key, lease}] {
			r.world.fail(fenced, "%v proposes %v under lease %x, under which nobody made it", p.id, claim.Key, lease)
		}
	}
}

// recorded checks the authority of a command that has had some effect.
func (r *referee) recorded(key media.Key, c *ledger.Command, term member.Epoch) {
	by := share.Authority{Epoch: term, Lease: share.Lease(term)}
	if c.Authority != nil {
		by = *c.Authority
	}
	if by.Epoch != term || !r.granted[by] || r.endedAt[by.Lease] != 0 {
		r.world.fail(fenced, "%v was recorded in term %d for %+v, whose lease ended at entry %d", key, term, by, r.endedAt[by.Lease])
	}
}

// mustReject reports whether a node has had the means to know that some orders are not for it to obey.
func (r *referee) mustReject(p *process, orders wire.Orders) bool {
	by, watch := orders.Authority(), &p.worker.watch
	watch.fence = max(watch.fence, p.term, orders.Epoch)
	ended := r.endedAt[by.Lease]
	hasApplied := ended != 0 && ended <= p.ledger.Applied()
	if orders.Epoch < watch.fence || hasApplied || r.order[by.Lease] < watch.newest[by.Share] {
		return true
	}
	watch.newest[by.Share] = r.order[by.Lease]
	return by.Share != p.worker.Gate.Share()
}

// worksOn reports whether a node's slots are for a segment's share.
func (r *referee) worksOn(n *node, key media.Key) bool {
	table := r.last()
	return table.OfWorker(n.id) == table.OfTitle(key.Title) && n.process.worker.Gate.Share() == table.OfWorker(n.id)
}

// outlastsItsTimeInAShare reports whether a start has reached its deadline while it is being encoded. A share here may have
// one slow slot, and the title may have moved to a queue that has only just heard of the start. It is then called held up.
func (r *referee) outlastsItsTimeInAShare(v *viewer) bool {
	waited := float64(r.world.Now-v.since) * v.origin.clockRate
	return r.last().Divided() && !r.playsOn(v) && waited >= float64(wire.AnswerWithin) && r.hasSlot(v.key)
}

// startsBeforeItsDeputysSlots reports whether a start may have been held up because a new deputy was finishing another
// share's work. A share here may have no other worker.
func (r *referee) startsBeforeItsDeputysSlots(v *viewer) bool {
	return r.last().Divided() && !r.playsOn(v) && r.replaced > 0 && r.world.Now-r.replaced < gate.MoveWithin+time.Second
}
