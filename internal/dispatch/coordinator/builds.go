package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// buildsEvery is how often the term hears which encoders the catalogue needs. The first time waits
// as long, so that workers have reported.
const buildsEvery = 3 * time.Second

// needed is the titles that one build of an encoder makes.
type needed = prewarm.Need

// listBuilds keeps the term told which builds the catalogue needs.
func (t *term) listBuilds() {
	for sleep.For(t.ctx, buildsEvery) {
		builds := map[string]needed{}
		if needs := t.feeder.needs.Load(); needs != nil {
			for _, need := range *needs {
				builds[need.Build] = need
			}
		}
		t.post(func(now time.Time) {
			t.builds = builds
			t.describeFleet(now)
			_, titles := t.missingBuilds(now)
			t.metrics.unbuilt.Set(float64(titles))
		})
	}
}

// missingBuilds describes each build that titles need and no live node has, and counts those titles.
func (t *term) missingBuilds(now time.Time) (failures []wire.FailedSegment, titles int) {
	for _, build := range slices.Sorted(maps.Keys(t.builds)) {
		if n := t.builds[build]; !t.queue.Builds(now, build) {
			titles += n.Titles
			failures = append(failures, wire.FailedSegment{
				Key:    media.Key{Title: n.Example},
				Reason: fmt.Sprintf("no node that is up has the encoder %q, which %d of the titles need", build, n.Titles),
			})
		}
	}
	return failures, titles
}
