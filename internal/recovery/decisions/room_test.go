package decisions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/recovery/decisions/decisionstest"
)

func TestAFullDiskTakesDecisions(t *testing.T) {
	for name, change := range map[string]func(*File){
		"usually":                       func(*File) {},
		"when a rewrite is due":         func(f *File) { f.base = -slack },
		"when the changes are unlisted": func(f *File) { f.catalog += 100 },
	} {
		t.Run(name, func(t *testing.T) {
			l, store := dated(t, 500), new(decisionstest.Store)
			require.NoError(t, Open(store, 1).Update(l))
			store.Full = true
			for _, withdrawn := range []bool{true, false} {
				f, before := Open(store, 1), store.Written
				change(f)
				decide(t, l, withdrawFirst(withdrawn))
				require.NoError(t, f.Update(l))
				require.Equal(t, withdrawn, isWithdrawn(t, store))
				require.Less(t, store.Written-before, 200)
			}
		})
	}
}
