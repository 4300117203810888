package story

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/serve/accesslog"
)

// stage is one part of a request's time.
type stage struct {
	cause string
	words string
	took  time.Duration
}

// stagesOf divides up the time for which a viewer waited for a request, longest stage first.
//
// A segment's encode may have begun before the viewer asked, so its stages can add up to more than the wait.
// They all end with the reply. So the wait is counted backward from there, and the earliest stages get what is left.
func stagesOf(r accesslog.Entry, waited time.Duration) []stage {
	rest := stage{"node", "within " + r.Node, waited}
	if r.Start == "cold" {
		rest = stage{"unmade", "waiting for the segment to be made", waited}
	}
	if r.Encode > 0 {
		rest.words = "before the encode was queued"
	}
	if waited > r.Took() {
		rest = stage{"refused", "in attempts that were refused", waited}
	}
	stages := []stage{
		{"send", "to send it to the player or its CDN", r.Send.Duration()},
		{"fetch", "to read it from storage", r.Fetch.Duration()},
		{"commit", "to record it in the ledger", r.Commit.Duration()},
		{"copy", "to store its copies", r.Copy.Duration()},
		{"encode", "to encode it", r.Encode.Duration()},
		{"queue", "waiting for a free slot", r.Queue.Duration()},
		rest,
	}
	for i := range stages {
		stages[i].took = min(stages[i].took, waited)
		waited -= stages[i].took
	}
	slices.SortStableFunc(stages, func(a, b stage) int { return cmp.Compare(b.took, a.took) })
	return stages
}

// whereTheTimeWent gives the longest stage of a wait, and puts into words each that took a tenth of it or more.
func whereTheTimeWent(r accesslog.Entry, waited time.Duration) (cause, words string) {
	if waited < time.Millisecond {
		return "node", "it was answered at once"
	}
	stages := stagesOf(r, waited)
	var parts []string
	for _, s := range stages {
		if s.took >= waited/10 {
			parts = append(parts, span(s.took)+" "+s.words)
		}
	}
	return stages[0].cause, strings.Join(parts, ", ")
}

func span(d time.Duration) string {
	if d < 999*time.Millisecond {
		return fmt.Sprintf("%.3g ms", float64(d.Truncate(100*time.Microsecond))/float64(time.Millisecond))
	}
	return fmt.Sprintf("%.1f s", d.Seconds())
}
