package bench

import (
	"fmt"
	"strings"

	"github.com/wick-cluster/wick/internal/measure/record"
)

// Group is the figures of the clients of one habit.
type Group struct {
	Habit      string  `json:"habit"`
	Arrivals   int64   `json:"arrivals"`
	TurnedAway int64   `json:"turned_away"`
	Playing    float64 `json:"playing"` // at once, on average
	StallRatio float64 `json:"stall_ratio"`
	GotShare   float64 `json:"got_share"`
	// FetchRate is the seconds of video that they all fetched in a second.
	FetchRate   float64 `json:"fetch_rate"`
	LongestWait Millis  `json:"longest_wait_ms"`
	Errors      int64   `json:"errors"`

	plays bool
}

// Groups has a Group for each habit of a run that had more than ordinary viewers.
type Groups []Group

func groupsOf(r *record.Record) (groups Groups) {
	window := r.Run.Window
	for h := range record.Habits {
		g, came := r.Groups[h]
		if !came {
			continue
		}
		sum := g.Timeline.Sum(window)
		groups = append(groups, Group{
			Habit: h.String(), Arrivals: g.Arrivals, TurnedAway: g.TurnedAway, Playing: ratio(sum.Played, window.Length()),
			StallRatio: ratio(sum.Stalled, sum.Played+sum.Stalled), GotShare: ratio(sum.Got, sum.Wanted),
			FetchRate: ratio(g.Fetched, window.Length()), LongestWait: millis(g.LongestWait), Errors: g.Errors, plays: h.Plays(),
		})
	}
	return groups
}

// String lays the groups out for a terminal. It is empty if there are none.
func (all Groups) String() string {
	if len(all) == 0 {
		return ""
	}
	var b strings.Builder
	const columns = "%-12s%9v%13v%9v%9v%9v%9v%14v%8v\n"
	fmt.Fprintf(&b, columns, "client", "arrivals", "turned away", "playing", "stalls", "bitrate", "video/s", "longest wait", "errors")
	for _, g := range all {
		playing, stalls, bitrate := "-", "-", "-"
		if g.plays {
			playing, stalls, bitrate = fmt.Sprintf("%.1f", g.Playing), fmt.Sprintf("%.3f%%", 100*g.StallRatio), fmt.Sprintf("%.1f%%", 100*g.GotShare)
		}
		fmt.Fprintf(&b, columns, g.Habit, g.Arrivals, g.TurnedAway, playing, stalls, bitrate, fmt.Sprintf("%.1f s", g.FetchRate), g.LongestWait, g.Errors)
	}
	return b.String()
}
