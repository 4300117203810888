package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func (f *follower) send(t *testing.T, route, body string) *httptest.ResponseRecorder {
	return f.serve(t.Context(), route, strings.NewReader(body))
}

func (f *follower) mustSend(t *testing.T, route, body string) {
	reply := f.send(t, route, body)
	require.Equal(t, http.StatusOK, reply.Code, reply.Body.String())
}

func TestAChangeThatLostOnOneTitleIsNotMadeTwiceOnAnother(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\na,10\nb,10\n")
	synctest.Test(t, func(t *testing.T) {
		f.onCommit.Store(new(func() {
			f.mustSend(t, "POST /catalog/withdraw", `{"ids": ["a"]}`)
			f.onCommit.Store(new(func() { f.mustSend(t, "POST /catalog/withdraw", `{"ids": ["b"]}`) }))
		}))
		f.mustSend(t, "POST /catalog/release", `{"ids": ["a", "b"]}`)
	})
	require.Equal(t, api.Available, f.mustTitle(t, "a").State)
	require.NotEqual(t, api.Available, f.mustTitle(t, "b").State)
}

// heldUp does something before it passes the next command on.
type heldUp struct {
	Committer
	meanwhile func()
}

func (h *heldUp) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	if do := h.meanwhile; do != nil {
		h.meanwhile = nil
		do()
	}
	return h.Committer.Commit(ctx, cmd)
}

func TestAnImportWhoseBeginningWasHeldUpUndoesNoWithdrawal(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	synctest.Test(t, func(t *testing.T) {
		f.handler.Commit = &heldUp{f, func() {
			time.Sleep(2 * clientPatience)
			f.mustSend(t, "POST /catalog/withdraw", `{"ids": ["film"]}`)
		}}
		require.Equal(t, http.StatusServiceUnavailable, f.send(t, "PUT /titles/film", `{"duration": 10, "withdrawn": false}`).Code)
	})
	require.NotEqual(t, api.Available, f.mustTitle(t, "film").State)
}

func TestAnImportWhoseBeginningWasHeldUpYieldsToNoOtherTitlesChange(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\nother,10\n")
	synctest.Test(t, func(t *testing.T) {
		f.handler.Commit = &heldUp{f, func() {
			time.Sleep(2 * clientPatience)
			f.mustSend(t, "POST /catalog/withdraw", `{"ids": ["other"]}`)
		}}
		f.mustSend(t, "POST /catalog", "id,duration,name\nfilm,10,Renamed\nnew,10,New\n")
	})
	require.Equal(t, "Renamed", f.mustTitle(t, "film").Name)
}

func TestAnImportWhoseBeginningWasHeldUpBeatsNoImportThatBeganMeanwhile(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	synctest.Test(t, func(t *testing.T) {
		landed, imported := make(chan struct{}), make(chan int)
		f.handler.Commit = &heldUp{f, func() {
			time.Sleep(2 * clientPatience)
			go func() {
				imported <- f.serve(t.Context(), "POST /catalog", late(func() { <-landed }, "id,duration,available_until\nfilm,10,2020-01-01\n")).Code
			}()
			synctest.Wait()
		}}
		f.send(t, "PUT /titles/film", `{"duration": 10, "available_until": "2099-01-01"}`)
		close(landed)
		require.Equal(t, http.StatusOK, <-imported)
	})
	require.NotEqual(t, api.Available, f.mustTitle(t, "film").State)
}

func TestNoPinOutlastsAWithdrawalThatRacesWithIt(t *testing.T) {
	const pin, withdraw, film = "POST /warm", "POST /catalog/withdraw", `{"ids": ["film"]}`
	for _, race := range [][2]string{{pin, withdraw}, {withdraw, pin}} {
		for _, pinned := range []bool{false, true} {
			f := newFollower(t)
			if f.mustImport(t, "id,duration\nfilm,10\n"); pinned {
				f.mustSend(t, pin, film)
			}
			synctest.Test(t, func(t *testing.T) {
				f.onCommit.Store(new(func() { f.mustSend(t, race[1], film) }))
				assert.Equal(t, race[0] == withdraw, f.send(t, race[0], film).Code == http.StatusOK)
			})
			assert.Empty(t, f.leader.Settings(ledger.WarmPrefix), "%s lands last, and a pin was there: %v", race[0], pinned)
		}
	}
}

// deleteInTwoSteps does something between the steps. The second has only the title "last".
func deleteInTwoSteps(t *testing.T, f *follower, between func()) (reply *httptest.ResponseRecorder) {
	csv, ids := "id,duration\nlast,10\n", ""
	for i := range deleteStep {
		csv, ids = csv+fmt.Sprintf("t%d,10\n", i), ids+fmt.Sprintf(`"t%d", `, i)
	}
	f.mustImport(t, csv)
	synctest.Test(t, func(t *testing.T) {
		f.onCommit.Store(new(func() { f.onCommit.Store(&between) }))
		reply = f.send(t, "POST /catalog/delete", `{"ids": [`+ids+`"last"]}`)
	})
	return reply
}

func TestADeletionThatStopsHalfwayDoesNotSayThatNothingWasDone(t *testing.T) {
	f := newFollower(t)
	reply := deleteInTwoSteps(t, f, func() { f.mustSend(t, "POST /token/rotate", `{"grace": 0}`) })
	require.Equal(t, http.StatusServiceUnavailable, reply.Code)
	require.Contains(t, reply.Body.String(), "after 200 of its titles")
}

func TestALargeDeletionSkipsNoTitleWhoseOldRevisionWasDeleted(t *testing.T) {
	f := newFollower(t)
	reply := deleteInTwoSteps(t, f, func() {
		f.mustSend(t, "PUT /titles/last", `{"duration": 20, "replace": true}`)
		f.mustSend(t, "DELETE /titles/last~1", "")
	})
	require.Equal(t, reply.Code == http.StatusOK, f.leader.TitleCount() == 0)
}

func TestALateEditBeatsNoImportThatBeganAfterIt(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	var imported *httptest.ResponseRecorder
	synctest.Test(t, func(t *testing.T) {
		landed := make(chan struct{})
		f.onCommit.Store(new(func() {
			time.Sleep(2 * clientPatience)
			go func() {
				imported = f.serve(t.Context(), "POST /catalog", late(func() { <-landed }, "id,duration,available_until\nfilm,10,2020-01-01\n"))
			}()
			synctest.Wait()
		}))
		f.send(t, "PATCH /titles/film", `{"available_until": "2099-01-01"}`)
		close(landed)
		time.Sleep(time.Minute)
		synctest.Wait()
	})
	require.Equal(t, http.StatusOK, imported.Code)
	require.Contains(t, imported.Body.String(), `"updated":1`)
	require.NotEqual(t, api.Available, f.mustTitle(t, "film").State)
}

func TestALateCreationOfATokenUndoesNoRevocation(t *testing.T) {
	f := newFollower(t)
	synctest.Test(t, func(t *testing.T) {
		f.onCommit.Store(new(func() {
			time.Sleep(2 * clientPatience)
			f.mustSend(t, "POST /tokens/cms", "")
			f.mustSend(t, "DELETE /tokens/cms", "")
		}))
		f.send(t, "POST /tokens/cms", "")
	})
	require.Empty(t, f.leader.Settings(titleTokenPrefix))
}

// The node is cut off, and so does not hear its client hang up.
func TestAReleaseWhoseClientGaveUpWithinASecondUndoesNoWithdrawal(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\nfilm,10\n")
	synctest.Test(t, func(t *testing.T) {
		f.onCommit.Store(new(func() {
			time.Sleep(time.Second)
			f.mustSend(t, "POST /catalog/withdraw", `{"ids": ["film"]}`)
		}))
		f.send(t, "POST /catalog/release", `{"ids": ["film"]}`)
	})
	state := f.mustTitle(t, "film").State
	known.Bug(t, func(t require.TestingT) { require.NotEqual(t, api.Available, state) })
}

func TestALateRotationOfTheKeysEndsNoLaterGrace(t *testing.T) {
	f := newFollower(t)
	var want []ledger.Setting
	synctest.Test(t, func(t *testing.T) {
		f.onCommit.Store(new(func() {
			time.Sleep(2 * clientPatience)
			f.mustSend(t, "POST /keys/rotate", `{"grace": 3600}`)
			want = f.leader.Settings("")
		}))
		f.send(t, "POST /keys/rotate", `{"grace": 0}`)
	})
	require.Equal(t, want, f.leader.Settings(""))
}

// distant takes a round trip for each barrier.
type distant struct{ Consensus }

func (d distant) Barrier(ctx context.Context) error {
	time.Sleep(40 * time.Millisecond)
	return d.Consensus.Barrier(ctx)
}

func TestARepeatedDeletionTakesNoRoundTripForEachTitle(t *testing.T) {
	f, csv, ids := newFollower(t), "id,duration\nlast,10\n", ""
	for i := range 100 {
		csv, ids = csv+fmt.Sprintf("t%d,10\n", i), ids+fmt.Sprintf(`"t%d", `, i)
	}
	f.mustImport(t, csv)
	f.handler.Consensus = distant{f}
	synctest.Test(t, func(t *testing.T) {
		for range 2 {
			began := time.Now()
			f.mustSend(t, "POST /catalog/delete", `{"ids": [`+ids+`"last"]}`)
			require.Less(t, time.Since(began), time.Second)
		}
	})
}
