package worker

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/dispatch/audit"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
)

const (
	partTakes     = time.Second
	saveFailsIn   = 2 * time.Second
	firstEpoch    = 1
	segmentsBytes = "segment"
)

// fullCluster is all that is around a worker whose saves fail.
type fullCluster struct {
	encode.Encoder
	Copies
	build   string       // in place of the stand-in
	crashes atomic.Int32 // that are still to come
}

func (*fullCluster) Leader() (member.ID, member.Epoch) { return member.None, firstEpoch }
func (*fullCluster) OnAwaitHost(func(media.Key))       {}
func (*fullCluster) Tight() bool                       { return true }
func (*fullCluster) Cost(encode.Part) encode.Cost      { return encode.Cost{Price: partTakes} }

func (*fullCluster) Peers() iter.Seq[member.ID] { return slices.Values([]member.ID{2, 3}) }

func (c *fullCluster) Builds(context.Context) ([]string, error) {
	return []string{cmp.Or(c.build, media.StandInBuild)}, nil
}

func (*fullCluster) Join(*media.Plan, media.Key, [][]byte) ([]byte, error) {
	return []byte(segmentsBytes), nil
}

func (*fullCluster) Save(context.Context, media.Key, []byte, media.Priority, member.ID) (saved.Claim, error) {
	time.Sleep(saveFailsIn)
	return saved.Claim{}, errors.New("disk full")
}

func (c *fullCluster) Prepare(_ encode.Part, done func([]byte, error)) encode.Task {
	var err error
	if c.crashes.Add(-1) >= 0 {
		err = errors.New("the encoder crashed")
	}
	return timedTask{time.AfterFunc(partTakes, func() { done(nil, err) })}
}

type timedTask struct{ *time.Timer }

func (timedTask) SetPace(encode.Pace)       {}
func (timedTask) Progress() encode.Progress { return encode.Progress{} }
func (t timedTask) Cancel()                 { t.Stop() }

func (c *fullCluster) startWorker(t *testing.T) *Worker {
	return c.startOn(t, peertest.InMemory(t, 1).Net(1))
}

func (c *fullCluster) startOn(t *testing.T, net *peer.Network) *Worker {
	w := New(Config{
		Slots: 4, Net: net, Consensus: c, Encoder: c, Copies: c, Audit: audit.New(audit.Config{}),
		Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	go w.Run(t.Context())
	synctest.Wait()
	return w
}

var (
	plan    = media.StandInPlan(time.Minute, media.StandIn{})
	segment = media.Key{Title: "film", Rendition: media.R1080, Index: 3}
)

func TestALocalEncodeOutlastsTheFailedSaveOfItsSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := new(fullCluster).startWorker(t)
		grant := wire.Grant{Key: segment, Plan: &plan, Serial: 1, Terms: wire.Terms{Priority: media.Lookahead, Width: 1}}
		w.obey(1, wire.Encode(wire.Orders{Epoch: firstEpoch, Grants: []wire.Grant{grant}}))
		time.Sleep(partTakes + saveFailsIn - partTakes/4)

		made := w.MakeLocally(t.Context(), &plan, segment, media.Playback)
		time.Sleep(partTakes / 2)
		w.obey(1, wire.Encode(wire.Orders{Epoch: firstEpoch, Releases: []wire.Release{{Key: segment, Serial: 1}}}))
		time.Sleep(partTakes / 2)
		synctest.Wait()
		require.Len(t, made, 1)
	})
}

func TestALocalEncodeIsTriedAgainAfterACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(fullCluster)
		c.crashes.Store(1)
		made := c.startWorker(t).MakeLocally(t.Context(), &plan, segment, media.Playback)
		time.Sleep(2*partTakes + localRest - time.Millisecond)
		require.Empty(t, made, "it rests first")
		time.Sleep(time.Second)
		require.Len(t, made, 1)
	})
}

func TestAViewerPlaysOnThroughFullDisksAtANodeThatCanNotEncode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers, unable := peertest.InMemory(t, 3), &fullCluster{build: "another encoder"}
		asked := unable.startOn(t, peers.Net(1))
		unable.startOn(t, peers.Net(2))
		new(fullCluster).startOn(t, peers.Net(3))

		made := asked.MakeLocally(t.Context(), &plan, segment, media.Playback)
		time.Sleep(2 * partTakes)
		require.Len(t, made, 1)
		require.Equal(t, segmentsBytes, string(<-made))
	})
}

func TestAViewerPlaysOnThroughFullDisksAtANodeWhoseEncodesFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers, failing := peertest.InMemory(t, 3), new(fullCluster)
		failing.crashes.Store(1000)
		asked := failing.startOn(t, peers.Net(1))
		new(fullCluster).startOn(t, peers.Net(2))

		made := asked.MakeLocally(t.Context(), &plan, segment, media.Playback)
		time.Sleep(4 * partTakes)
		require.Len(t, made, 1)
		require.Equal(t, segmentsBytes, string(<-made))
	})
}
