package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

var filmPlan = media.StandInPlan(time.Hour, media.StandIn{})

// players each want 1080p of a title, fetch a segment in each round, and then poll.
type players struct {
	*Controller
	caps     []wire.Cap
	round    uint32
	together bool // they watch one title
	deaf     int  // the first so many ignore their caps
}

func newPlayers(count int, slots float64) *players {
	p := &players{Controller: withSlots(slots)}
	for i := range count {
		p.caps = append(p.caps, wire.Cap{Viewer: wire.ViewerID(i + 1)})
	}
	return p
}

// play gives the number of players that are capped after some rounds.
func (p *players) play(rounds int) (capped int) {
	for range rounds {
		p.round++
		now := began.Add(time.Duration(p.round) * media.SegmentLength)
		for i, c := range p.caps {
			key := media.Key{Title: "premiere", Rendition: media.R1080, Index: p.round}
			if !p.together {
				key.Title = media.TitleID(fmt.Sprint("t", i))
			}
			if c.Capped && i >= p.deaf {
				key.Rendition = c.Top
			}
			p.Watch(now, Stream{Key: key, Viewer: c.Viewer, Price: key.Rendition.Price(), Plan: &filmPlan, Buffer: AmpleBuffer})
		}
		p.Review(now)
		capped = 0
		for i, c := range p.caps {
			p.caps[i] = p.Steer(now, c)
			if p.caps[i].Capped {
				capped++
			}
		}
	}
	return capped
}

func TestPlayersAreSteeredDownOnlyAsFarAsNeededAndUpAgain(t *testing.T) {
	p := newPlayers(40, 25)
	assert.Zero(t, p.play(3))
	wanted := p.SlotsWanted()

	p.Load.Slots = 10
	assert.Positive(t, p.play(8))
	assert.InDelta(t, 1, p.Need(), 0.1)
	assert.InDelta(t, wanted, p.SlotsWanted(), 0.01, "an autoscaler still hears what they want")

	p.Load.Slots = 25
	assert.Zero(t, p.play(16))
}

func TestOthersMakeUpForPlayersThatIgnoreTheirCaps(t *testing.T) {
	p := newPlayers(40, 13)
	p.deaf = 20
	p.play(20)
	assert.InDelta(t, 1.05, p.Need(), 0.1)
}

func TestACrowdThatSharesARungIsNotSplit(t *testing.T) {
	p := newPlayers(40, 1)
	p.together = true
	p.Watch(began.Add(time.Minute), Stream{Key: media.Key{Title: "dear"}, Price: 8 * time.Second})
	assert.Zero(t, p.play(5))
}

// steerOne gives the cap of a viewer of 1080p at real prices, once others have long kept a share of the slots booked.
func steerOne(t *testing.T, booked float64, own Stream) wire.Cap {
	prices, err := media.ParsePriceList("360p=1.5,480p=1.7,720p=2,1080p=2.6,lite=0.8")
	require.NoError(t, err)
	c, plan := withSlots(1000), media.StandInPlan(time.Hour, media.StandIn{Prices: prices})
	c.Load.Saturated = true
	c.noteDearness(&Arrival{Prices: prices.Video})
	c.Watch(began, Stream{Key: media.Key{Title: "others"}, Price: c.slotTime(booked), Buffer: AmpleBuffer})
	own.Key, own.Viewer, own.Plan, own.Price = media.Key{Title: "t", Rendition: media.R1080}, 1, &plan, prices.Video[media.R1080]
	c.Watch(began, own)
	for range 5 * lastingMemory {
		c.Review(began)
	}
	return c.Steer(began, wire.Cap{Viewer: 1})
}

func TestTheStepsThatSaveMostAreTakenFirst(t *testing.T) {
	assert.False(t, steerOne(t, 0.92, Stream{}).Capped, "every rung must decode the source")
	assert.Equal(t, media.R720, steerOne(t, 0.92, Stream{Stock: &media.RungSet{media.R720: true}}).Top, "720p is saved")
	assert.False(t, steerOne(t, 0.6, Stream{Stock: &media.RungSet{media.R720: true}}).Capped, "there is room")
	assert.Equal(t, wire.Cap{Viewer: 1, Capped: true, Top: media.R360}, steerOne(t, 1.5, Stream{}), "lite comes only after that")
}

func TestAViewerKeepsASavedRungOfWhichSomeSegmentsAreLost(t *testing.T) {
	assert.False(t, steerOne(t, 1.5, Stream{Lost: true}).Capped)
}
