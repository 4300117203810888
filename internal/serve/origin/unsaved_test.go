package origin

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

func unsaved(body []byte) *demand.Outcome {
	return &demand.Outcome{Unsaved: true, Bytes: body, Record: ledger.Record{Digest: media.Sum(body), Size: uint32(len(body))}}
}

func requireUnsaved(t *testing.T, reply *httptest.ResponseRecorder) {
	t.Helper()
	require.Equal(t, "no", reply.Header().Get("X-Wick-Saved"))
	require.Equal(t, neverStore, reply.Header()["Cache-Control"])
	require.Empty(t, reply.Header().Get("Expires"))
}

func TestUnsavedBytesAreMarkedAndKeptFromCaches(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.unsaved = unsaved(bodyOf(segment(3)))
		for _, holders := range [][]member.ID{nil, {1, 2}} {
			cause := "disks-full"
			if holders != nil {
				w.unsaved.Bytes, w.unsaved.Record.Holders, w.unsaved.LateBy = nil, holders, 1250*time.Millisecond
				cause = "commit-late=1250"
			}
			reply := w.get(third)
			requireWhole(t, reply)
			requireUnsaved(t, reply)
			require.Equal(t, cause, reply.Header().Get("X-Wick-Unsaved"))
			require.Equal(t, holders != nil, reply.Header().Get("X-Wick-Copies") == "2")
			require.Equal(t, bodyOf(segment(3)), reply.Body.Bytes())
			requireUnsaved(t, w.get(third, "Range", "bytes=5-9"))
		}
	})
}

func TestARecordThatComesMeanwhileDecidesOverUnsavedBytes(t *testing.T) {
	for _, made := range [][]byte{bodyOf(segment(3)), []byte("other bytes")} {
		inWorld(t, func(t *testing.T, w *world) {
			w.unsaved = unsaved(made)
			time.AfterFunc(time.Second, func() { w.save(segment(3), 1) })
			reply := w.get(third)
			requireWhole(t, reply)
			require.Equal(t, bodyOf(segment(3)), reply.Body.Bytes())
			require.Empty(t, reply.Header().Get("X-Wick-Saved"))
		})
	}
}

func TestUnsavedBytesOfAPrunedSegmentMustHaveItsHash(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.pruned = ledger.Record{Digest: media.Sum(bodyOf(segment(3))), Facts: ledger.Facts{Pruned: true}}
		w.unsaved = unsaved([]byte("other bytes"))
		requireRefusal(t, http.StatusServiceUnavailable, w.get(third))
		w.unsaved = unsaved(bodyOf(segment(3)))
		require.Equal(t, bodyOf(segment(3)), w.get(third).Body.Bytes())
	})
}

func TestUnsavedBytesNeedTheReadLeaseAndATitleThatStillPlays(t *testing.T) {
	for status, meanwhile := range map[int]func(*world){
		http.StatusNotFound:           func(w *world) { delete(w.titles, "film") },
		http.StatusServiceUnavailable: func(w *world) { w.unvouched = ErrNoMajority },
	} {
		inWorld(t, func(t *testing.T, w *world) {
			w.unsaved = unsaved(bodyOf(segment(3)))
			w.unsaved.Bytes, w.unsaved.Record.Holders = nil, []member.ID{1, 2}
			w.onFetch = func() { meanwhile(w) }
			requireRefusal(t, status, w.get(third))
		})
	}
}

func TestUnsavedBytesAreEncryptedLikeSavedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newProtectable(t)
		path := "/titles/" + w.protect(t, 1, cenc.CBCS)[0] + "/720p/0.m4s"
		saved := w.get(path)
		require.Equal(t, http.StatusOK, saved.Code)
		clear(w.records)
		w.unsaved = unsaved(clearSegment)
		reply := w.get(path)
		requireUnsaved(t, reply)
		require.Equal(t, saved.Body.Bytes(), reply.Body.Bytes())
		require.NotEqual(t, clearSegment, reply.Body.Bytes())
	})
}
