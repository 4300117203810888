package api_test

import (
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// closing fails so many requests as net/http does when the node closes the connection between headers and body.
type closing struct{ times int }

func (c *closing) RoundTrip(*http.Request) (*http.Response, error) {
	c.times--
	if c.times >= 0 {
		return nil, &net.OpError{Op: "readfrom", Err: &net.OpError{Op: "write", Err: net.ErrClosed}}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestACallThatCouldNotBeWrittenIsSentOnceMore(t *testing.T) {
	client := api.New("http://localhost", "")
	client.HTTP.Transport = &closing{1}
	require.NoError(t, client.Call(t.Context(), http.MethodPost, "/api/v1/catalog/withdraw", api.IDs{IDs: []string{"film"}}, nil))
	client.HTTP.Transport = &closing{2}
	require.ErrorIs(t, client.Call(t.Context(), http.MethodPost, "/api/v1/catalog/withdraw", api.IDs{IDs: []string{"film"}}, nil), net.ErrClosed)
}
