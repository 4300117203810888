//go:build linux

package lifecycle

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/test/rig"
)

func TestAChangeOnAConnectionThatWasSilentWaitsForAHangUp(t *testing.T) {
	const silence, wait = 2100 * time.Millisecond, 400 * time.Millisecond
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	file, err := clusterfile.Load(clusterFile(c))
	require.NoError(t, err)
	direct := api.New(c.Nodes[0].URL, c.Token)
	direct.HTTP = &http.Client{Transport: new(http.Transport)}
	for port, client := range map[string]*api.Client{"viewers'": direct, "peers'": file.Client(c.Nodes[0].URL, c.Token)} {
		client.Patience = rig.Patience
		require.NoError(t, client.PausePrewarm(t.Context(), true))
		time.Sleep(silence)
		began := time.Now()
		require.NoError(t, client.PausePrewarm(t.Context(), false))
		require.GreaterOrEqual(t, time.Since(began), wait, "on the %s port", port)
	}
}
