package admin

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestABackupGivesAnUndeletedTitleNotTheNameOfTheDeletedOne(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, "id,duration,name,popularity\nfilm,10,Old Film,900\n")
	backup := lost.backUp(t)
	require.Equal(t, http.StatusOK, lost.sendAt(t, lost.place(t), "DELETE /titles/film", "").Code)

	disk, recovered := lost.takeNote(t), lost.successor(t, 1)
	recovered.returnsWith(t, disk)
	recovered.restores(t, backup)
	reply := recovered.sendAt(t, recovered.place(t), "POST /catalog?undelete=true", "id,duration\nfilm,20\n")
	require.Equal(t, http.StatusOK, reply.Code, reply.Body.String())
	want := recovered.mustTitle(t, "film")
	require.Empty(t, want.Name)

	fresh, again := recovered.backUp(t), recovered.successor(t, 1)
	for _, restored := range []api.Content{fresh, backup} {
		again.restores(t, restored)
		got := again.mustTitle(t, "film")
		require.Equal(t, []any{want.Duration, want.Name, want.Popularity}, []any{got.Duration, got.Name, got.Popularity})
	}
}

func TestALateRestoreGivesAnUndeletedTitleNotTheNameOfTheDeletedOne(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, "id,duration,name,popularity\nfilm,10,Old Film,900\n")
	backup := lost.backUp(t)
	require.Equal(t, http.StatusOK, lost.sendAt(t, lost.place(t), "DELETE /titles/film", "").Code)

	disk, recovered := lost.takeNote(t), lost.successor(t, 1)
	recovered.returnsWith(t, disk)
	reply := recovered.sendAt(t, recovered.place(t), "POST /catalog?undelete=true", "id,duration\nfilm,20\n")
	require.Equal(t, http.StatusOK, reply.Code, reply.Body.String())
	require.Empty(t, recovered.mustTitle(t, "film").Name)

	recovered.restores(t, backup)
	got := recovered.mustTitle(t, "film")
	require.Empty(t, got.Name)
	require.NotEqual(t, 900.0, got.Popularity)
}

func TestAnUndeletionDropsNoDateUnasked(t *testing.T) {
	const row = "a,/library/a.mp4"
	for _, c := range []struct{ column, date, state string }{
		{"available_from", "2999-01-01T00:00:00Z", api.Embargoed},
		{"available_until", "1999-01-01T00:00:00Z", api.Expired},
	} {
		header := "id,source," + c.column + "\n"
		lost := newShelf(t, map[string]string{"/library/a.mp4": "film"})
		lost.must(api.Catalog{}, header+row+","+c.date+"\n")
		restrictions["deleted"](lost, "a", "")
		recovered := newShelf(t, lost.files)
		recovered.returnsWith(t, lost.takeNote(t))
		for _, s := range []*shelf{lost, recovered} {
			for _, silent := range []string{"id,source\n" + row + "\n", header + row + ",\n", s.scan("/library/")} {
				_, err := s.try(api.Catalog{Undelete: true}, silent)
				requireRefusal(t, err, http.StatusConflict, "deleted with "+c.column+" "+c.date)
			}
			require.Empty(t, s.onAir())
		}
		lost.must(api.Catalog{Undelete: true}, header+row+","+c.date+"\n")
		require.Equal(t, c.state, lost.mustTitle(t, "a").State)
		recovered.must(api.Catalog{Undelete: true}, header+row+",none\n")
		require.Equal(t, api.Available, recovered.mustTitle(t, "a").State)
	}
}

func TestAnOldExportWidensNoDateOfTheTitleThatItUndeletes(t *testing.T) {
	const dates = "id,source,available_from,available_until\na,/library/a.mp4,"
	for _, since := range []string{"2998-01-01,", ",2001-01-01"} {
		s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
		s.must(api.Catalog{}, dates+"1999-01-01,2999-01-01\n")
		old := s.export(t)
		s.must(api.Catalog{}, dates+since+"\n")
		present := s.export(t)
		restrictions["deleted"](s, "a", "")

		_, err := s.try(api.Catalog{Undelete: true}, old)
		requireRefusal(t, err, http.StatusConflict, "its dates have changed since this export")
		require.Equal(t, 1, s.must(api.Catalog{Undelete: true}, present).Added)
		require.Empty(t, s.onAir())
	}
}

func TestNoImportAirsAFilmThatARestoredClusterHadDeleted(t *testing.T) {
	first := newShelf(t, map[string]string{"/library/a.mp4": "film"})
	first.must(api.Catalog{}, first.scan("/library/"))
	export := first.export(t)
	restrictions["deleted"](first, "a", "")
	backup := first.backUp(t)

	second := newShelf(t, first.files)
	second.restores(t, backup)
	second.copyAll("/library/", "/mirror/")
	for _, rows := range []string{sourceRow("a", "/mirror/a.mp4"), export, second.scan("/library/"), second.scan("/mirror/"), "id,duration\na,10\n"} {
		_, err := second.try(api.Catalog{}, rows)
		requireRefusal(t, err, http.StatusConflict, "it was deleted")
		require.Empty(t, second.onAir())
	}
	second.must(api.Catalog{Undelete: true}, second.scan("/mirror/"))
	second.restores(t, backup)
	require.Equal(t, map[string]string{"a": "film"}, second.onAir())
}

func TestAnUndeletionInARestoredClusterAsksWhatItWouldInTheFirst(t *testing.T) {
	const header = "id,source,available_until\n"
	first := newShelf(t, map[string]string{"/library/a.mp4": "film", "/library/a.de.srt": "text"})
	first.must(api.Catalog{}, header+"a,/library/a.mp4,1999-01-01\n")
	_, err := first.client.RemoveTrack(t.Context(), "a", "de")
	require.NoError(t, err)
	restrictions["deleted"](first, "a", "")

	second := newShelf(t, first.files)
	second.restores(t, first.backUp(t))
	for until, cause := range map[string]string{"": "deleted with available_until", "none": "You removed a track"} {
		_, err := second.try(api.Catalog{Undelete: true}, header+"a,/library/a.mp4,"+until+"\n")
		requireRefusal(t, err, http.StatusConflict, cause)
	}
}

func TestAnUndeletionAirsNoStagedMaster(t *testing.T) {
	for _, hadAired := range []bool{false, true} {
		lost := newShelf(t, map[string]string{"/library/a.mp4": "film", "/incoming/a.mp4": "draft"})
		if hadAired {
			lost.must(api.Catalog{}, sourceRow("a", "/library/a.mp4"))
		}
		row := sourceRow("a", "/incoming/a.mp4")
		lost.must(api.Catalog{Stage: true}, row)
		restrictions["deleted"](lost, "a", "")
		recovered, copied := newShelf(t, lost.files), newShelf(t, lost.files)
		recovered.returnsWith(t, lost.takeNote(t))
		copied.restores(t, lost.backUp(t))
		for _, s := range []*shelf{lost, recovered, copied} {
			_, err := s.try(api.Catalog{Undelete: true}, row)
			requireRefusal(t, err, http.StatusConflict, "add --stage")
			s.must(api.Catalog{Undelete: true, Stage: true}, row)
			require.Empty(t, s.onAir())
		}
		require.NoError(t, copied.client.Promote(t.Context(), []string{"a"}))
		require.Equal(t, map[string]string{"a": "draft"}, copied.onAir())
	}
}

func TestAnUndeletionDoesNotAskAboutAStagingThatIsOver(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
	s.must(api.Catalog{Stage: true}, sourceRow("a", "/library/a.mp4"))
	require.NoError(t, s.client.Promote(t.Context(), []string{"a"}))
	restrictions["deleted"](s, "a", "")
	s.must(api.Catalog{Undelete: true}, sourceRow("a", "/library/a.mp4"))
	require.Equal(t, map[string]string{"a": "film"}, s.onAir())
}

func TestAnUndeletionDoesNotAskAboutAnEmbargoThatIsOver(t *testing.T) {
	s := newShelf(t, map[string]string{"/library/a.mp4": "film"})
	s.must(api.Catalog{}, "id,source,available_from\na,/library/a.mp4,1999-01-01\n")
	restrictions["deleted"](s, "a", "")
	require.Equal(t, 1, s.must(api.Catalog{Undelete: true}, sourceRow("a", "/library/a.mp4")).Added)
}

func TestAnUndeletionAirsNoTitleThatWasStagedAndDeletedBeforeTheUpgrade(t *testing.T) {
	film := media.Title{ID: "film", Plan: media.StandInPlan(10*time.Second, media.StandIn{Burn: 1, BytesScale: 1})}
	first := ledger.Command{Titles: []media.Title{film}, Edits: []ledger.Edit{{ID: "film", Media: "film", Held: new(media.OffAir)}}}.Encode()
	first[len("wl")] = byte(member.Previous)
	f := newFollowerFrom(t, first)
	deletion := ledger.Command{Delete: []ledger.Deletion{{ID: "film", Whole: true}}}.Encode()
	deletion[len("wl")] = byte(member.Previous)
	for _, entry := range [][]byte{deletion, ledger.Command{}.Encode()} { // the second ends the upgrade
		require.Equal(t, member.Previous, f.leader.Version())
		_, err := leaderOf{f}.Propose(t.Context(), entry)
		require.NoError(t, err)
	}

	_, err := f.client.Import(t.Context(), api.Catalog{CSV: []byte("id,duration\nfilm,10\n"), Undelete: true}, nil)
	requireRefusal(t, err, http.StatusConflict, "add --stage")
}
