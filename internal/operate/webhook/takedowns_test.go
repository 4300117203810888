package webhook

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
)

func TestATakedownThatWaitsForANodeHoldsUpNoOtherEvent(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		w.takedownTime.Store(int64(time.Minute))
		w.add("a")
		w.withdrawA(true)
		w.hears(5 * time.Second)
		w.add("b")
		w.hears(time.Second, "b title.ready")

		w.epoch.Add(1)
		w.hears(5 * time.Second)
		w.add("c")
		w.hears(time.Second, "c title.ready")
		w.hears(time.Minute, "a title.withdrawn withdrawn")
	})
}

func TestASecondTakedownOfATitleHasAWaitOfItsOwn(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		w.takedownTime.Store(int64(time.Minute))
		w.add("a")
		w.withdrawA(true)
		w.hears(30 * time.Second)
		w.withdrawA(false)
		w.hears(time.Second, "a title.ready")
		w.withdrawA(true)
		w.hears(time.Minute)
		w.hears(time.Minute, "a title.withdrawn withdrawn")
	})
}

func TestTheRetryOfAnEarlierEventTellsNoTakedownTooSoon(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.takedownTime.Store(int64(time.Minute))
		w.answer(http.StatusInternalServerError)
		w.add("a")
		w.hears(5 * time.Second)
		w.withdrawA(true)
		w.answer(http.StatusOK)
		w.hears(59 * time.Second)
		w.hears(2*time.Second, "a title.withdrawn withdrawn")
		require.Empty(t, w.hook.Trouble(w.ledger))
	})
}

// A dead node costs each new coordinator a whole lease. The takedown itself held once the first had passed.
func TestElectionsDoNotHoldBackTheEventOfATakedownThatHolds(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.takedownTime.Store(int64(30 * time.Second))
		w.add("a")
		w.hears(time.Second, "a title.ready")
		w.withdrawA(true)
		var heard []string
		for range 5 {
			more, _ := w.after(20 * time.Second)
			heard = append(heard, more...)
			w.epoch.Add(1)
		}
		known.Bug(t, "Should NOT be empty", func(t require.TestingT) { require.NotEmpty(t, heard) })
	})
}
