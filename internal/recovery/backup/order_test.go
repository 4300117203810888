package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

func edit(e ledger.Edit) ledger.Command { return ledger.Command{Edits: []ledger.Edit{e}} }

func withdraw(id media.TitleID, withdrawn bool) ledger.Command {
	return edit(ledger.Edit{ID: id, Withdrawn: &withdrawn})
}

func add(titles ...media.Title) ledger.Command { return ledger.Command{Titles: titles} }

func remove(id media.TitleID) ledger.Command {
	return ledger.Command{Delete: []ledger.Deletion{{ID: id}}}
}

// withSource runs a test on a cluster whose title "a" has a source.
func withSource(t *testing.T, test func(t *testing.T, c cluster)) {
	test(t, empty().must(t, add(sourced("a", "/a"))))
}

// rolledBack is the cluster once its nodes have returned on old folders, and the log has grown for a while.
func (c cluster) rolledBack(t *testing.T, snapshot []byte) cluster {
	back := c.recovered(t, snapshot)
	back.origin = c.origin
	for back.Applied() <= c.Applied() {
		back.must(t, ledger.Command{Settings: []ledger.Setting{ledger.Switch(ledger.PrewarmPaused, true)}})
	}
	return back
}

func TestATitleIsRestoredWhereverABatchEnds(t *testing.T) {
	for _, before := range []int{partTitles - 2, partTitles - 1, partTitles} {
		lost := empty()
		var titles []media.Title
		for i := range before {
			titles = append(titles, sourced(media.TitleID(fmt.Sprint("a", i)), "/a"))
		}
		lost.must(t, add(append(titles, sourced("t", "/1"), sourced("t0", "/1"), sourced("t~2", "/2"), sourced("t~3", "/3"))...))
		lost.must(t, remove("t~2")).must(t, withdraw("t", true))
		next := lost.recovered(t, nil).must(t, remove("t~2")) // as the disks remember
		require.Equal(t, before+2, next.merge(t, lost.backUp(t), keyOf(1)).Titles)
		require.Len(t, next.revisions(t, "t"), 2)
		require.Equal(t, lost.current(t, "t"), next.current(t, "t"))
	}
}

func TestADeletionReachesOnlyTheRevisionsThatItNamed(t *testing.T) {
	withSource(t, func(t *testing.T, lost cluster) {
		old := lost.snapshot(t)
		lost.must(t, add(sourced("a~2", "/b"), sourced("a~3", "/c"))).must(t, remove("a~2"))
		marks, err := lost.AllDeleted()
		require.NoError(t, err)
		for _, disksFirst := range []bool{false, true} {
			survivor := lost.recovered(t, old)
			if disksFirst {
				survivor.with(t, lost.note(t))
			}
			survivor.merge(t, lost.backUp(t), keyOf(1))
			deleted, err := survivor.AllDeleted()
			require.NoError(t, err)
			require.Equal(t, marks, deleted)
			require.EqualValues(t, "a~3", survivor.current(t, "a").ID)
			require.Equal(t, 1, survivor.TitleCount())
		}
	})
}

func TestALongerLogIsNoLaterWord(t *testing.T) {
	withSource(t, func(t *testing.T, c cluster) {
		old := c.snapshot(t)
		backup := c.must(t, withdraw("a", true)).backUp(t)
		back := c.rolledBack(t, old)
		for _, next := range []cluster{back.recovered(t, back.snapshot(t)), back} {
			require.Equal(t, []string{"a"}, next.merge(t, backup, keyOf(1)).Restricted)
			require.True(t, next.current(t, "a").Withdrawn)
			next.must(t, withdraw("a", false)).merge(t, backup, keyOf(1))
			require.False(t, next.current(t, "a").Withdrawn, "it has been through the backup now")
		}
	})
}

func TestEachValueTakesTheLaterDecision(t *testing.T) {
	lost := empty().must(t, add(sourced("a", "/a"), sourced("b", "/b"), sourced("c", "/c")))
	lost.must(t, withdraw("a", true)).must(t, withdraw("b", true)).must(t, withdraw("c", true))
	old := lost.snapshot(t)
	lost.must(t, withdraw("a", false)).must(t, withdraw("c", false)).must(t, edit(ledger.Edit{ID: "b", Name: new("Harbour")}))
	back := lost.rolledBack(t, old).must(t, withdraw("b", false)).must(t, withdraw("c", true))
	back.merge(t, lost.backUp(t), keyOf(1))
	require.False(t, back.current(t, "a").Withdrawn, "only the backup has released it")
	require.False(t, back.current(t, "b").Withdrawn, "only the cluster has")
	require.True(t, back.current(t, "c").Withdrawn, "both have decided since they parted")
	require.Equal(t, "Harbour", back.current(t, "b").Name)
}

func TestARestoreTakesASourcesLaterPlace(t *testing.T) {
	withSource(t, func(t *testing.T, lost cluster) {
		older := lost.backUp(t)
		survivor := lost.recovered(t, lost.snapshot(t))
		lost.must(t, ledger.Command{Since: lost.Applied(), Relocate: []ledger.Relocation{{ID: "a", To: *sourced("", "/moved").Plan.Source}}})
		for _, backup := range [][]byte{lost.backUp(t), older} {
			survivor.merge(t, backup, keyOf(1))
			require.Equal(t, "/moved", survivor.current(t, "a").Plan.Source.Location)
		}
	})
}

func TestARestoreUndoesNothingThatIsDecidedWhileItRuns(t *testing.T) {
	withSource(t, func(t *testing.T, lost cluster) {
		survivor := lost.recovered(t, lost.snapshot(t))
		lost.must(t, edit(ledger.Edit{ID: "a", From: new(media.Date(3)), Until: new(media.Date(9))})).must(t, add(sourced("a~2", "/b")))
		r, err := read(t, lost.backUp(t)).Into(survivor.target(keyOf(1)))
		require.NoError(t, err)
		plan, err := Compare(survivor.Ledger, r.Source)
		require.NoError(t, err)
		var cmd ledger.Command
		plan.Stage(&cmd, nil)
		survivor.must(t, edit(ledger.Edit{ID: "a", Withdrawn: new(true), Until: new(media.Date(5))})).must(t, cmd)
		require.EqualValues(t, "a~2", survivor.current(t, "a").ID)
		require.Equal(t, media.Availability{Withdrawn: true, From: 3, Until: 5}, survivor.current(t, "a").Availability)
	})
}

func TestDatesOfTwoLogsThatCrossLeaveNoTimeToPlay(t *testing.T) {
	withSource(t, func(t *testing.T, lost cluster) {
		survivor := lost.recovered(t, lost.snapshot(t)).must(t, edit(ledger.Edit{ID: "a", From: new(media.Date(9))}))
		survivor.merge(t, lost.must(t, edit(ledger.Edit{ID: "a", Until: new(media.Date(5))})).backUp(t), keyOf(1))
		require.Equal(t, media.Availability{From: 9, Until: 5}, survivor.current(t, "a").Availability)
		require.False(t, survivor.must(t, withdraw("a", true)).must(t, dated(1, 5)).current(t, "a").Crosses(media.Availability{}))
	})
}

func TestAnotherClustersBackupEndsNoRecoveryAndErasesNoCopies(t *testing.T) {
	foreign := newCluster(t, time.Minute).must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}}).backUp(t)
	c := empty().recovered(t, nil)
	_, err := read(t, foreign).Into(c.target(keyOf(1)))
	require.ErrorIs(t, err, ErrNotAwaited)
	c.must(t, ledger.Command{Settings: []ledger.Setting{ledger.Reopen(c.origin.History)}}).merge(t, foreign, keyOf(1))
	require.False(t, c.Deleted("a"))
}

func TestABackupReplacesOnlyAnOlderOneOfItsCluster(t *testing.T) {
	withSource(t, func(t *testing.T, c cluster) {
		lacks := func(later cluster, file []byte) (Lack, error) {
			return read(t, later.backUp(t)).Lacks(read(t, file))
		}
		old := c.must(t, ledger.Command{Settings: []ledger.Setting{ledger.Switch("token/cms", true)}}).snapshot(t)
		file := c.must(t, withdraw("a", true)).must(t, ledger.Command{Settings: []ledger.Setting{{Name: "token/cms"}}}).backUp(t)
		lack, err := lacks(c.rolledBack(t, old), file)
		require.NoError(t, err)
		require.Equal(t, Lack{Decisions: 2}, lack)

		for _, earlier := range [][]byte{file, old} { // of which the second names no cluster
			lack, err = lacks(c.must(t, withdraw("a", false)), earlier)
			require.NoError(t, err)
			require.Zero(t, lack)
			_, err = lacks(empty().must(t, add(sourced("a", "/a"))), earlier)
			require.ErrorIs(t, err, ErrStranger)
		}
	})
}

func TestADeletionSparesOtherMediaThatWasGivenItsID(t *testing.T) {
	lost := newCluster(t, time.Minute).must(t, ledger.Command{Titles: []media.Title{sourced("a~2", "/b")}, Delete: []ledger.Deletion{{ID: "a", Whole: true}}})
	same, other := newCluster(t, time.Minute, "body"), newCluster(t, time.Hour, "body")
	same.origin.Cluster, other.origin.Cluster = lost.origin.Cluster, lost.origin.Cluster
	for range 2 {
		same.merge(t, lost.backUp(t), keyOf(1))
		require.True(t, same.Deleted("a"))
		other.merge(t, lost.backUp(t), keyOf(1))
		require.True(t, other.current(t, "a").Withdrawn)
		require.EqualValues(t, 1, other.Records())
	}
}

func TestSegmentsUnderAReusedIDOutlastALateRestore(t *testing.T) {
	lost, next := newCluster(t, time.Minute, "old"), newCluster(t, time.Hour, "new")
	next.origin.Cluster = lost.origin.Cluster
	next.merge(t, lost.backUp(t), keyOf(1))
	_, saved, err := next.Record(media.Key{Title: "a"})
	require.NoError(t, err)
	require.True(t, saved)
}

func TestWhatADiskRemembersHoldsForTitlesThatAreImportedLater(t *testing.T) {
	lost := empty().must(t, add(sourced("a", "/a"), sourced("gone", "/g")))
	older := lost.backUp(t)
	lost.must(t, add(sourced("b", "/b"), sourced("c", "/c")))
	for _, id := range []media.TitleID{"a", "b", "c", "gone"} {
		lost.must(t, withdraw(id, true))
	}
	note := lost.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "gone", Whole: true}}}).note(t)

	next := lost.recovered(t, nil).with(t, note)
	next.merge(t, older, keyOf(1))
	next.must(t, add(sourced("b", "/b"), sourced("c~2", "/c")))
	for _, id := range []media.TitleID{"a", "b", "c"} {
		require.True(t, next.current(t, id).Withdrawn, id)
	}
	require.Equal(t, 3, next.TitleCount())
}

func TestALateBackupPlaysNoDeletedTitleUnderALaterRevision(t *testing.T) {
	whole := ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}}
	withSource(t, func(t *testing.T, lost cluster) {
		survivor := lost.recovered(t, lost.snapshot(t))
		survivor.must(t, ledger.Command{Settings: []ledger.Setting{ledger.Reopen(survivor.origin.History)}}).must(t, whole)
		backup := lost.must(t, add(sourced("a~2", "/b"))).must(t, remove("a")).backUp(t)
		stranger := empty().must(t, add(sourced("a", "/a"))).must(t, whole)
		require.Equal(t, []string{"a"}, survivor.merge(t, backup, keyOf(1)).StillDeleted)
		require.Equal(t, []string{"a"}, stranger.merge(t, backup, keyOf(1)).Restricted)
		require.Nil(t, survivor.current(t, "a"))
		require.True(t, stranger.current(t, "a").Withdrawn)
	})
	withSource(t, func(t *testing.T, lost cluster) {
		survivor := lost.recovered(t, lost.must(t, whole).snapshot(t))
		survivor.merge(t, lost.must(t, add(sourced("a~2", "/b"))).backUp(t), keyOf(1))
		require.Equal(t, lost.current(t, "a"), survivor.current(t, "a"), "an undeletion is the later word")
	})
}

func TestAnotherClustersBackupReplacesNoFilm(t *testing.T) {
	foreign := empty().must(t, add(sourced("a", "/a"), sourced("a~2", "/b"))).must(t, remove("a")).backUp(t)
	own := sourced("a", "/own")
	own.Plan.Source.Fingerprint = "own"
	c := empty().must(t, add(own))
	restore, err := read(t, foreign).Into(c.target(keyOf(1)))
	require.NoError(t, err)
	plan := c.takeIn(t, restore.Source)
	require.EqualValues(t, "a", plan.Unrelated, "so the API refuses it")
	require.Equal(t, own, *c.current(t, "a"))
}

func TestARestrictionWaitsForATitleWhoseOldRevisionsWereDeleted(t *testing.T) {
	lost := empty().must(t, add(sourced("a", "/a"), sourced("b", "/b"))).must(t, withdraw("a", true)).must(t, withdraw("b", true))
	older := lost.backUp(t)
	lost.must(t, add(sourced("a~2", "/c"), sourced("b~2", "/d"))).must(t, add(sourced("b~3", "/e")))
	marks := ledger.Command{Delete: []ledger.Deletion{{ID: "a"}, {ID: "b"}}}
	next := lost.recovered(t, nil).with(t, lost.must(t, marks).note(t))
	next.merge(t, older, keyOf(1))
	next.must(t, add(sourced("a~2", "/c"), sourced("b~3", "/e")))
	require.True(t, next.current(t, "a").Withdrawn)
	require.True(t, next.current(t, "b").Withdrawn)
}

func TestABackupsRestrictionWaitsForTheRevisionThatFollowedIt(t *testing.T) {
	lost := empty().must(t, add(sourced("a", "/a"))).must(t, withdraw("a", true))
	next := lost.recovered(t, nil).must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a"}}})
	next.merge(t, lost.backUp(t), keyOf(1))
	require.True(t, next.must(t, add(sourced("a~2", "/b"))).current(t, "a").Withdrawn)
}

func TestARestrictionThatWaitsForItsTitleComesOutOfABackup(t *testing.T) {
	lost := empty().must(t, add(sourced("a", "/a"))).must(t, withdraw("a", true))
	first := lost.recovered(t, nil).with(t, lost.note(t))
	second := first.recovered(t, nil)
	second.merge(t, first.backUp(t), keyOf(1))
	require.True(t, second.must(t, add(sourced("a", "/a"))).current(t, "a").Withdrawn)
}

func TestAWithdrawalAfterAnUndeletionOutlivesASurvivorsDeletion(t *testing.T) {
	lost := empty().must(t, add(sourced("a", "/a"))).must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}})
	survivor := lost.recovered(t, lost.snapshot(t))
	survivor.with(t, lost.must(t, add(sourced("a~2", "/a"))).must(t, withdraw("a", true)).note(t))
	title := survivor.must(t, add(sourced("a~2", "/a"))).current(t, "a")
	require.True(t, title.Withdrawn)
}

func TestAWithdrawnRevisionWhoseSuccessorWasDeletedIsRestored(t *testing.T) {
	lost := empty().must(t, add(sourced("a", "/a"))).must(t, withdraw("a", true))
	next := lost.recovered(t, nil).must(t, remove("a~2"))
	restored := next.merge(t, lost.backUp(t), keyOf(1))
	require.Equal(t, 1, restored.Titles)
	title, _, err := next.Title("a")
	require.NoError(t, err)
	require.True(t, title.Withdrawn)
	lack, err := read(t, next.backUp(t)).Lacks(read(t, lost.backUp(t)))
	require.NoError(t, err)
	require.Zero(t, lack.Titles)
	require.True(t, next.must(t, add(sourced("a~3", "/c"))).current(t, "a").Withdrawn)
}

func dated(from, until media.Date) ledger.Command {
	return edit(ledger.Edit{ID: "a", From: &from, Until: &until})
}

// recoversBy ends a recovery with a backup and the last note, and gives the dates of the title "a".
func (c cluster) recoversBy(t *testing.T, backup []byte, note merge.Source) media.Availability {
	c.with(t, note).merge(t, backup, keyOf(1))
	return c.current(t, "a").Availability
}

func TestADateThatWasMovedAfterTheBackupStaysWhereItWasPut(t *testing.T) {
	for _, want := range []media.Availability{{From: 2, Until: 9}, {}, {From: 10, Until: 20}, {From: 1, Until: 2}} {
		lost := empty().must(t, add(sourced("a", "/a"))).must(t, dated(4, 5))
		older := lost.snapshot(t)
		backup := lost.must(t, dated(3, 6)).backUp(t)
		same := lost.snapshot(t)
		newer := lost.must(t, dated(5, 7)).snapshot(t)
		note := lost.must(t, dated(want.From, want.Until)).note(t)
		for _, survivor := range [][]byte{nil, older, same, newer} {
			require.Equal(t, want, lost.recovered(t, survivor).recoversBy(t, backup, note))
		}
	}
}

func TestANoteLiftsNoDateThatItDidNotKnowOf(t *testing.T) {
	strict := media.Availability{From: 4, Until: 5}
	c := empty().must(t, add(sourced("a", "/a"))).must(t, dated(3, 6))
	old, backup := c.snapshot(t), c.backUp(t)
	note := c.must(t, dated(0, 0)).note(t)
	require.Equal(t, strict, c.recovered(t, old).must(t, dated(4, 5)).recoversBy(t, backup, note), "the draft's")
	back := c.rolledBack(t, old).must(t, dated(4, 5))
	require.Equal(t, strict, back.recovered(t, nil).recoversBy(t, back.backUp(t), note), "another log's")
}

func TestARestoreDeletesNoRevisionThatMayHaveFollowedADeletion(t *testing.T) {
	later := empty().must(t, add(sourced("a", "/a"), sourced("a~2", "/b"))).must(t, remove("a"))
	back := empty()
	back.origin = later.origin
	back.must(t, add(sourced("a", "/a"))).must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}})
	result := back.merge(t, later.backUp(t), keyOf(1))
	require.False(t, back.Deleted("a~2"))
	require.True(t, back.current(t, "a").Withdrawn)
	require.Equal(t, []string{"a"}, result.Restricted)
}

func TestADeletionAfterARecoveryFromNothingOutlastsALateRestore(t *testing.T) {
	for _, oldDeleted := range []bool{false, true} {
		lost := empty().must(t, add(sourced("a", "/a"), sourced("a~2", "/b")))
		if oldDeleted {
			lost.must(t, remove("a"))
		}
		fromDisks := lost.recovered(t, nil).with(t, lost.note(t))
		importedAgain := lost.recovered(t, nil).must(t, add(sourced("a", "/a")))
		for _, next := range []cluster{fromDisks, importedAgain} {
			next.must(t, ledger.Command{Settings: []ledger.Setting{ledger.Reopen(next.origin.History)}})
			next.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}}).merge(t, lost.backUp(t), keyOf(1))
			require.True(t, next.Deleted("a"))
			if next == fromDisks {
				require.Nil(t, next.current(t, "a"), "the disks show that the deletion came after the backup")
				continue
			}
			require.True(t, next.current(t, "a").Withdrawn, "no tombstone names its second revision")
		}
	}
}

func TestARestoreOntoSnapshotsFromBeforeASecondRecoveryKeepsAnUndeletedTitle(t *testing.T) {
	first := empty().recovered(t, nil)
	first.must(t, ledger.Command{Settings: []ledger.Setting{ledger.Reopen(first.origin.History)}})
	first.must(t, add(sourced("a", "/a"))).must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}})
	// The snapshots are of first. The title is then undeleted, and every ledger is lost again.
	second := first.recovered(t, nil).must(t, add(sourced("a", "/a"), sourced("a~2", "/b"))).must(t, remove("a"))
	require.False(t, second.Deleted("a~2") || first.Deleted("a~2"))
	first.merge(t, second.backUp(t), keyOf(1))
	require.False(t, first.Deleted("a~2"))
	require.EqualValues(t, "a~2", first.current(t, "a").ID)
}

func TestADeletedTitleDoesNotReturnWithARevisionThatTheDeletionNeverSaw(t *testing.T) {
	lost := empty().must(t, replaceWith(first))
	back := lost.rolledBack(t, lost.snapshot(t))
	backup := lost.must(t, replaceWith(second)).must(t, remove(first.ID)).must(t, withdraw("a", false)).backUp(t)
	back.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}})
	for range 2 {
		require.Empty(t, back.with(t, lost.note(t)).merge(t, backup, keyOf(1)).LeftOut)
		require.Empty(t, back.revisions(t, "a"))
	}

	back.must(t, replaceWith(third)).merge(t, backup, keyOf(1))
	back.requireOnAir(t, third)
	require.NotNil(t, back.revision(t, second.Content()), "no merge creates a deletion")
}

func TestAClusterThatBeganAsACopyOfTheFoldersDecidesNothing(t *testing.T) {
	production := empty().must(t, replaceWith(first)).must(t, withdraw("a", true))
	production.must(t, replaceWith(film("b", 1))).must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "b", Whole: true}}})
	copied := production.recovered(t, production.snapshot(t))
	copied.origin.Cluster = "another"
	copied.must(t, withdraw("a", false)).must(t, replaceWith(film("b~2", 2)))
	production.merge(t, copied.backUp(t), keyOf(1))
	require.True(t, production.current(t, "a").Withdrawn)
	require.True(t, production.current(t, "b").Withdrawn)
}

func TestATitleIsNamedIfABackupsDiscardDeletesWhatWasPromoted(t *testing.T) {
	lost := empty().must(t, replaceWith(first)).must(t, stage(second, first))
	back := lost.rolledBack(t, lost.snapshot(t)).must(t, promote(second.ID))
	back.merge(t, lost.must(t, discardFor(third, second.ID)).backUp(t), keyOf(1))
	require.True(t, back.isDisputed(t, "a"))
}
