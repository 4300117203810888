package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// watched is a context that says when it is asked whether it has ended, as a long walk asks on its way.
type watched struct {
	context.Context
	asked func()
}

func (w watched) Err() error {
	w.asked()
	return w.Context.Err()
}

func TestAPageShowsAllOfAChangeOrNone(t *testing.T) {
	csv, ids := manyTitles(10)
	for moment, came := 1, true; came; moment++ {
		f, asked := newFollower(t), 0
		f.mustImport(t, csv)
		page := f.serve(watched{t.Context(), func() {
			asked++
			if asked == moment {
				f.mustSend(t, "POST /catalog/withdraw", `{"ids": ["`+ids[0]+`", "`+ids[9]+`"]}`)
			}
		}}, "GET /titles?state=withdrawn&limit=2", http.NoBody)
		require.Equal(t, http.StatusOK, page.Code)
		require.Contains(t, []int{0, 2}, strings.Count(page.Body.String(), api.Withdrawn))
		require.Greater(t, asked, 1)
		came = asked >= moment
	}
}

// Each entry sets the popularity to its own index, so a title says how new it is.
func TestAPlaceIsNeverNewerThanWhatIsReadAfterIt(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	edit := func() {
		_, err := f.Commit(t.Context(), ledger.Command{Edits: []ledger.Edit{{ID: "film", Popularity: new(float64(f.leader.Applied() + 1))}}})
		assert.NoError(t, errors.Join(err, f.Barrier(t.Context())))
	}
	edit()
	var done atomic.Bool
	var editing sync.WaitGroup
	defer editing.Wait()
	editing.Go(func() {
		defer done.Store(true)
		for range 10_000 {
			edit()
		}
	})
	for !done.Load() {
		text, _ := f.handler.currentPlace()
		title, _, _ := f.local.Title("film")
		if place, _ := merge.ParseStamp(text); place.IsZero() || float64(place.Index) > title.Popularity {
			require.Failf(t, "the place is wrong", "%s comes with the title of entry %v", text, title.Popularity)
		}
	}
}

func TestANodeThatIsCutOffListsNothingFromThePast(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	f.change(func() { f.cutOff = true })
	for _, list := range []string{"titles", "search?q=film", "tokens", "keys", "webhooks", "profiles", "read-lease"} {
		assert.Equal(t, http.StatusServiceUnavailable, f.send(t, "GET /"+list, "").Code, list)
	}
	assert.Contains(t, f.send(t, "GET /search?q=film&stale=1", "").Body.String(), `"id":"film"`)
}

func TestAnOverlongListIsRefusedBeforeItIsDecoded(t *testing.T) {
	f := newFollower(t)
	for route, body := range map[string]string{
		"POST /catalog/protect":  `{"keys": [` + strings.Repeat("{},", 2_000_000) + "{}]}",
		"POST /catalog/withdraw": `{"ids": [` + strings.Repeat(`"",`, 2_000_000) + `""]}`,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		assert.Equal(t, http.StatusBadRequest, f.send(t, route, body).Code, route)
		runtime.ReadMemStats(&after)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(8*len(body)), route)
	}
}

func TestLargeBodiesAreReadInTurnAndHoldUpNoSmallOne(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	synctest.Test(t, func(t *testing.T) {
		f.handler.largeBodies = make(chan struct{}, cap(f.handler.largeBodies)) // one that belongs to the bubble
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		var read atomic.Int32
		for range 10 {
			body, sender := io.Pipe()
			t.Cleanup(func() { _ = body.Close() })
			go f.serve(ctx, "POST /catalog/withdraw", body)
			go func() {
				_, _ = sender.Write(make([]byte, 4*maxRequest))
				read.Add(1)
			}()
		}
		synctest.Wait()
		assert.EqualValues(t, 2, read.Load())
		f.mustSend(t, "POST /catalog/withdraw", aFilm)
	})
}
