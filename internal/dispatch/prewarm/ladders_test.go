package prewarm_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

func (l *library) prepare(text string) {
	forms, err := media.ParseForms(text)
	require.NoError(l.t, err)
	value, err := cbor.Marshal(profile.Definition{Prepare: &forms})
	require.NoError(l.t, err)
	l.apply(ledger.Command{Settings: []ledger.Setting{{Name: ledger.ProfilePrefix + profile.Standard, Value: value}}})
}

func (l *library) haveFleet(slots float64, forms ...media.Form) {
	fleet := prewarm.Fleet{Slots: slots, Nodes: l.nodes}
	for _, form := range append(forms, media.Quick) {
		fleet.Builds = append(fleet.Builds, form.Build(media.StandInBuild))
	}
	l.SetFleet(fleet)
}

func (l *library) arrive(title media.TitleID, viewers int) {
	for range viewers {
		l.Arrived(l.now, title, media.Tiers)
	}
	l.wait(time.Minute)
}

// drain saves all that the planner wants, over some hours.
func (l *library) drain() (keys []media.Key) {
	for range 12 {
		keys = append(keys, l.warm(1e6, false)...)
		l.wait(2 * time.Minute)
	}
	return keys
}

func isPrepared(k media.Key) bool { return k.Rendition.IsPrepared() }

// laddersIn lists the prepared ladders in the order in which they were begun.
func laddersIn(keys []media.Key) (ladders []string) {
	for _, key := range keys {
		name := string(key.Title) + " " + key.Rendition.Form().String()
		if isPrepared(key) && !slices.Contains(ladders, name) {
			ladders = append(ladders, name)
		}
	}
	return ladders
}

func TestOnlyWhatIsWatchedEnoughIsPrepared(t *testing.T) {
	for name, c := range map[string]struct {
		segments, viewers int
		prepares          string
		encoders          []media.Form
		want              []string
	}{
		"nobody came":            {15, 0, "h264", media.PreparedForms, nil},
		"one viewer of a clip":   {15, 1, "h264", media.PreparedForms, []string{"t2 h264"}},
		"one viewer of a film":   {1350, 1, "h264", media.PreparedForms, nil},
		"five viewers of a film": {1350, 5, "h264", media.PreparedForms, []string{"t2 h264"}},
		"both forms":             {15, 1, "av1,h264", media.PreparedForms, []string{"t2 h264", "t2 av1"}},
		"no encoder of AV1":      {15, 1, "av1,h264", []media.Form{media.SlowH264}, []string{"t2 h264"}},
		"none":                   {15, 1, "none", media.PreparedForms, nil},
		"a stand-in, unasked":    {15, 1, "", media.PreparedForms, nil},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLibrary(t, 3, c.segments)
			if c.prepares != "" {
				l.prepare(c.prepares)
			}
			l.haveFleet(8, c.encoders...)
			l.arrive("t2", c.viewers)
			keys := slices.DeleteFunc(l.drain(), func(k media.Key) bool { return !isPrepared(k) })
			assert.Equal(t, c.want, laddersIn(keys))
			assert.Len(t, keys, len(c.want)*media.Tiers*c.segments)
		})
	}
}

func TestATitleThatIsOnlyMonitoredIsNotPrepared(t *testing.T) {
	l := newLibrary(t, 2, 15)
	l.prepare("h264")
	l.haveFleet(8, media.SlowH264)
	l.monitored = "t1"
	l.arrive("t1", 500)
	l.arrive("t2", 1)
	assert.Equal(t, []string{"t2 h264"}, laddersIn(l.drain()))
	l.monitored = ""
	assert.Equal(t, []string{"t1 h264"}, laddersIn(l.drain()))
}

func TestLaddersGoByTheBitsThatTheySaveForTheirPrice(t *testing.T) {
	l := newLibrary(t, 4, 30, func(row *media.Title) {
		if row.ID == "t4" { // its master is dear to decode
			row.Plan.Listed = slices.Clone(row.Plan.Tracks())
			for i := range row.Plan.Listed {
				row.Plan.Listed[i].Price *= 10
			}
		}
	})
	l.prepare("h264,av1")
	l.haveFleet(1000, media.PreparedForms...)
	for i, viewers := range []int{30, 400, 200, 800} {
		l.arrive(id(i+1), viewers)
	}
	l.wait(30 * time.Minute) // until the last to be watched no longer counts as a trend
	ladders := laddersIn(l.drain())
	require.Len(t, ladders, 8)
	assert.Equal(t, []string{"t2 h264", "t3 h264", "t4 h264"}, ladders[:3])
}

func TestQuickSegmentsGoFirstUntilThePeakWouldFit(t *testing.T) {
	firstPrepared := func(slots float64, elects bool) int {
		l := newLibrary(t, 200, 300)
		l.prepare("h264")
		l.haveFleet(slots, media.SlowH264)
		for rank := 1; rank <= 200; rank++ {
			l.watch(id(rank), media.Tiers, 0, 100, media.Ladder[rank%media.Tiers])
		}
		l.wait(time.Hour)
		if elects {
			l.elect()
			l.haveFleet(slots, media.SlowH264)
		}
		for made := 0; ; {
			l.wait(40 * time.Second)
			keys := l.warm(2000, false)
			require.NotEmpty(t, keys)
			if at := slices.IndexFunc(keys, isPrepared); at >= 0 {
				return made + at
			}
			made += len(keys)
		}
	}
	assert.Less(t, firstPrepared(2000, false), 200*openingKeys, "with slots to spare")
	small := firstPrepared(50, false)
	assert.Greater(t, small, 50_000)
	assert.InEpsilon(t, small, firstPrepared(50, true), 0.25, "a new coordinator knows the peak")
}

func TestAReplacedLadderIsNotWarmed(t *testing.T) {
	l := newLibrary(t, 2, 40)
	l.haveFleet(8, media.SlowH264)
	pins := []prewarm.Pin{{ID: "t1", Prepared: true}}
	l.Pin(pins)
	keys := l.warm(1000, true)
	require.Len(t, keys, 160)
	require.EqualValues(t, 1, share(keys, isPrepared))
	l.wait(3 * time.Second)
	require.Empty(t, l.warm(1000, true))
	require.Equal(t, pins, l.Pin(pins))

	l.elect()
	assert.EqualValues(t, 1, share(l.drain(), of("t2")))
	assert.InDelta(t, 2.0/3, l.Outlook().Prepared[media.SlowH264].Viewers, 0.02)
	assert.Equal(t, prewarm.AnyNumber, l.Outlook().WholeLadder.Viewers(1))

	l.prepare("none")
	assert.Len(t, l.drain(), 160, "its quick rungs are offered again")
	assert.Zero(t, l.Outlook().Prepared[media.SlowH264])
}

func TestAReplacedLadderIsWarmedWhereALossCouldBringItBack(t *testing.T) {
	for nodes, want := range map[int]int{14: 0, 15: 160} {
		l := newLibrary(t, 1, 40)
		l.nodes = nodes
		l.haveFleet(8, media.SlowH264)
		l.Pin([]prewarm.Pin{{ID: "t1", Prepared: true}})
		l.warm(1000, true)
		l.wait(time.Minute)
		assert.Equal(t, prewarm.AnyNumber, l.Outlook().WholeLadder.Viewers(1))
		assert.Len(t, l.drain(), want)
	}
}

func TestDroppedSegmentsOfALadderAreOfferedAgain(t *testing.T) {
	l := newLibrary(t, 1, 40)
	l.prepare("h264")
	l.haveFleet(8, media.SlowH264)
	l.arrive("t1", 1)
	l.warm(1e6, false)
	dropped := media.Key{Title: "t1", Rendition: media.R720.In(media.SlowH264), Index: 17}
	require.True(t, l.saved[dropped])
	delete(l.saved, dropped)
	assert.Equal(t, []media.Key{dropped}, l.drain())
}

func TestTheSavingIsWeighedWhereBothFormsAreSaved(t *testing.T) {
	l := newLibrary(t, 1, 40)
	l.prepare("h264,av1")
	l.haveFleet(8, media.PreparedForms...)
	l.Pin([]prewarm.Pin{{ID: "t1", Prepared: true}})
	l.warm(1000, true)
	l.wait(time.Minute)
	assert.InDelta(t, 1-media.AV1.Bits(), l.Outlook().Prepared[media.AV1].Bits, 0.001)

	l.saved[media.Key{Title: "t1", Rendition: media.R720, Index: 13}] = true
	l.wait(time.Minute)
	assert.InDelta(t, 0.1, l.Outlook().Prepared[media.SlowH264].Bits, 0.001)
	assert.InDelta(t, 0.2, l.Outlook().Prepared[media.AV1].Bits, 0.001)
}

// Record gives each form a tenth fewer bytes than the quick one's, for each step from that.
func (l *library) Record(key media.Key) (ledger.Record, bool, error) {
	return ledger.Record{Size: 1000 - 100*uint32(key.Rendition.Form())}, l.saved[key], nil
}
