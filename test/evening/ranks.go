package evening

import (
	"math/rand/v2"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// Rank is what a viewer's signed URL says of it.
type Rank int

// The ranks.
const (
	Ordinary Rank = iota
	Floored       // at Floor
	LowPriority
)

// Floor is the rung that a Floored viewer is promised.
const Floor = media.R720

// RankMinute is what happened to the viewers of one rank.
type RankMinute struct {
	Arrivals    [admission.Whole + 1]int // as in Minute
	Got, Wanted float64                  // bits, of those who were admitted
	Played      float64                  // seconds
	HeldDown    float64                  // seconds that were played under a cap below Floor
}

func (m *RankMinute) add(other RankMinute) {
	for rungs, n := range other.Arrivals {
		m.Arrivals[rungs] += n
	}
	m.Got, m.Wanted, m.Played, m.HeldDown = m.Got+other.Got, m.Wanted+other.Wanted, m.Played+other.Played, m.HeldDown+other.HeldDown
}

// Refused is the share of the arrivals who were.
func (m RankMinute) Refused() float64 { return Minute{Arrivals: m.Arrivals}.Share(0) }

// Bitrate is the share of the wanted bitrate that admitted viewers got.
func (m RankMinute) Bitrate() float64 { return m.Got / m.Wanted }

// rank depends on the viewer's number alone, so that the evening's other draws stay as they are.
func (v *viewer) rank() Rank {
	switch draw := rand.New(rand.NewPCG(v.Seed, uint64(v.number))).Float64(); {
	case draw < v.WithFloor:
		return Floored
	case draw < v.WithFloor+v.WithLowPriority:
		return LowPriority
	}
	return Ordinary
}

func (v *viewer) rankArrival(a *wire.Arrival) {
	a.LowPriority = v.rank() == LowPriority
	if v.rank() == Floored {
		a.LeastRungs = Floor.Tier() + 1
	}
}

func (v *viewer) rankedCap() wire.Cap {
	present := v.cap
	present.LowPriority = v.rank() == LowPriority
	if v.rank() == Floored {
		present.Floor = Floor.Height()
	}
	return present
}

func (v *viewer) playByRank(at time.Duration, seconds float64, got, wanted media.Rendition) {
	m := &v.minutes[at/time.Minute].Ranks[v.rank()]
	m.Played += seconds
	m.Got += seconds * float64(min(got.Bitrate(), wanted.Bitrate()))
	m.Wanted += seconds * float64(wanted.Bitrate())
	if v.cap.Capped && v.cap.Top.Height() < Floor.Height() {
		m.HeldDown += seconds
	}
}
