package audience

import (
	"math"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	tallySetting = "audience/v1/tally"
	// trustedRuns is the weight of the assumed viewer, in runs of requests.
	trustedRuns = 10
	trust       = trustedRuns * runLength // segments
	// remembered is the expected misses past which older evidence gives way.
	remembered = 2_000_000
	// maxSorts bounds the sorts of track that are told apart, since a catalogue names its own languages.
	maxSorts = 32
	fitSteps = 10
)

// Tally learns Habits by comparing the unsaved segments that viewers asked for with those that they could have.
//
// It ignores requests for saved segments. A CDN hides most of those, but it can't hide a miss.
type Tally struct {
	evidence
	habits *Habits
	fitted time.Time
}

type evidence struct {
	Chances [rungs][rungs]chances `cbor:"1,keyasint"` // by the highest rung offered, and the rung
	Misses  [rungs][bands]float32 `cbor:"2,keyasint"`
	Sides   map[Sort]*side        `cbor:"3,keyasint"`
}

// chances is the misses that the assumed viewer would have had in each band of a track, if every viewer took it.
// They are due only once a viewer has had time to get there.
type chances struct {
	_           struct{} `cbor:",toarray"`
	Coming, Due [bands]float32
}

// expected is the misses that are due, if every viewer took the track.
func (c *chances) expected(h *Habits) (misses float64) {
	for b, due := range c.Due {
		misses += float64(due) * h.Reach[b]
	}
	return misses
}

// side is the evidence on a sort of sound or subtitles.
type side struct {
	_       struct{} `cbor:",toarray"`
	Chances chances
	Misses  float32
}

// NewTally begins from what the ledger has kept.
func NewTally(now time.Time, s Settings) *Tally {
	t := &Tally{habits: ReadHabits(s), fitted: now}
	if !read(s, tallySetting, &t.evidence) {
		t.evidence = evidence{Sides: map[Sort]*side{}}
	}
	return t
}

// Keep gives the settings that hold the tally and its habits.
func (t *Tally) Keep() []ledger.Setting {
	return []ledger.Setting{{Name: tallySetting, Value: encode(t.evidence)}, {Name: HabitsSetting, Value: t.habits.Encode()}}
}

// Habits is the last fit. It must not be changed.
func (t *Tally) Habits() *Habits { return t.habits }

// Visit is a viewer's arrival at a title.
type Visit struct {
	Offered int     // rungs
	Others  float64 // viewers who came shortly before, and may have a segment made first
	Weight  float64 // the arrivals that it stands for
}

// Could notes which segments of a track were saved, from an index to the end, when a viewer arrived.
func (t *Tally) Could(v Visit, track *media.Track, first uint32, saved []bool) {
	var into *chances
	var share float64
	switch side := t.side(track); {
	case side != nil:
		into, share = &side.Chances, t.habits.Takes(SortOf(track))
	case track.Rendition.Kind() == media.Video && track.Rendition.Tier() < v.Offered:
		tier := track.Rendition.Tier()
		into, share = &t.Chances[v.Offered-1][tier], t.habits.Shares(v.Offered)[tier]
	default:
		return
	}
	profile := assumed(first + uint32(len(saved)))
	for b, count := range CountUnsaved(first, saved) {
		alone := math.Exp(-v.Others * share * profile[b] * t.habits.Reach[b])
		into.Coming[b] += float32(v.Weight * count * profile[b] * alone)
	}
}

// Missed notes that a segment had to be made for a viewer.
func (t *Tally) Missed(track *media.Track, index uint32) {
	if band, _ := Band(index); track.Rendition.Kind() == media.Video {
		t.Misses[track.Rendition.Tier()][band]++
	} else if side := t.side(track); side != nil {
		side.Misses++
	}
}

// side gives the evidence on a track of sound or subtitles, if any is kept.
func (t *Tally) side(track *media.Track) *side {
	sort := SortOf(track)
	if t.Sides[sort] == nil && sort.Kind != media.Video && len(t.Sides) < maxSorts {
		t.Sides[sort] = &side{}
	}
	return t.Sides[sort]
}

func (t *Tally) eachChances(visit func(*chances)) {
	for top := range rungs {
		for r := range rungs {
			visit(&t.Chances[top][r])
		}
	}
	for _, side := range t.Sides {
		visit(&side.Chances)
	}
}

// Fit finds the habits that best explain the misses.
func (t *Tally) Fit(now time.Time) {
	t.ripen(now.Sub(t.fitted))
	t.fitted = now
	h := &Habits{Mix: t.habits.Mix, Reach: t.habits.Reach, Tracks: map[Sort]float64{}}
	var weight float64
	for range fitSteps {
		weight = t.fitReach(h)
		t.fitMix(h)
	}
	for sort, side := range t.Sides {
		h.Tracks[sort] = (float64(side.Misses) + trust*sort.assumed()) / (side.Chances.expected(h) + trust)
	}
	t.habits = h
	if weight > remembered {
		t.fade(float32(remembered / weight))
	}
}

// ripen makes chances due. A viewer reaches a band by playing up to it, or sooner by resuming in it.
func (t *Tally) ripen(elapsed time.Duration) {
	const film = 1350 // segments
	var stay float64
	for b, demand := range t.habits.Profile(film) {
		stay += demand * width(b, film)
	}
	for b := range bands {
		lag := (min(float64(edges[b]), stay) - buffered) * media.SegmentLength.Seconds()
		share := float32(-math.Expm1(-elapsed.Seconds() / max(1, lag)))
		t.eachChances(func(c *chances) { c.Coming[b], c.Due[b] = c.Coming[b]*(1-share), c.Due[b]+c.Coming[b]*share })
	}
}

// fitReach holds the mix still, and gives the misses that the assumed viewer would have had.
func (t *Tally) fitReach(h *Habits) (weight float64) {
	for b := range bands {
		var misses, expected float64
		for top := range rungs {
			misses += float64(t.Misses[top][b])
			for r, share := range h.Shares(top + 1) {
				expected += float64(t.Chances[top][r].Due[b]) * share
			}
		}
		prior := trustedRuns * min(runLength, width(b, math.MaxUint32))
		h.Reach[b] = (misses + prior) / (expected + prior)
		weight += expected
	}
	return weight
}

// fitMix holds the reach still. The misses of a short ladder's top rung are shared among those who wanted it or more.
func (t *Tally) fitMix(h *Habits) {
	var could [rungs][rungs]float64 // by the rung wanted and the rung watched
	var misses, expected [rungs]float64
	for wanted := range rungs {
		for _, n := range t.Misses[wanted] {
			misses[wanted] += float64(n)
		}
		for top := range rungs {
			r := min(wanted, top)
			n := t.Chances[top][r].expected(h)
			could[wanted][r] += n
			expected[r] += n * h.Mix[wanted]
		}
	}
	var sum float64
	for wanted, rung := range media.Ladder {
		own, all := trust*rung.Share(), float64(trust)
		for r, n := range could[wanted] {
			if expected[r] > 0 {
				own, all = own+misses[r]*n*h.Mix[wanted]/expected[r], all+n
			}
		}
		h.Mix[wanted] = own / all
		sum += h.Mix[wanted]
	}
	for r := range h.Mix {
		h.Mix[r] /= sum
	}
}

func (t *Tally) fade(keep float32) {
	for b := range bands {
		t.eachChances(func(c *chances) { c.Due[b] *= keep })
		for r := range rungs {
			t.Misses[r][b] *= keep
		}
	}
	for _, side := range t.Sides {
		side.Misses *= keep
	}
}
