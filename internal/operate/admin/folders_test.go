package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func (f *follower) mustCommit(t *testing.T, cmd ledger.Command) {
	_, err := f.Commit(t.Context(), cmd)
	require.NoError(t, err)
}

func (f *follower) startOn(t *testing.T, node member.ID, folder string, empty bool) {
	f.mustCommit(t, ledger.Command{Settings: f.leader.NoteFolder(node, folder, empty, f.History())})
}

// deleteAndClear deletes a title, and has every member erase it.
func (f *follower) deleteAndClear(t *testing.T, id string) {
	require.NoError(t, f.client.Delete(t.Context(), []string{id}))
	f.mustCommit(t, ledger.Command{Erase: f.leader.Erasing()})
	for _, m := range f.Members() {
		f.mustCommit(t, ledger.NoteCleared(m.ID, f.leader.Deletions()))
	}
}

func (f *follower) left(t *testing.T) api.Deleting {
	left, err := f.client.Deletions(t.Context())
	require.NoError(t, err)
	return left
}

func TestALostFolderIsNamedUntilItReturnsOrIsSaidToBeGone(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nearly,5\nlate,5\nlast,5\n")
	lost := func() map[string][]string {
		revisions := map[string][]string{}
		for _, folder := range f.left(t).Lost {
			revisions[folder.Node] = append(revisions[folder.Node], folder.Revisions...)
		}
		return revisions
	}
	f.startOn(t, 1, "own", false)
	f.startOn(t, 1, "own", false)
	f.deleteAndClear(t, "early")
	f.startOn(t, 1, "spare", true)
	require.Equal(t, api.Deleting{Nodes: []string{}}, f.left(t), "it was cleared before it went")

	f.deleteAndClear(t, "late")
	f.startOn(t, 1, "spare", false)
	require.Equal(t, map[string][]string{"n1": {"late~1"}}, lost())
	cluster, err := f.client.Cluster(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"n1"}, cluster.LostFolders)
	require.Nil(t, cluster.Deleting, "nothing waits for it")

	f.startOn(t, 1, "own", false)
	require.Empty(t, lost())
	require.Equal(t, []string{"n1"}, f.left(t).Nodes, "it has yet to erase this folder")

	f.startOn(t, 4, "of no member", false)
	f.deleteAndClear(t, "last")
	require.Equal(t, map[string][]string{"n1": {"last~1"}, "n4": {"early~1", "last~1", "late~1"}}, lost())
	require.NoError(t, f.client.ForgetLostFolders(t.Context(), "n4"))
	require.Equal(t, map[string][]string{"n1": {"last~1"}}, lost())
	for range 2 {
		require.NoError(t, f.client.ForgetLostFolders(t.Context(), "n1"))
		require.Empty(t, lost())
	}
}

func TestALostFolderIsRememberedThoughEveryLedgerIsLost(t *testing.T) {
	f := newFollower(t)
	f.change(func() { f.history = member.NewHistory(true) })
	f.mustCommit(t, ledger.Command{Settings: append(f.leader.NoteFolder(1, "second", true, f.History()), ledger.Reopen(f.History()))})
	f.mustImport(t, "id,duration\na,8\n")
	require.Empty(t, f.left(t).Lost, "nothing has been deleted")
	require.NoError(t, f.client.Delete(t.Context(), []string{"a"}))
	lost := f.left(t).Lost
	require.Len(t, lost, 1)
	require.Equal(t, ledger.UnknownFolders, lost[0].Node)

	require.NoError(t, f.client.ForgetLostFolders(t.Context(), lost[0].Node))
	f.mustCommit(t, ledger.Command{Settings: f.leader.NoteFolder(2, "own", true, f.History())})
	require.Empty(t, f.left(t).Lost)
}

func TestTheFolderOfAGivenUpNodeIsLostThoughTheLedgerNeverKnewTheNode(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\na,8\n")
	f.startOn(t, 1, "own", false)
	newest := api.Member{ID: member.ID(len(f.Members()) + 1).String(), Host: "h", URL: "http://127.0.0.1:1", PeerAddr: "127.0.0.1:2"}
	revokeOthers := func() {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
		_, err := f.handler.recovery.revokeOthers(r, api.OthersRequest{Member: newest})
		require.NoError(t, err)
	}
	revokeOthers()
	require.Empty(t, f.leader.LostFolders(f.Members()), "a node that a founding left out has no copy")

	f.change(func() { f.history = member.NewHistory(true) })
	revokeOthers()
	lost := f.leader.LostFolders(f.Members())
	require.Len(t, lost, 1)
	require.Equal(t, newest.ID, lost[0].Node)
}
