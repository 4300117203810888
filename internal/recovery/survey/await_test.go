package survey

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestAWaitEndsOnceNoNodeComesAnyFurther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var began time.Time
		await := func(ids ...string) ([]string, error) {
			var nodes []*Node
			for _, id := range ids {
				nodes = append(nodes, &Node{Member: api.Member{ID: id}})
			}
			began = time.Now()
			return awaitReady(t.Context(), nodes, func(ctx context.Context, n *Node) (r api.Remains, _ error) {
				switch n.ID {
				case "frozen":
					<-ctx.Done()
					return r, ctx.Err()
				case "slow":
					r.LogIndex, r.Ready = uint64(time.Since(began)/(10*time.Second)), time.Since(began) > 3*time.Minute
				case "cut off":
					r.Unready = "no coordinator is in reach"
				default:
					r.Ready = true
				}
				return r, nil
			})
		}
		stragglers, err := await("frozen", "sound", "cut off")
		require.NoError(t, err)
		require.Equal(t, []string{"frozen is not ready: it does not answer", "cut off is not ready: no coordinator is in reach"}, stragglers)
		require.Less(t, time.Since(began), 25*time.Second)

		stragglers, err = await("sound", "slow")
		require.NoError(t, err)
		require.Empty(t, stragglers)

		_, err = await("cut off")
		require.ErrorContains(t, err, "no coordinator is in reach")
		require.Less(t, time.Since(began), time.Minute)
	})
}
