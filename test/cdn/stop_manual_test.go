//go:build linux && manual

package cdn

import (
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/test/rig"
)

func TestAReplyOutlastsAStopHoweverSlowItsViewer(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{BytesScale: 4, Flags: []string{"--public"}})
	node := c.Nodes[0]
	reply, err := slowReader.Get(node.URL + rig.Path(c.NewTitle()) + "?CMCD=bl%3D20000")
	require.NoError(t, err)
	defer reply.Body.Close()
	require.Equal(t, ok, reply.StatusCode)

	require.NoError(t, syscall.Kill(node.ProcessID(), syscall.SIGTERM))
	rig.Await(t, "the node ends", func() bool { return !node.Running() })
	_, cut := io.Copy(io.Discard, reply.Body)
	known.Bug(t, "unexpected EOF|connection reset", func(t require.TestingT) { require.NoError(t, cut) })
}
