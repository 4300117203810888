package gate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

// On full disks a viewer's own node makes its segments. These take 15 s of CPU, so two slots can't keep up with play.
func TestAnUnsavedSegmentOfACostlyMasterGetsIdleSlots(t *testing.T) {
	costly := media.StandInPlan(time.Hour, media.StandIn{Burn: 1, BytesScale: 1, Prices: mustPrices(t, "360p=8,480p=9,720p=11,1080p=15")})
	g := newGate(16)
	g.MakeLocally(start, key(0), &costly, media.Playback)
	slots := 0
	for _, p := range g.Effects().Paces {
		slots += p.Width
	}
	known.Bug(t, `"2" is not greater than or equal`, func(t require.TestingT) { require.GreaterOrEqual(t, slots, 4) })
}

func mustPrices(t *testing.T, text string) media.PriceList {
	prices, err := media.ParsePriceList(text)
	require.NoError(t, err)
	return prices
}
