//go:build linux

package lifecycle

import (
	"bufio"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

// The requests lie in the sockets of a paused node, and their clients never hang up.
func TestAReleaseThatLayInASocketUndoesNoWithdrawal(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Catalog: "id,duration\nfilm,8\n"})
	c.ShortenLease()
	coordinator, _ := c.Coordinator()
	paused := c.Except(coordinator)[0]
	film := []string{"film"}
	require.NoError(t, coordinator.API.Withdraw(t.Context(), film))
	var taken api.Place
	require.NoError(t, coordinator.API.Call(t.Context(), http.MethodPost, "/api/v1/place", nil, &taken))

	release := func(place string) (status func() int) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, paused.URL+"/api/v1/catalog/release", strings.NewReader(`{"ids": ["film"]}`))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+c.Token)
		request.Header.Set(api.PlaceHeader, place)
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", request.URL.Host)
		require.NoError(t, err)
		require.NoError(t, request.Write(conn))
		return func() int {
			defer conn.Close()
			reply, err := http.ReadResponse(bufio.NewReader(conn), request)
			require.NoError(t, err)
			defer reply.Body.Close()
			return reply.StatusCode
		}
	}
	paused.Pause()
	want := map[string]int{"": http.StatusPreconditionRequired, taken.Place: http.StatusPreconditionFailed}
	answers := map[string]func() int{}
	for place := range want {
		answers[place] = release(place)
	}
	require.NoError(t, coordinator.API.Withdraw(t.Context(), film))
	paused.Resume()

	for place, answer := range answers {
		status := answer()
		for status == http.StatusServiceUnavailable { // the node was still catching up, so a proxy might send it again
			status = release(place)()
		}
		require.Equal(t, want[place], status)
	}
	title, err := coordinator.API.Title(t.Context(), "film")
	require.NoError(t, err)
	require.Equal(t, api.Withdrawn, title.State)
}
