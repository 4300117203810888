package check

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/test/seeded"
)

// A machine has a clock that is wrong and drifts, and reads a node's true one with some round trip.
type machine struct{ ahead, driftPPM, roundTrip record.Time }

func (m machine) clock(truth record.Time) record.Time {
	return truth + m.ahead + truth*m.driftPPM/1_000_000
}

// shard reads just before and just after each tick, as a run comes to do.
func (m machine) shard(number int) *record.Record {
	var clock record.Clock
	for tick := record.Time(0); tick < 100*second; tick += second {
		clock = append(clock,
			record.Reading{Sent: m.clock(tick - m.roundTrip), Received: m.clock(tick), Date: tick - second},
			record.Reading{Sent: m.clock(tick), Received: m.clock(tick + m.roundTrip), Date: tick})
	}
	return &record.Record{Run: flawless().Run, Shards: []record.Shard{{Number: number, Clocks: []record.Clock{clock}}}}
}

// verdict has one machine get a segment at 50 s, and another be told some time later that it is unsaved.
func verdict(t require.TestingT, a, b machine, later record.Time, change func(first, second *record.Record)) (broken, undecided bool) {
	first, other := a.shard(0), b.shard(1)
	first.Segments = []record.Segment{{Key: key, Asked: a.clock(50 * second)}}
	other.Lookups = []record.Lookup{{Key: key, Asked: b.clock(50*second + later)}}
	change(first, other)
	merged, err := record.Merge(first, other)
	require.NoError(t, err)
	found := Record(merged, Options{}).Of(SavedForever)
	return found.Violations > 0, found.Undecided > 0
}

func TestTheTrueOrderDecidesWhetherALookupWasStale(t *testing.T) {
	machines := rapid.Custom(func(t *rapid.T) machine {
		draw := func(name string, from, to int64) record.Time {
			return record.Time(rapid.Int64Range(from, to).Draw(t, name))
		}
		return machine{draw("ahead", -5*second, 5*second), draw("drift", -500, 500), draw("round trip", 1, 2000)}
	})
	seeded.Check(t, func(t *rapid.T) {
		later := record.Time(rapid.Int64Range(-100_000, 100_000).Draw(t, "later"))
		broken, undecided := verdict(t, machines.Draw(t, "a"), machines.Draw(t, "b"), later, func(_, _ *record.Record) {})
		if later < 0 {
			require.False(t, broken, "the lookup came first")
		} else {
			require.True(t, broken || undecided, "a stale lookup passed")
		}
		if max(later, -later) > 10_000 {
			require.False(t, undecided)
		}
	})
}

func TestClocksThatWereNotMeasuredProveNothing(t *testing.T) {
	for name, spoil := range map[string]func(_, other *record.Record){
		"an older record": func(_, other *record.Record) { other.Shards[0].Clocks = nil },
		"a clock was set": func(_, other *record.Record) { other.Shards[0].Clocks[0][110].Date += 3 * second },
	} {
		broken, undecided := verdict(t, machine{}, machine{}, second, spoil)
		require.True(t, undecided && !broken, name)

		broken, _ = verdict(t, machine{}, machine{}, second, func(first, other *record.Record) {
			spoil(first, other)
			other.Segments = []record.Segment{{Key: key, Asked: other.Lookups[0].Asked}}
		})
		require.True(t, broken, "%s, but the shard had seen the segment itself", name)
	}
}
