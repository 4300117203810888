package admin

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// A client that times out will repeat its request, and must then get the first attempt's answer. So a request with an
// Idempotency-Key outlives its client once it has sent a command. It sends no further one, but it learns the
// result, waits for its takedown and keeps its answer.

// lingerLimit bounds how long that takes.
const lingerLimit = 2 * time.Minute

type clientKey struct{}

// serveToTheEnd serves such a request.
func (h *Handler) serveToTheEnd(w http.ResponseWriter, r *http.Request, k *keyedRequest) {
	if operation := h.operationOf(r); operation == api.RestoreBackup.Operation || operation == api.Reopen.Operation {
		h.mux.ServeHTTP(w, r) // these go on sending commands too
		return
	}
	client := r.Context()
	ctx, cancel := context.WithCancel(context.WithValue(context.WithoutCancel(client), clientKey{}, client))
	defer cancel()
	stopWatching := context.AfterFunc(client, func() {
		defer cancel()
		if !k.hasSent.Load() {
			return
		}
		select {
		case <-ctx.Done():
		case <-h.Life.Done():
		case <-time.After(lingerLimit):
		}
	})
	defer stopWatching()
	h.mux.ServeHTTP(w, r.WithContext(ctx))
}

// checkClient fails once a request's context has ended, or its client has hung up.
func checkClient(ctx context.Context) error {
	if client, outlivesIt := ctx.Value(clientKey{}).(context.Context); outlivesIt {
		return cmp.Or(client.Err(), ctx.Err())
	}
	return ctx.Err()
}
