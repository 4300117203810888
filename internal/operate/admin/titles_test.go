package admin

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestAListByStateHasAllSuchTitlesAndNoOthers(t *testing.T) {
	f := newFollower(t)
	var rows strings.Builder
	rows.WriteString("id,duration,popularity,available_from,available_until\nover,5,9,,2001-01-01\n")
	for i := range 2000 {
		from := ""
		if i%600 == 1 {
			from = "2999-01-01"
		}
		fmt.Fprintf(&rows, "t%d,5,%d,%s,\n", i, 5000-i, from)
	}
	f.mustImport(t, rows.String())
	require.NoError(t, f.client.Withdraw(t.Context(), []string{"t7"}))

	pages := func(state string) (listed [][]string) {
		for after := ""; len(listed) == 0 || after != ""; {
			var page api.TitlePage
			path := "/api/v1/titles?limit=2&state=" + state + "&after=" + url.QueryEscape(after)
			require.NoError(t, f.client.Call(t.Context(), http.MethodGet, path, nil, &page))
			var ids []string
			for _, title := range page.Titles {
				ids = append(ids, title.ID)
			}
			listed, after = append(listed, ids), page.Next
		}
		return listed
	}
	require.Equal(t, [][]string{{"t1", "t601"}, {"t1201", "t1801"}}, pages(api.Embargoed))
	require.Equal(t, [][]string{{"t7"}}, pages(api.Withdrawn))
	require.Equal(t, [][]string{{"over"}}, pages(api.Expired))
	requireRefusal(t, f.client.Call(t.Context(), http.MethodGet, "/api/v1/titles?state=hidden", nil, nil), http.StatusBadRequest, "embargoed")
}
