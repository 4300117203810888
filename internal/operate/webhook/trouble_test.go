package webhook

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestAFailingHookHasItsLatestReason(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.add("a")
		for _, status := range []int{http.StatusBadGateway, http.StatusUnauthorized} {
			w.answer(status)
			w.hears(2 * lastRetry)
			require.Equal(t, fmt.Sprint("it answered ", status), w.hook.Trouble(w.ledger))
		}
	})
}

func TestReasonsThatAllDifferCostFewCommits(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		status := 0
		w.answerBy(func(api.Event) int { status++; return 400 + status%199 })
		w.addMany(100)
		w.hears(2 * time.Minute) // by when each event has been noted as begun
		before := w.ledger.Applied()
		w.hears(10 * time.Minute)
		require.LessOrEqual(t, int(w.ledger.Applied()-before), int(10*time.Minute/retellAfter))
	})
}
