package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

func (c cluster) startOn(t *testing.T, node member.ID, folder string) {
	c.must(t, ledger.Command{Settings: c.NoteFolder(node, folder, true, c.origin.History)})
}

func TestARestoreBringsBackTheFoldersThatTheSurvivingLedgerNeverKnew(t *testing.T) {
	c, members := newCluster(t, time.Minute), []member.Member{{ID: 1}, {ID: 2}}
	c.startOn(t, 1, "first")
	c.startOn(t, 2, "second")
	survivor := c.snapshot(t)
	c.startOn(t, 2, "on a shelf")
	c.startOn(t, 2, "second")
	c.startOn(t, 3, "third")
	backup := c.must(t, withdraw("a", true)).backUp(t)

	next := c.recovered(t, survivor)
	next.merge(t, backup, keyOf(1))
	var nodes []string
	for _, folder := range next.LostFolders(members) {
		nodes = append(nodes, folder.Node)
		next.must(t, ledger.Command{Settings: []ledger.Setting{folder.Forget()}})
	}
	require.ElementsMatch(t, []string{"n2", "n3"}, nodes)

	next.merge(t, backup, keyOf(1))
	require.Empty(t, next.LostFolders(members), "the operator has said that they are gone")
}
