package webhook

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/source/renew"
)

// world is a ledger, its coordinator and one receiver, in simulated time.
type world struct {
	t            *testing.T
	ledger       *ledger.Ledger
	hook         Hook
	epoch        atomic.Uint64
	takedownTime atomic.Int64
	stop         context.CancelFunc // ends the node

	mu       sync.Mutex
	notes    map[string][]byte
	copies   int                 // how often the notes have been put back from a copy
	status   func(api.Event) int // the receiver's answer; zero is none
	attempts []string            // their ids
	heard    []string            // the events that it accepted
}

func simulate(t *testing.T, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		hook, err := New("cms", "https://cms.example/wick")
		require.NoError(t, err)
		w := &world{t: t, ledger: ledger.OpenMemory(), hook: hook, notes: map[string][]byte{}}
		w.answer(http.StatusOK)
		w.epoch.Store(1)
		w.apply(ledger.Command{Settings: []ledger.Setting{hook.Setting()}})
		w.start(w.config())
		test(t, w)
	})
}

func (w *world) config() Config {
	return Config{
		Ledger: w.ledger, Commit: w.commit, Notes: w, Transport: w, Log: slog.New(slog.DiscardHandler),
		Leading: func() member.Epoch { return member.Epoch(w.epoch.Load()) },
		Barrier: func(context.Context) error { return nil },
		AwaitTakedown: func(ctx context.Context) error {
			sleep.For(ctx, time.Duration(w.takedownTime.Load()))
			return ctx.Err()
		},
	}
}

func (w *world) start(node Config) {
	ctx, stop := context.WithCancel(w.t.Context())
	w.stop = stop
	go node.Run(ctx)
}

func (w *world) ReadNote(name string) ([]byte, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.notes[name], nil
}

func (w *world) WriteNote(name string, content []byte) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.notes[name] = content
	return nil
}

func (w *world) AppendNote(name string, content []byte, _ bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.notes[name] = append(w.notes[name], content...)
	return nil
}

func (w *world) NoteStamp(string) string { return fmt.Sprint(w.copies) }

func (w *world) commit(_ context.Context, cmd ledger.Command) (*ledger.Result, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	cmd.Nonce = []byte(rand.Text())
	result, err := w.ledger.Apply(w.ledger.Applied()+1, 1, cmd.Encode())
	return result.(*ledger.Result), err
}

// apply commits an operator's decision.
func (w *world) apply(cmd ledger.Command) {
	cmd.Since = w.ledger.Applied()
	result, err := w.commit(w.t.Context(), cmd)
	require.NoError(w.t, err)
	require.Empty(w.t, result.Refused)
}

func (w *world) add(ids ...media.TitleID) {
	var cmd ledger.Command
	for _, id := range ids {
		cmd.Titles = append(cmd.Titles, media.Title{ID: id, Plan: media.StandInPlan(4*time.Second, media.StandIn{Burn: 1, BytesScale: 1})})
	}
	w.apply(cmd)
}

func (w *world) edit(edit ledger.Edit) { w.apply(ledger.Command{Edits: []ledger.Edit{edit}}) }

func (w *world) withdrawA(withdrawn bool) {
	w.edit(ledger.Edit{ID: "a", Withdrawn: &withdrawn})
}

func (w *world) set(name string, value []byte) {
	_, err := w.commit(w.t.Context(), ledger.Command{Settings: []ledger.Setting{{Name: name, Value: value}}})
	require.NoError(w.t, err)
}

func (w *world) answer(status int) { w.answerBy(func(api.Event) int { return status }) }

func (w *world) answerBy(status func(api.Event) int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.status = status
}

func (w *world) RoundTrip(r *http.Request) (*http.Response, error) {
	var e api.Event
	assert.NoError(w.t, json.NewDecoder(r.Body).Decode(&e))
	w.mu.Lock()
	status := w.status(e)
	w.attempts = append(w.attempts, r.Header.Get("Webhook-Id"))
	if status == http.StatusOK {
		w.heard = append(w.heard, strings.TrimSpace(fmt.Sprintln(e.Data.ID, e.Type, e.Data.Reason)))
	}
	w.mu.Unlock()
	if status == 0 {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: status, Body: http.NoBody}, nil
}

// after lets time pass, and takes the events that were accepted and the ids of all attempts.
func (w *world) after(wait time.Duration) (heard, attempts []string) {
	time.Sleep(wait)
	synctest.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	heard, attempts = w.heard, w.attempts
	w.heard, w.attempts = nil, nil
	return heard, attempts
}

func (w *world) hears(within time.Duration, events ...string) {
	w.t.Helper()
	heard, _ := w.after(within)
	require.ElementsMatch(w.t, events, heard)
}

func TestEachChangeOfATitleIsToldOnce(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.add("a")
		w.hears(time.Second, "a title.ready")
		w.edit(ledger.Edit{ID: "a", Name: new("Another name")})
		w.hears(time.Second)

		fault, err := cbor.Marshal(renew.Fault{Reason: "missing"})
		require.NoError(t, err)
		w.set("broken/a", fault)
		w.hears(time.Second, "a title.broken missing")
		w.set("broken/a", nil)
		w.hears(time.Second, "a title.ready")

		now := time.Now()
		w.edit(ledger.Edit{ID: "a", From: new(media.DateOf(now.Add(time.Minute))), Until: new(media.DateOf(now.Add(2 * time.Minute)))})
		w.hears(time.Second, "a title.withdrawn embargoed")
		w.hears(time.Minute, "a title.ready")
		w.hears(time.Minute, "a title.withdrawn expired")

		w.apply(ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}})
		w.hears(time.Second, "a title.gone")
		w.epoch.Add(1)
		w.hears(time.Minute)
	})
}

func TestATitleIsWarmOnceItsPinGoesWithEverySegmentSaved(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		w.add("a")
		pin := ledger.Switch(ledger.WarmPrefix+"a", true)
		w.apply(ledger.Command{Edits: []ledger.Edit{{ID: "a", Warm: new(true)}}, Settings: []ledger.Setting{pin}})
		w.hears(time.Second, "a title.ready")
		for _, rendition := range media.Ladder {
			record := ledger.Record{Digest: media.Sum(nil), Size: 1, Epoch: 1, Holders: []member.ID{1, 2}}
			w.apply(ledger.Command{Adopt: []ledger.Adoption{{Key: media.Key{Title: "a", Rendition: rendition}, Record: record}}})
		}
		w.set(pin.Name, nil)
		w.hears(time.Second, "a title.warm")
	})
}

func TestATitleIsWarmOnceThePreparedLadderThatWasAskedForIsSaved(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		plan := media.StandInPlan(4*time.Second, media.StandIn{Burn: 1, BytesScale: 1})
		w.apply(ledger.Command{Titles: []media.Title{{ID: "a", Plan: plan}}})
		pin := ledger.Switch(ledger.WarmPreparedPrefix+"a", true)
		w.apply(ledger.Command{Edits: []ledger.Edit{{ID: "a", WarmPrepared: true}}, Settings: []ledger.Setting{pin}})
		w.hears(time.Second, "a title.ready")
		for _, rung := range plan.LadderIn(media.SlowH264) {
			record := ledger.Record{Digest: media.Sum(nil), Size: 1, Epoch: 1, Holders: []member.ID{1, 2}}
			w.apply(ledger.Command{Adopt: []ledger.Adoption{{Key: media.Key{Title: "a", Rendition: rung.Rendition}, Record: record}}})
		}
		w.set(pin.Name, nil)
		w.hears(time.Second, "a title.warm")
	})
}

func TestATitleIsWarmWithoutItsStandbyRungs(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		plan := media.StandInPlan(4*time.Second, media.StandIn{Burn: 1, BytesScale: 1})
		plan.Listed = slices.Clone(plan.Tracks()[:2])
		plan.Listed[1].Standby = true
		w.apply(ledger.Command{Titles: []media.Title{{ID: "a", Plan: plan}}})
		pin := ledger.Switch(ledger.WarmPrefix+"a", true)
		w.apply(ledger.Command{Edits: []ledger.Edit{{ID: "a", Warm: new(true)}}, Settings: []ledger.Setting{pin}})
		w.hears(time.Second, "a title.ready")
		record := ledger.Record{Digest: media.Sum(nil), Size: 1, Epoch: 1, Holders: []member.ID{1, 2}}
		w.apply(ledger.Command{Adopt: []ledger.Adoption{{Key: media.Key{Title: "a", Rendition: plan.Listed[0].Rendition}, Record: record}}})
		w.set(pin.Name, nil)
		w.hears(time.Second, "a title.warm")
	})
}

func TestRefusedTakedownsHoldUpNoOtherEvent(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		var accepting atomic.Bool
		w.answerBy(func(e api.Event) int {
			if e.Type == withdrawn || !accepting.Load() {
				return http.StatusNotFound
			}
			return http.StatusOK
		})
		w.addMany(1500)
		var withdrawals ledger.Command
		for i := 1; i < 1500; i++ {
			withdrawals.Edits = append(withdrawals.Edits, ledger.Edit{ID: media.TitleID(fmt.Sprint("t", i)), Withdrawn: new(true)})
		}
		w.apply(withdrawals)
		w.hears(10 * time.Second)
		accepting.Store(true)
		w.hears(time.Minute, "a title.ready") // which had failed too
		w.hears(10 * time.Minute)
		w.add("new")
		w.hears(failedPause+time.Second, "new title.ready")
	})
}

func TestAnEventIsRepeatedUnderOneIDThroughChangesOfCoordinator(t *testing.T) {
	for _, failure := range []int{0, http.StatusInternalServerError, http.StatusFound} {
		simulate(t, func(t *testing.T, w *world) {
			w.answer(failure)
			w.add("a")
			_, first := w.after(5 * time.Minute)
			require.NotEmpty(t, w.hook.Trouble(w.ledger))
			w.epoch.Add(1)
			_, second := w.after(5 * time.Minute)
			require.Greater(t, len(second), 3)
			require.Less(t, len(second), 20)
			require.Len(t, slices.Compact(append(first, second...)), 1)

			w.answer(http.StatusOK)
			w.hears(2*time.Minute, "a title.ready")
			require.Empty(t, w.hook.Trouble(w.ledger))
		})
	}
}

func TestATakedownIsToldAgainIfTheTitlePlayedWhileNobodyListened(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		w.add("a")
		w.withdrawA(true)
		w.hears(time.Second, "a title.withdrawn withdrawn")

		w.epoch.Store(0)
		w.hears(time.Second)
		w.withdrawA(false)
		w.withdrawA(true)
		w.add("b")
		w.apply(ledger.Command{Delete: []ledger.Deletion{{ID: "b", Whole: true}}})
		w.epoch.Store(2)
		w.hears(time.Second, "a title.withdrawn withdrawn", "b title.gone")
	})
}

func TestATakedownIsToldOnlyOnceItHoldsOnEveryNode(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		w.takedownTime.Store(int64(30 * time.Second))
		w.add("a")
		w.withdrawA(true)
		w.hears(29 * time.Second)
		w.hears(2*time.Second, "a title.withdrawn withdrawn")
	})
}

func TestNeitherABacklogNorARefusedEventHoldsUpATakedown(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		const titles = 6000
		w.answerBy(func(e api.Event) int {
			if e.Data.ID == "t0" {
				return http.StatusBadRequest
			}
			return http.StatusOK
		})
		w.add("a")
		w.hears(time.Second, "a title.ready")
		var ids []media.TitleID
		for i := range titles {
			ids = append(ids, media.TitleID(fmt.Sprint("t", i)))
		}
		w.add(ids...)
		early, _ := w.after(time.Second)
		w.withdrawA(true)
		next, _ := w.after(time.Second)
		require.Contains(t, next, "a title.withdrawn withdrawn")
		rest, _ := w.after(time.Minute)
		require.NotEmpty(t, rest)
		require.Len(t, slices.Concat(early, next, rest), titles, "all but t0, and the takedown")
	})
}

func TestASilentReceiverAddsNothingToTheLog(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.answer(0)
		w.add("a", "b", "c")
		w.hears(time.Minute)
		before := w.ledger.Applied()
		w.hears(time.Hour)
		require.Equal(t, before, w.ledger.Applied())

		w.apply(ledger.Command{Settings: w.hook.Removal(w.ledger)})
		w.hears(time.Minute)
		_, attempts := w.after(time.Hour)
		require.Empty(t, attempts)
		require.Empty(t, w.ledger.Settings("webhook"))
	})
}

func TestTheSignatureIsThatOfStandardWebhooks(t *testing.T) {
	key, err := base64.StdEncoding.DecodeString("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw")
	require.NoError(t, err)
	signature := Hook{Key: key}.signature("msg_p5jXN8AQM9LWM0D4loKWxJek", "1614265330", []byte(`{"test": 2432232314}`))
	require.Equal(t, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=", signature)
}

func (w *world) addMany(count int) {
	ids := []media.TitleID{"a"}
	for i := 1; i < count; i++ {
		ids = append(ids, media.TitleID(fmt.Sprint("t", i)))
	}
	w.add(ids...)
}

func TestABulkImportTakesFewCommitsAndWakesNoOtherNode(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.addMany(5000)
		before := w.ledger.Applied()
		w.ledger.Watch(func(c ledger.Change) { assert.False(t, c.Settings) })
		heard, _ := w.after(4 * time.Second)
		require.Len(t, heard, 5000)
		require.Less(t, int(w.ledger.Applied()-before), 100)
	})
}

func TestABacklogNeitherFloodsAFailingReceiverNorDelaysATakedown(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.answer(http.StatusInternalServerError)
		w.addMany(5000)
		_, attempts := w.after(time.Minute)
		require.Less(t, len(attempts), 1000)

		w.answerBy(func(e api.Event) int {
			if e.Type == withdrawn {
				return http.StatusOK
			}
			return 0
		})
		w.after(5 * time.Second)
		w.withdrawA(true)
		w.hears(postTimeout+failedPause+time.Second, "a title.withdrawn withdrawn")

		w.answer(http.StatusOK)
		heard, _ := w.after(2 * time.Minute)
		require.Len(t, heard, 4999)
	})
}

func TestATitleThatIsOnlyStagedIsNotReady(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		w.add("a")
		w.edit(ledger.Edit{ID: "a", Held: new(media.OffAir)})
		w.hears(time.Second, "a title.withdrawn staged")
		w.edit(ledger.Edit{ID: "a", Held: new(media.TitleID)})
		w.hears(time.Second, "a title.ready")
	})
}
