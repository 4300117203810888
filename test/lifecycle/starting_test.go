//go:build linux

package lifecycle

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/rig"
)

// Such a command calls the peer port, which a node opens before the rest of it is running.
func TestANodeThatStartsGivesACommandWithTheClusterFileNo404(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{})
	file, err := clusterfile.Load(clusterFile(c))
	require.NoError(t, err)
	n := c.Nodes[0]
	client := file.Client(n.URL, n.API.Token())

	ctx, stop := context.WithCancel(t.Context())
	var asking sync.WaitGroup
	defer asking.Wait()
	defer stop()
	asking.Go(func() {
		for sleep.For(ctx, time.Millisecond) {
			_, err := client.Status(ctx)
			if !assert.False(t, api.HasStatus(err, http.StatusNotFound), err) {
				return
			}
		}
	})
	for range 5 {
		n.Kill()
		n.Start()
		awaitAnswer(t, n)
	}
	_, err = client.Status(ctx)
	require.False(t, api.HasStatus(err, http.StatusUnauthorized), "the calls reach the API")
}

func TestATakedownThatWaitsForALeaseHoldsUpNoStop(t *testing.T) {
	if rig.Simulates(t, TestATakedownThatWaitsForALeaseHoldsUpNoStop) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: "id,duration\nfilm,8\n"})
	n, _ := c.Coordinator()
	c.Except(n)[0].Kill()

	answered := make(chan error, 1)
	go func() { answered <- api.New(n.URL, n.API.Token()).Withdraw(t.Context(), []string{"film"}) }()
	rig.Await(t, "the withdrawal is committed", func() bool { return n.Get("/titles/film/360p/index.m3u8").Status == http.StatusNotFound })
	n.Terminate()

	err := <-answered
	require.True(t, api.HasStatus(err, http.StatusServiceUnavailable), err)
}
