package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestAChangeOfTracksSaysWhetherViewersGetIt(t *testing.T) {
	for want, notes := range map[string][]string{
		"New viewers of film get revision 3.":                                  {"The title now has no audio."},
		"in revision 3 of film, which viewers don't get until you promote it.": {api.StagedNote, "The title now has no audio."},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(api.TrackResult{ID: "film", Revision: 3, Affected: []api.Track{{Rendition: "audio1"}}, Notes: notes})
		}))
		t.Cleanup(server.Close)
		out, err := execute("catalog", "track", "remove", "film", "audio1", "--server", server.URL, "--token", "any")
		require.NoError(t, err)
		require.Contains(t, out, want)
	}
}
