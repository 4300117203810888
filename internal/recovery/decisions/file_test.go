package decisions

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/recovery/decisions/decisionstest"
	"github.com/wick-cluster/wick/test/seeded"
)

func decide(t testing.TB, l *ledger.Ledger, cmd ledger.Command) {
	cmd.Nonce = []byte(rand.Text())
	result, err := l.Apply(l.Applied()+1, 1, cmd.Encode())
	require.NoError(t, err)
	require.Empty(t, result.(*ledger.Result).Refused)
}

func withdrawFirst(withdrawn bool) ledger.Command {
	return ledger.Command{Edits: []ledger.Edit{{ID: "t0", Withdrawn: &withdrawn}}}
}

// dated is a ledger whose titles t0, t1 and so on each have a date.
func dated(t testing.TB, titles int) *ledger.Ledger {
	l := ledger.OpenMemory()
	var cmd ledger.Command
	for i := range titles {
		id := media.TitleID(fmt.Sprint("t", i))
		cmd.Titles = append(cmd.Titles, media.Title{ID: id, Plan: media.StandInPlan(time.Minute, media.StandIn{Burn: 1, BytesScale: 1})})
		cmd.Edits = append(cmd.Edits, ledger.Edit{ID: id, Until: new(media.Date(9))})
	}
	decide(t, l, cmd)
	return l
}

// contents is what a node that starts on the disk would give an empty ledger.
func contents(t *testing.T, store Store, history member.History) (state merge.State, source merge.Source) {
	require.NoError(t, Open(store, history).MergeInto(ledger.OpenMemory(), func(s merge.Source, _ bool) error {
		state, source = s.State, s
		for title, err := range s.Walk {
			require.NoError(t, err)
			state.Titles = append(state.Titles, title)
		}
		return nil
	}))
	return merge.Join(state, merge.State{}), source
}

func isWithdrawn(t *testing.T, store Store) bool {
	state, _ := contents(t, store, 1)
	return state.Titles[0].Availability().Withdrawn
}

func TestOneDecisionAppendsOnlyItself(t *testing.T) {
	l, store := dated(t, 3*frameTitles), new(decisionstest.Store)
	require.NoError(t, Open(store, 1).Update(l))
	for _, withdrawn := range []bool{true, false} {
		before := store.Written
		decide(t, l, withdrawFirst(withdrawn))
		require.NoError(t, Open(store, 1).Update(l), "after a restart too")
		require.Less(t, store.Written-before, 200)
		require.Equal(t, withdrawn, isWithdrawn(t, store))
	}
	state, _ := contents(t, store, 1)
	require.Len(t, state.Titles, 3*frameTitles)
}

func TestTheFileDoesNotGrowWithoutBound(t *testing.T) {
	l, store := dated(t, 500), new(decisionstest.Store)
	f := Open(store, 1)
	for date := range media.Date(200) {
		var cmd ledger.Command
		for i := range 500 {
			cmd.Edits = append(cmd.Edits, ledger.Edit{ID: media.TitleID(fmt.Sprint("t", i)), Until: &date})
		}
		decide(t, l, cmd)
		require.NoError(t, f.Update(l))
	}
	data, _ := store.ReadNote(fileName)
	require.Greater(t, store.Written, 2*slack)
	require.Less(t, len(data), slack+100_000)
}

func TestATornAppendLosesNothingBeforeOrAfterIt(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		l, store := dated(t, 2), new(decisionstest.Store)
		f := Open(store, 1)
		decide(t, l, withdrawFirst(true))
		require.NoError(t, f.Update(l))
		decide(t, l, withdrawFirst(false))
		store.Fault = syscall.ENOSPC
		require.ErrorIs(t, f.Update(l), syscall.ENOSPC)
		require.True(t, isWithdrawn(t, store))

		store.Fault = nil
		if restarts {
			f = Open(store, 1)
		}
		require.NoError(t, f.Update(l))
		require.False(t, isWithdrawn(t, store))
	}
}

func TestADiskThatTakesNoWriteStillGivesItsTakedowns(t *testing.T) {
	l, store := dated(t, 1), new(decisionstest.Store)
	decide(t, l, withdrawFirst(true))
	require.NoError(t, Open(store, 1).Update(l))
	store.Fault = syscall.EIO
	require.True(t, isWithdrawn(t, store))
}

func TestALedgerThatLacksTheFileDoesNotOverwriteIt(t *testing.T) {
	l, other, store := dated(t, 1), dated(t, 1), new(decisionstest.Store)
	require.True(t, Empty(store))
	decide(t, l, withdrawFirst(true))
	require.NoError(t, Open(store, 1).Update(l))
	require.False(t, Empty(store))

	f := Open(store, 1)
	require.True(t, f.Unmerged(other))
	require.ErrorIs(t, f.Update(other), ErrUnmerged)
	require.ErrorIs(t, f.MergeInto(other, func(merge.Source, bool) error { return syscall.ETIMEDOUT }), syscall.ETIMEDOUT)
	require.True(t, f.Unmerged(other))
	require.True(t, isWithdrawn(t, store))
	require.False(t, Open(store, 1).Unmerged(l))
}

// resume gives a copy of a ledger that has applied one more entry of its term, which is no decision.
func resume(t *testing.T, l *ledger.Ledger) *ledger.Ledger {
	_, stream, err := l.Snapshot()
	require.NoError(t, err)
	snapshot, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.NoError(t, stream.Close())
	restored := ledger.OpenMemory()
	_, err = restored.Restore(bytes.NewReader(snapshot))
	require.NoError(t, err)
	_, err = restored.Apply(restored.Applied()+1, 1, nil)
	require.NoError(t, err)
	return restored
}

// mergeFile reports whether the file had anything to offer.
func mergeFile(t *testing.T, store Store, l *ledger.Ledger) (offered bool) {
	require.NoError(t, Open(store, 1).MergeInto(l, func(source merge.Source, _ bool) error {
		offered = true
		for title, err := range source.Walk {
			require.NoError(t, err)
			source.Titles = append(source.Titles, title)
		}
		decide(t, l, ledger.Command{Merge: new(merge.Join(source.State, merge.State{}))})
		return nil
	}))
	return offered
}

// A snapshot that includes the coordinator's memory goes on in the same term, with other decisions under the same indexes.
func TestATakedownOnDiskIsMergedIntoASnapshotThatResumedItsTerm(t *testing.T) {
	for _, decisionsSince := range []int{0, 1, 5} {
		lost, store := dated(t, 2), new(decisionstest.Store)
		resumed := resume(t, lost)
		require.NoError(t, Open(store, 1).Update(lost))
		decide(t, lost, withdrawFirst(true))
		require.NoError(t, Open(store, 1).Update(lost))

		for range decisionsSince {
			decide(t, resumed, ledger.Command{Edits: []ledger.Edit{{ID: "t1", Until: new(media.Date(8))}}})
		}
		require.True(t, Open(store, 1).Unmerged(resumed))
		require.ErrorIs(t, Open(store, 1).Update(resumed), ErrUnmerged)
		require.True(t, mergeFile(t, store, resumed))
		require.False(t, mergeFile(t, store, resumed), "a second disk with the same file has nothing to add")
		require.NoError(t, Open(store, 1).Update(resumed))
		require.True(t, isWithdrawn(t, store))
	}
}

// goOnForLong makes more decisions than a ledger keeps the results of, or a disk's file the nonces.
func goOnForLong(t *testing.T, l *ledger.Ledger) {
	for range 32_768 + 10 {
		decide(t, l, ledger.Command{})
	}
}

func TestATakedownOnDiskIsMergedHoweverLongAgoTheLogForked(t *testing.T) {
	for _, wentOn := range []struct{ lost, resumed bool }{{false, true}, {true, false}, {true, true}} {
		lost, store := dated(t, 2), new(decisionstest.Store)
		resumed := resume(t, lost)
		decide(t, lost, withdrawFirst(true))
		if wentOn.lost {
			goOnForLong(t, lost)
		}
		require.NoError(t, Open(store, 1).Update(lost))

		decide(t, resumed, ledger.Command{})
		decide(t, resumed, withdrawFirst(false)) // at a higher index than the takedown
		if wentOn.resumed {
			goOnForLong(t, resumed)
		}
		require.True(t, mergeFile(t, store, resumed), "%+v", wentOn)
		require.False(t, mergeFile(t, store, resumed), "a second disk with the same file has nothing to add")
		require.NoError(t, Open(store, 1).Update(resumed))
		require.True(t, isWithdrawn(t, store), "%+v", wentOn)
	}
}

func TestAnOldDiskOfTheSameLogUndoesNoRelease(t *testing.T) {
	l, store := dated(t, 2), new(decisionstest.Store)
	decide(t, l, withdrawFirst(true))
	require.NoError(t, Open(store, 1).Update(l))
	decide(t, l, withdrawFirst(false))
	goOnForLong(t, l)
	require.False(t, mergeFile(t, store, resume(t, l)))
}

func TestAReleaseOnDiskDoesNotLiftATakedownOfTheResumedTerm(t *testing.T) {
	for _, mergesFirst := range []bool{false, true} {
		lost, store := dated(t, 2), new(decisionstest.Store)
		resumed := resume(t, lost)
		for _, withdrawn := range []bool{true, false, true, false, true, false} {
			decide(t, lost, withdrawFirst(withdrawn))
		}
		require.NoError(t, Open(store, 1).Update(lost))

		if mergesFirst {
			mergeFile(t, store, resumed)
			require.NoError(t, Open(store, 1).Update(resumed))
		}
		decide(t, resumed, withdrawFirst(true)) // at a lower index than the last release
		mergeFile(t, store, resumed)
		require.NoError(t, Open(store, 1).Update(resumed))
		require.True(t, isWithdrawn(t, store))
	}
}

func writeOld(t *testing.T, store Store, name string, value any) {
	body, err := cbor.Marshal(value)
	require.NoError(t, err)
	sum := media.Sum(body)
	require.NoError(t, store.WriteNote(name, append(sum[:], body...)))
}

func TestOldDeletionsAreTheClustersOwnOnlyInTheHistoryThatNotedThem(t *testing.T) {
	for history, own := range map[member.History]bool{7: true, 9: false, 0: false} {
		store := new(decisionstest.Store)
		writeOld(t, store, oldDeleted, []media.TitleID{"a"})
		writeOld(t, store, historyNote, map[int]member.History{1: 7})
		state, source := contents(t, store, history)
		require.Equal(t, []merge.Title{{ID: "a", Tombstones: []merge.Tombstone{{ID: "a"}}}}, state.Titles)
		require.Equal(t, !own, source.Foreign)
		require.True(t, source.Vouched)

		writeOld(t, store, historyNote, map[int]member.History{1: 8})
		_, source = contents(t, store, 8)
		require.Equal(t, !own, source.Foreign, "using the folder in a later history proves nothing")
	}
}

func TestOldDeletionsAreNotMergedIntoALedgerThatHasThem(t *testing.T) {
	l, store := dated(t, 2), new(decisionstest.Store)
	writeOld(t, store, oldDeleted, []media.TitleID{"t0", "t1"})
	refuse := func(merge.Source, bool) error { return ledger.ErrUpgrading }
	f := Open(store, 1)
	decide(t, l, ledger.Command{Delete: []ledger.Deletion{{ID: "t0", Whole: true}}})
	require.ErrorIs(t, f.MergeInto(l, refuse), ledger.ErrUpgrading)
	require.True(t, f.Unmerged(l))

	decide(t, l, ledger.Command{Delete: []ledger.Deletion{{ID: "t1", Whole: true}}})
	require.NoError(t, f.MergeInto(l, refuse))
	require.False(t, f.Unmerged(l))
	require.NoError(t, f.Update(l))
}

func FuzzFrames(f *testing.F) {
	store := new(decisionstest.Store)
	require.NoError(f, Open(store, 1).Update(dated(f, 2)))
	whole, _ := store.ReadNote(fileName)
	f.Add(whole)
	f.Add(whole[:len(whole)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		read := func(data []byte) outline {
			require.NoError(t, store.WriteNote(fileName, data))
			file, err := readOutline(store)
			require.NoError(t, err)
			return file
		}
		frames, encoded := read(data).frames, []byte{}
		for _, f := range frames {
			encoded = append(encoded, f.encode()...)
		}
		again := read(encoded)
		require.True(t, again.whole)
		require.Len(t, again.frames, len(frames))
	})
}

func TestAFileFromBeforeARollbackIsNoFork(t *testing.T) {
	l, store := ledger.OpenMemory(), new(decisionstest.Store)
	decideForgetfully := func() {
		entry := ledger.Command{Nonce: []byte(rand.Text())}.Encode()
		entry[len("wl")] = byte(member.Version5)
		_, err := l.Apply(l.Applied()+1, 1, entry)
		require.NoError(t, err)
	}
	decideForgetfully()
	require.NoError(t, Open(store, 1).Update(l))
	for range 32_768 + 10 {
		decideForgetfully()
	}
	head, err := l.Head()
	require.NoError(t, err)
	writeOld(t, store, oldRestricted, map[int]any{1: map[string]member.LogIndex{fmt.Sprintf("%016x", uint64(head.TermID)): head.Index}})
	require.False(t, Open(store, 1).Unmerged(l))
}

func revokeSubjects(t testing.TB, l *ledger.Ledger, from, to int) {
	var cmd ledger.Command
	for i := from; i < to; i++ {
		cmd.Settings = append(cmd.Settings, ledger.Switch(fmt.Sprint(ledger.RevokedSubjectPrefix, i, "/1"), true))
	}
	decide(t, l, cmd)
}

func TestTheFileHasEveryRevokedSubjectWheneverItIsUpdated(t *testing.T) {
	seeded.Check(t, func(draws *rapid.T) {
		l, store := dated(t, 1), new(decisionstest.Store)
		file := Open(store, 1)
		for i := range 30 {
			switch rapid.SampledFrom([]string{"revoke", "merge", "withdraw", "snapshot", "restart", "update", "fail"}).Draw(draws, "step") {
			case "revoke":
				revokeSubjects(t, l, i/2, i/2+2) // some for a second time
			case "merge":
				brought := merge.Decided(merge.Stamp{TermID: 1, Index: member.LogIndex(i + 1)}, merge.Secret("\x01"))
				decide(t, l, ledger.Command{Merge: &merge.State{Credentials: merge.Credentials{fmt.Sprint(ledger.RevokedSubjectPrefix, i, "/2"): brought}}})
			case "withdraw":
				decide(t, l, withdrawFirst(true))
			case "snapshot":
				l = resume(t, l)
			case "restart":
				file = Open(store, 1)
			case "fail":
				store.Fault = syscall.EIO
				_ = file.Update(l) // which has no fault if it has nothing to write
				store.Fault = nil
			case "update":
				require.NoError(draws, file.Update(l))
				want, err := l.Credentials()
				require.NoError(draws, err)
				require.True(draws, maps.EqualFunc(want, Open(store, 1).summary.Credentials, slices.Equal))
			}
		}
	})
}

// BenchmarkRevokeOneMore is what one revoked subject costs the ledger and the file, without the disk's own time.
func BenchmarkRevokeOneMore(b *testing.B) {
	for _, count := range []int{1000, 100_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			l, file := ledger.OpenMemory(), Open(new(decisionstest.Store), 1)
			revokeSubjects(b, l, 0, count)
			require.NoError(b, file.Update(l))
			for i := count; b.Loop(); i++ {
				revokeSubjects(b, l, i, i+1)
				require.NoError(b, file.Update(l))
			}
		})
	}
}
