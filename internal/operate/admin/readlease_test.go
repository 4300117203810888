package admin

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger/readlease"
)

// eventfulWait is a follower whose next wait for the nodes' leases is the test's own.
type eventfulWait struct {
	*follower
	next func() error
}

func (w *eventfulWait) AwaitTakedown(ctx context.Context) error {
	if wait := w.next; wait != nil {
		w.next = nil
		return wait()
	}
	return w.follower.AwaitTakedown(ctx)
}

// beginsToShortenLease takes only the first step.
func (w *eventfulWait) beginsToShortenLease(t *testing.T) {
	w.next = func() error { return context.Canceled }
	require.Equal(t, http.StatusServiceUnavailable, w.send(t, "PUT /read-lease", `{"length": 5}`).Code)
}

func newEventfulWait(t *testing.T) *eventfulWait {
	w := &eventfulWait{follower: newFollower(t)}
	w.handler.ReadLease = w
	return w
}

func TestAnEarlierReductionOfTheLeaseDoesNotFinishALaterOne(t *testing.T) {
	w := newEventfulWait(t)
	w.next = func() error {
		w.mustSend(t, "PUT /read-lease", `{"length": 30}`)
		w.beginsToShortenLease(t)
		return nil
	}
	w.mustSend(t, "PUT /read-lease", `{"length": 5}`)
	require.Equal(t, readlease.DefaultLength, readlease.LengthIn(w.leader).Longest())
}

func TestTheCoordinatorFinishesAReductionOfTheLeaseThatWasAbandoned(t *testing.T) {
	w := newEventfulWait(t)
	w.beginsToShortenLease(t)
	require.Equal(t, readlease.DefaultLength, readlease.LengthIn(w.leader).Longest())

	w.handler.Self, w.handler.merger.Self = 1, 1
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		w.handler.Run(ctx)
	}()
	defer func() {
		stop()
		<-stopped
	}()
	require.Eventually(t, func() bool { return readlease.LengthIn(w.leader).Longest() == 5*time.Second }, 20*time.Second, 10*time.Millisecond)
	require.Positive(t, w.takedowns.Load(), "it waits for the longer leases first")
}
