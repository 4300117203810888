package peer

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/tcp"
)

// slowNames is a stack whose first nameserver is silent, so that each look-up takes 5 s of a dial's time.
type slowNames struct{ tcp.Stack }

func (slowNames) Dial(ctx context.Context, settings *net.Dialer, _ string) (net.Conn, error) {
	if settings.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, settings.Timeout)
		defer cancel()
	}
	if !sleep.For(ctx, 5*time.Second) {
		return nil, ctx.Err()
	}
	near, _ := net.Pipe()
	return near, nil
}

func TestAPeerIsReachedThoughItsNameIsSlowToLookUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial, peer := dialOn(slowNames{}), member.Member{ID: 2, PeerAddr: "n2.example:7001"}
		_, err := dial(t.Context(), peer)
		for began := time.Now(); err != nil && time.Since(began) < time.Minute; {
			_, err = dial(t.Context(), peer)
		}
		known.Bug(t, "deadline exceeded", func(t require.TestingT) { require.NoError(t, err) })
	})
}
