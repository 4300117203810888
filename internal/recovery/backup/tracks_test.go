package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// withTracks is a revision with a rung for each of the given inputs.
func withTracks(id media.TitleID, inputs ...string) media.Title {
	title := sourced(id, "/master")
	title.Plan.Named = true
	for i, rendition := range []media.Rendition{media.R360, media.R720}[:len(inputs)] {
		track := media.Track{Rendition: rendition, Price: rendition.Price(), Inputs: inputs[i]}
		track.ID = title.NewName(&track, "")
		title.Plan.Listed = append(title.Plan.Listed, track)
	}
	return title
}

func save(keys ...media.Key) (cmd ledger.Command) {
	for _, key := range keys {
		cmd.Adopt = append(cmd.Adopt, ledger.Adoption{Key: key, Record: ledger.Record{Digest: media.Sum(nil), Size: 1, Holders: []member.ID{1, 2}}})
	}
	return cmd
}

func TestAnOldRevisionsTombstoneSparesTheTracksThatItsSuccessorKept(t *testing.T) {
	first, second := withTracks("a", "kept", "dropped"), withTracks("a~2", "kept", "new")
	kept, dropped := first.Key(media.R360, 0), first.Key(media.R720, 0)
	lost := empty().must(t, add(first)).must(t, save(kept, dropped))
	old := lost.snapshot(t)
	lost.must(t, add(second)).must(t, remove("a"))

	for _, survivor := range [][]byte{nil, old} {
		for _, diskFirst := range []bool{false, true} {
			next := lost.recovered(t, survivor)
			if diskFirst {
				next.with(t, lost.note(t))
				require.False(t, next.Deleted(kept.Title), "the disks would erase it before the backup comes")
			}
			result := next.merge(t, lost.backUp(t), keyOf(1))
			require.Equal(t, 1, result.Segments+result.Present)
			require.Equal(t, survivor != nil, result.Present == 1)
			require.Equal(t, second, *next.current(t, "a"))
			require.False(t, next.Deleted(kept.Title))
			require.True(t, next.Deleted(dropped.Title))
		}
	}
}

func TestARevisionThatAnotherLogAddedKeepsTheTracksOfADeletedOne(t *testing.T) {
	first, second := withTracks("a", "kept", "dropped"), withTracks("a~2", "kept", "new")
	deleting := empty().must(t, add(first))
	old := deleting.snapshot(t)
	adding := deleting.rolledBack(t, old).must(t, add(second))
	deleting.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}})
	adding.merge(t, deleting.backUp(t), keyOf(1))

	third := deleting.recovered(t, old)
	third.merge(t, adding.backUp(t), keyOf(1))
	for _, c := range []cluster{adding, third} {
		require.True(t, c.Deleted("a"))
		require.True(t, c.current(t, "a").Withdrawn)
		require.False(t, c.Deleted(second.Key(media.R360, 0).Title))
	}
}

func TestATitleOfAnEarlierReleaseGetsItsNumberBackFromANewImport(t *testing.T) {
	lost := newCluster(t, time.Minute, "body")
	next := lost.recovered(t, nil).must(t, add(withTracks("a", "new")))
	want := next.with(t, lost.note(t)).must(t, edit(ledger.Edit{ID: "a", Media: "a"})).current(t, "a").Content()
	require.Equal(t, api.RestoreResult{Titles: 1, Segments: 1}, next.merge(t, lost.backUp(t), keyOf(1)))
	restored, _, err := next.Title("a")
	require.NoError(t, err)
	require.Equal(t, lost.current(t, "a").Plan, restored.Plan)
	require.Equal(t, want, next.current(t, "a").Content())
	require.Equal(t, 1, next.TitleCount())
}

func TestARestoreTakesTheLaterPlaceOfEveryFile(t *testing.T) {
	title := withTracks("a", "master", "other")
	other := sourced("", "/other").Plan
	title.Plan.Files, title.Plan.Listed[1].File = []media.File{{Build: other.Build, Source: *other.Source}}, 1
	lost := empty().must(t, add(title))
	survivor := lost.recovered(t, lost.snapshot(t))
	move := ledger.Relocation{ID: title.Plan.Listed[1].ID, To: *sourced("", "/moved").Plan.Source}
	lost.must(t, ledger.Command{Relocate: []ledger.Relocation{move}, Edits: []ledger.Edit{{ID: "a", Media: "a"}}})
	survivor.merge(t, lost.backUp(t), keyOf(1))
	require.Equal(t, "/moved", survivor.current(t, "a").Plan.Files[0].Source.Location)
}

func TestATombstoneNamesNoTrackOfALivingRevisionFromRelease4(t *testing.T) {
	old := sourced("a", "/a")
	borrower := media.Title{ID: "a~2", Plan: revise.Again(&old)}
	borrower.Plan.Named = true
	c := empty().must(t, add(old, borrower, third)).must(t, remove(borrower.ID))
	for title := range c.note(t).Walk {
		require.Empty(t, title.Tombstones[0].Tracks)
	}
}

func TestARestoreBringsBackEveryLocationAndABackupShowsNoPassword(t *testing.T) {
	title := withTracks("a", "master", "other")
	title.Plan.Source.Digest = []byte("digest")
	title.Plan.Files, title.Plan.Listed[1].File = []media.File{{Build: title.Plan.Build, Source: *title.Plan.Source}}, 1
	lost := empty().must(t, add(title))
	survivor := lost.recovered(t, lost.snapshot(t))
	moved := *title.Plan.Source
	for _, location := range []string{"https://me:hunter2@old/a.mp4", "https://mirror/a.mp4?sig=hunter2", "/new/a.mp4"} {
		moved = moved.With(&media.Source{Location: location}, true)
	}
	lost.must(t, ledger.Command{Relocate: []ledger.Relocation{{ID: "a", To: moved}}, Edits: []ledger.Edit{{ID: "a", Media: "a"}}})
	backup := lost.backUp(t)
	shown, _, err := read(t, backup).Title("a")
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(*shown.Plan.Source, shown.Plan.Files), "mirror")
	require.NotContains(t, fmt.Sprint(*shown.Plan.Source, shown.Plan.Files), "hunter2")

	for _, next := range []cluster{survivor, empty()} {
		next.merge(t, backup, keyOf(1))
		for _, file := range next.current(t, "a").Plan.Sources() {
			require.Equal(t, moved.Copies, file.Copies)
		}
	}
}
