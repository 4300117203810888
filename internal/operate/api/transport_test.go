package api

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// mockTransports puts mocks in the place of all that could dial, and gives the URL of the last call over TLS.
func mockTransports(t *testing.T) (asked *string) {
	plain, local, secure := Direct, loopbackOnly, encrypted
	t.Cleanup(func() { Direct, loopbackOnly, encrypted = plain, local, secure })
	failing := func(check func(address string) error) *http.Transport {
		return &http.Transport{DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			return nil, cmp.Or(check(address), errDialled)
		}}
	}
	Direct = failing(func(string) error { return nil })
	loopbackOnly = failing(func(address string) error { return refuseRemote("tcp", address, nil) })
	asked = new(string)
	encrypted = roundTripper(func(r *http.Request) (*http.Response, error) {
		*asked = r.URL.String()
		return httptest.NewRecorder().Result(), nil
	})
	return asked
}

var errDialled = errors.New("dialled")

const elsewhere = "http://192.0.2.1:8400"

func TestATokenGoesToNoOtherMachineInClear(t *testing.T) {
	mockTransports(t)
	for client, want := range map[*Client]error{
		New(elsewhere, "secret"):                          ErrInClear,
		New("http://127.0.0.1:1", "secret").At(elsewhere): ErrInClear,
		New("http://127.0.0.1:1", "secret"):               errDialled,
		New(elsewhere, ""):                                errDialled,
		NewInClear(elsewhere, "secret"):                   errDialled,
	} {
		_, err := client.Status(t.Context())
		require.ErrorIs(t, err, want)
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestAClientThatBeganWithHTTPSKeepsItForOtherMembers(t *testing.T) {
	asked := mockTransports(t)
	require.NoError(t, New("https://front", "secret").At(elsewhere).Call(t.Context(), http.MethodPut, "/api/v1/nodes/n2/drain", nil, nil))
	require.Equal(t, "https://192.0.2.1:8400/api/v1/nodes/n2/drain", *asked)
}

func TestOnlyTheAPIGetsTheToken(t *testing.T) {
	tokens := make(chan string, 2)
	node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { tokens <- r.Header.Get("Authorization") }))
	defer node.Close()
	client := New(node.URL, "secret")
	require.NoError(t, client.Ready(t.Context()))
	require.Empty(t, <-tokens)
	require.NoError(t, client.Call(t.Context(), http.MethodPut, "/api/v1/nodes/n2/drain", nil, nil))
	require.Equal(t, "Bearer secret", <-tokens)
}
