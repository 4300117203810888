package raft

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
)

// The other tests simulate time, disks and the network. This one uses the real things.
func TestOverRealSocketsAndDisks(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	nets, root, log := peertest.New(t, 3), t.TempDir(), &history{}
	dir := func(id member.ID) string { return filepath.Join(root, id.String()) }
	nodes, machines := map[member.ID]*Node{}, map[member.ID]*machine{}
	leads := make(chan member.ID, 100)
	boot := func(id member.ID) {
		machines[id] = &machine{history: log}
		n, err := Start(Config{Self: id, Dir: dir(id), Seeds: nets.Members(), Net: nets.Restart(id), Machine: machines[id]})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, n.Close()) })
		n.OnLead(func(context.Context, member.Epoch) { leads <- id })
		nodes[id] = n
	}
	var want []string
	commit := func(command string) (leader member.ID) {
		select {
		case leader = <-leads:
		case <-ctx.Done():
			t.Fatal("no leader")
		}
		_, err := nodes[leader].Propose(ctx, []byte(command))
		require.NoError(t, err)
		want = append(want, command)
		for id, n := range nodes {
			require.NoError(t, n.Barrier(ctx))
			require.Equal(t, want, machines[id].commands())
		}
		return leader
	}

	for _, m := range nets.Members() {
		if m.ID == 1 {
			require.NoError(t, Found(dir(m.ID), m.ID, nets.Members()))
			require.ErrorIs(t, Found(dir(m.ID), m.ID, nets.Members()), ErrFounded)
		}
		boot(m.ID)
	}
	first := commit(strings.Repeat("large", 1<<20))
	require.ErrorContains(t, AcceptLoss(dir(first), first, nets.Members(), 0, member.NewHistory(true)), "is the node running?")

	require.NoError(t, nodes[first].Close())
	require.NoError(t, os.RemoveAll(dir(first)))
	boot(first)
	commit("after a lost disk")

	for _, n := range nodes {
		require.NoError(t, n.Close())
	}
	_, err := Start(Config{Self: 2, Dir: dir(1), Net: nets.Net(2), Machine: &machine{}})
	require.ErrorContains(t, err, "belongs to n1")
	for _, m := range nets.Members() {
		boot(m.ID)
	}
	commit("after a restart of all")
}
