package admin

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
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

func TestTheDeletionsOfATitleSayWhereItsLostRevisionsAre(t *testing.T) {
	f := newFollower(t)
	f.handler.FindLost = func(_ context.Context, id media.TitleID) ([]string, error) {
		switch id {
		case "film":
			return []string{"n3", folder}, nil
		case "other":
			return nil, nil
		}
		return nil, errors.New("n2 is silent")
	}
	for asked, want := range map[string][]string{"film": {"n3", folder}, "film~1": {"n3", folder}, "other": nil} {
		places, err := f.client.LostRevisionsAt(t.Context(), asked)
		require.NoError(t, err)
		require.Equal(t, want, places, asked)
	}
	require.Empty(t, f.left(t).LostRevisionsAt, "with no title, nobody is asked")

	reply := f.send(t, "GET /catalog/deletions?title=unsure", "")
	require.Equal(t, http.StatusServiceUnavailable, reply.Code)
	require.Contains(t, reply.Body.String(), "n2 is silent")
}
