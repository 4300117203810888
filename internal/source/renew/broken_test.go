package renew

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// alone gives a Renewer with a ledger of its own, which has these titles.
func alone(t *testing.T, r *Renewer, cfg Config, titles ...media.Title) *Renewer {
	l := ledger.OpenMemory()
	cfg.Ledger, cfg.Log, cfg.Width = l, slog.New(slog.DiscardHandler), 1
	cfg.Nodes = &rendezvous.Nodes{Net: peertest.New(t, 1).Net(1), Up: func(member.ID) bool { return true }}
	cfg.Commit = func(_ context.Context, c ledger.Command) (*ledger.Result, error) {
		result, err := l.Apply(l.Applied()+1, 1, c.Encode())
		require.NoError(t, err)
		return result.(*ledger.Result), nil
	}
	r.Wire(cfg)
	result, _ := cfg.Commit(t.Context(), ledger.Command{Titles: titles})
	require.Equal(t, len(titles), result.Added, result.Refused)
	return r
}

func titleOf(id string, s media.Source) media.Title {
	plan := media.StandInPlan(160*time.Second, media.StandIn{})
	plan.StandIn, plan.Source, plan.Build = nil, &s, "test"
	return media.Title{ID: media.TitleID(id), Name: id, Plan: plan}
}

func TestEveryBrokenTitleIsListed(t *testing.T) {
	var titles []media.Title
	for i := range 1030 {
		titles = append(titles, titleOf(fmt.Sprint("film", i), media.Source{Location: "/gone.mp4", Fingerprint: "f", Recipe: []byte{0}}))
	}
	r := alone(t, New(), Config{}, titles...)
	for i := 0; i < len(titles); i += 2 {
		offer(r.faults, Fault{Title: titles[i].ID, Reason: "gone"})
		r.markBroken(t.Context(), Fault{Title: titles[i+1].ID, Reason: "gone"})
	}
	require.Len(t, Broken(r.cfg.Ledger), len(titles))
}

// awaitMended runs a node's watch until the film is no longer broken.
func awaitMended(t *testing.T, r *Renewer) {
	const id = "film"
	require.True(t, IsBroken(r.cfg.Ledger, id))
	var watch sync.WaitGroup
	defer watch.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	watch.Go(func() { r.watchBroken(ctx) })
	require.Eventually(t, func() bool { return !IsBroken(r.cfg.Ledger, id) }, time.Minute, 10*time.Millisecond, "it stays broken")
}

func TestTitlesThatStayBrokenKeepNoOtherFromBeingChecked(t *testing.T) {
	t.Parallel()
	n := threeMembers(t)[0]
	for i := range checksAtOnce {
		title := titleOf(fmt.Sprint("a", i), media.Source{Location: "/gone.mp4", Fingerprint: "f", Recipe: []byte{0}})
		pin := ledger.Switch(ledger.WarmPrefix+string(title.ID), true)
		_, err := n.cfg.Commit(t.Context(), ledger.Command{Titles: []media.Title{title}, Settings: []ledger.Setting{pin}})
		require.NoError(t, err)
		require.True(t, n.isPinned(title.ID))
		n.markBroken(t.Context(), Fault{Title: title.ID, Reason: "forbidden", Lasted: true})
	}
	n.markBroken(t.Context(), Fault{Title: "film", Reason: "forbidden", Lasted: true})
	awaitMended(t, n.Renewer)
	require.Len(t, Broken(n.cfg.Ledger), checksAtOnce)
}

func TestOneMemberThatStillFailsKeepsNoTitleBroken(t *testing.T) {
	t.Parallel()
	nodes := threeMembers(t)
	for _, n := range nodes {
		n.ailment.Store(&ailment{read: syscall.EACCES})
	}
	n := nodes[0]
	require.Error(t, n.play(t))
	n.pass(t.Context(), lastingAfter)
	nodes[2].ailment.Store(nil)
	awaitMended(t, n.Renewer)
	n.pass(t.Context(), 2*lastingAfter)
	require.Empty(t, Broken(n.cfg.Ledger))
	require.Regexp(t, "n3 can use.*film.*permission denied", n.Notice())
}

func TestAnotherMemberFindsAFileThatTheRecordingOneStillLacks(t *testing.T) {
	t.Parallel()
	n := threeMembers(t)[0]
	n.ailment.Store(&ailment{read: syscall.ENOENT})
	n.markBroken(t.Context(), Fault{Title: "film", Reason: "gone", Segment: &firstSegment})
	awaitMended(t, n.Renewer)
}

func TestASilentStoreKeepsNoOtherFromBeingChecked(t *testing.T) {
	t.Parallel()
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer silent.Close()
	n := threeMembers(t)[0]
	film, err := n.title("film")
	require.NoError(t, err)
	for i := range 200 {
		record := *film.Plan.Source
		record.Location = fmt.Sprintf("%s/%d.mp4", silent.URL, i)
		title := titleOf(fmt.Sprint("a", i), record)
		_, err := n.cfg.Commit(t.Context(), ledger.Command{Titles: []media.Title{title}})
		require.NoError(t, err)
		n.markBroken(t.Context(), Fault{Title: title.ID, Reason: "silent", Lasted: true})
	}
	n.markBroken(t.Context(), Fault{Title: "film", Reason: "gone"})
	awaitMended(t, n.Renewer)
}

// The tracks of an older title share one name, so the name outlives a track that is removed.
func TestATrackThatIsNoLongerListedKeepsNoTitleBroken(t *testing.T) {
	t.Parallel()
	nodes := threeMembers(t)
	for _, n := range nodes {
		n.ailment.Store(&ailment{encode: encode.Fault("its subtitles have changed")})
	}
	n, removed := nodes[0], media.Key{Title: "film", Rendition: media.Subtitles.Track(0)}
	fault := Fault{Title: "film", Reason: "changed", Segment: &removed}
	_, err := n.commit(t.Context(), ledger.Command{Settings: []ledger.Setting{n.settingOf(fault)}})
	require.NoError(t, err)
	awaitMended(t, n.Renewer)
	n.markBroken(t.Context(), fault)
	require.Empty(t, Broken(n.cfg.Ledger), "a viewer of the old revision broke it again")
}

func TestTheReasonOfAFaultNamesItsFileOnce(t *testing.T) {
	for _, a := range []ailment{{read: syscall.EACCES}, {encode: errors.New("crash")}, {encode: source.Name("/film.mp4", encode.Fault("bad"))}} {
		nodes := threeMembers(t)
		for _, n := range nodes {
			n.ailment.Store(&a)
		}
		n := nodes[0]
		require.Error(t, n.play(t))
		n.pass(t.Context(), lastingAfter)
		require.Regexp(t, `^source film\.mp4: (permission denied|crash|bad)$`, Broken(n.cfg.Ledger)[0].Reason)
	}
}
