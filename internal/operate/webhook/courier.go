package webhook

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// lookEvery is how soon the coordinator notices a change. A round of events begins no more often than this,
	// since each costs a commit.
	lookEvery = 250 * time.Millisecond
	// A round has up to postsPerRound events. It begins none after roundTime, so that a takedown need not wait long.
	postsPerRound = 512
	roundTime     = time.Second
	// failedPause follows a round that ended for its failures. It spares a receiver that is down.
	failedPause = 2 * time.Second

	postsAtOnce       = 16
	settingsPerCommit = 8
	firstRetry        = time.Second
	lastRetry         = time.Minute
	// retellAfter spaces the commits that give a failing hook another reason.
	retellAfter = 5 * time.Second
)

// Config is what the sender needs of its node.
type Config struct {
	Ledger *ledger.Ledger
	// Leading gives the epoch in which this node coordinates a cluster that serves, or zero.
	Leading func() member.Epoch
	Barrier func(context.Context) error
	Commit  func(context.Context, ledger.Command) (*ledger.Result, error)
	// AwaitTakedown returns once no node serves what the ledger has taken down.
	AwaitTakedown func(context.Context) error
	Notes         Notes
	Transport     http.RoundTripper
	Log           *slog.Logger
}

// Run keeps a courier running for each hook whenever this node is the coordinator, until ctx ends.
func (cfg Config) Run(ctx context.Context) {
	type job struct {
		hook  string
		epoch member.Epoch
	}
	var couriers sync.WaitGroup
	defer couriers.Wait()
	couriers.Go(func() { cfg.watchForRollback(ctx) })
	news := newBulletin(cfg.Ledger)
	running := map[job]context.CancelFunc{}
	for sleep.UntilTick(ctx, lookEvery) {
		wanted := map[job]Hook{}
		if epoch := cfg.Leading(); epoch != 0 {
			for _, hook := range All(cfg.Ledger) {
				wanted[job{hook.id(), epoch}] = hook
			}
		}
		for j, stop := range running {
			if _, isWanted := wanted[j]; !isWanted {
				stop()
				delete(running, j)
			}
		}
		for j, hook := range wanted {
			if running[j] == nil {
				own, stop := context.WithCancel(ctx)
				running[j] = stop
				couriers.Go(func() {
					if unconfirmed := cfg.keepDelivering(own, news, hook, j.epoch); len(unconfirmed) > 0 {
						cfg.raise(ctx, hook, unconfirmed)
					}
				})
			}
		}
	}
}

// keepDelivering starts afresh from the ledger after any failure of the cluster's own. When ctx ends, it gives the
// events that it may have posted after its epoch did.
func (cfg Config) keepDelivering(ctx context.Context, news *bulletin, hook Hook, epoch member.Epoch) doubt {
	unconfirmed := doubt{}
	for {
		err := cfg.Barrier(ctx)
		if err == nil {
			c := &courier{
				Config: cfg, hook: hook, news: news, told: loadTold(cfg.Ledger, hook),
				retries: map[subject]retry{}, trouble: hook.Trouble(cfg.Ledger), epoch: epoch, unconfirmed: unconfirmed,
				pending: pendingTakedowns{await: cfg.AwaitTakedown},
			}
			err = contain.Run(func() error { return c.run(ctx) })
			news.leave(c)
		}
		if !sleep.For(ctx, firstRetry) {
			return unconfirmed
		}
		cfg.Log.Warn("a webhook's events are held up", "webhook", hook.Name, "error", err)
	}
}

// courier delivers one hook's events.
type courier struct {
	Config
	hook  Hook
	news  *bulletin
	facts factTree // as of the last look
	told  *told
	// resync is the fact of the last cold start, if that concerns the hook.
	resync fact

	epoch       member.Epoch
	unconfirmed doubt // what was posted since this node last made sure that it coordinates

	pending pendingTakedowns

	// A subject may be listed twice, be pending, or be delivered already.
	lines   [lineCount][]subject
	retries map[subject]retry

	lastFailure  error
	trouble      string    // as the ledger has it
	troubleSaved time.Time // by this courier
}

// The lines in which subjects wait, in the order that they are served. Takedowns go first, since a purge may hang on
// one. Events that have failed give way to those that have not.
const (
	takedownLine   = iota
	unfinishedLine // those that a round had no time for
	otherLine
	failedTakedownLine
	retryLine
	lineCount
)

var errDeposed = errors.New("this node is no longer the coordinator")

// retry is an event that has failed.
type retry struct {
	at      time.Time // zero once it is listed again
	pause   time.Duration
	version uint64 // of its fact
}

func (c *courier) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		if err := c.look(ctx); err != nil {
			return err
		}
		round := c.nextRound()
		// An attempt is recorded before it is made. Otherwise a receiver could be left with a state that
		// the next coordinator does not know it to have heard, and so would never correct.
		if err := c.save(ctx); err != nil {
			return err
		}
		if err := c.confirmEpoch(ctx, round); err != nil {
			return err
		}
		began := time.Now()
		failures := c.post(ctx, round)
		pause := time.Until(began.Add(lookEvery))
		if failures >= postsAtOnce {
			pause = failedPause
		}
		if !sleep.For(ctx, pause) {
			return ctx.Err()
		}
	}
}

// confirmEpoch makes sure, before and after each round that posts, that no other node has taken over.
func (c *courier) confirmEpoch(ctx context.Context, round []subject) error {
	if len(round)+len(c.unconfirmed) == 0 {
		return nil
	}
	if err := c.Barrier(ctx); err != nil {
		return err
	}
	if c.Leading() != c.epoch {
		return errDeposed
	}
	clear(c.unconfirmed)
	return nil
}

// look lists the subjects that have changed, and those whose retry is due.
func (c *courier) look(ctx context.Context) error {
	facts, changed, err := c.news.look(c)
	if err != nil {
		return err
	}
	c.facts = facts
	changed = append(changed, c.addResync()...)
	changed = append(changed, c.told.settleDoubts(facts)...)
	for _, s := range c.dueByShard(changed) {
		c.pending.set(s, c.isTakedown(s))
		if !c.pending.has(s) {
			c.list(s, otherLine)
		}
	}
	confirmed, err := c.pending.takeConfirmed(ctx)
	if err != nil {
		return err
	}
	for _, s := range c.dueByShard(confirmed) {
		c.list(s, takedownLine)
	}
	for s, r := range c.retries {
		if !r.at.IsZero() && time.Now().After(r.at) {
			r.at = time.Time{}
			c.retries[s] = r
			c.list(s, otherLine)
		}
	}
	return nil
}

// dueByShard keeps the subjects that are due, in order of shard. It has one shard decoded at a time.
func (c *courier) dueByShard(subjects []subject) []subject {
	slices.SortFunc(subjects, func(a, b subject) int { return cmp.Compare(shardOf(a), shardOf(b)) })
	defer c.told.dropDecoded()
	shard := 0
	return slices.DeleteFunc(subjects, func(s subject) bool {
		if shardOf(s) != shard {
			shard = shardOf(s)
			c.told.dropDecoded()
		}
		return !c.isDue(s)
	})
}

func (c *courier) isTakedown(s subject) bool {
	kind := c.facts.of(s).Type
	return kind == withdrawn || kind == gone
}

func (c *courier) isDue(s subject) bool {
	f := c.facts.of(s)
	last := c.told.get(s)
	delivered := last.Delivered && last.Version == f.version
	return f.Type != "" && !delivered
}

// list puts a subject in its line, which is the given one unless its event has failed or is a takedown.
func (c *courier) list(s subject, line int) {
	failed := c.retries[s].version == c.facts.of(s).version
	switch {
	case failed && c.isTakedown(s):
		line = failedTakedownLine
	case failed:
		line = retryLine
	case c.isTakedown(s):
		line = takedownLine
	}
	c.lines[line] = append(c.lines[line], s)
}

// nextRound takes the subjects to post now, and notes their events as begun.
func (c *courier) nextRound() (round []subject) {
	// Each line has a share of the posts that begin at once, so that a receiver which refuses one kind of event
	// still hears the others.
	for _, most := range []int{postsAtOnce / lineCount, postsPerRound} {
		for line := range c.lines {
			round = c.takeFrom(&c.lines[line], round, min(len(round)+most, postsPerRound))
		}
	}
	for _, s := range round {
		last, version := c.told.get(s), c.facts.of(s).version
		if last.Version != version {
			c.told.set(s, notice{Version: version, Serial: rand.Uint32()})
		}
	}
	return round
}

// takeFrom fills a round up to a size with the subjects of a line that are still due.
func (c *courier) takeFrom(waiting *[]subject, round []subject, size int) []subject {
	for len(*waiting) > 0 && len(round) < size {
		s := (*waiting)[0]
		*waiting = (*waiting)[1:]
		if !c.isDue(s) || c.pending.has(s) {
			delete(c.retries, s)
		} else if !slices.Contains(round, s) {
			round = append(round, s)
		}
	}
	if len(*waiting) == 0 {
		*waiting = nil // frees its array
	}
	return round
}

// post attempts a round's events until their time is up or too many have failed. It lists the others again.
func (c *courier) post(ctx context.Context, round []subject) (failures int) {
	errs, began := make([]error, len(round)), time.Now()
	ids := make([]string, len(round))
	for i, s := range round {
		ids[i] = c.told.eventID(s)
	}
	var taken, failed atomic.Int64
	var posters sync.WaitGroup
	for range min(postsAtOnce, len(round)) {
		posters.Go(func() {
			for time.Since(began) < roundTime && failed.Load() < postsAtOnce {
				i := int(taken.Add(1)) - 1
				if i >= len(round) {
					return
				}
				errs[i] = c.hook.post(ctx, c.Transport, ids[i], c.facts.of(round[i]).Event)
				if errs[i] != nil {
					failed.Add(1)
				}
			}
		})
	}
	posters.Wait()

	attempted := min(int(taken.Load()), len(round))
	for i, s := range round[:attempted] {
		c.noteAttempt(s, errs[i])
	}
	for _, s := range round[attempted:] {
		c.list(s, unfinishedLine)
	}
	return int(failed.Load())
}

func (c *courier) noteAttempt(s subject, err error) {
	c.unconfirmed[s] = c.told.get(s).Serial
	if err != nil {
		pause := min(max(2*c.retries[s].pause, firstRetry), lastRetry)
		c.retries[s] = retry{time.Now().Add(pause), pause, c.told.get(s).Version}
		c.lastFailure = err
		return
	}
	sent := c.told.get(s)
	sent.Delivered = true
	c.told.set(s, sent)
	delete(c.retries, s)
}

// save commits what the receiver was told, and whether it is in trouble.
func (c *courier) save(ctx context.Context) error {
	settings := c.told.takeUnsaved()
	trouble := c.trouble
	if len(c.retries) == 0 {
		trouble = ""
	} else if trouble == "" || time.Since(c.troubleSaved) >= retellAfter {
		trouble = c.lastFailure.Error()
	}
	if trouble != c.trouble {
		c.trouble, c.troubleSaved = trouble, time.Now()
		settings = append(settings, ledger.Setting{Name: c.hook.stateName("trouble"), Value: []byte(trouble)})
		if trouble != "" {
			c.Log.Warn("a webhook fails, and is tried again", "webhook", c.hook.Name, "error", trouble)
		}
	}
	for some := range slices.Chunk(settings, settingsPerCommit) {
		if _, err := c.Commit(ctx, ledger.Command{Settings: some}); err != nil {
			return err
		}
	}
	return nil
}
