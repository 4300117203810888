package prewarm_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/media"
)

func TestViewersWhoShareNothingEachNeedTheirPrice(t *testing.T) {
	l := newLibrary(t, 5000, 1000, func(row *media.Title) { row.Popularity = 1 })
	l.wait(time.Minute)
	const slotSeconds = 20 * 4 * 0.85 / 1.2 // for each segment that is watched
	assert.InEpsilon(t, slotSeconds/1.375, l.Outlook().WholeLadder.Viewers(20), 0.05)
	assert.InEpsilon(t, slotSeconds/0.5, l.Outlook().Cheapest.Viewers(20), 0.05)
}

func TestAClusterCarriesMoreViewersAsItSaves(t *testing.T) {
	l := newLibrary(t, 200, 100)
	carried := func() int {
		l.wait(time.Minute)
		return l.Outlook().WholeLadder.Viewers(10)
	}
	empty := carried()
	l.warm(40_000, false)
	half := carried()
	assert.Greater(t, half, 2*empty)
	assert.Less(t, half, prewarm.AnyNumber)
	l.warm(40_000, false)
	assert.Equal(t, prewarm.AnyNumber, carried())
}

func TestASmallCatalogueThatIsUnsavedCarriesFewViewers(t *testing.T) {
	l := newLibrary(t, 6, 3)
	l.wait(time.Minute)
	assert.Less(t, l.Outlook().WholeLadder.Viewers(4), 10_000)
}
