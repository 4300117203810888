package copies_test

import (
	"testing"
	"testing/synctest"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/storage/copies"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// orders lists every interleaving of the given sequences of steps.
func orders(sequences ...string) (all []string) {
	for i, s := range sequences {
		if s == "" {
			continue
		}
		rest := append([]string{}, sequences...)
		rest[i] = s[1:]
		for _, tail := range orders(rest...) {
			all = append(all, s[:1]+tail)
		}
	}
	if all == nil {
		return []string{""}
	}
	return all
}

// Two workers each store (a, b) and claim (A, B) one segment, while a sweep condemns it (c), has
// its void applied (v) and deletes it (d), the last two in either order.
func TestInNoOrderDoesTheSweepTakeARecordedCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := copiestest.InMemory(t, "a", "b")
		n := c.Node(1)
		var swept, recorded int
		for i, order := range orders("aA", "bB", "cdvd") {
			s := copiestest.NewSegment(i, 100)
			receipts := map[rune][]ledger.Receipt{}
			var void ledger.Void
			for _, step := range order {
				switch step {
				case 'a', 'b':
					receipts[unicode.ToUpper(step)] = c.Hold(s, 1, 2)
				case 'A', 'B':
					c.Claim(s, receipts[step])
				case 'c':
					void = n.Condemn([]disk.Copy{s.Copy})
				case 'v':
					c.Apply(ledger.Command{Voids: []ledger.Void{void}})
				case 'd':
					_, err := n.Sweep(s.Copy, copies.Unsaved)
					require.NoError(t, err)
				}
			}
			_, owed, err := n.Owes(s.Copy)
			require.NoError(t, err)
			_, err = n.Store.Get(s.Copy)
			if owed {
				require.NoError(t, err, order)
				recorded++
			} else {
				require.ErrorIs(t, err, disk.ErrMissing, order)
				swept++
			}
		}
		require.Positive(t, swept)
		require.Positive(t, recorded)
	})
}
