package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies"
	storage "github.com/wick-cluster/wick/internal/storage/disk"
)

// Receipts last and copies linger far less than on a real node, so that sweeps race with claims.
const (
	receiptEntries = 64
	sweepEvery     = 500 * time.Millisecond
	voidAfter      = 1500 * time.Millisecond

	copyHedgeAfter = 50 * time.Millisecond
	copyAttempts   = 20
)

type copyID struct {
	key    media.Key
	digest media.Digest
}

type disk struct {
	copies map[copyID]bool
	loose  []copyID // not yet seen in a record
	// wiped has, for each copy lost with the disk, the boot that came after.
	wiped   map[copyID]member.Boot
	sweeper sweeper
}

// sweeper is what one boot knows of its receipts and its sweep.
type sweeper struct {
	copies.Custody
	condemned []copyID
	void      ledger.Void
	began     time.Duration
}

func (id copyID) name() storage.Copy { return storage.Copy{Key: id.key, Digest: id.digest} }

func newDisk() disk { return disk{copies: map[copyID]bool{}, wiped: map[copyID]member.Boot{}} }

func (n *node) wipe() {
	for id := range n.disk.copies {
		n.disk.wiped[id] = n.boots + 1
	}
	n.disk.copies, n.disk.loose = map[copyID]bool{}, nil
}

// store syncs a copy and vouches for it.
func (p *process) store(id copyID) (ledger.Receipt, bool) {
	if !p.ready() || p.diskFull > 0 {
		return ledger.Receipt{}, false
	}
	p.disk.copies[id] = true
	if !slices.Contains(p.disk.loose, id) {
		p.disk.loose = append(p.disk.loose, id)
	}
	lasts := member.LogIndex(receiptEntries)
	if w := p.world; w.Now < w.calm && w.chance(w.briefReceipts) {
		lasts = member.LogIndex(1 + w.random.IntN(4))
	}
	return p.sweeper().IssueReceipt(id.name(), p.ledger.Applied()+lasts), true
}

func (p *process) sweeper() *sweeper {
	if p.disk.sweeper.Boot != p.boot {
		p.disk.sweeper = sweeper{Custody: copies.Custody{Node: p.id, Boot: p.boot}}
	}
	return &p.disk.sweeper
}

// Save stores a segment here and on the first other node that answers. A repeated answer is taken
// for a second copy: telling them apart is left to the ledger.
func (p *process) Save(s gate.Save) {
	w, body := p.world, bytes.Join(s.Parts, nil)
	w.referee.joined(p, s)
	id := copyID{s.Key, media.Sum(body)}
	var receipts []ledger.Receipt
	over := false
	ask := func(holder member.ID) {
		p.send(holder, func(h *process) {
			receipt, ok := h.store(id)
			if !ok {
				return
			}
			h.send(p.id, func(to *process) {
				if to != p || over {
					return
				}
				receipts = append(receipts, receipt)
				if len(receipts) == 2 {
					over = true
					w.note(p.id, "has copies of %v %.6v: %v", s.Key, id.digest, receipts)
					p.worker.Handle(func(now time.Time) {
						p.worker.Gate.Saved(now, s.Task, ledger.Claim{Digest: id.digest, Size: uint32(len(body)), Receipts: receipts})
					})
				}
			})
		})
	}

	next := s.Origin
	var attempt func(n int)
	attempt = func(n int) {
		if over {
			return
		}
		if n == copyAttempts {
			over = true
			p.worker.Handle(func(now time.Time) {
				p.worker.Gate.Failed(now, s.Task, wire.Failure{NoCopies: true, Reason: "no second copy"})
			})
			return
		}
		holdsFirstCopy := func(id member.ID) bool { return len(receipts) > 0 && id == receipts[0].Node }
		for next == member.None || next == p.id || holdsFirstCopy(next) {
			next = pick(w, w.nodes...).id
		}
		ask(next)
		next = member.None
		p.After(copyHedgeAfter, func() { attempt(n + 1) })
	}
	ask(p.id)
	attempt(0)
}

// sweep condemns the copies that no record names, voids their receipts a while later, and deletes
// those that the real Custody releases.
func (p *process) sweep() {
	if !p.ready() {
		return
	}
	w, s := p.world, p.sweeper()
	p.disk.loose = slices.DeleteFunc(p.disk.loose, func(id copyID) bool {
		released := s.Released(id.name(), p.ledger.Boot(p.id), p.ledger.Voided(p.id))
		record, saved, err := p.ledger.Record(id.key)
		w.must(err)
		if saved && record.Digest == id.digest && slices.Contains(record.Holders, p.id) {
			return true
		}
		if released {
			w.note(p.id, "sweeps %v %.6v", id.key, id.digest)
			w.referee.swept(p, id)
			delete(p.disk.copies, id)
		}
		return released
	})
	waiting := p.ledger.Voided(p.id) < s.void.Through && slices.ContainsFunc(s.condemned, func(id copyID) bool { return slices.Contains(p.disk.loose, id) })
	if !waiting {
		var names []storage.Copy
		for _, id := range p.disk.loose {
			names = append(names, id.name())
		}
		s.condemned, s.void, s.began = slices.Clone(p.disk.loose), s.Condemn(names), w.Now
	} else if w.Now-s.began >= voidAfter && w.Now < w.calm {
		p.propose(ledger.Command{Voids: []ledger.Void{s.void}}, func(*ledger.Result) {})
	}
}

// fetch reports whether some holder of a record can give its bytes to this process.
func (p *process) fetch(key media.Key, r ledger.Record) bool {
	return slices.ContainsFunc(r.Holders, func(id member.ID) bool {
		holder := p.world.node(id)
		return holder.process.running() && p.world.network.linked(p.id, id) && holder.disk.copies[copyID{key, r.Digest}]
	})
}
