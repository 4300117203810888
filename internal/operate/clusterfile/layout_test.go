package clusterfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzANodeThatIsAcceptedCanBeStored(f *testing.F) {
	for _, node := range []string{"n4=delta:8400", "n4=delta", "n4=[::1]:1", "n4=::1", "n4=", "=", "n4=delta:65535"} {
		f.Add(node)
	}
	f.Fuzz(func(t *testing.T, node string) {
		m, err := parseNode(node, 8400)
		if err != nil {
			return
		}
		again, err := ParseMember(Describe(m))
		require.NoError(t, err)
		require.Equal(t, m, again)
	})
}
