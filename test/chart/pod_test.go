//go:build linux

package chart_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// The node listens on 127.0.0.1 and not at its address in the cluster file, which is how a tunnel shows it.
func TestAMemberRunsAsTheChartNeeds(t *testing.T) {
	wick, dir, port := rig.Binary(t), t.TempDir(), fmt.Sprint(rig.Ports(t))
	operators := filepath.Join(dir, "wick.cluster")
	rig.Run(t, wick, "init", "127.0.0.2", "127.0.0.3", "127.0.0.4", "--port", port, "--cluster", operators)

	refusal, err := rig.Command(wick, "node", "--cluster", operators, "--data", dir).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(refusal), "--id")

	node := rig.Command(wick, "node", "--cluster", clusterfile.MachinePath(operators, "127.0.0.3"), "--data", dir+"/node", "--bind", "127.0.0.1")
	node.Stderr = t.Output()
	require.NoError(t, node.Start())
	defer func() {
		require.NoError(t, node.Process.Signal(syscall.SIGTERM))
		require.NoError(t, node.Wait())
	}()
	server := "http://127.0.0.1:" + port
	rig.Await(t, "it is live without a majority", func() bool { return rig.Get(t.Context(), server+"/livez").Status == http.StatusOK })
	require.Equal(t, http.StatusServiceUnavailable, rig.Get(t.Context(), server+"/readyz").Status)

	status, _ := rig.Run(t, wick, "status", "--json", "--cluster", operators, "--server", server)
	require.Regexp(t, `"node": *"n2"`, status)
}
