//go:build libav

package probe

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// cadence is 600 times, to the millisecond, whose gaps in seconds repeat.
func cadence(gaps ...float64) (times []time.Duration) {
	var at float64
	for i := range 600 {
		times, at = append(times, time.Duration(at*float64(time.Second)).Round(time.Millisecond)), at+gaps[i%len(gaps)]
	}
	return times
}

// scene is ten minutes of film at 24, and then so many pictures at another rate.
func scene(count int, perSecond float64) (times []time.Duration) {
	for i := range 600*24 + count {
		at := float64(min(i, 600*24))/24 + float64(max(0, i-600*24))/perSecond
		times = append(times, time.Duration(at*float64(time.Second)).Round(time.Millisecond))
	}
	return times
}

func TestChooseRate(t *testing.T) {
	for name, c := range map[string]struct {
		times    []time.Duration
		declared rate
		want     rate
		every    int
	}{
		"film":                      {cadence(1001.0 / 24000), rate{24000, 1001}, rate{24000, 1001}, 1},
		"film, wrongly declared":    {cadence(1001.0 / 24000), rate{1000, 1}, rate{24000, 1001}, 1},
		"film on DVD":               {cadence(2002.0/60000, 3003.0/60000), rate{30000, 1001}, rate{24000, 1001}, 1},
		"fields declared as frames": {cadence(0.04), rate{50, 1}, rate{25, 1}, 1},
		"a phone's jitter":          {cadence(0.032, 0.034, 0.0335, 0.0338), rate{120, 1}, rate{30, 1}, 1},
		"an unusual rate":           {cadence(1 / 12.5), rate{25, 2}, rate{25, 2}, 1},
		"slow motion":               {cadence(1001.0 / 240000), rate{240000, 1001}, rate{60000, 1001}, 4},
		"100 a second":              {cadence(0.01), rate{100, 1}, rate{50, 1}, 2},
		"a picture each 5 s":        {cadence(5), rate{1, 5}, rate{1, 1}, 1},
		"a quick stretch":           {cadence(0.1, 0.1, 0.1, 0.02, 0.02, 0.02), rate{10, 1}, rate{50, 1}, 1},
		"a rare scene of video":     {scene(120, 60), rate{24, 1}, rate{60, 1}, 1},
		"a rare scene at 25":        {scene(50, 25), rate{24, 1}, rate{25, 1}, 1},
		"a few hurried pictures":    {scene(10, 60), rate{24, 1}, rate{24, 1}, 1},
		"slides at odd times":       {cadence(0.7, 1.3), rate{1, 1}, rate{24, 1}, 1},
	} {
		got, every := chooseRate(c.times, c.declared)
		assert.Equal(t, c.want, got, name)
		assert.Equal(t, c.every, every, name)
	}
}
