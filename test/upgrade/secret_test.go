//go:build linux

package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/test/rig"
)

func TestOneRotationEndsTheSecretThatTheLastReleaseShared(t *testing.T) {
	rig.Parallel(t)
	l := newLibrary(t, member.Version4, rig.Options{BytesScale: 0.05})
	operators := filepath.Join(l.Dir, local.ClusterFileName)
	text, err := os.ReadFile(operators)
	require.NoError(t, err)
	shared := l.WriteFile("shared.cluster", string(text))

	// Each node has its copy of the shared file where its own will be written.
	rig.Install(t, rig.Binary(t), l.program)
	rig.Install(t, rig.Encoder(t), l.program+"-encoder")
	rig.Kill(l.Nodes...)
	for _, n := range l.Nodes {
		own := clusterfile.MachinePath(operators, n.Host)
		require.NoError(t, os.WriteFile(own, text, 0o600))
		n.Argv = append(n.Argv, "--cluster", own)
		n.Start()
	}
	l.Coordinator()
	awaitNewest(t, l.Nodes[0])
	backup := l.backUp()

	l.RotateSecret()
	l.isWholeOn(l.Nodes...)
	l.signed.unchangedOn(t, l.Nodes...)
	for _, n := range l.Nodes {
		own, err := clusterfile.Load(clusterfile.MachinePath(operators, n.Host))
		require.NoError(t, err)
		require.Zero(t, own.Secrets)
		_, err = n.API.Status(t.Context())
		require.NoError(t, err, "the old token is in its grace")
		said, err := rig.Command(rig.Binary(t), "status", "--cluster", shared, "--server", n.URL).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(said), "another secret")
	}
	said, _ := rig.Run(t, rig.Binary(t), "ledger", "restore", backup, "--cluster", operators)
	require.NotContains(t, said, "not known to be this cluster's")
}
