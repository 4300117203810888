package admin

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
)

const folder = "s3://bucket/folder/"

// failedErasure deletes a title, and gives what a try that began afterwards would note if it failed.
func failedErasure(t *testing.T) (*follower, ledger.Remains) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,5\n")
	f.mustCommit(t, ledger.Command{Settings: []ledger.Setting{ledger.Archive{Folder: folder}.Setting()}})
	f.deleteAndClear(t, "film")
	return f, ledger.Remains{Through: 1, Reason: "outage", Asked: f.leader.Archives()[0].Left.Asked}
}

func TestAWaitDoesNotEndOnATryFromBeforeItsRequest(t *testing.T) {
	f, failure := failedErasure(t)
	note := ledger.Command{Settings: []ledger.Setting{failure.Setting(folder)}}
	f.mustCommit(t, note)
	require.False(t, f.left(t).Working)
	require.Len(t, f.left(t).Remains, 1)

	require.NoError(t, f.client.Delete(t.Context(), []string{"film"}))
	f.mustCommit(t, note) // of a try that was under way
	require.True(t, f.left(t).Working)
	require.Empty(t, f.left(t).Remains)
}

func TestAWaitDoesNotEndOnATryFromBeforeTheLastNodeWasClear(t *testing.T) {
	f, failure := failedErasure(t)
	failure.Early = true
	f.mustCommit(t, ledger.Command{Settings: []ledger.Setting{failure.Setting(folder)}})
	require.True(t, f.left(t).Working)
}

func TestAWaitDoesNotEndOnAnOldFaultOfAnUnlistedArchive(t *testing.T) {
	f := newFollower(t)
	var mended atomic.Bool
	f.handler.UnlistedFolder = func() *ledger.Archive { return &ledger.Archive{Folder: folder, Left: ledger.Remains{Reason: "old"}} }
	f.handler.TryArchive = func(context.Context) error {
		if mended.Load() {
			return nil
		}
		return errors.New("fresh")
	}
	f.mustImport(t, "id,duration\nfilm,5\n")
	f.deleteAndClear(t, "film")
	require.False(t, f.left(t).Working)
	require.Equal(t, "fresh", f.left(t).Remains[0].Reason)

	mended.Store(true)
	require.True(t, f.left(t).Working)
	require.Empty(t, f.left(t).Remains)
}
