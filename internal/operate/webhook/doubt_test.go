package webhook

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

// delayed is a path to the receiver that holds requests until it opens.
type delayed struct {
	*world
	opens chan struct{}
}

func (d delayed) RoundTrip(r *http.Request) (*http.Response, error) {
	<-d.opens
	return d.world.RoundTrip(r)
}

func TestADeposedCoordinatorThatDoesNotKnowItPostsNothing(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		w.epoch.Store(0)
		var believed atomic.Uint64
		believed.Store(1)
		old := w.config()
		old.Leading = func() member.Epoch { return member.Epoch(believed.Load()) }
		var deposed atomic.Bool
		old.Barrier = func(context.Context) error {
			if deposed.Load() {
				believed.Store(0)
			}
			return nil
		}
		w.start(old)
		w.answer(http.StatusServiceUnavailable)
		w.add("a")
		w.hears(5 * time.Second)
		deposed.Store(true)
		w.answer(http.StatusOK)
		w.hears(2 * time.Minute)
	})
}

func TestAnEventThatArrivesAfterItsSuccessorIsCorrected(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.epoch.Store(0)
		old, path := w.config(), delayed{w, make(chan struct{})}
		old.Transport = path
		old.Leading = func() member.Epoch {
			if w.epoch.Load() == 0 {
				return 1
			}
			return 0
		}
		w.start(old)
		w.add("a")
		w.hears(time.Second)
		w.epoch.Store(2)
		w.withdrawA(true)
		heard, first := w.after(time.Minute)
		require.Equal(t, []string{"a title.withdrawn withdrawn"}, heard)

		close(path.opens)
		heard, second := w.after(time.Minute)
		require.Equal(t, []string{"a title.ready", "a title.withdrawn withdrawn"}, heard)
		require.NotContains(t, second, first[0])
		require.Empty(t, w.ledger.Settings(w.hook.stateName(doubtPrefix)))
	})
}

func TestALedgerThatWentBackTellsEveryTitleAgainUnderANewID(t *testing.T) {
	for _, keepsWhatWasTold := range []bool{true, false} { // a snapshot does, and a backup does not
		simulate(t, func(t *testing.T, w *world) {
			w.add("a")
			_, first := w.after(time.Second)
			kept := []ledger.Setting{w.hook.Setting()}
			if keepsWhatWasTold {
				kept = append(kept, w.ledger.Settings(statePrefix)...)
			}
			w.withdrawA(true)
			w.hears(time.Second, "a title.withdrawn withdrawn")

			w.stop()
			w.hears(time.Second)
			w.start(w.config())
			w.hears(time.Minute) // a plain restart repeats nothing

			w.stop()
			w.hears(time.Second)
			w.ledger = ledger.OpenMemory()
			w.add("a")
			w.apply(ledger.Command{Settings: kept})
			w.start(w.config())
			heard, second := w.after(time.Minute)
			require.Equal(t, []string{"a title.ready"}, heard)
			require.NotEqual(t, first, second)
		})
	}
}
