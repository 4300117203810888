package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
	"github.com/wick-cluster/wick/internal/storage/copies/transfer"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	// hedgeBytesPerSecond is the slowest transfer that is not worth a hedge.
	hedgeBytesPerSecond = 100 << 20

	// After this long, another host no longer counts as one that can take a copy.
	giveUpOnHost = 2 * time.Second
	// The view of who is up lags, most of all just after a start or an election. So before two
	// copies share a host, one node that is said to be down elsewhere gets this long to answer.
	unfitPatience = 100 * time.Millisecond
	// spareAfter is how long a viewer's save waits for the last other host before it stores a spare copy on the first.
	spareAfter = 200 * time.Millisecond
	// reviewEvery is how often it then looks whether that host's time is up. Hedges come too seldom after slow saves.
	reviewEvery = 50 * time.Millisecond

	maxAttempts = 8 // at once
	putTimeout  = 20 * time.Second
)

// anywhere stands for the first copy's node until there is one. Every node is apart from it.
var anywhere member.Member

// placement is one search for two nodes that will hold a segment. It starts with two attempts. It replaces an
// attempt that fails, and adds a hedge beside one that is slow. It ends as soon as two nodes on different hosts
// have given receipts, or two on one host when no other host is worth waiting for.
//
// If only one other host is left and it is slow, any worker's save would wait as long. So the placement stores a spare
// copy on the first host, which shows that this node's own links work, and tells its worker that only the wait is left.
//
// While two zones are up, it first looks in the same way for two zones. See zones.go.
type placement struct {
	*Client
	name     disk.Copy
	body     []byte
	priority media.Priority
	among    member.Set // if set, the only nodes allowed
	first    []member.ID
	worst    fitness
	least    member.Separation // it fails rather than put the copies closer

	seeksZones bool // and not merely two hosts

	tried      member.Set
	triedUnfit bool      // a node that is said to be down has been tried
	pending    []attempt // oldest first
	held       []attempt
	results    chan attempt
	failure    error // the first
	toldOfWait bool
	deleted    bool // a node has said that the title was deleted
}

type attempt struct {
	node    member.Member
	began   time.Time
	kept    bool // the ledger names this node already, so there is no receipt
	receipt saved.Receipt
	err     error
}

func (p *placement) run(ctx context.Context) ([]saved.Receipt, error) {
	end, err := p.traffic.BeginSave(ctx, p.priority.Background())
	if err != nil {
		return nil, err
	}
	defer end()
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	p.results = make(chan attempt, maxAttempts)

	least := transfer.Patience(p.priority) + transfer.AtRate(len(p.body), hedgeBytesPerSecond)
	hedge := time.NewTimer(least)
	defer hedge.Stop()
	spare := time.NewTimer(spareAfter)
	defer spare.Stop()
	spareIsDue, began := false, time.Now()
	p.seeksZones = p.least == member.TwoZones || p.twoZonesUp()
	for width, widened := Wanted, time.Now(); ; {
		if p.seeksZones && p.givesUpOnZones(time.Since(began)) {
			p.seeksZones = false
			width = max(width, min(p.underWay()+1, maxAttempts)) // which those that it has given up on must not use up
		}
		if pair, ok := p.settled(); ok {
			return p.finish(pair), nil
		}
		for p.underWay() < width {
			if !p.launch(ctx) {
				break
			}
		}
		if spareIsDue && !p.seeksZones {
			p.prepareToWait(ctx)
		}
		if len(p.pending) == 0 {
			return nil, fmt.Errorf("save %s: %w", p.name.Key, errors.Join(ErrNoRoom, p.failure))
		}
		select {
		case result := <-p.results:
			p.record(ctx, result)
		case <-spare.C:
			spareIsDue = !p.priority.Background()
			if spareIsDue {
				spare.Reset(reviewEvery)
			}
		case <-hedge.C:
			var wait time.Duration
			if width < maxAttempts && p.underWay() >= width {
				down := slices.ContainsFunc(p.pending, func(a attempt) bool { return !p.cfg.Up(a.node.ID) })
				wait = p.puts.Wait(p.priority, least, time.Since(widened), down)
				if wait == 0 {
					p.cfg.Metrics.SaveHedges.Inc()
					width, widened = width+1, time.Now()
				}
			}
			hedge.Reset(cmp.Or(wait, least))
		case <-ctx.Done():
			return nil, fmt.Errorf("save %s: %w", p.name.Key, ctx.Err())
		}
	}
}

// underWay counts the attempts in progress, and the first copy in hand. A second in hand that
// has not settled the save is on the same host, and so does not count.
func (p *placement) underWay() int { return len(p.pending) + min(len(p.held), 1) }

// settled returns two copies that will do, if there are any yet.
func (p *placement) settled() ([Wanted]attempt, bool) {
	if len(p.held) < Wanted {
		return [Wanted]attempt{}, false
	}
	first := p.held[0]
	if i := slices.IndexFunc(p.held, func(a attempt) bool { return p.areApart(first.node, a.node) }); i >= 0 {
		return [Wanted]attempt{first, p.held[i]}, true
	}
	_, apart, _ := p.pick(first.node)
	return [Wanted]attempt{first, p.held[1]}, !p.seeksZones && p.least == member.SameHost && !apart && !p.awaitsApartFrom(first.node)
}

// awaitsApartFrom reports whether an attempt apart from the given node is still worth waiting for.
func (p *placement) awaitsApartFrom(first member.Member) bool {
	return slices.ContainsFunc(p.pending, func(a attempt) bool {
		switch waited := time.Since(a.began); {
		case !p.areApart(first, a.node):
			return false
		case p.fitness(a.node.ID) == unfit:
			return waited < unfitPatience
		default:
			oldest := slices.IndexFunc(p.pending, func(other attempt) bool { return other.node.Host == a.node.Host })
			return p.priority.Background() || time.Since(p.pending[oldest].began) < giveUpOnHost || waited < unfitPatience
		}
	})
}

// prepareToWait stores the spare copy and then tells the worker, if the save waits for the last other host.
func (p *placement) prepareToWait(ctx context.Context) {
	if len(p.held) == 0 || len(p.pending) == 0 || p.toldOfWait {
		return
	}
	first, awaited := p.held[0].node, p.pending[0].node.Host
	awaitsSeveral := slices.ContainsFunc(p.pending, func(a attempt) bool { return a.node.Host != awaited })
	if awaitsSeveral || awaited == first.Host {
		return
	}
	next, apart, found := p.pick(first)
	// Its other slow nodes share the wait. Sound ones are left to the hedges, whose budget spares a cluster that is only busy.
	for apart && next.Host == awaited && p.fitness(next.ID) != sound && len(p.pending) < maxAttempts-1 {
		p.try(ctx, next)
		next, apart, found = p.pick(first)
	}
	switch {
	case apart:
	case len(p.held) >= Wanted:
		p.toldOfWait = true
		p.awaitsHost(p.name.Key)
	case found && p.fitness(next.ID) != unfit:
		p.try(ctx, next)
	}
}

// The cost of a node is its fitness, or one of these if that is unfit, plus tooClose. Only between nodes of equal
// cost does it count whether a zone has been slow.
const (
	perhapsUp  = 2
	tooClose   = 3
	lastResort = 5
)

func (p *placement) cost(m, first member.Member) (cost int, allowed bool) {
	fitness := p.fitness(m.ID)
	if p.priority.Background() && p.closed(m.ID) {
		return 0, false
	}
	switch {
	case fitness != unfit:
		cost = int(fitness)
	case !p.triedUnfit && !p.closed(m.ID) && !p.shunned.Has(m.ID):
		cost = perhapsUp
	default:
		cost = lastResort
	}
	if !p.areApart(first, m) {
		cost += tooClose
	}
	farEnough := first == anywhere || first.SeparationFrom(m) >= p.least
	canHavePartner := m.Zone != "" || p.least < member.TwoZones // a host with no zone may lie in any
	eligible := p.among == nil || p.among.Has(m.ID)
	return cost, fitness <= p.worst && farEnough && canHavePartner && eligible
}

// pick chooses the best node not yet tried, and says whether it is better than any that is too close to the first.
func (p *placement) pick(first member.Member) (best member.Member, apart, found bool) {
	bestCost, inSlowZone := 0, false
	p.visitByPreference(p.first, func(m member.Member) bool {
		if p.tried.Has(m.ID) {
			return true
		}
		cost, allowed := p.cost(m, first)
		leavesSlowZone := cost == bestCost && inSlowZone && !p.awaitsZoneOf(m)
		cheapest := !found || cost < bestCost || leavesSlowZone
		if allowed && cheapest {
			best, bestCost, found, inSlowZone = m, cost, true, p.awaitsZoneOf(m)
		}
		return !found || bestCost > 0 || inSlowZone
	})
	return best, found && bestCost < tooClose, found
}

// anchor is the node from which the second copy must keep away.
func (p *placement) anchor() member.Member {
	switch {
	case len(p.held) > 0:
		return p.held[0].node
	case len(p.pending) > 0:
		return p.pending[0].node
	}
	return anywhere
}

// launch starts one more attempt, unless it is better to wait for those in progress.
func (p *placement) launch(ctx context.Context) bool {
	first := p.anchor()
	node, apart, found := p.pick(first)
	if !found {
		return false
	}
	mustWait := p.seeksZones || p.awaitsApartFrom(first)
	if !apart && first != anywhere && mustWait {
		return false
	}
	p.try(ctx, node)
	return true
}

func (p *placement) try(ctx context.Context, node member.Member) {
	a := attempt{node: node, began: time.Now()}
	p.tried.Add(node.ID)
	p.triedUnfit = p.triedUnfit || p.fitness(node.ID) == unfit
	p.pending = append(p.pending, a)
	go func() {
		a.receipt, a.err = p.put(ctx, node.ID, p.name, p.body, p.priority)
		p.results <- a
	}()
}

func (p *placement) record(ctx context.Context, result attempt) {
	p.pending = slices.DeleteFunc(p.pending, func(a attempt) bool { return a.node.ID == result.node.ID })
	switch {
	case result.err == nil:
		p.held = append(p.held, result)
		if !p.priority.Background() && result.node.ID != p.cfg.Self {
			p.puts.Observe(time.Since(result.began))
		}
	case ctx.Err() == nil:
		p.shunned.Add(result.node.ID)
		p.deleted = p.deleted || errors.Is(result.err, transfer.ErrDeleted)
		if p.failure == nil {
			p.failure = result.err
		}
	}
}

// finish notes who was outrun by a later attempt. What they go on to store is swept.
func (p *placement) finish(pair [Wanted]attempt) (receipts []saved.Receipt) {
	for _, a := range p.pending {
		if a.began.Before(pair[0].began) || a.began.Before(pair[1].began) {
			p.shunned.Add(a.node.ID)
		}
	}
	for _, a := range pair {
		if !a.kept {
			receipts = append(receipts, a.receipt)
		}
	}
	return receipts
}
