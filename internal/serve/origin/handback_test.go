package origin

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnUnreadyNodeHangsUpOnlyOnWhatTheFrontCanSendElsewhere(t *testing.T) {
	const fromFront = retriesHeader + ": 425\r\n"
	inWorld(t, func(t *testing.T, w *world) {
		p, began := serveOnPipes(t, w, 0), time.Now()
		_, unsaved := large(2)
		underWay, held, direct := dawdle(w, p, 1, fromFront), p.dial(getText(unsaved, fromFront)), p.dial(getText(unsaved, ""))
		synctest.Wait()
		w.HandBackAll()

		answer, err := io.ReadAll(held)
		require.NoError(t, err)
		require.Empty(t, answer)
		require.Zero(t, time.Since(began))
		requireSegmentOn(t, underWay, 1, 0)
		requireSegmentOn(t, direct, 2, 0)
	})
}
