package bench

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

func testScript(titles int, change func(*Config)) *script {
	c := Standard()
	c.Seed = 7
	change(&c)
	catalogue := make([]title, titles)
	for i := range catalogue {
		catalogue[i] = title{id: media.TitleID(fmt.Sprint("t", i)), segments: 1350, length: 90 * time.Minute}
	}
	return newScript(&c, catalogue, &title{id: "new", segments: 1350, length: 90 * time.Minute})
}

func TestScriptHasTheStandardViewers(t *testing.T) {
	s := testScript(1000, func(c *Config) { c.Viewers = 20_000 })
	var sessions, resumes, top, seeks, switches, stay float64
	var mix [media.Tiers]float64
	for v := range s.sessions() {
		sessions++
		mix[v.legs[0].rendition]++
		stay += (v.legs[len(v.legs)-1].to - v.legs[0].from).Seconds()
		if v.legs[0].first > 0 {
			resumes++
		}
		if v.title.id == "t0" {
			top++
		}
		for _, l := range v.legs[1:] {
			if l.switched {
				switches++
			} else {
				seeks++
			}
		}
	}
	assert.InDelta(t, 1.0/3, resumes/sessions, 0.01)
	assert.InDelta(t, 1/(math.Log(1000)+0.5772), top/sessions, 0.01)
	assert.InDelta(t, 300, stay/sessions, 20, "a little under, since titles end")
	assert.InDelta(t, 0.5, seeks/sessions, 0.04)
	assert.InDelta(t, 0.2, switches/sessions, 0.02)
	for _, r := range media.Ladder {
		assert.InDelta(t, r.Share(), mix[r]/sessions, 0.01, r)
	}
}

func TestRampFillsTheAudienceWithoutABurst(t *testing.T) {
	s := testScript(1000, func(c *Config) { c.Viewers = 25_000 })
	const step = 10 * time.Second
	watching, asked := make([]float64, s.end()/step), make([]float64, s.end()/step)
	for v := range s.sessions() {
		for i := range asked {
			at := time.Duration(i) * step
			for _, l := range v.legs {
				asked[i] += float64(l.askedBy(at+step, s.Buffer, 1350) - l.askedBy(at, s.Buffer, 1350))
				if l.from <= at && at < l.to {
					watching[i]++
				}
			}
		}
	}
	steady := asked[len(asked)-1]
	for i := range asked {
		assert.Less(t, asked[i], 1.1*steady, "a burst at %s", time.Duration(i)*step)
		assert.Greater(t, asked[i], 0.5*steady, "a lull at %s", time.Duration(i)*step)
		if time.Duration(i)*step >= s.Ramp {
			assert.InEpsilon(t, 25_000, watching[i], 0.03)
			assert.InEpsilon(t, steady, asked[i], 0.04)
		}
	}
}

func TestARiseGrowsTheAudienceEvenlyAndHoldsIt(t *testing.T) {
	s := testScript(1000, func(c *Config) { c.Viewers, c.Ramp, c.Rise, c.Duration = 25_000, 0, 20*time.Minute, 30*time.Minute })
	watching := map[time.Duration]float64{}
	for v := range s.sessions() {
		for at := 5 * time.Minute; at <= s.end(); at += 5 * time.Minute {
			if v.legs[0].from <= at && at < v.legs[len(v.legs)-1].to {
				watching[at]++
			}
		}
	}
	require.Len(t, watching, 6)
	for at, viewers := range watching {
		assert.InEpsilon(t, 25_000*min(1, at.Minutes()/20), viewers, 0.03, at)
	}
}

func TestMisrankedTitlesChangePlaces(t *testing.T) {
	moved, seen := 0, map[media.TitleID]bool{}
	for rank, title := range testScript(1000, func(c *Config) { c.Misranked = 0.3 }).titles {
		seen[title.id] = true
		if title.id != media.TitleID(fmt.Sprint("t", rank)) {
			moved++
		}
	}
	assert.InDelta(t, 300, moved, 5)
	assert.Len(t, seen, 1000)
}

func TestSeedFixesTheScript(t *testing.T) {
	cast := func(seed uint64) ([]*session, record.Fingerprint) {
		return testScript(100, func(c *Config) { c.Viewers, c.Seed, c.Premiere.Viewers = 100, seed, 10 }).cast()
	}
	first, fingerprint := cast(1)
	again, same := cast(1)
	_, other := cast(2)
	assert.Equal(t, first, again)
	assert.Equal(t, fingerprint, same)
	assert.NotEqual(t, fingerprint, other)
}

func TestOfferedLoadCountsDistinctUnsavedSegmentsOfTheWindow(t *testing.T) {
	s := testScript(2, func(c *Config) {
		c.Ramp, c.Duration, c.Buffer, c.Fold = 10*time.Second, 20*time.Second, 6*time.Second, 1
	})
	watch := func(title int, r media.Rendition, from time.Duration) *session {
		return &session{title: &s.titles[title], legs: []leg{{from: from, to: time.Hour, rendition: r, plays: from}}}
	}
	saved := record.Saved{}
	saved.Set("t1", media.R360, "0110")
	d := s.newDemand(saved)

	assert.False(t, d.add(watch(0, media.R1080, 0)), "the fold is warm")
	assert.True(t, d.add(watch(1, media.R1080, 10*time.Second)))
	assert.InDelta(t, 7*2.0, d.price, 1e-9, "segments 0 to 6 are asked for in 20 s")
	assert.False(t, d.add(watch(1, media.R1080, 15*time.Second)), "a follower adds nothing")
	assert.True(t, d.add(watch(1, media.R1080, 0)))
	assert.InDelta(t, 5*2.0, d.price, 1e-9, "0 to 3 now fall in the ramp, and 4 to 8 in the window")
	d.add(watch(1, media.R360, 10*time.Second))
	assert.InDelta(t, 5*2.0+5*0.5, d.price, 1e-9, "two of seven were saved")
}

func TestSolve(t *testing.T) {
	load := func(s *script, slots int) float64 { return s.offered(nil) / float64(slots) / s.Duration.Seconds() }

	fleet := testScript(40_000, func(c *Config) { c.Viewers, c.Load, c.Fold = 25_000, 0.8, 10 })
	require.NoError(t, fleet.solve(2000))
	assert.InDelta(t, 0.8, load(fleet, 2000), 0.005)
	assert.InDelta(t, 6000, fleet.head, 2000)

	machine := testScript(40_000, func(c *Config) { c.Load = 0.8 })
	require.NoError(t, machine.solve(24))
	assert.InDelta(t, 0.8, load(machine, 24), 0.02)

	assert.ErrorContains(t, testScript(100, func(c *Config) { c.Viewers, c.Load, c.Fold = 10, 0.8, 1 }).solve(2000), "give more viewers")
	assert.ErrorContains(t, testScript(1, func(c *Config) { c.Load, c.Fold = 0.8, 1 }).solve(2), "no audience")
}

func TestValidate(t *testing.T) {
	for want, change := range map[string]func(*Config){
		"nobody would watch":   func(c *Config) { c.Load = 0 },
		"the load must be":     func(c *Config) { c.Load = math.NaN() },
		"give a fold":          func(c *Config) { c.Viewers = 10 },
		"a head needs a fold":  func(c *Config) { c.Head = 10 },
		"the mix is empty":     func(c *Config) { c.Mix = [4]float64{} },
		"within the duration":  func(c *Config) { c.Premiere.Viewers, c.Premiere.At = 1, time.Hour },
		"common start time":    func(c *Config) { c.Shards = 2 },
		"0 to 1 together":      func(c *Config) { c.Resting, c.Fast = 0.6, 0.6 },
		"share of televisions": func(c *Config) { c.Televisions = 70 },
		"downloads must be":    func(c *Config) { c.Downloads = -1 },
		"preloads must be":     func(c *Config) { c.Preloads = math.Inf(1) },
		"the shard must be":    func(c *Config) { c.Shard = 1 },
	} {
		c := Standard()
		c.Load = 0.5
		require.NoError(t, c.Validate())
		change(&c)
		assert.ErrorContains(t, c.Validate(), want)
	}
}

func TestAFloodTakesThePlaceOfLaterArrivals(t *testing.T) {
	c := Standard()
	c.Viewers, c.Flood = 50, 30
	var titles []title
	for i := range 40 {
		titles = append(titles, title{id: media.TitleID(fmt.Sprint("t", i)), segments: 900, length: time.Hour})
	}
	flooded, all := map[*title]bool{}, 0
	for v := range newScript(&c, titles, nil).sessions() {
		newcomer := v.legs[0].from >= c.Ramp
		require.Equal(t, newcomer, v.audience == record.Crowd)
		all++
		if newcomer {
			flooded[v.title] = true
			assert.Zero(t, v.legs[0].first)
		}
	}
	assert.Len(t, flooded, c.Flood)
	assert.Equal(t, 80, all)
}
