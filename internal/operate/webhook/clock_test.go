package webhook

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

func TestATitlesFactFollowsAClockThatStepsEitherWay(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		began := time.Now()
		w.add("a")
		w.edit(ledger.Edit{ID: "a", From: new(media.DateOf(began.Add(time.Hour))), Until: new(media.DateOf(began.Add(3 * time.Hour)))})
		reasonAt := map[time.Duration]string{0: "embargoed", 2: "", 4: "expired"}
		followed := newTitles(w.ledger)
		for step, hour := range []time.Duration{0, 4, 2, 4, 0, 2, 0, 4} {
			followed.now = func() time.Time { return began.Add(hour * time.Hour) }
			changed, err := followed.refresh()
			require.NoError(t, err)
			require.Equal(t, []subject{{Title: "a"}}, changed, "step %d", step)
			require.Equal(t, reasonAt[hour], followed.facts.of(changed[0]).Data.Reason, "step %d", step)
		}
	})
}
