package admin

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/commit"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func manyTitles(count int) (csv string, ids []string) {
	var rows strings.Builder
	for i := range count {
		ids = append(ids, fmt.Sprintf("title-with-a-rather-long-id-%06d", i))
		fmt.Fprintf(&rows, "%s,10\n", ids[i])
	}
	return "id,duration\n" + rows.String(), ids
}

// tappedLog asks before each entry whether that reaches the log.
type tappedLog struct {
	leaderOf
	before func() error
}

func (tappedLog) Leader() (member.ID, member.Epoch) { return 3, 1 }

func (l tappedLog) Propose(ctx context.Context, data []byte) (any, error) {
	if err := l.before(); err != nil {
		return nil, err
	}
	return l.leaderOf.Propose(ctx, data)
}

// tap has the handler's entries pass a function. What the fixture commits by itself does not.
func (f *follower) tap(before func() error) {
	f.handler.Commit = commit.New(tappedLog{leaderOf{f}, before}, f.peers.Net(3), f.leader)
}

func TestALargeImportThatIsCutShortChangesAllOrNothing(t *testing.T) {
	const rows = 4001
	csv, _ := manyTitles(rows)
	outcomes := map[int]bool{}
	for entries, finished := 0, false; !finished; entries++ {
		f, sent := newFollower(t), 0
		synctest.Test(t, func(t *testing.T) {
			f.tap(func() error {
				sent++
				if sent > entries {
					return errCutOff
				}
				return nil
			})
			finished = f.send(t, "POST /catalog", csv).Code == http.StatusOK
			coordinator, stop := context.WithTimeout(t.Context(), 10*time.Minute)
			defer stop()
			f.commits.FinishStaged(coordinator)
		})
		require.Contains(t, []int{0, rows}, f.leader.TitleCount(), "after %d entries", entries)
		require.Empty(t, f.leader.StagedChanges())
		outcomes[f.leader.TitleCount()] = outcomes[f.leader.TitleCount()] || !finished
	}
	require.Equal(t, map[int]bool{0: true, rows: true}, outcomes, "it was cut both before and after its seal")
}

func TestAListShowsAllOfALargeImportOrNone(t *testing.T) {
	csv, _ := manyTitles(4001)
	f := newFollower(t)
	synctest.Test(t, func(t *testing.T) {
		listed := make(chan int, 100)
		f.tap(func() error {
			go func() { listed <- strings.Count(f.send(t, "GET /titles?limit=5000", "").Body.String(), `"revision"`) }()
			synctest.Wait()
			return nil
		})
		f.mustSend(t, "POST /catalog", csv)
		time.Sleep(time.Second)
		counts := map[int]bool{}
		for len(listed) > 0 {
			counts[<-listed] = true
		}
		require.Equal(t, map[int]bool{0: true, 4001: true}, counts)
	})
}

// onceSealed does something just after a large change has been sealed.
func (f *follower) onceSealed(do func()) {
	f.tap(func() error {
		if staged := f.leader.StagedChanges(); do != nil && len(staged) > 0 && staged[0].Sealed() {
			action := do
			do = nil
			action()
		}
		return nil
	})
}

func TestALargeImportCountsATitleThatAnotherAddsAfterItsSeal(t *testing.T) {
	csv, ids := manyTitles(4001)
	f := newFollower(t)
	f.onceSealed(func() {
		assert.Equal(t, http.StatusCreated, f.send(t, "PUT /titles/"+ids[4000], `{"duration": 10, "name": "Later"}`).Code)
	})
	require.Equal(t, api.ImportResult{Added: 4000, Unchanged: 1}, f.mustImport(t, csv))
	require.Equal(t, "Later", f.mustTitle(t, ids[4000]).Name)
}

func TestALargeDeletionIsOneChange(t *testing.T) {
	need.FullRun(t, "it is slow")
	csv, ids := manyTitles(35_000)
	f := newFollower(t)
	f.mustImport(t, csv)
	requireRefusal(t, f.client.Delete(t.Context(), append(ids, "unknown")), http.StatusNotFound, "unknown")
	require.Equal(t, len(ids), f.leader.TitleCount())

	f.onceSealed(func() { f.mustSend(t, "POST /token/rotate", `{"grace": 0}`) })
	require.NoError(t, f.client.Delete(t.Context(), ids))
	require.Zero(t, f.leader.TitleCount())
	for _, entry := range f.log {
		require.Less(t, len(entry), ledger.MaxPiece+100)
	}
}

func TestTheRestOfALargeDeletionSparesWhatWasImportedAgain(t *testing.T) {
	csv, ids := manyTitles(4001)
	f := newFollower(t)
	f.mustImport(t, csv)
	again := []string{ids[0], ids[4000]} // one that is deleted by then, and one that is not yet
	f.onceSealed(func() {
		assert.NoError(t, f.client.Delete(t.Context(), again))
		f.importWith(t, api.Catalog{Undelete: true}, "id,duration\n"+strings.Join(again, ",20\n")+",20\n")
	})
	place := f.place(t)
	requireLost(t, f.client.Delete(t.Context(), ids), ids[4000])
	require.Equal(t, 2, f.leader.TitleCount())

	repeat := f.sendAt(t, place, "POST /catalog/delete", `{"ids": ["`+strings.Join(ids, `", "`)+`"]}`)
	require.Equal(t, http.StatusPreconditionFailed, repeat.Code)
	require.Equal(t, 2, f.leader.TitleCount())
}

func TestALargeChangeIsMadeOnceWhicheverStepItsNodeDiesAt(t *testing.T) {
	csv, ids := manyTitles(2001)
	all, ends := `{"ids": ["`+strings.Join(ids, `", "`)+`"]}`, []string{ids[0], ids[2000]}
	const entries = 4 // two pieces and two steps
	for survives := range entries + 1 {
		f, sent := newFollower(t), 0
		f.mustImport(t, csv)
		synctest.Test(t, func(t *testing.T) {
			withdraw := func() int { return f.sendWith(t, "POST /catalog/withdraw", all, api.IdempotencyHeader, "one").Code }
			f.tap(func() error {
				sent++
				if sent > survives {
					return errCutOff
				}
				return nil
			})
			withdraw()
			sent = -100 // the repeat goes to a node that lives
			released := 0
			for _, id := range ends {
				if strings.Contains(f.send(t, "GET /titles/"+id, "").Body.String(), `"state":"withdrawn"`) {
					released++
					require.Equal(t, http.StatusOK, f.sendAt(t, f.place(t), "PATCH /titles/"+id, `{"withdrawn": false}`).Code)
				}
			}
			require.Equal(t, max(0, survives-2), released)
			require.Equal(t, http.StatusOK, withdraw())
			available := strings.Count(f.send(t, "GET /titles?state=available&stale=1", "").Body.String(), `"revision"`)
			require.Equal(t, released, available, "after %d entries", survives)
		})
	}
}

func TestALargeChangeWithNoPlaceIsMadeAgainOnlyWhereItLost(t *testing.T) {
	csv, ids := manyTitles(2001)
	f := newFollower(t)
	f.mustImport(t, csv)
	f.onceSealed(func() { assert.NoError(t, f.client.Release(t.Context(), []string{ids[0], ids[2000]})) })
	f.mustSend(t, "POST /catalog/withdraw", `{"ids": ["`+strings.Join(ids, `", "`)+`"]}`)
	require.Equal(t, api.Available, f.mustTitle(t, ids[0]).State, "its release saw the withdrawal")
	require.Equal(t, api.Withdrawn, f.mustTitle(t, ids[2000]).State)
}

func TestALargeChangeNamesATitleThatALaterPartLeftAlone(t *testing.T) {
	csv, ids := manyTitles(2001)
	f := newFollower(t)
	f.mustImport(t, csv)
	f.onceSealed(func() { assert.NoError(t, f.client.Delete(t.Context(), ids[2000:])) })
	requireLost(t, f.client.Warm(t.Context(), ids), ids[2000])
	require.Len(t, f.leader.Settings(ledger.WarmPrefix), 2000)
}

func TestALargeDeletionSkipsNoReplacedTitleUnsaid(t *testing.T) {
	csv, ids := manyTitles(2001)
	f, last := newFollower(t), ids[2000]
	f.mustImport(t, csv)
	f.onceSealed(func() {
		id := media.TitleID(last)
		f.mustCommit(t, ledger.Command{Titles: []media.Title{{ID: id.At(2), Plan: media.StandInPlan(time.Minute, media.StandIn{})}}})
		f.mustCommit(t, ledger.Command{Delete: []ledger.Deletion{{ID: id}}})
	})
	requireLost(t, f.client.Delete(t.Context(), ids), last)
	require.Equal(t, 1, f.leader.TitleCount())
}
