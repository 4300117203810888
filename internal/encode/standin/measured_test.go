package standin

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

// timeOf makes both parts of a segment whose price is 2 s.
func timeOf(node *Decoders, now time.Time, prices media.PriceList, title string, index uint32) (took time.Duration) {
	prices.Video[0] = 2 * time.Second
	plan := media.StandInPlan(time.Hour, media.StandIn{Prices: prices})
	for number := range 2 {
		part := encode.Part{Plan: &plan, Key: media.Key{Title: media.TitleID(title), Index: index}, Number: number}
		took += node.Make(now, part, new(Encoder).Cost(part))
	}
	return took
}

func TestOnlyANodeWithoutTheDecoderPaysTheLeadIn(t *testing.T) {
	var here, there Decoders
	prices, now := media.PriceList{LeadIn: time.Second}, time.Now()
	assert.Equal(t, 2*time.Second, timeOf(&here, now, prices, "t", 0))
	assert.Equal(t, 2*time.Second, timeOf(&here, now, prices, "t", 1))
	assert.Greater(t, timeOf(&there, now, prices, "t", 2), 2*time.Second, "another node")
	assert.Greater(t, timeOf(&here, now, prices, "t", 9), 2*time.Second, "a seek")
	assert.Greater(t, timeOf(&here, now.Add(time.Minute), prices, "t", 10), 2*time.Second, "a pause")
}

func TestScatterKeepsTheMeanPrice(t *testing.T) {
	const titles = 10_000
	var sum, squares float64
	for title := range titles {
		factor := timeOf(new(Decoders), time.Time{}, media.PriceList{Scatter: 0.3}, fmt.Sprint("t", title), 0).Seconds() / 2
		sum += factor
		squares += math.Log(factor) * math.Log(factor)
	}
	assert.InDelta(t, 1, sum/titles, 0.02)
	assert.InDelta(t, 0.3, math.Sqrt(squares/titles), 0.02)
}

func TestAPriceForLiteGivesAStandbyRung(t *testing.T) {
	prices, err := media.ParsePriceList("360p=1,480p=1,720p=1,1080p=1,lite=0.5,audio=0.1")
	require.NoError(t, err)
	again, err := media.ParsePriceList(prices.String())
	require.NoError(t, err)
	assert.Equal(t, prices, again)

	plan := media.StandInPlan(time.Minute, media.StandIn{Prices: prices, BytesScale: 1})
	assert.Len(t, plan.Ladder(), 4)
	assert.Equal(t, media.Track{Rendition: media.RLite, Price: time.Second / 2, Standby: true}, *plan.Cheapest())
	part := encode.Part{Plan: &plan, Key: media.Key{Title: "a-title-with-two-lines", Rendition: media.RLite}}
	assert.True(t, isFragment(render(part, 0), sequenceOf(part.Key, 0)))
}
