package copies_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
)

func separationOf(c *copiestest.Cluster, a, b member.ID) member.Separation {
	members := c.Peers.Net(1).Members()
	return members[a-1].SeparationFrom(members[b-1])
}

// Some nodes are known to be down. In half of the draws a whole zone is silent too, and nobody has noticed yet.
func TestCopiesLieAsFarApartAsTheNodesThatAnswerAllow(t *testing.T) {
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			draw := rand.New(rand.NewPCG(seed, 0))
			zones, hosts := 1+draw.IntN(3), 2+draw.IntN(5)
			labels := []string{"h0@z0", "h0@z0"}
			for range 2 + draw.IntN(7) {
				host := draw.IntN(hosts)
				labels = append(labels, fmt.Sprintf("h%d@z%d", host, host%zones))
			}
			c := copiestest.InMemory(t, labels...)
			c.Peers.SpreadOut(2 * time.Millisecond)
			var down, silent, live []member.ID
			hasSilentZone := seed%2 == 0
			for _, m := range c.Peers.Net(1).Members() {
				switch {
				case m.ID > 2 && draw.IntN(5) == 0:
					down = append(down, m.ID)
				case hasSilentZone && m.Zone == "z1":
					silent = append(silent, m.ID)
				default:
					live = append(live, m.ID)
				}
			}
			c.SetDown(down...)
			c.Peers.SilenceNodes(time.Minute, silent...)
			widest := member.SameHost
			for _, id := range live {
				widest = max(widest, separationOf(c, 1, id))
			}

			for index := range 6 {
				priority := []media.Priority{media.Start, media.Lookahead, media.Prewarm}[index%3]
				origin, began := live[draw.IntN(len(live))], time.Now()
				if priority == media.Prewarm {
					if silent != nil {
						continue // it may wait for the silent zone
					}
					origin = member.None
				}
				holders := save(t, c, index, priority, origin)
				require.Equal(t, widest, separationOf(c, holders[0], holders[1]), "seed %d: %v of %v, with %v down and %v silent", seed, holders, labels, down, silent)
				if widest > member.SameHost {
					require.Less(t, time.Since(began), time.Second, "seed %d", seed)
				}
			}
		})
	}
}

func TestAViewersOriginGetsItsZonesCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := copiestest.InMemory(t, "a@east", "b@east", "c@west")
		require.ElementsMatch(t, []member.ID{2, 3}, save(t, c, 0, media.Start, 2))
	})
}

func TestAReadStaysInItsZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := copiestest.InMemory(t, "a@east", "b@east", "c@west")
		read := func(index int) {
			s := copiestest.NewSegment(index, 2000)
			record := c.Record(s)
			body, err := c.Node(1).Read(t.Context(), s.Key, record, nil)
			require.NoError(t, err)
			require.Equal(t, s.Body, body.Bytes())
		}
		for index := range 21 {
			c.Place(copiestest.NewSegment(index, 2000), 2, 3)
		}
		for index := range 20 {
			read(index)
		}
		require.Zero(t, c.Node(3).Count("wick_copy_served_bytes_total"))
		c.SetDown(2)
		read(20)
		require.EqualValues(t, 1, c.Node(1).Count("wick_copy_cross_zone_fetches_total"))
	})
}

func TestAZonesOwnFrontIsTaughtOnlyThatZonesNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := copiestest.InMemory(t, "a@east", "b@east", "c@west", "d@west", "e@north", "f@north")
		east, n1 := []member.ID{1, 2}, c.Node(1)
		for index := range 50 {
			file := copiestest.NewSegment(index, 1).Key.String()
			require.Contains(t, east, n1.HomeFor(file, 2))
			require.Equal(t, n1.HomeOf(file), n1.HomeFor(file, 6))
			if slices.Contains(east, n1.HomeOf(file)) {
				require.Equal(t, n1.HomeOf(file), n1.HomeFor(file, 2), "one copy serves both kinds of front")
			}
		}
	})
}
