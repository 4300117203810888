package origin

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/serve/hls"
)

// A node that restarts in place keeps its viewers, but may not answer them before it has a new read lease. That takes
// a dozen round trips, and an election too if the majority needs this node. It may be more time than a request has left,
// most of all one that was already waiting in the last process. A start is then refused, as promised. Any other
// request may be that of a viewer who is watching, and waits. After a crash no viewer is kept, so those wait as usual.

// restartWithin is how long after a restart they wait. It outlasts the return of a bare majority.
const restartWithin = 15 * time.Second

// refuseWarmAfter leaves a tenth of the promised second for the reply.
const refuseWarmAfter = 900 * time.Millisecond

// warmLeaseWithin leaves another tenth for the read.
const warmLeaseWithin = 800 * time.Millisecond

// askOthersAfter is how long a start waits for the lease before other nodes are asked about it. Most never wait.
const askOthersAfter = 50 * time.Millisecond

var errRestarting = newRefusal("catching_up", "this node has just restarted, and is catching up with the cluster", "1")

// awaitFirstLease holds a request at a node that has just started, if it is not to wait as long as any other.
func (x *exchange) awaitFirstLease() error {
	until := x.cfg.Restarted.Add(restartWithin)
	inPlace := !x.arrived.After(until)
	if !inPlace && x.arrived.After(x.born.Add(restartWithin)) {
		return nil
	}
	_, rest, _ := strings.Cut(x.r.URL.Path, hls.Root) // after any signature
	path := hls.Root + rest
	file, known := hls.ParsePath(path)
	switch {
	case !known:
	case !x.surelyStarts(file):
		if inPlace {
			return x.cfg.AwaitReadLease(x.r.Context(), until)
		}
		x.countTimeInSocket() // it may yet turn out to be a seek, which has waited while the node opened its folder
	case !x.skipsRefused():
		return x.awaitLeaseForStart(path, file, inPlace)
	}
	return nil
}

// awaitLeaseForStart refuses a warm start in its own time, which is shorter than other requests'. It looks at the
// ledger as late as it can, since that is still being replayed. Only the others know what was saved while it was down.
func (x *exchange) awaitLeaseForStart(path string, file hls.File, inPlace bool) error {
	x.countTimeInSocket()
	ctx, stopAsking := context.WithCancel(x.r.Context())
	defer stopAsking()
	var warmElsewhere atomic.Bool
	if ask := x.cfg.WarmElsewhere; ask != nil {
		defer time.AfterFunc(askOthersAfter, func() { warmElsewhere.Store(ask(ctx, path)) }).Stop()
	}
	err := x.cfg.AwaitReadLease(ctx, x.arrived.Add(warmLeaseWithin))
	isCold := func() bool { return !warmElsewhere.Load() && !x.SeemsWarm(path) }
	if err == nil || isCold() {
		x.heldByRestart = inPlace && time.Since(x.arrived) > slowStart
		return nil
	}
	passesSoon := errors.Is(err, ErrCatchingUp) || errors.Is(err, ErrNoMajority)
	if !passesSoon {
		return err
	}
	if inPlace || x.retriesByRedirect() {
		x.file = file // for a redirect
		return errRestarting
	}
	return err
}

// countTimeInSocket dates a request from when the kernel got it, which may be before this process could take it.
func (x *exchange) countTimeInSocket() {
	if c, ok := socketOf(x.r.Context().Value(connKey{})); ok {
		waited := max(time.Since(x.arrived), min(sinceLastData(c.TCPConn), mostWaited))
		x.arrived = time.Now().Add(-waited)
	}
}

// SeemsWarm reports whether the segment of a start at some path is saved. The ledger may be stale, so this only sets
// a deadline.
func (o *Origin) SeemsWarm(path string) bool {
	file, known := hls.ParsePath(path)
	if !known {
		return false
	}
	title, found, _ := o.titleOf(file, false)
	if !found {
		return false
	}
	key := file.Key
	if file.IsEntrance() {
		if replacesQuick(o.cfg.Ladders.InReach(title)) {
			return true
		}
		key.Rendition = title.Plan.RungFor(0)
	}
	if title.Plan.Track(key.Rendition) == nil {
		return false
	}
	_, saved, _ := o.cfg.Ledger.Record(title.Key(key.Rendition, key.Index))
	return saved
}

// surelyStarts reports whether the request itself shows that it begins playback, without a look at the ledger.
func (x *exchange) surelyStarts(file hls.File) bool {
	if file.Kind == hls.Steering { // a player polls for it while it plays
		return false
	}
	hint := readHint(x.r)
	isOpening := file.Kind == hls.Segment && file.Key.Index == 0 && hint.Buffer == 0 // with a buffer, it changes rungs
	return file.IsEntrance() || isOpening || hint.DeclaresStart()
}
