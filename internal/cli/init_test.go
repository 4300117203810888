package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

func TestALostFileIsWrittenAgainForMachinesThatDiffer(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wick.cluster")
	_, err := execute("init", "n5=delta:9002", "n1=alpha", "n2=[fd00::2]:8500", "n4=delta:9000", "--cluster", path)
	require.NoError(t, err)

	delta, err := clusterfile.Load(clusterfile.MachinePath(path, "delta"))
	require.NoError(t, err)
	var nodes []string
	for _, m := range delta.Members {
		nodes = append(nodes, m.ID.String()+" "+m.Host+" "+m.URL+" "+m.PeerAddr)
	}
	require.Equal(t, []string{
		"n1 alpha http://alpha:8400 alpha:8401",
		"n2 fd00::2 http://[fd00::2]:8500 [fd00::2]:8501",
		"n4 delta http://delta:9000 delta:9001",
		"n5 delta http://delta:9002 delta:9003",
	}, nodes)
	for id, runs := range map[member.ID]bool{1: false, 2: false, 4: true, 5: true} {
		_, err := delta.Credential(id)
		require.Equal(t, runs, err == nil, id)
	}
}

func TestInitSaysHowToDescribeANode(t *testing.T) {
	for advice, args := range map[string][]string{
		`"beta": "beta" is not a node id such as n7; describe every node as in n4=delta:8400`: {"n1=alpha", "beta"},
		`"web" is not a port`:        {"n1=alpha", "n2=beta:web"},
		"alpha:8401 is listed twice": {"n1=alpha", "n2=alpha"},
		"leave out --ids":            {"n1=alpha", "n2=beta", "--ids", "n1,n2"},
	} {
		_, err := execute(append([]string{"init", "--cluster", filepath.Join(t.TempDir(), "wick.cluster")}, args...)...)
		require.ErrorContains(t, err, advice)
	}
}
