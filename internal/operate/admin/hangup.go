package admin

import (
	"cmp"
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
)

// A client that times out will repeat its request, and must then get the first attempt's answer. So a request with an
// Idempotency-Key outlives its client once it has sent a command. It sends no further one, but it learns the
// result, waits for its takedown and keeps its answer.

// lingerLimit bounds how long that takes.
const lingerLimit = 2 * time.Minute

type clientKey struct{}

// outliveClient gives the context for such a request. It ends with the node's life too.
func (k *keyedRequest) outliveClient(client, life context.Context) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancel(context.WithValue(context.WithoutCancel(client), clientKey{}, client))
	stopWatching := context.AfterFunc(client, func() {
		defer cancel()
		if k.hasSent.Load() {
			defer context.AfterFunc(life, cancel)()
			sleep.For(ctx, lingerLimit)
		}
	})
	return ctx, func() {
		stopWatching()
		cancel()
	}
}

// checkClient fails once a request's context has ended, or its client has hung up.
func checkClient(ctx context.Context) error {
	if client, outlivesIt := ctx.Value(clientKey{}).(context.Context); outlivesIt {
		return cmp.Or(client.Err(), ctx.Err())
	}
	return ctx.Err()
}
