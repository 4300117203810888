package admin

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/recovery/decisions"
)

// An https URL reaches the plain server, as it would through a proxy that ends TLS.
func init() { http.DefaultTransport.(*http.Transport).DialTLSContext = new(net.Dialer).DialContext }

// holder is a client that has the cluster file.
func (f *follower) holder() *api.Client {
	return f.file.Client(strings.Replace(f.url, "http", "https", 1), f.file.FirstToken())
}

func (f *follower) backUp(t *testing.T) *io.SectionReader {
	var backup []byte
	require.NoError(t, f.client.Backup(t.Context(), func(body io.Reader) (err error) {
		backup, err = io.ReadAll(body)
		return err
	}))
	return io.NewSectionReader(bytes.NewReader(backup), 0, int64(len(backup)))
}

type removals struct {
	Roster
	ids chan member.ID
}

func (r removals) Remove(_ context.Context, id member.ID, _ bool) error {
	r.ids <- id
	return nil
}

func TestADraftObeysOnlyTheClusterFileAndDestroysNothing(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\na,8\n")
	backup, holder, recovered := f.backUp(t), f.holder(), member.NewHistory(true)
	f.change(func() { f.history = recovered })
	ask := func(client *api.Client, request string) error {
		method, path, _ := strings.Cut(request, " ")
		var body any
		if strings.HasPrefix(path, "/catalog/") {
			body = api.IDs{IDs: []string{"a"}}
		}
		return client.Call(t.Context(), method, "/api/v1"+path, body, nil)
	}

	require.NoError(t, ask(f.client, "GET /titles/a"))
	for _, request := range []string{"POST /catalog/delete", "POST /catalog/release", "POST /tokens/new", "POST /sign", "GET /keys?secrets=1", "GET /titles/a/preview"} {
		requireRefusal(t, ask(f.client, request), http.StatusConflict, "give --cluster")
	}
	_, err := f.client.Restore(t.Context(), backup)
	requireRefusal(t, err, http.StatusConflict, "give --cluster")

	require.NoError(t, ask(holder, "POST /catalog/withdraw"))
	requireRefusal(t, holder.Delete(t.Context(), []string{"a"}), http.StatusConflict, "deletes nothing")
	requireRefusal(t, ask(holder, "PUT /nodes/n3/drain"), http.StatusConflict, "removes no node")
	requireRefusal(t, ask(holder, "DELETE /nodes/n3"), http.StatusConflict, "removes no node")
	removed := removals{ids: make(chan member.ID, 1)}
	f.handler.Roster = removed
	requireRefusal(t, ask(f.client, "DELETE /nodes/n3?force=1"), http.StatusConflict, "give --cluster")
	require.NoError(t, ask(holder, "DELETE /nodes/n3?force=1"), "a dead node may hold the cluster's version down")
	require.Equal(t, member.ID(3), <-removed.ids)
	requireRefusal(t, holder.Backup(t.Context(), nil), http.StatusConflict, "makes no backup")
	_, err = holder.Import(t.Context(), api.Catalog{CSV: []byte("id,duration\nb,8\n")}, nil)
	requireRefusal(t, err, http.StatusConflict, "imports nothing")

	// Once it has ended, the recovery asks nothing more of the nodes, of which n1 is up and never answers.
	_, err = f.Commit(t.Context(), ledger.Command{Settings: []ledger.Setting{ledger.Reopen(recovered)}})
	require.NoError(t, err)
	require.Equal(t, 1, f.mustImport(t, "id,duration\nb,8\n").Added)
}

func TestAStalledUploadHoldsUpNoOtherRestore(t *testing.T) {
	f := newFollower(t)
	body, stalled := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.url+"/api/v1/ledger", body)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+f.file.FirstToken())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if reply, err := new(http.Transport).RoundTrip(request); err == nil {
			reply.Body.Close()
		}
	}()
	defer func() { stalled.Close(); <-ended }()
	_, err = stalled.Write([]byte("wick"))
	require.NoError(t, err)
	require.Eventually(t, func() bool { entries, _ := os.ReadDir(f.scratch); return len(entries) > 0 }, time.Minute, time.Millisecond)

	ctx, cancel := context.WithTimeout(t.Context(), uploadPause/2)
	defer cancel()
	_, err = f.client.Restore(ctx, f.backUp(t))
	require.NoError(t, err)
}

// losesTitles commits only what changes no title.
type losesTitles struct{ Committer }

func (l losesTitles) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	if cmd.Merge != nil {
		return nil, errCutOff
	}
	return l.Committer.Commit(ctx, cmd)
}

func TestAFailedRestoreEnds(t *testing.T) {
	other, f := newFollower(t), newFollower(t)
	other.mustImport(t, "id,duration\na,8\n")
	f.handler.Commit = losesTitles{f}
	_, err := f.client.Restore(t.Context(), other.backUp(t))
	require.Error(t, err)
	require.Eventually(t, func() bool {
		_, restoring := f.leader.Setting(ledger.Restoring)
		return !restoring
	}, time.Minute, time.Millisecond)
}

func TestANodeThatStartsRemovesAnUnpackedBackup(t *testing.T) {
	f := newFollower(t)
	require.NoError(t, os.MkdirAll(filepath.Join(f.scratch, "unpacked"), 0o700))
	New(Config{Cluster: f.file, Net: peertest.New(t, 1).Net(1), Scratch: f.scratch})
	require.NoDirExists(t, f.scratch)
}

func TestOfTwoRotationsWithoutAnOrderNeitherHolds(t *testing.T) {
	first := newFollower(t)
	first.decides(t)
	second := first.successor(t, first.leader.Applied())
	var tokens []string
	for _, f := range []*follower{first, second} {
		token, err := f.client.RotateToken(t.Context(), 0)
		require.NoError(t, err)
		tokens = append(tokens, token)
	}
	second.returnsWith(t, first.takeNote(t))
	for _, token := range append(tokens, first.file.FirstToken()) {
		_, err := api.New(second.url, token).Status(t.Context())
		requireRefusal(t, err, http.StatusUnauthorized, "missing or wrong")
	}
	neither, err := second.file.CurrentToken(t.Context(), second.url)
	require.NoError(t, err)
	second.returnsWith(t, first.takeNote(t))
	_, err = api.New(second.url, neither).Status(t.Context())
	require.NoError(t, err, "a repeat draws no further token")
}

func TestTwoChangesAtOnceCrossNoDates(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\na,8\n")
	f.onCommit.Store(new(func() {
		_, err := f.client.PatchTitle(t.Context(), "a", api.TitleChange{AvailableFrom: "2031-06-01"})
		assert.NoError(t, err)
	}))
	_, err := f.client.PatchTitle(t.Context(), "a", api.TitleChange{AvailableUntil: "2031-03-31"})
	requireRefusal(t, err, http.StatusConflict, "is not after")
}

func TestARevisionThatOnlyALostLedgerKnewCanBeDeleted(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\na,8\n")
	_, err := f.Commit(t.Context(), ledger.Command{Titles: []media.Title{{ID: "a~3", Plan: media.StandInPlan(time.Minute, media.StandIn{Burn: 1, BytesScale: 1})}}})
	require.NoError(t, err)
	require.NoError(t, f.Barrier(t.Context()))
	require.Equal(t, []int{1, 2, 3}, f.mustTitle(t, "a").Revisions)
	requireRefusal(t, f.client.Delete(t.Context(), []string{"a~4"}), http.StatusNotFound, "no title")
	require.NoError(t, f.client.Delete(t.Context(), []string{"a~2"}))
	require.True(t, f.leader.Deleted("a~2"))
	require.Equal(t, []int{1, 3}, f.mustTitle(t, "a").Revisions)
}

func TestANoteOutlastsLedgersThatReturnFromSnapshots(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, "id,duration\na,8\n")
	snapshot, backup := lost.leader.Applied(), lost.backUp(t)
	lost.decides(t, withdrawal("a", true))
	disk := lost.takeNote(t)

	f := lost.successor(t, snapshot)
	f.useDisk(decisions.Open(disk.Clone(), 1))
	_, err := f.holder().Restore(t.Context(), backup)
	require.NoError(t, err)
	require.NotEqual(t, api.Available, f.mustTitle(t, "a").State)

	f.decides(t, withdrawal("a", false))
	f.returnsWith(t, disk)
	require.Equal(t, api.Available, f.mustTitle(t, "a").State, "the release follows the note")
}
