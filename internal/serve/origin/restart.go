package origin

import (
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/serve/hls"
)

// A node that restarts in place keeps its viewers, but may not answer them before it has a new read lease. That takes
// a dozen round trips, and an election too if the majority needs this node. It may be more time than a request has left,
// most of all one that was already waiting in the last process. A start is then refused, as promised. Any other
// request may be that of a viewer who is watching, and waits.

// restartWithin is how long after a restart they wait. It outlasts the return of a bare majority.
const restartWithin = 15 * time.Second

// outwaitRestart holds a request until the node has its first read lease, if it should.
func (x *exchange) outwaitRestart() error {
	until := x.cfg.Restarted.Add(restartWithin)
	if x.arrived.After(until) || x.surelyStarts() {
		return nil
	}
	return x.cfg.AwaitReadLease(x.r.Context(), until)
}

// surelyStarts reports whether the request itself shows that it begins playback, without a look at the ledger.
func (x *exchange) surelyStarts() bool {
	_, rest, _ := strings.Cut(x.r.URL.Path, hls.Root) // after any signature
	file, known := hls.ParsePath(hls.Root + rest)
	isOpening := file.Kind == hls.Segment && file.Key.Index == 0
	return !known || file.IsEntrance() || isOpening || readHint(x.r).DeclaresStart()
}
