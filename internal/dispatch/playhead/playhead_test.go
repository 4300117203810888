package playhead

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// fetch is a request for a segment of video, so many seconds into a test.
type fetch struct {
	second float64
	index  uint32
}

func at(second float64) time.Time {
	return time.Unix(1e9, 0).Add(time.Duration(second * float64(time.Second)))
}

func requestFor(index uint32) *wire.Request {
	return &wire.Request{Viewer: 7, Ask: wire.Ask{Key: media.Key{Title: "harbour", Rendition: media.R720, Index: index}}}
}

func TestTheLastOfSomeRequests(t *testing.T) {
	starts := Estimate{Start: wire.Starts}
	holds := func(seconds time.Duration, eager bool) Estimate {
		return Estimate{Start: wire.Continues, Buffer: seconds * time.Second, Eager: eager}
	}
	for name, c := range map[string]struct {
		fetches []fetch
		want    Estimate
	}{
		"a stranger":                    {[]fetch{{0, 5}}, Estimate{Start: wire.Unsure}},
		"a buffer that fills":           {[]fetch{{0, 0}, {1, 1}, {2, 2}, {3, 3}}, holds(9, true)},
		"a buffer that is full":         {[]fetch{{0, 0}, {1, 1}, {2, 2}, {6, 3}}, holds(6, false)},
		"the segment after a resume":    {[]fetch{{0, 40}, {1, 41}}, holds(0, true)},
		"a stall is not paid back":      {[]fetch{{0, 0}, {7, 1}, {8, 2}}, holds(3, true)},
		"a retry of a start":            {[]fetch{{0, 9}, {3, 9}}, starts},
		"a retry while playing":         {[]fetch{{0, 0}, {1, 1}, {2, 1}}, holds(2, true)},
		"a seek ahead":                  {[]fetch{{0, 0}, {1, 1}, {4, 3}}, starts},
		"a seek back":                   {[]fetch{{0, 0}, {1, 1}, {2, 2}, {3, 1}}, starts},
		"segments that a cache hid":     {[]fetch{{0, 0}, {1, 1}, {2, 2}, {14, 5}}, Estimate{Start: wire.Continues, Buffer: 6 * time.Second, Skipped: true}},
		"two players with one ticket":   {[]fetch{{0, 0}, {0, 50}, {1, 51}, {1, 1}}, holds(3, true)},
		"a viewer who was long silent":  {[]fetch{{0, 0}, {1, 1}, {200, 2}}, Estimate{Start: wire.Unsure}},
		"a rest":                        {[]fetch{{0, 0}, {0, 1}, {0, 2}, {0, 3}, {0, 4}, {0, 5}, {0, 6}, {0, 7}, {30, 8}}, holds(2, false)},
		"a seek after a rest":           {[]fetch{{0, 0}, {0, 1}, {0, 2}, {0, 3}, {0, 4}, {0, 5}, {0, 6}, {0, 7}, {30, 9}}, Estimate{Start: wire.Unsure}},
		"a buffer after a seek is anew": {[]fetch{{0, 0}, {0, 1}, {0, 2}, {1, 80}, {2, 81}, {3, 82}}, holds(3, true)},
	} {
		table := NewTable(wire.LongestRest)
		var got Estimate
		for _, f := range c.fetches {
			got = table.Follow(at(f.second), requestFor(f.index))
		}
		assert.Equal(t, c.want, got, name)
	}
}

func TestAChangeOfRungPlaysOnAndAnotherViewerDoesNot(t *testing.T) {
	table := NewTable(wire.LongestRest)
	table.Follow(at(0), requestFor(0))
	other := requestFor(1)
	other.Viewer++
	assert.Equal(t, wire.Unsure, table.Follow(at(1), other).Start)
	lower := requestFor(1)
	lower.Ask.Key.Rendition = media.R360
	assert.Equal(t, wire.Continues, table.Follow(at(1), lower).Start)
}

func TestAPlayersOwnWordHolds(t *testing.T) {
	table := NewTable(wire.LongestRest)
	table.Follow(at(0), requestFor(0))
	seek := requestFor(1)
	seek.Stated, seek.Ask.Start = true, wire.Starts
	assert.Equal(t, wire.Starts, table.Follow(at(1), seek).Start)
}

func TestANewTableGoesOnFromAnOriginsEstimate(t *testing.T) {
	table := NewTable(wire.LongestRest)
	known := requestFor(90)
	known.Ask.Start, known.Ask.Due = wire.Continues, 200*time.Second
	table.Follow(at(0), known)
	assert.Equal(t, 200*time.Second, table.Follow(at(4), requestFor(91)).Buffer)
}

func TestWhateverFollowsAHangUpIsAStart(t *testing.T) {
	for index := range uint32(4) {
		table := NewTable(wire.LongestRest)
		table.Follow(at(0), requestFor(0))
		table.Follow(at(0), requestFor(1))
		table.HangUp(at(4), requestFor(1))
		assert.Equal(t, wire.Starts, table.Follow(at(4), requestFor(index)).Start, "segment %d", index)
	}
}

func TestAPlayerThatGivesUpForALowerRungPlaysOn(t *testing.T) {
	table := NewTable(wire.LongestRest)
	for index := range uint32(4) {
		table.Follow(at(0), requestFor(index))
	}
	table.HangUp(at(4), requestFor(3))
	lower := requestFor(3)
	lower.Ask.Key.Rendition = media.R360
	got := table.Follow(at(4), lower)
	assert.Equal(t, wire.Continues, got.Start)
	assert.Equal(t, 8*time.Second, got.Buffer)
}

func TestASpeedShowsInTheGapsOfAFullBuffer(t *testing.T) {
	for gap, faster := range map[float64]float64{0.3: 0, 1.2: 0, 2: 1, 8.0 / 3: 0.5, 3.6: 0, 4: 0, 30: 0} {
		table := NewTable(wire.LongestRest)
		var got Estimate
		for index := range uint32(30) {
			got = table.Follow(at(gap*float64(index)), requestFor(index))
		}
		assert.InDelta(t, faster, got.Faster, 0.01, "a request in each %.1f s", gap)
	}
}

func TestTheFirstRequestAfterAnOpeningThatACacheMayHold(t *testing.T) {
	unsure := Estimate{Start: wire.Unsure}
	for name, c := range map[string]struct {
		first fetch
		want  Estimate
	}{
		"the cache held all of it":  {fetch{34, 15}, Estimate{Start: wire.Continues, Buffer: 26 * time.Second}},
		"the cache held some of it": {fetch{14, 10}, Estimate{Start: wire.Continues, Buffer: 26 * time.Second}},
		"a resume":                  {fetch{1, 8}, unsure},
		"a seek far ahead":          {fetch{5, 15}, unsure},
		"a seek past the opening":   {fetch{34, 16}, unsure},
		"a player that waited":      {fetch{34, 0}, unsure},
	} {
		table := NewTable(wire.LongestRest)
		playlist := requestFor(0)
		playlist.In = 14
		table.Opens(at(0), playlist)
		assert.Equal(t, c.want, table.Follow(at(c.first.second), requestFor(c.first.index)), name)
	}
}

func TestAResumeInARungWithNoSavedOpeningDidNotPlayThroughACache(t *testing.T) {
	table := NewTable(wire.LongestRest)
	playlist, resume := requestFor(0), requestFor(7)
	playlist.In, playlist.Ask.Key.Rendition, resume.Ask.Key.Rendition = 7, media.R360, media.R720
	table.Opens(at(0), playlist)
	assert.Equal(t, Estimate{Start: wire.Unsure}, table.Follow(at(5), resume))
}
