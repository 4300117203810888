package webhook

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
