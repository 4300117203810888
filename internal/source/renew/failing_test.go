package renew

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// ailment is how a node's reads or encodes fail.
type ailment struct{ read, encode, prepare error }

// ailing is a member whose reads and encodes fail on demand.
type ailing struct {
	*Renewer
	copier
	ailment atomic.Pointer[ailment]
}

func (n *ailing) open(name string) (source.File, error) {
	if a := n.ailment.Load(); a != nil && a.read != nil {
		return nil, a.read
	}
	return os.Open(name)
}

func (n *ailing) Prepare(p encode.Part, done func([]byte, error)) encode.Task {
	if a := n.ailment.Load(); a != nil && a.encode != nil {
		done(nil, a.encode)
		return &n.copier
	}
	if a := n.ailment.Load(); a != nil && a.prepare != nil && p.Key.Rendition.IsPrepared() {
		done(nil, a.prepare)
		return &n.copier
	}
	return n.copier.Prepare(p, done)
}

func (*copier) Progress() encode.Progress { return encode.Progress{} }

var firstSegment = media.Key{Title: "film"}

// threeMembers share one ledger, with one title.
func threeMembers(t *testing.T) []*ailing {
	path := filepath.Join(t.TempDir(), "film.mp4")
	require.NoError(t, os.WriteFile(path, []byte("a film"), 0o600))
	imported, err := source.NewLibrary(source.Config{}).Examine(t.Context(), path)
	require.NoError(t, err)
	record := imported.Record()
	record.Recipe = []byte{0}
	shared := alone(t, New(), Config{}, titleOf("film", record)).cfg
	net, nodes := peertest.New(t, 3), []*ailing{{}, {}, {}}
	for i, n := range nodes {
		n.Renewer, n.library = New(), source.NewLibrary(source.Config{OpenFile: n.open})
		n.Wire(Config{
			Nodes:  &rendezvous.Nodes{Net: net.Net(member.ID(i + 1)), Up: func(member.ID) bool { return true }},
			Ledger: shared.Ledger, Commit: shared.Commit, Library: n.library, Encoder: n, Log: slog.New(slog.DiscardHandler),
		})
	}
	return nodes
}

func (n *ailing) play(t *testing.T) error {
	title, err := n.title("film")
	require.NoError(t, err)
	_, err = encode.Segment(t.Context(), n.Watch(n), &title.Plan, firstSegment, encode.Pace{Width: 1})
	return err
}

// pass does what the node would have done after some time.
func (n *ailing) pass(ctx context.Context, d time.Duration) {
	for _, f := range n.failing.all {
		f.since, f.due = f.since.Add(-d), f.due.Add(-d)
	}
	for _, f := range n.failing.due() {
		n.judge(ctx, f)
	}
	if len(n.faults) > 0 {
		n.markBroken(ctx, <-n.faults)
	}
}

func TestASourceIsJudgedByHowLongItFailsAndForWhom(t *testing.T) {
	for reason, a := range map[string]ailment{
		"permission denied":  {read: syscall.EACCES},
		"not a directory":    {read: syscall.ENOTDIR},
		"segmentation fault": {encode: errors.New("signal: segmentation fault")},
	} {
		begin := func(t *testing.T, ill int) (*ailing, func() []Fault) {
			t.Parallel()
			nodes := threeMembers(t)
			for _, n := range nodes[:ill] {
				n.ailment.Store(&a)
			}
			err := nodes[0].play(t)
			require.ErrorContains(t, err, reason)
			require.NotErrorIs(t, err, encode.ErrSource, "a viewer would get 500")
			nodes[0].pass(t.Context(), lastingAfter/2)
			broken := func() []Fault { return Broken(nodes[0].cfg.Ledger) }
			require.Empty(t, broken())
			return nodes[0], broken
		}
		t.Run(reason+" for a while", func(t *testing.T) {
			n, broken := begin(t, 3)
			n.ailment.Store(nil)
			n.pass(t.Context(), lastingAfter)
			require.Empty(t, broken())
			require.Empty(t, n.failing.all)
		})
		t.Run(reason+" for good", func(t *testing.T) {
			n, broken := begin(t, 3)
			n.pass(t.Context(), lastingAfter/2)
			require.Len(t, broken(), 1)
			require.Contains(t, broken()[0].Reason, reason)
			require.Empty(t, n.Notice())
			n.check(t.Context(), broken()[0])
			require.Len(t, broken(), 1)
			n.ailment.Store(nil)
			n.check(t.Context(), broken()[0])
			require.Empty(t, broken())
		})
		t.Run(reason+" for two members of three", func(t *testing.T) {
			n, broken := begin(t, 2)
			n.pass(t.Context(), 2*lastingAfter)
			require.Empty(t, broken())
			require.Regexp(t, "n3 can use.*film.*"+reason, n.Notice())
			n.ailment.Store(nil)
			n.pass(t.Context(), lastingAfter)
			require.Empty(t, n.Notice())
		})
	}
}

func TestAPreparedFormBreaksItsTitleOnlyIfTheQuickOneFailsToo(t *testing.T) {
	crash := errors.New("signal: segmentation fault")
	for a, broken := range map[*ailment]int{{prepare: crash}: 0, {prepare: encode.ErrSource}: 0, {encode: crash}: 1} {
		nodes := threeMembers(t)
		for _, n := range nodes {
			n.ailment.Store(a)
		}
		n, key := nodes[0], media.Key{Title: "film", Rendition: firstSegment.Rendition.In(media.SlowH264)}
		title, err := n.title("film")
		require.NoError(t, err)
		_, err = encode.Segment(t.Context(), n.Watch(n), &title.Plan, key, encode.Pace{Width: 1})
		require.Error(t, err)
		n.pass(t.Context(), 2*lastingAfter)
		require.Len(t, Broken(n.cfg.Ledger), broken)
	}
}

func TestWorkThatViewersGaveUpOnIsTriedAgain(t *testing.T) {
	r := New()
	cancel := func(pace encode.Pace, after time.Duration) {
		task := &watchedTask{Task: &copier{}, r: r, key: firstSegment, running: time.Now().Add(-after)}
		task.SetPace(pace)
		task.Cancel()
	}
	cancel(encode.Pace{Width: 1, Priority: media.Playback}, 0)
	cancel(encode.Pace{Width: 1, Priority: media.Prewarm}, hungAfter)
	cancel(encode.Pace{Priority: media.Playback}, hungAfter)
	require.Empty(t, r.failing.all)
	cancel(encode.Pace{Width: 1, Priority: media.Playback}, hungAfter)
	require.True(t, r.failing.all["film"].Hung)
}
