package coordinator

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// trapped is a ledger that panics when it is asked what the title "trap" has saved.
type trapped struct{ *ledger.Ledger }

func (l trapped) Saved(first media.Key, count uint32) ([]bool, error) {
	if first.Title == "trap" {
		panic("trapped")
	}
	return l.Ledger.Saved(first, count)
}

func (l trapped) Record(key media.Key) (ledger.Record, bool, error) {
	if key.Title == "trap" {
		panic("trapped")
	}
	return l.Ledger.Record(key)
}

// resigning is a log that takes nothing, and whose leader can resign.
type resigning struct {
	threeMembers
	resign func()
}

func (r resigning) Resign(context.Context) error { r.resign(); return nil }

func (resigning) QuorumAge() time.Duration { return 0 }

func (resigning) Submit(member.Epoch, []byte, func(any, error)) {}

func trappedTerm(t *testing.T, cost func(encode.Part) encode.Cost) *term {
	l, plan := ledger.OpenMemory(), media.StandInPlan(time.Minute, media.StandIn{Burn: 1, BytesScale: 1})
	_, err := l.Apply(1, 1, ledger.Command{}.Encode()) // which sets the version
	require.NoError(t, err)
	_, err = l.Apply(2, 1, ledger.Command{Titles: []media.Title{{ID: "trap", Popularity: 2, Plan: plan}, {ID: "film", Popularity: 1, Plan: plan}}}.Encode())
	require.NoError(t, err)
	ctx, resign := context.WithCancel(t.Context())
	config := Config{
		Self: 1, Consensus: resigning{resign: resign}, Ledger: trapped{l}, Cost: cost, Prewarm: func() bool { return true },
		Log: slog.New(slog.NewTextHandler(t.Output(), nil)), Fleet: func() wire.Fleet { return wire.Fleet{} },
	}
	stale := prometheus.NewCounter(prometheus.CounterOpts{Name: "stale"})
	c := &Coordinator{Config: config, metrics: newMetrics(prometheus.NewRegistry(), stale)}
	c.office.Store(newOffice(ctx, c, 1))
	return newTerm(ctx, c, queue.Config{Self: 1, Epoch: 1, Lease: share.FirstLease(1)})
}

func TestPrewarmGoesOnWithoutATitleThatMakesItPanic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		offered := map[media.TitleID]bool{}
		term := trappedTerm(t, func(p encode.Part) encode.Cost {
			offered[p.Key.Title] = true
			return encode.Cost{}
		})
		go term.feedPrewarm()
		for range 10 {
			term.feeder.mu.Lock()
			term.feeder.room.rest = 4
			term.feeder.mu.Unlock()
			time.Sleep(2 * time.Second)
		}
		synctest.Wait()
		require.Equal(t, map[media.TitleID]bool{"film": true}, offered)
	})
}

func TestACoordinatorWhoseQueuePanicsResigns(t *testing.T) {
	term := trappedTerm(t, func(encode.Part) encode.Cost { return encode.Cost{} })
	term.Net = peertest.New(t, 3).Net(1)
	term.post(func(time.Time) { panic("trapped") })
	term.run()
	require.Error(t, term.ctx.Err())
}

func TestARequestForATitleThatMakesTheLedgerPanicEndsNoCoordinator(t *testing.T) {
	term := trappedTerm(t, func(encode.Part) encode.Cost { return encode.Cost{} })
	start := func(viewer wire.ViewerID, id media.TitleID) wire.Request {
		return wire.Request{Viewer: viewer, Ask: wire.Ask{Key: media.Key{Title: id}, Need: wire.Segment, Start: wire.Starts, Ahead: 1}}
	}
	now := time.Now()
	message := unreadDemand{arrived: now, from: 2, demand: &wire.Demand{Requests: []wire.Request{start(7, "trap"), start(8, "film")}}}
	require.NotPanics(t, func() { term.readDemand(message) })
	asks := term.inbox.Take(now).Asks
	require.Len(t, asks, 1, "the message's other request gets through")
	require.Equal(t, media.Key{Title: "film"}, asks[0].Key)
	require.NotPanics(t, func() { term.inbox.Records(now, []media.Key{{Title: "trap"}}) }, "after a commit")
}

// A panic may leave the queue half changed, so its coordinator resigns. The next one can meet the same input.
func TestAPanicOfTheQueueCostsNoElection(t *testing.T) {
	term := trappedTerm(t, func(encode.Part) encode.Cost { return encode.Cost{} })
	term.Net = peertest.New(t, 3).Net(1)
	wentOn := false
	term.post(func(time.Time) { panic("trapped") })
	term.post(func(time.Time) {
		wentOn = true
		_ = term.Consensus.Resign(term.ctx) // which ends the test
	})
	require.NotPanics(t, term.run, "the node lives on")
	require.Error(t, term.ctx.Err(), "it has resigned")
	known.Bug(t, "Should be true", func(t require.TestingT) { require.True(t, wentOn) })
}
