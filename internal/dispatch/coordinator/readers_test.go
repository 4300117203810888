package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

func TestAFloodOfRestatementsHoldsUpNoConnectionAndLosesNoNewAsk(t *testing.T) {
	const messages, gap, readTakes = 1000, 10 * time.Millisecond, 5 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		readers, read := newDemandReaders(), make(chan uint32, messages)
		go readers.run(t.Context(), func(m unreadDemand) {
			time.Sleep(time.Duration(len(m.demand.Asks)+len(m.demand.Requests)) * readTakes)
			assert.Less(t, time.Since(m.arrived), shedAfter+10*readTakes)
			read <- m.demand.Asks[0].Key.Index
		})

		began, again := time.Now(), wire.Ask{Again: true}
		for i := range uint32(messages) {
			demand := &wire.Demand{Asks: []wire.Ask{{Key: media.Key{Index: i}}, again, again}, Requests: []wire.Request{{Ask: again}, {Ask: again}}}
			readers.add(t.Context(), unreadDemand{from: 1, arrived: time.Now(), demand: demand})
			time.Sleep(gap)
		}
		require.Equal(t, messages*gap, time.Since(began), "the connection waited")
		for i := range uint32(messages) {
			require.Equal(t, i, <-read)
		}
	})
}
