package ledger

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

func TestAFootprintIsContradictedOnlyByAnotherLog(t *testing.T) {
	type decision struct {
		term  member.Epoch
		nonce string
	}
	after := func(log ...decision) fixture {
		f := fixture{OpenMemory(), t}
		f.run(Command{})
		for _, d := range log {
			_, err := f.Apply(f.Applied()+1, d.term, Command{Nonce: []byte(d.nonce)}.Encode())
			require.NoError(t, err)
		}
		return f
	}
	a, b, c := decision{10, "a"}, decision{11, "b"}, decision{11, "c"}
	footprint := after(a, b, c).Footprint()
	for name, other := range map[string]struct {
		fixture
		contradicts bool
	}{
		"the same":                 {after(a, b, c), false},
		"one that went on":         {after(a, b, c, decision{11, "d"}, decision{12, "e"}), false},
		"one that is behind":       {after(a, b), false},
		"the same terms":           {after(a, decision{11, "x"}, decision{11, "y"}), true},
		"other terms":              {after(a, decision{12, "x"}, decision{12, "y"}), true},
		"a term that ended sooner": {after(a, b, decision{12, "x"}), true},
	} {
		onBothStores(t, func(t *testing.T, f fixture) {
			_, err := f.Restore(bytes.NewReader(other.snapshot()))
			require.NoError(t, err)
			require.Equal(t, other.contradicts, f.Contradicts(footprint), name)
			require.False(t, f.Contradicts(f.Footprint()), name)
			require.False(t, f.Contradicts(OpenMemory().Footprint()), name)
		})
	}
}
