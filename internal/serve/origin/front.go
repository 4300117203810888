package origin

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/sleep"
)

// The front is the load balancer and cache that wick ships configurations for. It can send a request to another
// node, which a viewer's player would not do. So a node that seems to be cut off from the cluster hands the front's
// requests back, rather than let them time out. The headers below are the protocol between the two.

const (
	// retriesHeader comes from a front that sends a request to another node on a 425.
	retriesHeader = "X-Wick-Retries"
	// waitedHeader has the milliseconds that such a request has spent on other nodes.
	waitedHeader = "X-Wick-Waited"
	// arrivedHeader has the time at which the front got it, in Unix milliseconds on the front's clock.
	arrivedHeader = "X-Wick-Arrived"
	// mostWaited leaves this node some time to answer, however long that was.
	mostWaited = demand.RefuseAfter - wire.SlightHoldUp
	// leasedHeader is in the answer to a health check, if the node holds a read lease.
	leasedHeader = "X-Wick-Leased"
	// onlySavedHeader marks a request that came through the front's cache, where none may wait.
	onlySavedHeader = "X-Wick-Only-Saved"
	// cacheTrustsFor is how long that cache may serve a title after a node has allowed it: the period of
	// deploy/haproxy.cfg, which is a second, the 700 ms that a reply may take to leave the cache, and some slack.
	cacheTrustsFor = 2250 * time.Millisecond

	handBackAfter = 200 * time.Millisecond
	// outOfTouch is longer than a node that works goes without word of a majority.
	outOfTouch = 600 * time.Millisecond
)

// No viewer gets these. The front sends the request again.
var (
	errHandedBack  = &refusal{http.StatusTooEarly, "", "this node may be cut off: ask another", ""}
	errAroundCache = &refusal{http.StatusGatewayTimeout, "", "ask again around the cache", ""}
)

// arrival is when a request reached the front, or else this node. unstated is a wait that its headers leave out.
// Its deadlines count from counted, which is at most mostWaited ago.
func arrival(r *http.Request, unstated time.Duration) (counted, actual time.Time) {
	now, waited := time.Now(), r.Header[waitedHeader]
	if waited == nil {
		return now, now
	}
	elsewhere, _ := readMillis(waited[0])
	return now.Add(-min(elsewhere+unstated, mostWaited)), now.Add(-(elsewhere + unstated))
}

// countWholeWait takes back the time that mostWaited gave, from a start that can still be refused in time. Any other
// request keeps it, since the coordinator may yet say that its viewer plays on.
func (x *exchange) countWholeWait() {
	canBeInTime := time.Since(x.firstArrived) < promised[false]
	if canBeInTime && x.firstArrived.Before(x.arrived) && x.surelyStarts(x.file) {
		x.arrived = x.firstArrived
	}
}

// frontClocks finds the time that a request has lost on a node that handed it back, or took no connection. HAProxy
// sends it on with the same headers, so waitedHeader lacks that time. But the headers show when they were written, and
// these are older than the same front's usually are. No two clocks need to agree for that.
type frontClocks struct {
	mu       sync.Mutex
	freshest fading.Map[netip.Addr, headerAge]
}

// headerAge is how old a front's headers seemed at some time, by this node's clock.
type headerAge struct {
	age time.Duration
	at  time.Time
}

// clockDrift is the share of time by which the usual age may grow, so that a step of either clock is soon forgotten.
const clockDrift = 0.05

func (f *frontClocks) unstatedWait(r *http.Request) time.Duration {
	if r.Header[retriesHeader] == nil {
		return 0
	}
	arrived, err := strconv.ParseInt(r.Header.Get(arrivedHeader), 10, 64)
	waited, isStated := readMillis(r.Header.Get(waitedHeader))
	if err != nil || !isStated {
		return 0
	}
	front := sender(r)
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	age := now.Sub(time.UnixMilli(arrived).Add(waited))
	usual := age
	if last, known := f.freshest.Get(now, front); known {
		usual = min(age, last.age+time.Duration(clockDrift*float64(now.Sub(last.at))))
	}
	usual = max(usual, age-mostWaited) // however large the step was
	f.freshest.Put(now, front, headerAge{usual, now})
	return age - usual
}

// TellOfLease lets the front's health check see whether the node still serves saved segments, even if it is unready.
func (o *Origin) TellOfLease(w http.ResponseWriter, r *http.Request) {
	if o.cfg.AwaitReadLease(r.Context(), time.Now()) == nil {
		w.Header().Set(leasedHeader, "yes")
	}
}

// lendToCache has takedowns wait until the cache has forgotten this request's answer. If the node's lease does not
// last that long, it turns the request back.
func (x *exchange) lendToCache() error {
	if x.r.Header[onlySavedHeader] == nil || x.cfg.LendLease == nil || x.cfg.LendLease(cacheTrustsFor) {
		return nil
	}
	return errAroundCache
}

// checkOnlySaved turns back a request that came through the cache, if it would have to wait for an encode.
func (x *exchange) checkOnlySaved(key media.Key) error {
	if x.r.Header[onlySavedHeader] == nil {
		return nil
	}
	_, saved, err := x.cfg.Ledger.Record(key)
	if err == nil && !saved {
		return errAroundCache
	}
	return err
}

// orHandBack gives a context for getting a segment. If the request came from the front, the context ends with
// errHandedBack once this node seems to be cut off. Waiting for the node to turn unready would take longer than a
// warm start may.
func (x *exchange) orHandBack(ctx context.Context) (_ context.Context, done func()) {
	if x.r.Header[retriesHeader] == nil {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	confirmed := time.Now().Add(-x.cfg.Demand.UnservedFor())
	timer := time.AfterFunc(handBackAfter, func() {
		// Newer word shows a cluster that is only slow, where another node would do no better.
		for x.cfg.Demand.UnservedFor() > time.Since(confirmed)-wire.DemandEvery/2 {
			if time.Since(confirmed) >= outOfTouch {
				cancel(errHandedBack)
			}
			if !sleep.For(ctx, handBackAfter/10) {
				return
			}
		}
	})
	return ctx, func() { timer.Stop(); cancel(nil) }
}

// unanswered is the connections on which the front's requests wait for their replies to begin.
type unanswered struct {
	mu    sync.Mutex
	conns map[*exchange]net.Conn
}

func (u *unanswered) add(x *exchange) {
	if c, ok := x.r.Context().Value(connKey{}).(net.Conn); ok && x.r.Header[retriesHeader] != nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.conns[x] = c
	}
}

func (u *unanswered) remove(x *exchange) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.conns, x)
}

// HandBackAll hangs up on the front's requests whose replies have not begun, so that it sends them
// elsewhere. The node calls it whenever it says that it is unready. Replies under way go on.
func (o *Origin) HandBackAll() {
	u := &o.unanswered
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, c := range u.conns {
		_ = c.Close() // a 425 would become a refusal when no node is ready
	}
	clear(u.conns)
}
