package renew

// An error seldom says whether it will last, or whose it is: a 403 may be a slip that is put right in seconds, an
// expired URL, or one node's keys. So a node that fails at a title tries again by itself, and has other members try.
//   - Once it succeeds itself, the failure has passed, and nobody is told.
//   - If another member succeeds, the failure is this node's, and its Notice says so.
//   - If the others fail too, the title is broken: at once if a server says that the file is gone, and otherwise after lastingAfter.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/task"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	retryPath    = "/v8/source/retry"
	lastingAfter = time.Minute
	// retriesToLast is how often a failure is tried again within lastingAfter.
	retriesToLast = 12
	// maxFailing bounds the titles that are timed. Any other is noticed when it next fails.
	maxFailing    = 4 * remembered
	retriesAtOnce = 8
	// encodesAtOnce is lower, since these run outside the slots and their limit on memory.
	encodesAtOnce = 2
)

// A retry is work that failed.
type retry struct {
	Title   media.TitleID `cbor:"1,keyasint"`
	Segment *media.Key    `cbor:"2,keyasint,omitempty"`
	// Hung has it run at playback's priority, since starved work would look the same.
	Hung bool `cbor:"3,keyasint,omitempty"`
}

// A failure is a title's at this node. Its fields belong to whoever took it from failing.due, until that settles it.
type failure struct {
	retry
	since, due time.Time
	// asked is when other members last tried, and witness is one that succeeded then, if any did.
	asked   time.Time
	witness member.ID
}

// failing has the failures that have neither passed nor broken their titles.
type failing struct {
	mu      sync.Mutex
	all     map[media.TitleID]*failure // nil while one is being tried
	notices map[media.TitleID]string   // of those that are this node's own
	shown   media.TitleID
}

func (fs *failing) add(work retry) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if _, known := fs.all[work.Title]; !known && len(fs.all) < maxFailing {
		fs.all[work.Title] = &failure{retry: work, since: time.Now(), witness: member.None}
	}
}

// due takes the failures that are to be tried now, new ones first.
func (fs *failing) due() (due []*failure) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for id, f := range fs.all {
		if f != nil && time.Now().After(f.due) {
			due, fs.all[id] = append(due, f), nil
		}
	}
	slices.SortFunc(due, func(a, b *failure) int { return a.due.Compare(b.due) })
	return due
}

func (fs *failing) keep(f *failure, notice string) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.all[f.Title] = f
	delete(fs.notices, f.Title)
	if notice != "" {
		fs.notices[f.Title] = notice
	}
}

func (fs *failing) forget(f *failure) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	delete(fs.all, f.Title)
	delete(fs.notices, f.Title)
}

// Notice describes one failure that this node has and another has not, or is empty.
func (r *Renewer) Notice() string {
	fs := &r.failing
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for id := range fs.notices {
		if fs.notices[fs.shown] != "" {
			break
		}
		fs.shown = id
	}
	return fs.notices[fs.shown]
}

func (r *Renewer) keepRetrying(ctx context.Context) {
	var retries errgroup.Group
	retries.SetLimit(retriesAtOnce)
	for sleep.UntilTick(ctx, changeCheck) {
		for _, f := range r.failing.due() {
			retries.Go(func() error { r.judge(ctx, f); return nil })
		}
	}
	_ = retries.Wait() // none fails
}

// judge tries a failure again, and forgets it, keeps it or breaks its title.
func (r *Renewer) judge(ctx context.Context, f *failure) {
	began := time.Now()
	if IsBroken(r.cfg.Ledger, f.Title) || !r.isCurrent(f.Title, f.Segment) {
		r.failing.forget(f)
		return
	}
	err := r.retryHere(ctx, f.retry)
	proved := errors.Is(err, encode.ErrSource)
	ripe := proved || time.Since(f.since) >= lastingAfter
	// Each try of another member's may cost it an encode.
	undecided := ripe && f.witness == member.None
	worthAsking := undecided || time.Since(f.asked) >= longestWait
	var shared bool
	if counts(err) && worthAsking {
		f.asked = time.Now()
		f.witness, shared = r.retryElsewhere(ctx, f.retry)
		if f.witness != member.None { // the failure may have ended meanwhile
			err = r.retryHere(ctx, f.retry)
		}
	}
	switch {
	case !counts(err):
		r.failing.forget(f)
	case shared && ripe:
		offer(r.faults, Fault{Title: f.Title, Reason: r.reasonOf(f.Title, err), Segment: f.Segment, Lasted: !proved})
		r.failing.forget(f)
	default:
		f.due = time.Now().Add(f.pauseAfter(time.Since(began)))
		r.failing.keep(f, f.notice(r.reasonOf(f.Title, err)))
	}
}

// pauseAfter gives the time until a failure's next try, which comes no later than the moment at which it has lasted.
func (f *failure) pauseAfter(took time.Duration) time.Duration {
	pause := lastingAfter / retriesToLast
	if left := lastingAfter - time.Since(f.since); left > 0 {
		return min(pause, left)
	}
	return min(pause+checkShare*took, lastCheck)
}

func (f *failure) notice(reason string) string {
	if f.witness == member.None {
		return ""
	}
	return fmt.Sprintf("it fails at sources that %s can use, such as that of %s: %s", f.witness, f.Title.Base(), clipped(reason))
}

// counts reports whether an error says anything of a source or its decoder.
func counts(err error) bool {
	stopped := errors.Is(err, context.Canceled) || errors.Is(err, task.ErrClosed)
	return err != nil && !stopped && !errors.Is(err, errUntried)
}

var errUntried = errors.New("the work could not be tried")

// retryHere asks the store itself first, since a cache may hold all that one segment needs.
func (r *Renewer) retryHere(ctx context.Context, work retry) error {
	title, err := r.title(work.Title)
	if err != nil {
		return errUntried
	}
	_, err = contain.Get(func() (string, error) { return r.cfg.Library.Version(ctx, title.Plan.Source) })
	if err != nil {
		return err
	}
	if work.Segment == nil || title.Plan.Undigested() { // to read that whole may rightly take long
		return nil
	}
	select {
	case r.retrying <- struct{}{}:
		defer func() { <-r.retrying }()
	case <-ctx.Done():
		return errUntried
	}
	pace := encode.Pace{Width: 1, Priority: media.Prewarm}
	if work.Hung {
		pace.Priority = media.Playback
	}
	_, err = contain.Get(func() ([]byte, error) { return encode.Segment(ctx, r.cfg.Encoder, &title.Plan, *work.Segment, pace) })
	starved := errors.Is(err, child.ErrTimeLimit) && !errors.Is(err, encode.ErrSource) && !work.Hung
	if starved {
		return errUntried
	}
	return err
}

// retryForPeer gives the reason for which the work fails here, or nothing.
func (r *Renewer) retryForPeer(ctx context.Context, _ member.ID, work retry) (string, error) {
	err := r.retryHere(ctx, work)
	if counts(err) {
		return clipped(err.Error()), nil
	}
	return "", err
}

// retryElsewhere gives a member that succeeds. If none does, the failure is shared, unless none could say.
func (r *Renewer) retryElsewhere(ctx context.Context, work retry) (witness member.ID, shared bool) {
	others := r.cfg.Nodes.Substitutes()
	for _, node := range others {
		var reason string
		if r.cfg.Nodes.Call(ctx, node, retryPath, work, &reason) != nil {
			continue
		}
		if reason == "" {
			return node, false
		}
		shared = true
	}
	return member.None, shared || len(others) == 0
}
