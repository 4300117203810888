package copies_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
)

func TestAHolderThatTricklesIsOutrun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, slow := range []member.ID{1, 2} {
			c, s := copiestest.InMemory(t, "a", "b", "c"), copiestest.NewSegment(0, 60_000)
			r := c.Place(s, 1, 2)
			c.Peers.Restart(slow).Mux().HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Content-Length", fmt.Sprint(len(s.Body)))
				for i := 0; i < len(s.Body) && sleep.For(r.Context(), time.Millisecond); i++ {
					_, _ = w.Write(s.Body[i : i+1])
					_ = http.NewResponseController(w).Flush()
				}
			})
			assertFetches(t, c.Node(3), s, r)
			require.NoError(t, c.Peers.Net(3-slow).Close())
			synctest.Wait() // a holder counts the bytes after it has sent them
			require.EqualValues(t, len(s.Body), c.Node(3-slow).Count(servedBytes))
		}
	})
}
