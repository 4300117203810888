//go:build linux

package cdn

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/harness"
	"github.com/wick-cluster/wick/test/rig"
)

func TestTheFrontStartsWhileANodesNameIsGone(t *testing.T) {
	c := rig.Up(t, rig.Options{Flags: []string{"--public"}})
	gone := &rig.Node{Node: &harness.Node{}}
	gone.ID, gone.URL = "n4", "http://gone.invalid:8400"
	front := c.Front(append([]*rig.Node{gone}, c.Nodes...)...)
	rig.Await(t, "the front serves", func() bool { return front.Get(title+"master.m3u8").Status == ok })
}

// Debian's http block has both logs. No node is behind this cache, so each request is also an error.
func TestTheCacheLogsNoSignature(t *testing.T) {
	shipped, err := os.ReadFile(filepath.Join(rig.Root(), "deploy", "nginx.conf"))
	require.NoError(t, err)
	cache := rig.Nginx(t, func(dir, listen string) string {
		moved := strings.NewReplacer("127.0.0.1:8080", listen, "127.0.0.1:8081", fmt.Sprint("127.0.0.1:", rig.Ports(t)), "/var/lib/nginx", dir)
		return "access_log both.log; error_log both.log;" + moved.Replace(string(shipped))
	})
	require.NoError(t, rig.Get(t.Context(), cache.URL+"/s/signature"+title+"360p/0.m4s").Err)
	require.NoError(t, rig.Get(t.Context(), cache.URL+"/alive").Err) // the first has been logged by now
	logged, err := os.ReadFile(filepath.Join(cache.Dir, "both.log"))
	require.NoError(t, err)
	require.NotContains(t, string(logged), "/s/signature")
}
