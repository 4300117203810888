package copies

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/member"
	"github.com/wick-cluster/wick/internal/store"
)

const (
	// The least time that a copy gets before another node is tried beside it.
	urgentHedge     = 25 * time.Millisecond
	ordinaryHedge   = 100 * time.Millisecond
	backgroundHedge = time.Second
	// hedgeBytesPerSecond is the slowest transfer that is not worth a hedge.
	hedgeBytesPerSecond = 100 << 20

	// After this long a save is hedged whatever the budget says.
	overdue             = 500 * time.Millisecond
	overdueInBackground = 2 * time.Second
	// After this long, another host no longer counts as one that can take a copy.
	giveUpOnHost = 2 * time.Second

	maxAttempts = 8 // at once
	putTimeout  = 20 * time.Second

	// Nodes that have just started refuse copies for a moment, so a save tries all again.
	saveRetry    = 100 * time.Millisecond
	saveRetryFor = 2 * time.Second
)

// ErrNoRoom means that too few nodes took a copy.
var ErrNoRoom = errors.New("too few nodes can take a copy")

// SaveOptions say who waits for a segment.
type SaveOptions struct {
	Prefer     member.ID // the viewer's origin: it gets the second copy if it may
	Urgent     bool      // a viewer waits
	Background bool      // prewarm: it yields, and stays off tight disks
}

// Save syncs two copies, here and on another host, and returns their receipts. It goes around
// nodes that are slow, full or dead, this one included. The copies share a host only when no
// node of another can take one. body must not be modified afterwards.
func (s *Service) Save(ctx context.Context, key media.Key, body []byte, digest media.Digest, opts SaveOptions) ([]ledger.Receipt, error) {
	start, c := time.Now(), store.Copy{Key: key, Digest: digest}
	if media.Sum(body) != digest {
		return nil, fmt.Errorf("save %s: %w", key, store.ErrCorrupt)
	}
	mode := modeDirect
	if opts.Background {
		mode = modePrewarm
	}
	for {
		p := placement{Service: s, name: c, body: body, mode: mode, urgent: opts.Urgent, first: []member.ID{s.cfg.Self, opts.Prefer}, worst: unfit}
		receipts, err := p.run(ctx)
		if err == nil && !opts.Background {
			s.cache.add(c, body)
			s.metrics.saveSeconds.Observe(time.Since(start).Seconds())
		}
		if !errors.Is(err, ErrNoRoom) {
			return receipts, err
		}
		if time.Since(start) > saveRetryFor {
			s.priority.noteNoRoom()
			return nil, err
		}
		time.Sleep(saveRetry)
	}
}

// Replicate makes, in the background, the copies that a segment lacks beside those on keep,
// and returns their receipts. With spread set, it fails rather than leave them on one host.
func (s *Service) Replicate(ctx context.Context, c store.Copy, body []byte, keep []member.ID, spread bool) ([]ledger.Receipt, error) {
	p := placement{Service: s, name: c, body: body, mode: modeBackground, worst: doubtful, spread: spread}
	for _, id := range keep {
		m, _ := s.cfg.Net.Member(id)
		p.held = append(p.held, attempt{node: m, kept: true})
		p.tried.Add(id)
	}
	return p.run(ctx)
}

// placement is one search for the homes of a segment's copies.
type placement struct {
	*Service
	name   store.Copy
	body   []byte
	mode   transferMode
	urgent bool
	first  []member.ID
	worst  standing
	spread bool

	tried   member.Set
	pending []attempt // oldest first
	held    []attempt
	results chan attempt
	failure error // the first
}

type attempt struct {
	node    member.Member
	began   time.Time
	kept    bool // the ledger names this node already, so there is no receipt
	receipt ledger.Receipt
	err     error
}

func (p *placement) run(ctx context.Context) ([]ledger.Receipt, error) {
	end, err := p.priority.beginSave(ctx, p.mode.background())
	if err != nil {
		return nil, err
	}
	defer end()
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	p.results = make(chan attempt, maxAttempts)

	delay := p.hedgeDelay()
	hedge := time.NewTimer(delay)
	defer hedge.Stop()
	for width, widened := Wanted, time.Now(); ; {
		if pair, ok := p.settled(); ok {
			return p.finish(pair), nil
		}
		for p.underWay() < width {
			if !p.launch(ctx) {
				break
			}
		}
		if len(p.pending) == 0 {
			return nil, fmt.Errorf("save %s: %w", p.name.Key, errors.Join(ErrNoRoom, p.failure))
		}
		select {
		case result := <-p.results:
			p.record(ctx, result)
		case <-hedge.C:
			if width < maxAttempts && p.underWay() >= width && p.mayHedge(time.Since(widened)) {
				p.metrics.hedges.WithLabelValues("save").Inc()
				width, widened = width+1, time.Now()
			}
			hedge.Reset(delay)
		case <-ctx.Done():
			return nil, fmt.Errorf("save %s: %w", p.name.Key, ctx.Err())
		}
	}
}

// underWay counts the attempts in progress, and the first copy in hand. A second in hand that
// has not settled the save is on the same host, and so does not count.
func (p *placement) underWay() int { return len(p.pending) + min(len(p.held), 1) }

func (p *placement) hedgeDelay() time.Duration {
	least := ordinaryHedge
	if p.urgent {
		least = urgentHedge
	} else if p.mode.background() {
		least = backgroundHedge
	}
	return max(least+atRate(len(p.body), hedgeBytesPerSecond), 3*p.putTime.get())
}

// mayHedge keeps half of the budget for viewers who wait.
func (p *placement) mayHedge(waited time.Duration) bool {
	switch {
	case slices.ContainsFunc(p.pending, func(a attempt) bool { return a.node.ID != p.cfg.Self && !p.cfg.Up(a.node.ID) }):
		return true
	case p.mode.background():
		return waited >= overdueInBackground
	case waited >= overdue:
		return true
	default:
		return (p.urgent || p.saveHedges.Tokens() > hedgeBurst/2) && p.saveHedges.Allow()
	}
}

// settled returns two copies that will do, if there are any yet.
func (p *placement) settled() ([Wanted]attempt, bool) {
	if len(p.held) < Wanted {
		return [Wanted]attempt{}, false
	}
	first := p.held[0]
	if i := slices.IndexFunc(p.held, func(a attempt) bool { return a.node.Host != first.node.Host }); i >= 0 {
		return [Wanted]attempt{first, p.held[i]}, true
	}
	_, apart, _ := p.pick(first.node.Host)
	return [Wanted]attempt{first, p.held[1]}, !apart && !p.awaitsOtherThan(first.node.Host)
}

func (p *placement) awaitsOtherThan(host string) bool {
	return slices.ContainsFunc(p.pending, func(a attempt) bool {
		return a.node.Host != host && p.standing(a.node.ID) != unfit && (p.mode.background() || time.Since(a.began) < giveUpOnHost)
	})
}

// pick chooses the best node not yet tried, and says whether it is a fit one off the given host.
func (p *placement) pick(host string) (best member.Member, apart, found bool) {
	const (
		sameHost   = 2 // worse than doubtful
		lastResort = 4 // worse than both
	)
	bestCost := 0
	p.tour(p.first, func(m member.Member) bool {
		if p.tried.Has(m.ID) {
			return true
		}
		standing := p.standing(m.ID)
		if standing > p.worst || (p.spread && m.Host == host) {
			return true
		}
		cost := int(standing)
		if standing == unfit {
			cost = lastResort
		}
		if m.Host == host {
			cost += sameHost
		}
		if !found || cost < bestCost {
			best, bestCost, found = m, cost, true
		}
		return bestCost > 0
	})
	return best, found && bestCost < sameHost, found
}

// launch starts one more attempt, unless it is better to wait for those in progress.
func (p *placement) launch(ctx context.Context) bool {
	host := "\x00" // no node's, until there is a copy to keep away from
	if len(p.held) > 0 {
		host = p.held[0].node.Host
	} else if len(p.pending) > 0 {
		host = p.pending[0].node.Host
	}
	node, apart, found := p.pick(host)
	if !found || (!apart && p.awaitsOtherThan(host)) {
		return false
	}
	a := attempt{node: node, began: time.Now()}
	p.tried.Add(node.ID)
	p.pending = append(p.pending, a)
	go func() {
		a.receipt, a.err = p.put(ctx, node.ID, p.name, p.body, p.mode)
		p.results <- a
	}()
	return true
}

func (p *placement) record(ctx context.Context, result attempt) {
	p.pending = slices.DeleteFunc(p.pending, func(a attempt) bool { return a.node.ID == result.node.ID })
	switch {
	case result.err == nil:
		p.held = append(p.held, result)
		if !p.mode.background() && result.node.ID != p.cfg.Self {
			p.putTime.observe(time.Since(result.began))
		}
	case ctx.Err() == nil:
		p.shunned.add(result.node.ID)
		if p.failure == nil {
			p.failure = result.err
		}
	}
}

// finish notes who was outrun by a later attempt. What they go on to store is swept.
func (p *placement) finish(pair [Wanted]attempt) (receipts []ledger.Receipt) {
	for _, a := range p.pending {
		if a.began.Before(pair[0].began) || a.began.Before(pair[1].began) {
			p.shunned.add(a.node.ID)
		}
	}
	for _, a := range pair {
		if !a.kept {
			receipts = append(receipts, a.receipt)
		}
	}
	return receipts
}
