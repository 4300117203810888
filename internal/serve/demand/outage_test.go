package demand_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

// outages are the ways in which node 1 can lose its majority.
var outages = []func(*rig){
	func(r *rig) { r.peers.Partition(1) },
	func(r *rig) { r.peers.Partition(2) },
	func(r *rig) { r.peers.Partition(2, 3); r.leader.Store(0) },
	func(r *rig) { r.peers.Net(2).Close(); r.peers.Net(3).Close() },
	func(r *rig) { r.stall(wire.Answers{}) },
	func(r *rig) { r.peers.Net(3).Close(); r.stall(wire.Answers{View: new(withUp(1, 2))}) },
	func(r *rig) { r.peers.Partition(3); r.stall(wire.Answers{View: new(withUp(1))}) },
}

// drawnViewer asks for one segment during an outage.
type drawnViewer struct {
	demand.Request
	kind     string
	watching bool
}

// drawViewer prepares a viewer who is about to ask. None shares a segment or a ticket with another.
func drawViewer(random *rand.Rand, r *rig, number int, lost time.Time) drawnViewer {
	v := drawnViewer{Request: request()}
	v.Key.Title = media.TitleID(fmt.Sprint("t", number))
	ticket := func(admitted time.Time) { v.Viewer, v.Admitted = wire.ViewerID(number+1), admitted }
	since := func(from time.Time) time.Time { return from.Add(time.Duration(random.Int64N(int64(time.Since(from))))) }
	switch random.IntN(7) {
	case 0:
		v.kind, v.watching, v.Hint.Buffer = "says that it has a buffer", true, time.Second
	case 1:
		v.kind, v.watching = "had its last segment here", true
		if random.IntN(2) == 0 {
			ticket(since(lost))
		}
		last := v.Request
		last.Key.Index--
		r.Seen(last)
	case 2:
		v.kind, v.watching = "had its last segment at another node", true
		ticket(lost.Add(-31*time.Second - time.Duration(random.IntN(600))*time.Second))
	case 3:
		v.kind, v.Hint.Startup = "says that it starts", true
		ticket(lost.Add(-time.Minute))
	case 4:
		v.kind = "retries a start that another node refused"
		ticket(since(lost.Add(-3 * time.Second)))
	case 5:
		v.kind = "starts without a ticket"
	case 6:
		v.kind, v.Hint.Probe = "only probes", true
	}
	return v
}

func TestThroughAnyOutageOnlyWatchersGetUnsavedBytesAndOnlyFor30Seconds(t *testing.T) {
	for seed := range uint64(70) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			r, _ := newEncodingRig(t, withUp([]member.ID{1, 2, 3}[:2+random.IntN(2)]...))
			outages[int(seed)%len(outages)](r)
			lost := time.Now()
			var viewers sync.WaitGroup
			for number := 0; time.Since(lost) < 40*time.Second; number++ {
				time.Sleep(time.Duration(1+random.IntN(1000)) * time.Millisecond)
				v := drawViewer(random, r, number, lost)
				viewers.Go(func() {
					outcome, err := r.Await(t.Context(), v.Request)
					took, outage := time.Since(v.Arrived), time.Since(lost)
					about := fmt.Sprintf("seed %d: a viewer who %s was answered %v into the outage", seed, v.kind, outage)
					assert.Less(t, took, 3*time.Second, about)
					switch {
					case !v.watching || outage > 30*time.Second:
						assert.ErrorIs(t, err, demand.ErrNoMajority, about)
					case outage < 30*time.Second-2*wire.DemandEvery:
						assert.Equal(t, ownBytes, outcome.Bytes, about)
						assert.True(t, outcome.Unsaved, about)
						assert.InDelta(t, outage, outcome.LateBy, float64(3*wire.DemandEvery), about)
						assert.True(t, outage < 3*time.Second || took < time.Second, "%s, and waited afresh", about)
					}
				})
			}
			viewers.Wait()
		})
	}
}

func TestAStartThatRetriesThroughSeveralOutagesGetsNothingUnsaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEncodingRig(t, withUp(1, 2))
		admitted := time.Now()
		for viewer := range wire.ViewerID(5) { // so that this node has refused none before
			r.peers.Partition(1)
			retry := request()
			retry.Viewer, retry.Admitted = viewer+1, admitted
			_, err := r.Await(t.Context(), retry)
			assert.ErrorIs(t, err, demand.ErrNoMajority)
			r.peers.Heal()
			time.Sleep(5 * time.Second)
			assert.Less(t, r.UnconfirmedFor(), time.Second)
		}
	})
}

func TestANodeThatHasJustStartedTakesNoWatcherForANewcomer(t *testing.T) {
	r := request()
	r.Viewer, r.Admitted = 7, r.Arrived.Add(-time.Minute)
	table, leased := demand.NewTable(r.Arrived, func(*wire.Demand, bool) bool { return true }), r.Arrived.Add(3*time.Second)
	table.Await(leased, r, demand.Surroundings{Follows: true}, func(_ demand.Outcome, err error) { assert.NoError(t, err) })
	table.Tick(leased.Add(demand.TickEvery))
}
