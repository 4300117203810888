// Package signed lets simulated viewers watch on a cluster that needs signed URLs. It stands for the
// service that would sign them, so viewers and their records keep to unsigned paths.
package signed

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

const root = "/titles/"

// ErrToken is the caller's own fault, for which the cluster must not be blamed.
var ErrToken = errors.New("the cluster no longer takes the token that signs the viewers' URLs: run this again with the present one")

// Transport repeats a request that is refused with 403 under a signature, and keeps that for the title's other files.
type Transport struct {
	Next http.RoundTripper
	// Sign signs the title of a request that was refused.
	Sign func(refused *http.Request, title api.SignRequest) (api.Signed, error)
	// Rejected, if set, is told of ErrToken.
	Rejected func(error)

	prefixes sync.Map // a title's id, to what goes before its paths
}

// By gives a Transport's Sign that always calls one client.
func By(client *api.Client) func(*http.Request, api.SignRequest) (api.Signed, error) {
	return func(refused *http.Request, title api.SignRequest) (api.Signed, error) {
		return client.Sign(refused.Context(), title)
	}
}

// RoundTrip implements http.RoundTripper, for requests without a body.
func (t *Transport) RoundTrip(r *http.Request) (*http.Response, error) {
	rest, isMedia := strings.CutPrefix(r.URL.Path, root)
	if !isMedia {
		return t.Next.RoundTrip(r)
	}
	revision, _, _ := strings.Cut(rest, "/")
	id := string(media.TitleID(revision).Base())
	known, _ := t.prefixes.Load(id)
	prefix, _ := known.(string)
	resp, err := t.send(r, prefix)
	if err != nil || resp.StatusCode != http.StatusForbidden {
		return resp, err
	}
	_, _ = io.CopyN(io.Discard, resp.Body, 1024) // so that the connection is used again
	_ = resp.Body.Close()
	grant, err := t.Sign(r, api.SignRequest{ID: id})
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Status == http.StatusUnauthorized {
		if t.Rejected != nil {
			t.Rejected(ErrToken)
		}
		return nil, ErrToken
	} else if ok {
		return passOn(r, refusal), nil
	} else if err != nil {
		return nil, fmt.Errorf("sign %s: %w", id, err)
	}
	prefix, _, _ = strings.Cut(grant.Path, root)
	t.prefixes.Store(id, prefix)
	return t.send(r, prefix)
}

func (t *Transport) send(r *http.Request, prefix string) (*http.Response, error) {
	if prefix != "" {
		r = r.Clone(r.Context())
		r.URL.Path, r.URL.RawPath = prefix+r.URL.Path, ""
	}
	return t.Next.RoundTrip(r)
}

// passOn gives the viewer the signer's refusal, as for a title that is gone or a cluster without a majority.
func passOn(r *http.Request, refusal *api.Error) *http.Response {
	return &http.Response{
		StatusCode: refusal.Status, Status: fmt.Sprint(refusal.Status, " from the signer"), Request: r,
		Header: http.Header{"Retry-After": {"1"}}, Body: io.NopCloser(strings.NewReader(refusal.Message)),
	}
}
