package admin

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestImportUpdatesOnlyWhatIsGiven(t *testing.T) {
	f := newFollower(t)
	require.Equal(t, api.ImportResult{Added: 2}, f.mustImport(t, "id,name,duration,popularity\na,First,10,5\nb,Second,20,6\n"))
	require.Equal(t, api.ImportResult{Added: 1, Updated: 1, Unchanged: 1}, f.mustImport(t, "id,duration,popularity\na,10,9\nb,20,\nc,30,1\n"))
	page, err := f.client.Titles(t.Context(), "", 2)
	require.NoError(t, err)
	require.Equal(t, []api.Title{
		{ID: "a", Revision: 1, State: api.Available, Name: "First", Duration: 10, Popularity: 9, Segments: 3, SegmentDuration: 4},
		{ID: "b", Revision: 1, State: api.Available, Name: "Second", Duration: 20, Popularity: 6, Segments: 5, SegmentDuration: 4},
	}, page.Titles)
}

func TestRefusedImportNamesTheLineAndChangesNothing(t *testing.T) {
	f := newFollower(t)
	const standIns, films = "id,duration\nfresh,5\n", "id,source\nfresh,fresh.mp4\n"
	f.mustImport(t, "id,duration\nplain,10\n")
	f.mustImport(t, "id,source\nfilm,film.mp4\n")
	f.change(func() { f.fingerprint = "second" })
	for _, c := range []struct {
		text, cause string
		status      int
	}{
		{standIns + "other,soon", "line 3: ", http.StatusBadRequest},
		{films + "other,notes.txt", "line 3: title other: not media", http.StatusBadRequest},
		{standIns + "plain,11", "line 3: title plain: the import would change its duration from 10.000 s to 11.000 s", http.StatusConflict},
		{films + "plain,film.mp4", "line 3: title plain: the import would change whether it has a source", http.StatusConflict},
		{standIns + "film,60", "line 3: title film: the title has a source and the row has none", http.StatusConflict},
		{films + "film,/library/film.mp4", "line 3: title film: the import would change the content of its source", http.StatusConflict},
	} {
		_, err := f.importCSV(t, c.text+"\n")
		requireRefusal(t, err, c.status, c.cause)
		require.Equal(t, 2, f.leader.TitleCount())
	}
}

func TestImportReportsEachProbe(t *testing.T) {
	var reports [][2]int
	file := api.Catalog{CSV: []byte("id,source\na,a.mp4\nb,/b.mp4\n"), Base: "/library"}
	_, err := newFollower(t).client.Import(t.Context(), file, func(p api.ImportProgress) { reports = append(reports, [2]int{p.Probed, p.Sources}) })
	require.NoError(t, err)
	require.Equal(t, [][2]int{{1, 2}, {2, 2}}, reports)
}

func TestUnchangedSourcesAreNotProbedAgain(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,source\nfilm,film.mp4\n")
	require.Equal(t, api.ImportResult{Updated: 1}, f.mustImport(t, "id,name,source\nfilm,Named,/library/film.mp4\n"))
	f.change(func() { require.Equal(t, 1, f.probes) })
}

func TestImportWithoutAMajorityIsRefused(t *testing.T) {
	f := newFollower(t)
	f.change(func() { f.cutOff = true })
	_, err := f.importCSV(t, "id,duration\na,10\n")
	requireRefusal(t, err, http.StatusServiceUnavailable, "no majority")
	require.Zero(t, f.leader.TitleCount())
}

func (f *follower) importWith(t *testing.T, c api.Catalog, text string) api.ImportResult {
	c.CSV, c.Base = []byte(text), "/library"
	result, err := f.client.Import(t.Context(), c, nil)
	require.NoError(t, err)
	result.Taken = nil
	return result
}

func (f *follower) mustTitle(t *testing.T, id string) api.Title {
	title, err := f.client.Title(t.Context(), id)
	require.NoError(t, err)
	return title
}

func TestAnImportSaysWhatItTook(t *testing.T) {
	taken := newFollower(t).mustImport(t, "id,source\nfilm,film.mp4\n").Taken
	require.Len(t, taken, 1)
	require.Len(t, taken[0].Tracks, 4)
	require.Equal(t, []string{"Stream 3 is left out."}, taken[0].Notes)
}

func TestAnImportOfTheSameContentMovesItsSource(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,source\nfilm,film.mp4\n")
	const moved = "id,source\nfilm,https://user:hunter2@example.com/film.mp4?signature=abc\n"
	require.Equal(t, api.ImportResult{Updated: 1}, f.mustImport(t, moved))
	require.Equal(t, api.ImportResult{Unchanged: 1}, f.mustImport(t, moved))
	title := f.mustTitle(t, "film")
	require.Equal(t, "https://example.com/film.mp4", title.Source)
	require.Equal(t, 1, title.Revision)
}

func TestAnImportNamesTheTitlesOfEarlierRecipes(t *testing.T) {
	f, all := newFollower(t), "id,source\n"
	for id, build := range map[string]string{"first": "ffmpeg/5.1", "second": "libav/2/59.37/a", "third": "libav/4/59.37/c", "fourth": "libav/10/59.37/d"} {
		f.change(func() { f.build = build })
		f.mustImport(t, "id,source\n"+id+",film.mp4\n")
		all += id + ",film.mp4\n"
	}
	want := api.ImportResult{Unchanged: 4, Outdated: 3, OutdatedIDs: []string{"first", "second", "third"}}
	require.Equal(t, want, f.mustImport(t, all))

	f.change(func() { f.build = "libav/10/59.37/d" })
	f.importWith(t, api.Catalog{Replace: true, Reencode: true}, all)
	require.Equal(t, api.ImportResult{Unchanged: 4}, f.mustImport(t, all))
}

func TestReplaceMakesARevisionOnlyOfOtherMedia(t *testing.T) {
	f, replace := newFollower(t), api.Catalog{Replace: true}
	const film = "id,source\nfilm,film.mp4\n"
	f.mustImport(t, "id,source,name,available_until\nfilm,film.mp4,Kept,2999-01-01\n")
	require.Equal(t, api.ImportResult{Unchanged: 1}, f.importWith(t, replace, film))

	f.change(func() { f.fingerprint = "corrected" })
	require.Equal(t, api.ImportResult{Replaced: 1}, f.importWith(t, replace, film))
	require.Equal(t, api.ImportResult{Unchanged: 1}, f.importWith(t, replace, film))

	f.change(func() { f.build = "real/2" })
	require.Equal(t, api.ImportResult{Unchanged: 1}, f.mustImport(t, film), "a newer encoder alone changes nothing")
	require.Equal(t, api.ImportResult{Unchanged: 1, Outdated: 1, OutdatedIDs: []string{"film"}}, f.importWith(t, replace, film))
	require.Equal(t, api.ImportResult{Replaced: 1}, f.importWith(t, api.Catalog{Replace: true, Reencode: true}, film))

	require.NoError(t, f.client.Delete(t.Context(), []string{"film~2"}))
	requireRefusal(t, f.client.Delete(t.Context(), []string{"film~3"}), http.StatusConflict, "current revision")
	title := f.mustTitle(t, "film")
	require.Equal(t, []any{3, []int{1, 3}, "Kept", "real/2", 2999}, []any{title.Revision, title.Revisions, title.Name, title.Encoder, title.AvailableUntil.Year()})
	require.Equal(t, "real/1", f.mustTitle(t, "film~1").Encoder)
	require.Equal(t, 1, f.leader.TitleCount())
}

func TestADeletedTitleComesBackOnlyAsANewRevision(t *testing.T) {
	f := newFollower(t)
	const text = "id,duration\na,10\n"
	f.mustImport(t, text)
	require.NoError(t, f.client.Withdraw(t.Context(), []string{"a"}))
	for range 2 {
		require.NoError(t, f.client.Delete(t.Context(), []string{"a"}))
	}
	requireRefusal(t, f.client.Delete(t.Context(), []string{"never"}), http.StatusNotFound, "no title")
	for _, replace := range []bool{false, true} {
		_, err := f.client.Import(t.Context(), api.Catalog{CSV: []byte(text), Replace: replace}, nil)
		requireRefusal(t, err, http.StatusConflict, "--undelete")
	}
	require.Equal(t, api.ImportResult{Added: 1}, f.importWith(t, api.Catalog{Undelete: true}, text))
	title := f.mustTitle(t, "a")
	require.Equal(t, []any{2, api.Available}, []any{title.Revision, title.State})
}

func TestSkipBadImportsTheRest(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nplain,10\n")
	result := f.importWith(t, api.Catalog{SkipBad: true}, "id,source\nplain,a.mp4\ngood,b.mp4\nbad id,c.mp4\ntext,notes.txt\nempty,\n")
	require.Equal(t, []int{1, 4}, []int{result.Added, result.Skipped})
	var lines []int
	for _, row := range result.LeftOut {
		lines = append(lines, row.Line)
	}
	require.Equal(t, []int{2, 4, 5, 6}, lines)
	require.Equal(t, "/library/b.mp4", f.mustTitle(t, "good").Source)
}

func TestAPrefixImportsLikeAFolder(t *testing.T) {
	f := newFollower(t)
	require.Equal(t, api.ImportResult{Added: 1}, f.importWith(t, api.Catalog{Prefix: "s3://masters/new"}, ""))
	require.Equal(t, "s3://masters/new/A Film.mp4", f.mustTitle(t, "a-film").Source)
}

func TestDatesAndWithdrawalDecideWhatIsWarmed(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration,available_from,available_until\nsoon,10,2999-01-01,\nover,10,,2001-01-01\n")
	require.Equal(t, api.Embargoed, f.mustTitle(t, "soon").State)
	requireRefusal(t, f.client.Warm(t.Context(), []string{"over"}), http.StatusConflict, "expired")
	for _, end := range []func(context.Context, []string) error{f.client.CancelWarm, f.client.Withdraw} {
		require.NoError(t, f.client.Warm(t.Context(), []string{"soon"}))
		require.Len(t, f.leader.Settings(ledger.WarmPrefix), 1)
		require.NoError(t, end(t.Context(), []string{"soon"}))
		require.Empty(t, f.leader.Settings(ledger.WarmPrefix))
	}
	require.Equal(t, api.ImportResult{Updated: 2}, f.mustImport(t, "id,duration,available_from,available_until\nsoon,10,none,\nover,10,,none\n"))
	require.Equal(t, []string{api.Withdrawn, api.Available}, []string{f.mustTitle(t, "soon").State, f.mustTitle(t, "over").State})
}
