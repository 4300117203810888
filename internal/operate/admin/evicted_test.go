package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/recovery/backup"
)

// lostFolder is an archive with one segment, which no ledger or backup records.
type lostFolder struct {
	backup.Archive
	segment ledger.Adoption
	onList  func()
}

func (lostFolder) Folders(context.Context) ([]string, error) { return []string{"s3://b/lost/"}, nil }

func (f lostFolder) List(_ context.Context, _ ledger.Archive, _ func(media.Key) bool, visit func(ledger.Object) bool) error {
	f.onList()
	visit(ledger.Object{Adoption: f.segment})
	return nil
}

func TestARecoveredClusterServesOnlyOnceItHasSearchedItsArchive(t *testing.T) {
	for _, hasBackup := range []bool{true, false} {
		f := newFollower(t)
		f.mustImport(t, "id,duration\na,8\n")
		file := f.backUp(t)
		f.change(func() { f.history, f.file.Members = member.NewHistory(true), f.file.Members[1:2] })
		key := f.keyOf(t, media.Key{Title: "a"})
		evicted := ledger.Record{Digest: media.Sum([]byte("first")), Size: 5, Facts: ledger.Facts{Archived: true}}
		var served atomic.Bool
		f.handler.Archive = lostFolder{
			segment: ledger.Adoption{Key: key, Record: evicted},
			onList:  func() { served.Store(!f.leader.AwaitsRestore(f.History())) },
		}

		if hasBackup {
			_, err := f.holder().Restore(t.Context(), file)
			require.NoError(t, err)
		} else {
			recovery := recoveryHandler{decider: f.handler.decider}
			_, err := recovery.reopen(httptest.NewRequest(http.MethodPost, "/", nil))
			require.NoError(t, err)
		}
		require.False(t, served.Load())
		record, _, err := f.leader.Record(key)
		require.NoError(t, err)
		require.Equal(t, evicted.Digest, record.Digest)
	}
}
