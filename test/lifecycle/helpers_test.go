//go:build linux

// Package lifecycle runs the operator's commands against real clusters, mostly while viewers watch.
package lifecycle

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.MainWithoutVideo(m) }

func wick(t *testing.T, args ...string) string {
	t.Helper()
	out, _ := rig.Run(t, rig.Binary(t), args...)
	return out
}

// refused runs a command that must fail, and gives its output.
func refused(t *testing.T, args ...string) string {
	t.Helper()
	var out strings.Builder
	cmd := rig.Command(rig.Binary(t), args...)
	cmd.Stdout, cmd.Stderr = &out, &out
	require.NoError(t, cmd.Start())
	overdue := time.AfterFunc(rig.Patience, func() { _ = cmd.Process.Kill() }) // it may have just ended
	err := cmd.Wait()
	require.True(t, overdue.Stop(), "wick %q went on running:\n%s", args, &out)
	require.Error(t, err, "wick %q:\n%s", args, &out)
	return out.String()
}

func clusterFile(c *rig.Cluster) string { return filepath.Join(c.Dir, local.ClusterFileName) }

// machine is a "wick up" or "wick join" with a data folder of its own.
type machine struct {
	t       *testing.T
	data    string
	program string // default the binary under test
	stop    func(syscall.Signal) error
}

func newMachine(t *testing.T) *machine { return &machine{t: t, data: t.TempDir()} }

func (m *machine) start(args ...string) {
	require.NoError(m.t, os.RemoveAll(filepath.Join(m.data, local.ManifestName)))
	var out strings.Builder
	cmd := rig.Command(cmp.Or(m.program, rig.Binary(m.t)), append(args, "--data", m.data, "--slots", "16", "--prewarm", "off")...)
	cmd.Stdout, cmd.Stderr = &out, &out
	require.NoError(m.t, cmd.Start())
	stopped := false
	stop := func(signal syscall.Signal) error {
		if stopped {
			return nil
		}
		stopped = true
		_ = cmd.Process.Signal(signal) // it may have failed already, which Wait reports
		return cmd.Wait()
	}
	m.stop = stop
	m.t.Cleanup(func() {
		assert.NoError(m.t, stop(syscall.SIGTERM))
		m.t.Logf("wick %s:\n%s", args[0], &out)
	})
}

func (m *machine) await() (manifest local.Manifest) {
	rig.Await(m.t, "the machine is ready", func() bool {
		var err error
		manifest, err = local.ReadManifest(filepath.Join(m.data, local.ManifestName))
		return err == nil
	})
	return manifest
}

func members(t *testing.T, client *api.Client) (ids []string) {
	cluster, err := client.Cluster(t.Context())
	require.NoError(t, err)
	for _, n := range cluster.Nodes {
		ids = append(ids, n.ID)
	}
	return ids
}

// awaitHolders waits until each segment has two holders, and none of them is among gone.
func awaitHolders(t *testing.T, saved rig.Saved, witness *rig.Node, gone ...string) {
	for key := range saved {
		rig.Await(t, key.String()+" has moved", func() bool {
			holders := witness.Record(key).Holders
			return len(holders) >= 2 && !slices.ContainsFunc(holders, func(id string) bool { return slices.Contains(gone, id) })
		})
	}
}

// requireNoFailedPlayback is stricter than the checker, which allows refusals at admission.
func requireNoFailedPlayback(t *testing.T, rec *record.Record) {
	require.Empty(t, rec.Faults)
	for _, start := range rec.Starts {
		require.Equal(t, record.Played, start.Outcome, "%+v", start)
	}
}
