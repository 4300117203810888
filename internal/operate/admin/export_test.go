package admin

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/traffic"
)

type noTraffic struct{}

func (noTraffic) Gather(context.Context, int) traffic.Summary { return traffic.Summary{} }

func (noTraffic) LastPlays(_ context.Context, ids []media.TitleID) ([]traffic.LastPlay, []member.ID) {
	return make([]traffic.LastPlay, len(ids)), nil
}

func (f *follower) export(t *testing.T) string {
	f.handler.Traffic = noTraffic{}
	page, err := f.client.TitlesWithUsage(t.Context(), api.Listing{Limit: 100})
	require.NoError(t, err)
	var text strings.Builder
	export := catalog.NewExport(&text)
	for _, title := range page.Titles {
		export.Add(title)
	}
	require.NoError(t, export.Close())
	return text.String()
}

// mixedLibrary has a title of each kind that an export must carry.
func mixedLibrary(t *testing.T) *follower {
	f := newFollower(t)
	f.mustImport(t, "id,duration,name,popularity\nplain,12.5,=SUM(A1),1.234\n")
	for id, rest := range map[string]string{
		"secret": "https://user:password@masters.example/a.mp4?X-Amz-Signature=password,,",
		"dated":  "b.mp4,2031-03-01T20:00:00.5+01:00,9999-12-31",
		"gone":   "c.mp4,,", "keyed": "d.mp4,,", "film": "e.mp4,,",
	} {
		f.change(func() { f.fingerprint = id })
		f.mustImport(t, "id,source,available_from,available_until\n"+id+","+rest+"\n")
	}
	f.decides(t, ledger.Edit{ID: "gone", Withdrawn: new(true)})
	require.NoError(t, f.client.Protect(t.Context(), []string{"keyed"}, firstKey))
	f.stage(t, "corrected")
	return f
}

func TestAnExportImportsAgainAsUnchangedAndReadsNoFile(t *testing.T) {
	f := mixedLibrary(t)
	export, probes := f.export(t), f.probes
	require.NotContains(t, export, "password")
	f.change(func() { f.fingerprint = "any file that was read would now differ" })
	require.Equal(t, api.ImportResult{Unchanged: 6}, f.mustImport(t, export))
	require.Equal(t, probes, f.probes)
	require.Equal(t, export, f.export(t))
}

func TestAnEditedExportChangesWhatWasEdited(t *testing.T) {
	f := mixedLibrary(t)
	f.change(func() { f.fingerprint = "new" })
	edited := strings.Replace(f.export(t), "secret,,", "secret,Renamed,", 1) + "new,,/library/new.mp4" + strings.Repeat(",", 15) + "\n"
	result := f.mustImport(t, edited)
	require.Equal(t, []int{1, 1, 5}, []int{result.Added, result.Updated, result.Unchanged})
	require.Equal(t, "Renamed", f.mustTitle(t, "secret").Name)
	require.Contains(t, f.handler.changes.locationOf("secret"), "password")
}

func TestAnExportAirsNothingThatWasRestricted(t *testing.T) {
	export := mixedLibrary(t).export(t)
	header, _, _ := strings.Cut(export, "\n")
	for row := range strings.Lines(strings.TrimPrefix(export, header+"\n")) {
		id, _, _ := strings.Cut(row, ",")
		other := newFollower(t)
		_, err := other.importCSV(t, header+"\n"+row)
		if word := map[string]string{"gone": "withdrawn", "keyed": "protected", "film": "staged"}[id]; word != "" {
			requireRefusal(t, err, http.StatusConflict, "its wick_state is "+word)
			require.False(t, other.has(t, id))
		} else {
			require.NoError(t, err, id)
			require.Equal(t, header+"\n"+row, other.export(t))
		}
	}
	f := mixedLibrary(t)
	_, err := f.importCSV(t, strings.ReplaceAll(export, ",available,", ",withdrawn,"))
	requireRefusal(t, err, http.StatusConflict, "its wick_state is withdrawn")
	_, err = f.importCSV(t, strings.ReplaceAll(export, ",available,", ",draft,"))
	requireRefusal(t, err, http.StatusBadRequest, "which no export writes")
}

func TestAnExportThatLostItsDatesAirsNoFilmOutsideThem(t *testing.T) {
	for state, column := range map[string]string{api.Embargoed: "available_from", api.Expired: "available_until"} {
		f, header := newFollower(t), "id,duration,wick_state,"+column+"\n"
		for _, cut := range []string{"id,duration,wick_state\nfilm,8," + state + "\n", header + "film,8," + state + ",\n"} {
			_, err := f.importCSV(t, cut)
			requireRefusal(t, err, http.StatusConflict, "its wick_state is "+state)
			require.False(t, f.has(t, "film"))
		}
		f.mustImport(t, header+"film,8,"+state+",2999-01-01\n")
		require.Equal(t, 1, f.mustImport(t, header+"film,8,"+state+",\n").Unchanged, "the title keeps its date")
		f.mustImport(t, header+"film,8,"+state+",none\n")
		require.Equal(t, api.Available, f.mustTitle(t, "film").State, "an edit of the date needs no edit of the state")
	}
}

func TestAnOldExportWidensNoDateThatWasSetSince(t *testing.T) {
	const dates = "id,duration,available_from,available_until\nfilm,8,"
	for _, since := range []string{"2998-01-01,", ",2990-01-02"} {
		f := newFollower(t)
		f.mustImport(t, dates+"1999-01-01,2999-01-01\n")
		old := f.export(t)
		f.mustImport(t, dates+since+"\n")
		present := f.export(t)
		_, err := f.importCSV(t, old)
		requireRefusal(t, err, http.StatusConflict, "its dates have changed since this export")
		require.Equal(t, present, f.export(t))

		// A present export may be edited, and imported twice.
		cells := strings.Split(present, ",")
		header := strings.Count(strings.Split(present, "\n")[0], ",")
		cells[header+5], cells[header+6] = "none", "none"
		require.Equal(t, 1, f.mustImport(t, strings.Join(cells, ",")).Updated)
		require.Equal(t, 1, f.mustImport(t, strings.Join(cells, ",")).Unchanged)
		require.Zero(t, f.availability(t, "film"))
		require.Equal(t, 1, f.mustImport(t, old).Updated, "it may narrow them")
	}
}

func TestAnExportKeepsTheDatesThatOnlyItsWickDatesHas(t *testing.T) {
	for dates, column := range map[string]string{"2999-01-01T00:00:00Z/none": "available_from", "none/2999-01-01T00:00:00Z": "available_until"} {
		f, header := newFollower(t), "id,duration,wick_dates,"+column+"\n"
		for _, cut := range []string{"id,duration,wick_dates\nfilm,8," + dates + "\n", header + "film,8," + dates + ",\n"} {
			_, err := f.importCSV(t, cut)
			requireRefusal(t, err, http.StatusConflict, "its wick_dates has an "+column)
			require.False(t, f.has(t, "film"))
		}
		f.mustImport(t, header+"film,8,"+dates+",2999-01-01T00:00:00Z\n")
		require.Equal(t, 1, f.mustImport(t, header+"film,8,"+dates+",\n").Unchanged, "the title keeps its date")
		f.mustImport(t, header+"film,8,"+dates+",none\n")
		require.Zero(t, f.availability(t, "film"))
	}
	result := newFollower(t).mustImport(t, "id,duration,wick_dates\nfilm,8,1999-01-01T00:00:00Z/none\n")
	require.Equal(t, 1, result.Added, "an embargo that is over restricts nothing")
}

func TestARowWithOnlyADateChangesThat(t *testing.T) {
	f := mixedLibrary(t)
	takedowns := f.takedowns.Load()
	require.Equal(t, 3, f.mustImport(t, "id,available_until\nsecret,1999-01-01\nplain,\"Jan 2, 1999\"\ndated,none\n").Updated)
	require.Equal(t, api.Expired, f.mustTitle(t, "secret").State)
	require.Equal(t, api.Expired, f.mustTitle(t, "plain").State)
	require.Greater(t, f.takedowns.Load(), takedowns)

	_, err := f.importCSV(t, "id,available_until\nunknown,2031-01-01\n")
	requireRefusal(t, err, http.StatusConflict, "there is no such title")
	_, err = f.client.Import(t.Context(), api.Catalog{SkipBad: true, CSV: []byte("id,available_until\nplain,none\nid,available_from\nsecret,2031-01-01\n")}, nil)
	requireRefusal(t, err, http.StatusBadRequest, "another header")
}
