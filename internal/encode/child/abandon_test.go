package child

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAbandonEndsOnlyTheWaitsForKilledChildren(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer func(was chan struct{}) { abandoned = was }(abandoned)
		abandoned = make(chan struct{})
		dead, kill := context.WithCancel(t.Context())
		kill()
		starved := func() error {
			time.Sleep(5 * time.Second)
			return nil
		}
		require.NoError(t, Await(dead.Done(), starved))

		close(abandoned)
		require.ErrorIs(t, Await(dead.Done(), starved), errAbandoned)
		time.Sleep(time.Second)
		require.NoError(t, Await(nil, starved), "a child that was not killed")
	})
}
