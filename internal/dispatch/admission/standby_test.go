package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// fillUp lets viewers of distinct titles in until one is refused. It reports, for each, whether it got the lite rung.
func fillUp(t *testing.T, litePrice time.Duration, unsaved float64) (lite []bool) {
	const price = 2 * time.Second
	c := withSlots(40)
	for n := range 1000 {
		title := media.TitleID(fmt.Sprint("t", n))
		arrival := wire.Arrival{Number: 1, Title: title, Unsaved: wire.Unsaved{unsaved, 1, 1, 1}}
		prices := [Whole]time.Duration{price, 3 * time.Second, 4 * time.Second, 5 * time.Second}
		a := &Arrival{Arrival: arrival, At: began, Prices: prices, LitePrice: litePrice}
		c.give(began, a, c.judge(began, a))
		verdict := c.decided[n].Verdict
		if verdict.Refusal != wire.Admitted {
			return lite
		}
		lite = append(lite, verdict.Lite)
		stream := Stream{Key: media.Key{Title: title}, Price: scale(price, unsaved), Buffer: AmpleBuffer}
		if verdict.Lite {
			stream.Price = litePrice
		}
		c.Admitted(began, 0, stream.Key, 1, false, true)
		c.Watch(began, stream)
		c.Review(began)
	}
	require.Fail(t, "nobody was refused")
	return nil
}

func TestTheLiteRungIsGivenOnlyInPlaceOfARefusal(t *testing.T) {
	without, with := fillUp(t, 0, 1), fillUp(t, time.Second, 1)
	assert.NotContains(t, without, true)
	assert.Greater(t, len(with), len(without))
	assert.Greater(t, slices.Index(with, true), len(without)*85/100, "nobody gets it while there is room")
	assert.NotContains(t, fillUp(t, time.Second, 0.4), true, "nor if the lowest rung is mostly saved")
}

func TestTheSourceTakesTheTopRungsPlaceOnceHalfOfTheSlotsAreBooked(t *testing.T) {
	c := withSlots(10)
	rungsFor := func(hasSource bool, unsaved float64) int {
		arrival := wire.Arrival{Title: "film", HasSource: hasSource, Unsaved: wire.Unsaved{unsaved, unsaved, unsaved, unsaved}}
		return c.judge(began, &Arrival{Arrival: arrival, Prices: [Whole]time.Duration{time.Second, time.Second, time.Second, 2 * time.Second}}).Rungs
	}
	c.Review(began)
	assert.Equal(t, Whole, rungsFor(true, 1))

	for n := range 10 {
		c.Watch(began, Stream{Key: media.Key{Title: media.TitleID(fmt.Sprint("t", n))}, Price: 2 * time.Second, Buffer: AmpleBuffer})
	}
	c.Review(began)
	assert.Equal(t, Whole-1, rungsFor(true, 1))
	assert.Equal(t, Whole, rungsFor(false, 1))
	assert.Equal(t, Whole, rungsFor(true, 0), "a saved title needs no encode")
}
