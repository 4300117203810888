package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// startsWith imports a catalogue as "wick up --catalog" does.
func (f *follower) startsWith(t *testing.T, csv string) api.ImportResult {
	result, err := f.client.Import(t.Context(), api.Catalog{CSV: []byte(csv), Base: "/library", Defaults: true, SkipBad: true}, nil)
	require.NoError(t, err)
	return result
}

// Nothing remembers the catalogue of an earlier start, so this holds after an upgrade or a recovery too.
func TestAStartChangesNoValueThatATitleHas(t *testing.T) {
	const header = "id,duration,name,popularity,available_from,available_until\n"
	f := newFollower(t)
	f.mustImport(t, header+"a,8,First,1,2990-01-01,2995-01-01\n")
	f.mustSend(t, "PATCH /titles/a", `{"name": "Later"}`)
	want, applied := f.mustTitle(t, "a"), f.leader.CatalogVersion()
	for _, row := range []string{"a,8,First,1,,", "a,8,,2,,", "a,8,,,none,", "a,8,,,2991-01-01,", "a,8,,,,2994-01-01", "a,8,,,,2996-01-01"} {
		result := f.startsWith(t, header+row+"\n")
		require.Equal(t, api.ImportResult{Unchanged: 1, Differing: 1, DifferingIDs: []string{"a"}}, result, row)
		require.Equal(t, want, f.mustTitle(t, "a"), row)
	}
	require.Equal(t, api.ImportResult{Unchanged: 1}, f.startsWith(t, header+"a,8,Later,1,2990-01-01,2995-01-01\n"))
	require.Equal(t, applied, f.leader.CatalogVersion())
}

func TestAStartAddsTitlesFindsMovedFilesAndSetsDatesThatWereNeverSet(t *testing.T) {
	const header = "id,source,name,available_until\n"
	f := newFollower(t)
	f.startsWith(t, header+"moved,a.mp4,A,\nundated,b.mp4,B,\nlifted,c.mp4,C,2020-01-01\n")
	f.mustImport(t, header+"lifted,c.mp4,,none\n")

	result := f.startsWith(t, header+"moved,elsewhere/a.mp4,A,\nundated,b.mp4,B,2020-01-01\nlifted,c.mp4,C,2020-01-01\nnew,d.mp4,D,2020-01-01\n")
	require.Equal(t, []int{1, 2, 1}, []int{result.Added, result.Updated, result.Unchanged})
	require.Equal(t, "/library/elsewhere/a.mp4", f.mustTitle(t, "moved").Source)
	require.Equal(t, "D", f.mustTitle(t, "new").Name)
	for id, state := range map[string]string{"undated": api.Expired, "lifted": api.Available, "new": api.Expired} {
		require.Equal(t, state, f.mustTitle(t, id).State, id)
	}
}

func TestAStartOvertakesNoChange(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,source\nfilm,film.mp4\n")
	f.onCommit.Store(new(func() { f.startsWith(t, "id,source,name,available_until\nfilm,moved.mp4,Default,2020-01-01\n") }))
	f.change(func() { f.build = "real/2" })
	_, err := f.client.PutTitle(t.Context(), "film", api.TitleChange{
		Source: new("/library/film.mp4"), Replace: true, Reencode: true, Name: new("Decided"), AvailableUntil: "2999-01-01",
	})
	require.NoError(t, err)
	title := f.mustTitle(t, "film")
	require.Equal(t, []any{2, "Decided", api.Available}, []any{title.Revision, title.Name, title.State})
}
