package bench

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/record"
)

func TestTheCoordinatorsMetricsAreRead(t *testing.T) {
	t.Parallel()
	c, began := shortRun(), time.Now()
	c.Duration = 5 * time.Second
	rec := runAgainst(t, c, func(node int, w http.ResponseWriter, r *http.Request) bool {
		age := time.Since(began).Seconds()
		return node == 0 && r.URL.Path == "/metrics" &&
			send(w, fmt.Sprintf("%s %f\n%s{queue=\"a\"} %f\n%[3]s{queue=\"b\"} 0\n%[5]s 0.25\n", cpuMetric, 2*age, busyMetric, age/2, lagMetric))
	})
	got := Summarize(rec).Coordinator
	require.NotNil(t, got)
	assert.Equal(t, []string{"n1"}, got.Nodes)
	assert.InEpsilon(t, 2, got.Cores, 0.25)
	assert.InEpsilon(t, 0.5, got.Loop.Busy, 0.25)
	assert.Equal(t, Millis(250), got.Loop.WorstLag)
}

func TestTheLoopsLoadFollowsAFailover(t *testing.T) {
	rec := &record.Record{Run: record.Run{Nodes: []record.Node{{ID: "n1"}, {ID: "n2"}}}, Cluster: &record.Cluster{}}
	for at := range 42 { // n1 is 10% busy for 20 s, and then n2 50%
		reading := record.Leading{At: record.Time(at) * second, CPU: float64(at), Busy: map[string]float64{"": 0.1 * float64(at)}}
		if at > 20 {
			reading.Node, reading.Busy[""], reading.Lag = 1, 0.5*float64(at), 3000
		}
		rec.Cluster.Leading = append(rec.Cluster.Leading, reading)
	}
	assert.Equal(t, "n1 and then n2 used 1.00 cores, over 40 s of readings; its loop was 30.0% busy, 50.0% in its busiest 10 s, and lagged by 3.0 ms at worst",
		CoordinatorIn(rec, record.Interval{To: record.Forever}).String())
	assert.Zero(t, CoordinatorIn(rec, record.Interval{To: 20 * second}).Loop.WorstLag)
}
