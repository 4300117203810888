package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestALaterImportThatChangesNothingIsADecisionToo(t *testing.T) {
	atEachMoment(t, func(t *testing.T, f *follower, meanwhile func(func())) {
		meanwhile(func() {
			f.change(func() { f.fingerprint = "first" })
			assert.Equal(t, 1, f.mustImport(t, "id,source\nfilm,film.mp4\n").Unchanged)
			f.change(func() { f.fingerprint = "corrected" })
		})
		_, err := f.client.PutTitle(t.Context(), "film", corrected)
		requireRefusal(t, err, http.StatusPreconditionFailed, "after this import began")
	})
	atEachMoment(t, func(t *testing.T, f *follower, meanwhile func(func())) {
		const expired = "id,source,available_until\nexpired,old.mp4,2020-01-01\n"
		f.mustImport(t, expired)
		meanwhile(func() { assert.Equal(t, 1, f.mustImport(t, expired).Unchanged) })
		_, err := f.importCSV(t, "id,source,available_until\nexpired,old.mp4,none\nnew,new.mp4,\n")
		requireRefusal(t, err, http.StatusPreconditionFailed, "about expired stands")
		require.Equal(t, api.Expired, f.mustTitle(t, "expired").State)
	})
}

func TestATitleThatIsMadeDuringAnImportKeepsItsValues(t *testing.T) {
	atEachMoment(t, func(t *testing.T, f *follower, meanwhile func(func())) {
		meanwhile(func() {
			_, err := f.client.PutTitle(t.Context(), "new", api.TitleChange{Source: new("/library/new.mp4"), Name: new("Later")})
			assert.NoError(t, err)
		})
		result, err := f.importCSV(t, "id,source,name,popularity\nnew,new.mp4,Earlier,7\n")
		requireRefusal(t, err, http.StatusPreconditionFailed, "about new stands")
		title := f.mustTitle(t, "new")
		require.Equal(t, []any{0, "Later", 7.0}, []any{result.Added, title.Name, title.Popularity})
	})
}

func TestAReplacementKeepsWhatAnEarlierImportSetsJustBeforeIt(t *testing.T) {
	atEachMoment(t, func(t *testing.T, f *follower, meanwhile func(func())) {
		earlier := f.leader.Applied()
		meanwhile(func() {
			_, err := f.Commit(t.Context(), ledger.Command{Since: earlier, Edits: []ledger.Edit{{ID: "film", Name: new("Renamed"), Popularity: new(7.0)}}})
			assert.NoError(t, err)
		})
		title, err := f.client.PutTitle(t.Context(), "film", api.TitleChange{Source: new("/library/film.mp4"), Replace: true})
		require.NoError(t, err)
		require.Equal(t, []any{2, "Renamed", 7.0}, []any{title.Revision, title.Name, title.Popularity})
	})
}

func TestAStartLiftsNoDate(t *testing.T) {
	const header = "id,duration,available_from,available_until\n"
	f := newFollower(t)
	f.mustImport(t, header+"ended,8,,2021-01-01\ncleared,8,,2021-01-01\npostponed,8,2080-01-01,\nopen,8,,\n")
	lost := newFollower(t)
	lost.mustImport(t, header+"ahead,8,,2021-01-01\n")
	f.returnsWith(t, lost.takeNote(t))
	result, err := f.client.Import(t.Context(), api.Catalog{
		CSV:      []byte(header + "ended,8,,2090-01-01\ncleared,8,,none\npostponed,8,2020-01-01,\nopen,8,,2021-01-01\nahead,8,,2090-01-01\n"),
		Defaults: true,
	}, nil)
	require.NoError(t, err)
	require.Equal(t, []string{"cleared", "ended", "postponed"}, result.DifferingIDs)
	for _, id := range []string{"ended", "cleared", "open", "ahead"} {
		require.Equal(t, api.Expired, f.mustTitle(t, id).State, id)
	}
	require.Equal(t, api.Embargoed, f.mustTitle(t, "postponed").State)
}

func TestAStartSetsOnlyTheDatesThatABackupLacked(t *testing.T) {
	const header = "id,name,duration,available_until\n"
	lost, f := newFollower(t), newFollower(t)
	lost.mustImport(t, header+"lifted,Old,8,2021-01-01\nextended,Old,8,2021-01-01\nlacked,Old,8,\n")
	lost.mustImport(t, header+"lifted,New,8,none\nextended,New,8,2090-01-01\n")
	_, err := f.client.Restore(t.Context(), lost.backUp(t))
	require.NoError(t, err)
	_, err = f.client.Import(t.Context(), api.Catalog{
		CSV:      []byte(header + "lifted,Old,8,2021-01-01\nextended,Old,8,2021-01-01\nlacked,Old,8,2021-01-01\n"),
		Defaults: true,
	}, nil)
	require.NoError(t, err)
	for _, id := range []string{"lifted", "extended"} {
		require.Equal(t, api.Available, f.mustTitle(t, id).State, id)
		require.Equal(t, "New", f.mustTitle(t, id).Name)
	}
	require.Equal(t, api.Expired, f.mustTitle(t, "lacked").State)
}
