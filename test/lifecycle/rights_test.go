//go:build linux

package lifecycle

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/node/dirlock"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/test/rig"
)

func TestStatusAsksForARotationAfterTheRemovalOfANodeThatHadTheSecret(t *testing.T) {
	if rig.Simulates(t, TestStatusAsksForARotationAfterTheRemovalOfANodeThatHadTheSecret) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Nodes: 4})
	c.Wick("remove", "n4")
	rig.Await(t, "the removed node stops", func() bool { return !c.Nodes[3].Running() })
	c.Coordinator(c.Nodes[:3]...)
	asks := func() bool {
		return strings.Contains(wick(t, "status", "--cluster", clusterFile(c)), "the removal of n4")
	}
	rig.Await(t, "status asks for a rotation", asks)
	c.RotateSecret("--grace", "0")
	rig.Await(t, "status asks no more", func() bool { return !asks() })
}

// callAsN4 makes a member's call to another node, with the key in a machine's file.
func callAsN4(t *testing.T, file *clusterfile.File, to member.ID) error {
	credential, err := file.Credential(4)
	require.NoError(t, err)
	network, err := peer.Listen(peer.Config{Credential: credential, Listen: "127.0.0.1:0"})
	require.NoError(t, err)
	defer network.Close()
	network.SetMembers(file.Members)
	return network.Call(t.Context(), to, "/v1/news", 0, nil)
}

func TestARemovedMachinesFileHasNoRights(t *testing.T) {
	rig.Parallel(t)
	operators, port := filepath.Join(t.TempDir(), local.ClusterFileName), fmt.Sprint(rig.Ports(t))
	hosts := []string{"127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5"}
	start := func(host string) *machine {
		m := newMachine(t)
		m.start("up", "--cluster", clusterfile.MachinePath(operators, host), "--host", host)
		return m
	}
	wick(t, append([]string{"init", "--cluster", operators, "--port", port, "--burn", "0.002", "--bytes-scale", "0.005"}, hosts[:3]...)...)
	for _, host := range hosts[:3] {
		start(host)
	}
	wick(t, "found", "--cluster", operators)
	catalog := filepath.Join(t.TempDir(), "titles.csv")
	require.NoError(t, os.WriteFile(catalog, []byte(rig.Titles(1, 12)), 0o600))
	wick(t, "catalog", "import", catalog, "--cluster", operators)
	wick(t, "join", "--remote", "--cluster", operators, "--host", hosts[3], "--port", port)
	joined := start(hosts[3]).await()
	require.Empty(t, joined.Token)

	kept := clusterfile.MachinePath(operators, hosts[3])
	file, err := clusterfile.Load(kept)
	require.NoError(t, err)
	require.NoError(t, callAsN4(t, file, 1))
	signed := strings.TrimSpace(wick(t, "sign", "t00001", "--base", file.Members[0].URL, "--cluster", operators))
	wick(t, "remove", "n4", "--cluster", operators)

	require.Contains(t, refused(t, "catalog", "delete", "t00001", "--yes", "--cluster", kept), "only runs the nodes of")
	require.Contains(t, refused(t, "node", "--cluster", kept, "--id", "n1", "--data", t.TempDir(), "--listen", "127.0.0.1:0"), "no key for n1")
	rig.Await(t, "the removed node has stopped", func() bool { return dirlock.Holder(joined.Nodes[0].Data) == 0 })
	require.Contains(t, refused(t, "up", "--cluster", kept, "--host", hosts[3], "--data", t.TempDir()), "has been removed")
	for _, m := range file.Members[:3] {
		rig.Await(t, m.ID.String()+" refuses the removed node's key", func() bool {
			refusal, answered := errors.AsType[*peer.RemoteError](callAsN4(t, file, m.ID))
			return answered && refusal.Status == http.StatusForbidden
		})
	}
	require.Equal(t, http.StatusOK, rig.Get(t.Context(), signed).Status, "an orderly removal ends no signed URL")
	require.NotContains(t, wick(t, "status", "--cluster", operators), "secret")
}
