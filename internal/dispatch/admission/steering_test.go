package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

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
