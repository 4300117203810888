package origin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/serve/ticket"
)

func TestATicketStatesHowLongItsViewerWaitedForAReadLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wait = 1900 * time.Millisecond
		w, leased := newWorldWithTickets(t), time.Now().Add(wait)
		w.cfg.AwaitReadLease = func(context.Context, time.Time) error {
			time.Sleep(time.Until(leased))
			return nil
		}
		got, valid := ticket.Key(w.ticketKey).Check(w.get(filmsMaster).Header().Get(ticket.Header), "film", time.Now())
		require.True(t, valid)
		known.Bug(t, "actual *: 0s", func(t require.TestingT) { require.Equal(t, wait, got.Delayed) })
	})
}
