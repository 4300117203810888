//go:build linux

package lifecycle

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/rig"
)

// shelf is a cluster with a saved segment of each of a few titles, which are named for their fates.
type shelf struct {
	*rig.Cluster
	t     *testing.T
	saved map[string]string
	// folders has, by title, where its playlist leads viewers.
	folders map[string]string
}

const shelved = "id,duration\nkept,8\nreleased,8\nwithdrawn,8\ndeleted,8\nexpired,8\n"

var takenDown = []string{"withdrawn", "deleted", "expired"}

func opening(id string) media.Key { return media.Key{Title: media.TitleID(id)} }

func newShelf(t *testing.T) *shelf {
	rig.Parallel(t)
	s := &shelf{Cluster: rig.Up(t, rig.Options{Catalog: shelved, BytesScale: 0.01}), t: t, saved: map[string]string{}, folders: map[string]string{}}
	s.ShortenLease()
	for _, id := range append([]string{"kept", "released"}, takenDown...) {
		s.saved[id] = s.Nodes[0].Segment(opening(id)).Whole(t)
		s.folders[id] = s.Folder(media.TitleID(id))
	}
	return s
}

// rungs are the two ways to a title's lowest rung: by its id, and by the track's name.
func (s *shelf) rungs(id string) []string {
	return []string{"/titles/" + id + "/360p/", s.folders[id] + "360p/"}
}

// takeDown leaves a log in which every title but one is at some point in the wrong state.
func (s *shelf) takeDown() {
	s.Wick("catalog", "withdraw", "released")
	s.Wick("catalog", "import", s.WriteFile("many.csv", rig.Titles(20_000, 600))) // so that a replay takes a while
	s.Wick("catalog", "release", "released")
	s.Wick("catalog", "delete", "deleted", "--yes")
	s.Wick("catalog", "import", s.WriteFile("dated.csv", "id,duration,available_until\nexpired,8,2020-01-01\n"))
	s.Wick("catalog", "withdraw", "withdrawn")
}

// pester asks a node for every title without a pause while do runs. No answer may be wrong.
func (s *shelf) pester(n *rig.Node, do func()) {
	s.pesterFor(n, http.StatusOK, http.StatusNotFound, do)
}

// pesterFor is pester with the one status, beside 503, that a title may have if it plays, and if it is taken down.
func (s *shelf) pesterFor(n *rig.Node, plays, down int, do func()) {
	ctx, stop := context.WithCancel(s.t.Context())
	var asking sync.WaitGroup
	defer asking.Wait()
	defer stop()
	for id := range s.saved {
		right := down
		if id == "kept" || id == "released" {
			right = plays
		}
		var paths []string
		for _, rung := range s.rungs(id) {
			paths = append(paths, rung+"0.m4s", rung+"index.m3u8")
		}
		for _, path := range paths {
			asking.Go(func() {
				for sleep.For(ctx, time.Millisecond) {
					if r := rig.Get(ctx, n.URL+path); r.Err == nil && !assert.Contains(s.t, []int{right, http.StatusServiceUnavailable}, r.Status, r.URL) {
						return
					}
				}
			})
		}
	}
	do()
}

func (s *shelf) requireDecisionsHold(nodes ...*rig.Node) {
	s.t.Helper()
	for _, n := range nodes {
		n.Record(media.Key{Title: "kept", Index: 1}) // to find none takes a barrier
		for _, id := range []string{"kept", "released"} {
			for _, rung := range s.rungs(id) {
				require.Equal(s.t, s.saved[id], n.Get(rung+"0.m4s").Whole(s.t))
			}
		}
		for _, id := range takenDown {
			for _, rung := range s.rungs(id) {
				require.Equal(s.t, http.StatusNotFound, n.Get(rung+"0.m4s").Status, "%s on %s", rung, n.ID)
			}
		}
	}
}

func awaitAnswer(t *testing.T, nodes ...*rig.Node) {
	for _, n := range nodes {
		rig.Await(t, n.ID+" answers", func() bool { return n.Get("/readyz").Err == nil })
	}
}

func TestANodeThatCatchesUpAnswersOnlyFromThePresent(t *testing.T) {
	s := newShelf(t)
	n := s.Nodes[2]
	n.Kill()
	s.takeDown()
	for _, folder := range []func(){func() {}, n.Wipe, func() {}} { // an old one, none, and a current one
		folder()
		s.pester(n, func() {
			n.Start()
			rig.Await(t, "it is ready", n.Ready)
		})
		s.requireDecisionsHold(n)
		n.Kill()
	}
}

func TestANodeThatWasFrozenAnswersOnlyFromThePresent(t *testing.T) {
	s := newShelf(t)
	n := s.Nodes[2]
	n.Pause()
	s.takeDown()
	time.Sleep(2 * time.Second)
	s.pester(n, func() {
		time.Sleep(100 * time.Millisecond) // the requests wait in its socket
		n.Resume()
		rig.Await(t, "it is ready", n.Ready)
	})
	s.requireDecisionsHold(n)
}

func TestAfterAPowerCutAnOldNodeAnswersOnlyFromThePresent(t *testing.T) {
	s := newShelf(t)
	current, old := s.Nodes[0], s.Nodes[2]
	old.Kill()
	s.takeDown()
	rig.Kill(current, s.Nodes[1])

	s.pester(old, func() {
		current.Start()
		old.Start()
		s.Coordinator(current, old)
		require.Equal(t, http.StatusOK, current.Get("/titles/kept/360p/index.m3u8").Within(t, rig.WarmLimit).Status)
	})
	s.requireDecisionsHold(current, old)
}

func TestANodeThatStartsOrWakesWithoutAMajorityServesNothing(t *testing.T) {
	s := newShelf(t)
	other, n := s.Nodes[1], s.Nodes[2]
	refuses := func() {
		n.Get("/titles/withdrawn/360p/index.m3u8").Refused(t)
		n.Segment(opening("kept")).Refused(t)
		_, err := n.API.StaleTitle(t.Context(), "withdrawn")
		require.True(t, api.HasStatus(err, http.StatusServiceUnavailable), err)
		_, err = n.API.Cluster(t.Context())
		require.True(t, api.HasStatus(err, http.StatusServiceUnavailable), err)
		require.Contains(t, wick(t, "status", "--cluster", clusterFile(s.Cluster), "--server", n.URL), n.ID+" is not ready")
	}
	n.Pause()
	wick(t, "catalog", "withdraw", "withdrawn", "--server", other.URL, "--token", s.Token)
	rig.Kill(s.Nodes[0], other)
	n.Resume()
	refuses()

	n.Kill()
	n.Start()
	awaitAnswer(t, n)
	refuses()
	require.Contains(t, wick(t, "status", "--cluster", clusterFile(s.Cluster)), "No coordinator: "+n.ID+" refuses every viewer.")

	other.Start()
	rig.Await(t, "it is ready", n.Ready)
	require.Equal(t, http.StatusNotFound, n.Segment(opening("withdrawn")).Status)
}

func TestATakedownThatHasReturnedHoldsBehindACut(t *testing.T) {
	s := newShelf(t)
	s.Unbundle(nil)
	n, _ := s.Coordinator() // whose successor knows nothing of its lease
	other := s.Except(n)[0]
	const playlist = "/titles/withdrawn/360p/index.m3u8"
	require.Equal(t, http.StatusOK, n.Get(playlist).Status)

	s.CutOff(n)
	s.Coordinator(s.Except(n)...)
	require.NoError(t, other.API.Withdraw(t.Context(), []string{"withdrawn"}))
	n.Get(playlist).Refused(t)
	_, err := n.API.Status(t.Context())
	require.True(t, api.HasStatus(err, http.StatusServiceUnavailable), err)

	s.Heal()
	s.Coordinator()
	require.Equal(t, http.StatusNotFound, n.Get(playlist).Status)
	require.Equal(t, s.saved["kept"], n.Segment(opening("kept")).Whole(t))
}

func TestALoneNodeServesNothingWhileItsLastWithdrawalIsInDoubt(t *testing.T) {
	s := newShelf(t)
	s.takeDown()
	n := s.Nodes[0].Holders(opening("withdrawn"))[0]
	require.NoError(t, n.API.Release(t.Context(), []string{"withdrawn"}))
	require.NoError(t, n.API.Withdraw(t.Context(), []string{"withdrawn"})) // no later entry says that this one is committed
	rig.Kill(s.Nodes...)

	s.pesterFor(n, http.StatusServiceUnavailable, http.StatusServiceUnavailable, func() {
		n.Start()
		awaitAnswer(t, n)
		for id := range s.saved {
			n.Segment(opening(id)).Refused(t)
		}
	})
	s.pester(n, func() {
		for _, other := range s.Except(n) {
			other.Start()
		}
		s.Coordinator()
	})
	s.requireDecisionsHold(s.Nodes...)
}
