package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// These tests begin with what version 6 left: its ledgers, its backups, and disks that have no media.

func ofVersion6() cluster {
	c := empty()
	c.version = member.Version6
	return c
}

func (c cluster) upgraded(t *testing.T) cluster {
	c.version = member.Newest
	return c.must(t, ledger.Command{Erase: c.Erasing()})
}

// withOld merges a disk as a program of version 6 did.
func (c cluster) withOld(t *testing.T, disk merge.Source) cluster {
	state := disk.State
	for title := range disk.Walk {
		state.Titles = append(state.Titles, title)
	}
	return c.must(t, ledger.Command{Merge: &state})
}

func film(id media.TitleID, minutes time.Duration) media.Title {
	plan := media.StandInPlan(minutes*time.Minute, media.StandIn{Burn: 1, BytesScale: 1})
	plan.Named = true
	return media.Title{ID: id, Plan: plan}
}

func replaceWith(next media.Title) ledger.Command {
	return ledger.Command{Titles: []media.Title{next}, Edits: []ledger.Edit{{ID: next.ID.Base(), Media: next.ID}}}
}

func stage(next, live media.Title) ledger.Command {
	cmd := replaceWith(next)
	cmd.Edits[0].Held = new(live.Content())
	return cmd
}

func promote(id media.TitleID) ledger.Command {
	return edit(ledger.Edit{ID: id.Base(), Media: id, Held: new(media.TitleID)})
}

func discardFor(next media.Title, staged media.TitleID) ledger.Command {
	cmd := promote(next.ID)
	cmd.Titles, cmd.Delete = []media.Title{next}, remove(staged).Delete
	return cmd
}

func (c cluster) requireOnAir(t *testing.T, want media.Title) {
	t.Helper()
	live := c.onAir(t, want.ID)
	require.NotNil(t, live)
	require.Equal(t, want.Content(), live.Content())
	require.False(t, live.Withdrawn)
}

var first, second, third = film("a", 1), film("a~2", 2), film("a~3", 3)

func TestATitleThatADiscardDeletedComesBackFromAnyBackup(t *testing.T) {
	lost := ofVersion6().must(t, replaceWith(first))
	plain := lost.backUp(t)
	staged, night := lost.must(t, stage(second, first)).backUp(t), lost.snapshot(t)
	disk := lost.must(t, discardFor(third, second.ID)).note(t)
	for _, backup := range [][]byte{plain, staged} {
		back := lost.recovered(t, night).withOld(t, disk)
		require.Nil(t, back.current(t, "a"), "version 6 replays as it ran")
		back = back.upgraded(t)
		back.merge(t, backup, keyOf(1))
		back.requireOnAir(t, first)
		require.Equal(t, 1, back.TitleCount())
		require.True(t, back.Deleted(second.ID))
	}
	lost.recovered(t, night).upgraded(t).with(t, disk).requireOnAir(t, first)
}

func TestARevisionOutlivesTheTombstoneOfAnEarlierOneWithItsContent(t *testing.T) {
	again := film("a~3", 1)
	c := ofVersion6().must(t, replaceWith(first)).must(t, replaceWith(second)).must(t, remove("a"))
	backup := c.must(t, ledger.Command{Erase: c.Erasing()}).must(t, replaceWith(again)).backUp(t)
	harmed := c.recovered(t, c.snapshot(t)).withOld(t, c.note(t))
	require.Nil(t, harmed.current(t, "a"), "version 6 replays as it ran")
	for _, next := range []cluster{c.upgraded(t), harmed.upgraded(t)} {
		next.merge(t, backup, keyOf(1))
		next.requireOnAir(t, again)
		next.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}}).merge(t, backup, keyOf(1))
		require.Nil(t, next.current(t, "a"), "its own deletion holds")
	}
}

func TestAnOldDiskStillKnowsOfAPromotion(t *testing.T) {
	lost := ofVersion6().must(t, replaceWith(first)).must(t, stage(second, first))
	backup := lost.backUp(t)
	disk := lost.must(t, promote(second.ID)).note(t)

	diskFirst, diskLast := lost.recovered(t, nil).upgraded(t).with(t, disk), lost.recovered(t, nil).upgraded(t)
	diskFirst.merge(t, backup, keyOf(1))
	diskFirst.requireOnAir(t, second)
	diskLast.merge(t, backup, keyOf(1))
	diskLast.requireOnAir(t, first)
	require.True(t, diskLast.revision(t, second.ID).Staged)
	diskLast.with(t, disk).requireOnAir(t, second)
}

func TestATitlePlaysAsItsBackupHasItIfTheLiveRevisionIsLost(t *testing.T) {
	lost := ofVersion6().must(t, replaceWith(first))
	backup := lost.backUp(t)
	disk := lost.must(t, replaceWith(second)).must(t, stage(third, second)).note(t)
	next := lost.recovered(t, nil).upgraded(t).with(t, disk)
	next.merge(t, backup, keyOf(1))
	next.requireOnAir(t, first)
	require.True(t, next.isDisputed(t, "a"))
}

func TestAReplacedMasterNeverStandsInForALostOne(t *testing.T) {
	lost := ofVersion6().must(t, replaceWith(first)).must(t, replaceWith(second))
	backup := lost.backUp(t)
	disk := lost.must(t, replaceWith(third)).must(t, remove(second.ID)).note(t)
	next := lost.recovered(t, nil).upgraded(t).with(t, disk)
	next.merge(t, backup, keyOf(1))
	require.Nil(t, next.onAir(t, "a"))
	require.False(t, next.revision(t, first.Names()[0]).Staged, "its saved segments play on, as any old revision's do")
	require.True(t, next.isDisputed(t, "a"))

	next.merge(t, lost.backUp(t), keyOf(1))
	next.requireOnAir(t, third)
	require.False(t, next.isDisputed(t, "a"))
}

func TestATitleWhoseLastRevisionIsLostIsNotDeleted(t *testing.T) {
	lost := ofVersion6().must(t, replaceWith(first))
	backup := lost.backUp(t)
	lost.must(t, replaceWith(second)).must(t, remove("a"))
	for _, deleted := range []bool{false, true} {
		if deleted {
			lost.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}})
		}
		next := lost.recovered(t, nil).upgraded(t).with(t, lost.note(t))
		next.merge(t, backup, keyOf(1))
		state, err := next.TitleState("a")
		require.NoError(t, err)
		require.Equal(t, !deleted, state.Missing)
		require.Equal(t, !deleted, next.isDisputed(t, "a"))
	}
}

func TestAPromotionOutlastsARollbackToVersion6(t *testing.T) {
	c := ofVersion6().must(t, replaceWith(first)).must(t, stage(second, first))
	back := c.recovered(t, c.snapshot(t))
	disk := c.upgraded(t).must(t, promote(second.ID)).note(t)
	for title := range disk.Walk {
		title.Live, title.Unaired = nil, nil // which the old program passes over
		disk.Titles = append(disk.Titles, title)
	}
	back.must(t, ledger.Command{Merge: &disk.State}).requireOnAir(t, second)
}
