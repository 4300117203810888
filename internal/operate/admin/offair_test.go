package admin

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestATitleThatIsOnlyStagedIsNotListedAsAvailable(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nlive,10\n")
	f.importWith(t, api.Catalog{Stage: true}, "id,duration\nlive,20\nnew,10\n")
	requireListed := func(state string, want ...string) {
		t.Helper()
		for _, route := range []string{"GET /titles?state=", "GET /search?state="} {
			var page api.TitlePage
			require.NoError(t, json.Unmarshal(f.serve(t.Context(), route+state, nil).Body.Bytes(), &page))
			var ids []string
			for _, title := range page.Titles {
				ids = append(ids, title.ID)
				require.Equal(t, state, title.State)
			}
			require.ElementsMatch(t, want, ids, route+state)
		}
	}
	requireListed(api.Available, "live")
	requireListed(api.Staged, "new")
	require.Equal(t, []string{"staged"}, catalog.States(f.mustTitle(t, "new")))

	require.NoError(t, f.client.Promote(t.Context(), []string{"new"}))
	requireListed(api.Available, "live", "new")
	requireListed(api.Staged)
}
