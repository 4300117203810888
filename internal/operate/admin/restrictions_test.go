package admin

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/recovery/backup"
	"github.com/wick-cluster/wick/internal/recovery/decisions"
	"github.com/wick-cluster/wick/internal/recovery/decisions/decisionstest"
	"github.com/wick-cluster/wick/internal/recovery/merger"
)

// decides commits with a nonce, as a real node does, and so extends the trail.
func (f *follower) decides(t *testing.T, edits ...ledger.Edit) {
	_, err := f.Commit(t.Context(), ledger.Command{Edits: edits, Nonce: []byte(rand.Text()[:16])})
	require.NoError(t, err)
	require.NoError(t, f.Barrier(t.Context()))
}

// takeNote gives a disk that has the cluster's decisions.
func (f *follower) takeNote(t *testing.T) *decisionstest.Store {
	f.decides(t)
	disk := new(decisionstest.Store)
	require.NoError(t, decisions.Open(disk, 1).Update(f.leader))
	return disk
}

// successor is the same cluster with the first entries of its log.
func (f *follower) successor(t *testing.T, entries member.LogIndex) *follower {
	next := newFollower(t)
	next.file.Secret, next.client = f.file.Secret, api.New(next.url, f.file.FirstToken())
	for _, entry := range f.log[1:entries] {
		next.log = append(next.log, entry)
		_, err := next.leader.Apply(member.LogIndex(len(next.log)), 1, entry)
		require.NoError(t, err)
	}
	next.secondTerm = entries + 1
	for range len(f.log) { // its own log goes on, and has no nonces that would extend the shared trail
		_, err := leaderOf{next}.Propose(t.Context(), ledger.Command{Settings: []ledger.Setting{ledger.Switch(ledger.PrewarmPaused, true)}}.Encode())
		require.NoError(t, err)
	}
	return next
}

func (f *follower) returnsWith(t *testing.T, disk *decisionstest.Store) {
	f.useDisk(decisions.Open(disk.Clone(), 1))
	require.NoError(t, f.handler.merger.MergeOwnDisk(t.Context()))
	require.False(t, decisions.Open(disk, 1).Unmerged(f.local))
}

func (f *follower) availability(t *testing.T, id media.TitleID) media.Availability {
	titleState, err := f.leader.TitleState(id)
	require.NoError(t, err)
	return titleState.Availability
}

func (f *follower) tokens(t *testing.T, method, name string) {
	f.mustSend(t, method+" /tokens/"+name, "")
}

func (f *follower) hasToken(name string) bool {
	_, has := f.leader.Setting(namedSetting(api.RoleTitles, name))
	return has
}

func withdrawal(id media.TitleID, withdrawn bool) ledger.Edit {
	return ledger.Edit{ID: id, Withdrawn: &withdrawn}
}

func expiry(id media.TitleID, until media.Date) ledger.Edit {
	return ledger.Edit{ID: id, Until: &until}
}

func TestALateNoteUndoesNoLaterDecision(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, "id,duration\na,8\nb,8\nc,8\n")
	lost.decides(t, withdrawal("b", true), expiry("c", 5))
	backup := lost.backUp(t)
	lost.decides(t, withdrawal("a", true), expiry("b", 7))
	note := lost.takeNote(t)

	next := lost.successor(t, 1)
	_, err := next.client.Restore(t.Context(), backup)
	require.NoError(t, err)
	next.decides(t, withdrawal("a", false), withdrawal("b", false), expiry("c", 9))
	next.tokens(t, http.MethodPost, "cms")
	next.returnsWith(t, note)

	require.Equal(t, media.Availability{Until: 7}, next.availability(t, "b"), "only its date is news")
	require.Equal(t, media.Availability{Until: 9}, next.availability(t, "c"))
	require.True(t, next.hasToken("cms"))
	require.True(t, next.availability(t, "a").Withdrawn, "nothing orders this release and the note")
}

func TestALateNoteRevokesTheTokensThatItsLedgerMayHaveHad(t *testing.T) {
	first := newFollower(t)
	first.tokens(t, http.MethodPost, "leaked")
	first.decides(t)
	snapshot, backup := first.leader.Applied(), first.backUp(t)
	first.tokens(t, http.MethodDelete, "leaked")

	recovered := first.successor(t, 1)
	recovered.decides(t)
	_, err := recovered.client.Restore(t.Context(), backup)
	require.NoError(t, err)

	for _, note := range []*decisionstest.Store{first.takeNote(t), recovered.takeNote(t)} {
		back := first.successor(t, snapshot)
		back.tokens(t, http.MethodPost, "later")
		back.returnsWith(t, note)
		require.False(t, back.hasToken("leaked"))
		require.True(t, back.hasToken("later"))
	}

	require.NoError(t, first.client.Call(t.Context(), http.MethodPost, "/api/v1/token/rotate", api.RotateRequest{}, nil))
	back := first.successor(t, snapshot)
	back.tokens(t, http.MethodPost, "later")
	back.returnsWith(t, first.takeNote(t))
	require.False(t, back.hasToken("later"), "a revoked admin token may have created it")
}

// releaseOutlivesAnOlderNote restores a backup with a release, after a node has returned with a note from before it.
func releaseOutlivesAnOlderNote(t *testing.T, newerInReach bool) bool {
	lost := newFollower(t)
	lost.mustImport(t, "id,duration\na,8\nb,8\n")
	lost.decides(t)
	snapshot := lost.leader.Applied()
	lost.decides(t, withdrawal("a", true), withdrawal("b", true))
	older := lost.takeNote(t)
	lost.decides(t, withdrawal("b", false))
	newer, backup := lost.takeNote(t), lost.backUp(t)

	back := lost.successor(t, snapshot)
	back.returnsWith(t, older)
	if newerInReach {
		back.returnsWith(t, newer)
		require.False(t, back.availability(t, "b").Withdrawn)
	}
	require.True(t, back.availability(t, "a").Withdrawn)
	_, err := back.client.Restore(t.Context(), backup)
	require.NoError(t, err)
	return !back.availability(t, "b").Withdrawn
}

func TestAnOlderNoteGivesWayToAnotherNodes(t *testing.T) {
	require.True(t, releaseOutlivesAnOlderNote(t, true))
}

func TestAnOlderNoteThatIsTheOnlyOneInReachGivesWayToABackup(t *testing.T) {
	require.True(t, releaseOutlivesAnOlderNote(t, false))
}

func TestARestoreOrdersABackupAgainstTheDecisionThatANoteHad(t *testing.T) {
	type edits = []ledger.Edit
	down, up, withdrawn := withdrawal("a", true), withdrawal("a", false), media.Availability{Withdrawn: true}
	until := func(date media.Date) ledger.Edit { return expiry("a", date) }
	for name, c := range map[string]struct {
		// The lost ledger makes the first edits before the snapshot. The backup and the notes follow so many of the lost ones.
		first, lost edits
		backup      int
		notes       []int
		// The ledger that returns decides before it gets the notes, and after.
		before, after edits
		want          media.Availability
	}{
		"a release follows the note":     {lost: edits{down, up}, notes: []int{1}, backup: 2},
		"an extension follows the note":  {lost: edits{until(5), until(9)}, notes: []int{1}, backup: 2, want: media.Availability{Until: 9}},
		"a release follows two notes":    {lost: edits{until(7), until(5), until(0)}, notes: []int{1, 2}, backup: 3},
		"the backup precedes the note":   {lost: edits{up, down}, backup: 1, notes: []int{2}, want: withdrawn},
		"the note repeats the snapshot":  {first: edits{down}, lost: edits{up, down}, backup: 1, notes: []int{2}, want: withdrawn},
		"a newer note repeats the older": {lost: edits{down, up, down}, backup: 2, notes: []int{1, 3}, want: withdrawn},
		"both have an extension":         {first: edits{until(5)}, lost: edits{until(9)}, backup: 1, notes: []int{1}, want: media.Availability{Until: 9}},
		"the note has a second one":      {first: edits{until(5)}, lost: edits{until(8), until(9)}, backup: 1, notes: []int{2}, want: media.Availability{Until: 9}},
		"the note ends a lifted date":    {first: edits{until(5)}, lost: edits{until(0), until(9)}, backup: 1, notes: []int{2}, want: media.Availability{Until: 9}},
		"the ledger had withdrawn too":   {lost: edits{down, up}, notes: []int{1}, backup: 2, before: edits{down}, want: withdrawn},
		"the ledger withdraws again":     {lost: edits{down, up}, notes: []int{1}, backup: 2, after: edits{down}, want: withdrawn},
		"the ledger had its own date":    {lost: edits{until(5), until(0)}, notes: []int{1}, backup: 2, before: edits{until(9)}, want: media.Availability{Until: 9}},
	} {
		for _, importedLater := range []bool{false, true} {
			if importedLater && len(c.first)+len(c.before)+len(c.after) > 0 {
				continue
			}
			t.Run(fmt.Sprint(name, ", imported after the snapshot: ", importedLater), func(t *testing.T) {
				lost := newFollower(t)
				lost.decides(t)
				snapshot := lost.leader.Applied()
				lost.mustImport(t, "id,duration\na,8\n")
				lost.decides(t, c.first...)
				if !importedLater {
					snapshot = lost.leader.Applied()
				}
				var notes []*decisionstest.Store
				var backup *io.SectionReader
				for i, edit := range c.lost {
					lost.decides(t, edit)
					if i+1 == c.backup {
						backup = lost.backUp(t)
					}
					if slices.Contains(c.notes, i+1) {
						notes = append(notes, lost.takeNote(t))
					}
				}
				back := lost.successor(t, snapshot)
				back.decides(t, c.before...)
				for _, note := range notes {
					back.returnsWith(t, note)
				}
				back.decides(t, c.after...)
				for range 2 {
					_, err := back.client.Restore(t.Context(), backup)
					require.NoError(t, err)
					require.Equal(t, c.want, back.availability(t, "a"))
				}
			})
		}
	}
}

// oldDisk has a list of deleted revisions as release 0.3 wrote it, on a folder that was last used in some history.
func oldDisk(t *testing.T, history member.History, deleted ...media.TitleID) *decisionstest.Store {
	disk := new(decisionstest.Store)
	for name, value := range map[string]any{"deleted.1": deleted, "history.1": map[int]member.History{1: history}} {
		body, err := cbor.Marshal(value)
		require.NoError(t, err)
		sum := media.Sum(body)
		require.NoError(t, disk.WriteNote(name, append(sum[:], body...)))
	}
	return disk
}

func TestAnOldDisksMarkDeletesOnlyTheRevisionThatItCanHaveMeant(t *testing.T) {
	for name, c := range map[string]struct {
		history        member.History
		named, deletes bool
	}{
		"it is this cluster's disk":      {history: 1, deletes: true},
		"it may be another cluster's":    {history: 3},
		"the revision is newer than 0.4": {history: 1, named: true},
	} {
		f := newFollower(t)
		plan := media.StandInPlan(time.Minute, media.StandIn{Burn: 1, BytesScale: 1})
		plan.Named = c.named
		f.mustCommit(t, ledger.Command{Titles: []media.Title{{ID: "a", Plan: plan}}})
		f.returnsWith(t, oldDisk(t, c.history, "a"))
		require.Equal(t, c.deletes, f.leader.Deleted("a"), name)
		require.Equal(t, !c.deletes, f.availability(t, "a").Withdrawn, name)
	}
}

func TestStatusNamesADisputedTitleUntilAnOperatorDecides(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, "id,duration\na,8\nb,8\n")
	f := lost.successor(t, lost.leader.Applied())
	lost.decides(t, withdrawal("a", true), withdrawal("b", true))
	f.decides(t, withdrawal("a", false))
	disputed := func() []string {
		cluster, err := f.client.Cluster(t.Context())
		require.NoError(t, err)
		return cluster.Disputed
	}
	f.returnsWith(t, lost.takeNote(t))
	require.Equal(t, []string{"a"}, disputed())
	require.True(t, f.availability(t, "a").Withdrawn)
	f.decides(t, expiry("a", 9))
	require.Equal(t, []string{"a"}, disputed())
	require.NoError(t, f.client.Withdraw(t.Context(), []string{"a"}))
	require.Empty(t, disputed())
}

func TestALargeFileWaitsForAnotherNodesTurnAndThenSendsOnlyWhatIsLeft(t *testing.T) {
	lost := newFollower(t)
	csv := "id,duration,available_until\n"
	for i := range 1000 {
		csv += fmt.Sprintf("t%d,8,2031-01-01\n", i)
	}
	lost.mustImport(t, csv)
	disk, f := lost.takeNote(t), lost.successor(t, 1)
	f.mustCommit(t, ledger.Command{Settings: []ledger.Setting{{Name: merger.TurnSetting, Value: []byte("n1 1")}}})
	f.useDisk(decisions.Open(disk.Clone(), 1))
	before, merged := f.leader.Applied(), make(chan error)
	go func() { merged <- f.handler.merger.MergeOwnDisk(t.Context()) }()
	require.Never(t, func() bool { return f.leader.Applied() != before }, 500*time.Millisecond, time.Millisecond)

	require.NoError(t, decisions.Open(disk, 1).MergeInto(f.leader, func(source merge.Source, _ bool) error { // as n1 would
		plan, err := backup.Compare(f.leader, source)
		var cmd ledger.Command
		plan.Stage(&cmd, nil)
		f.mustCommit(t, cmd)
		f.mustCommit(t, ledger.Command{Settings: []ledger.Setting{{Name: merger.TurnSetting}}})
		return err
	}))
	require.NoError(t, f.Barrier(t.Context()))
	after := f.leader.Applied()
	require.NoError(t, <-merged)
	require.Equal(t, after, f.leader.Applied())
	require.NotZero(t, f.availability(t, "t999").Until)
}
