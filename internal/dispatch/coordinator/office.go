package coordinator

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/holders"
	"github.com/wick-cluster/wick/internal/dispatch/sharing"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

// An office is one epoch of one coordinator: what it does for the whole cluster, whether or not it runs a queue too.
type office struct {
	*Coordinator
	ctx      context.Context
	epoch    member.Epoch
	holders  *holders.List
	complain rate.Sometimes

	mu       sync.Mutex
	director *sharing.Director
}

func newOffice(ctx context.Context, c *Coordinator, epoch member.Epoch) *office {
	now := time.Now()
	return &office{
		Coordinator: c, ctx: ctx, epoch: epoch, holders: holders.New(now), complain: rate.Sometimes{Interval: time.Minute},
		director: sharing.New(now, c.Self, epoch, sharing.DefaultPolicy(), c.Ledger.Shares()),
	}
}

// run reviews the shares until the epoch ends.
func (o *office) run() {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(o.createTicketKey)
	wg.Go(func() { // it must not wait for the log, or it would take that for a pause of its own
		for sleep.For(o.ctx, wire.LoadEvery) {
			o.census(time.Now())
		}
	})
	for more := true; more; more = sleep.For(o.ctx, o.reviewEvery()) {
		if o.Ledger.Upgraded() {
			o.review()
		}
	}
}

// reviewEvery is longer while no deputy can fail.
func (o *office) reviewEvery() time.Duration {
	if o.Ledger.Shares().Divided() {
		return sharing.ReviewEvery
	}
	return time.Second
}

func (o *office) census(now time.Time) wire.Census {
	o.holders.SetMembers(o.Consensus.Members(), o.Consensus.Degraded())
	return o.holders.Count(now)
}

func (o *office) review() {
	candidates, before := o.candidates(), o.Ledger.Shares()
	o.mu.Lock()
	o.director.Follow(time.Now(), before)
	next := o.director.Review(time.Now(), candidates)
	o.mu.Unlock()
	if next == nil {
		return
	}
	o.commit(ledger.Command{Shares: next})
	after := o.Ledger.Shares()
	o.mu.Lock()
	o.director.Follow(time.Now(), after)
	o.mu.Unlock()
	o.logChanges(before, after)
}

func (o *office) candidates() (all []sharing.Candidate) {
	fit := o.holders.Fit(time.Now())
	for _, m := range o.Consensus.Members() {
		c := sharing.Candidate{Member: m, Boot: o.Ledger.Boot(m.ID), Fit: fit.Has(m.ID), Troubled: o.holders.Troubled(m.ID)}
		if m.ID == o.Self { // which may lead before the ledger has its boot
			c.Boot = o.Boot
		}
		all = append(all, c)
	}
	return all
}

func (o *office) logChanges(before, after *share.Table) {
	if before.Count() != after.Count() {
		o.Log.Info("changed the number of shares", "from", before.Count(), "to", after.Count())
	}
	for n, s := range after.Leased() {
		if was := before.Holder(n, o.Self, o.epoch); was.Lease != s.Lease {
			o.Log.Info("leased a share", "share", n, "deputy", s.Deputy, "was", was.Deputy)
		}
	}
}

// commit returns once a command has been applied, or has failed. The ledger shows which.
func (o *office) commit(command ledger.Command) {
	answered := make(chan struct{})
	o.submit(o.epoch, command, func(any, error) { close(answered) })
	select {
	case <-answered:
	case <-o.ctx.Done():
	}
}

// brief answers a load, or gives nil if its authority does not stand.
func (o *office) brief(load *wire.Load) *wire.Briefing {
	now := time.Now()
	census, quorumAge := o.census(now), o.Consensus.QuorumAge()
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.director.Hear(now, load) {
		return nil
	}
	b := o.director.Brief(load, census, quorumAge)
	b.MajorityLikely = o.Consensus.MajorityLikely()
	return b
}

func (o *office) shares() []wire.ShareState {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.director.Shares()
}
