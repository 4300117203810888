package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// troubledFleet is 200 nodes on 4 hosts, of which the last is down.
func troubledFleet() api.Cluster {
	c := api.Cluster{
		Node: "n2", Coordinator: "n7", Epoch: 12, NodesUp: 150, Leases: 1400, UnderReplicated: 9000,
		Titles: 40000, SavedSegments: 20000, Need: 0.8, Profile: api.Profile{Burn: 1, BytesScale: 1},
		Queued:   api.ByClass{Prewarm: 30},
		Failures: []api.Failure{{Segment: "t9/720p/3", Reason: "the source\nhas \x1b[2Jchanged"}},
	}
	for i := range 200 {
		c.Nodes = append(c.Nodes, api.Node{
			Member: api.Member{ID: fmt.Sprint("n", i+1), Host: fmt.Sprint("rack", i/50+1)},
			Up:     i < 150, Slots: 10, Busy: api.ByClass{Playback: 1, Lookahead: 7, Prewarm: 2}, Copies: 200,
		})
	}
	c.Nodes[3].Fault, c.Nodes[60].Fault, c.Nodes[8].Draining = "the disk is full", "the disk is full", true
	return c
}

func showStatus(t *testing.T, c api.Cluster, flags ...string) string {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(c) }))
	defer node.Close()
	out, err := execute(append([]string{"status", "--server", node.URL}, flags...)...)
	require.NoError(t, err)
	return out
}

func TestStatusOfAFleetFitsAScreen(t *testing.T) {
	require.Equal(t, `Coordinator  n7, epoch 12 (as n2 knows it)
Nodes        150 of 200 up, on 4 hosts
Slots        1500, running 150 playback, 1050 lookahead, 300 prewarm
Queued       0 playback, 0 lookahead, 30 prewarm; 1400 leases out
Viewers      need 80% of the slots
Catalogue    40000 titles, 20000 segments saved

Attention:
  n4, n61: takes no work: the disk is full
  n9: draining
  n151, n152, n153, n154, n155, n156, n157, n158 and 42 more: down
  Short of a copy: up to 9000 segments.
  Segment t9/720p/3 fails: the source has  [2Jchanged

HOST   UP     SLOTS  PLAYBACK  LOOKAHEAD  PREWARM  COPIES
rack1  50/50  500    50        350        100      10000
rack2  50/50  500    50        350        100      10000
rack3  50/50  500    50        350        100      10000
rack4  0/50   0      0         0          0        10000
`, showStatus(t, troubledFleet()))
	require.Greater(t, strings.Count(showStatus(t, troubledFleet(), "--all"), "\n"), 200)
}

func TestStatusWithoutACoordinatorCallsNoNodeDown(t *testing.T) {
	c := troubledFleet()
	c.Coordinator, c.Partial = "", "no majority"
	out := showStatus(t, c)
	require.Contains(t, out, "No coordinator")
	require.NotContains(t, out, "down")
	require.NotContains(t, out, "0/50")
}

func TestStatusJSONHasTheFieldsOfTheStatusEndpoint(t *testing.T) {
	var status api.Status
	require.NoError(t, json.Unmarshal([]byte(showStatus(t, troubledFleet(), "--json")), &status))
	require.Equal(t, api.Status{Node: "n2", Coordinator: "n7", Epoch: 12, NodesUp: 150, Nodes: 200, Leases: 1400, UnderReplicated: 9000}, status)
}

func TestRestartTakesTheCoordinatorLastAndSkipsTheDead(t *testing.T) {
	order, err := restartOrder(troubledFleet(), nil)
	require.NoError(t, err)
	require.Len(t, order, 150)
	require.Equal(t, "n7", order[149].ID)
	_, err = restartOrder(troubledFleet(), []string{"n1", "n200"})
	require.ErrorContains(t, err, "n200")
}

func TestStatusCountsNoMoreSegmentsShortOfACopyThanAreSaved(t *testing.T) {
	fleet := troubledFleet()
	fleet.SavedSegments, fleet.UnderReplicated = 60, 53+23 // the copies of two wiped nodes
	require.Contains(t, showStatus(t, fleet), "Short of a copy: up to 60 segments.")
}
