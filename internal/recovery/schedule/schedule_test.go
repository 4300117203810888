package schedule

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

var errFault = errors.New("a fault")

// world is a ledger of numbered decisions, three nodes and a bucket. A backup is the list of the decisions.
type world struct {
	mu        sync.Mutex
	random    *rand.Rand
	faulty    bool
	note      []byte
	decisions []string
	objects   map[string]string
	backedUp  map[string]bool // every decision that has ever been in a whole backup
}

func (w *world) fails() bool { return w.faulty && w.random.IntN(6) == 0 }

func (w *world) Setting(string) ([]byte, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.note, w.note != nil
}

func (w *world) commit(_ context.Context, cmd ledger.Command) (*ledger.Result, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.fails() {
		return nil, errFault
	}
	if !bytes.Equal(cmd.If[0].Value, w.note) {
		return &ledger.Result{Refused: ledger.Unmet}, nil
	}
	w.note = cmd.Settings[0].Value
	if w.fails() { // the answer is lost
		return nil, errFault
	}
	return &ledger.Result{}, nil
}

func (w *world) snapshot(context.Context) (io.ReadCloser, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return io.NopCloser(strings.NewReader("founded " + strings.Join(w.decisions, " "))), nil
}

func (w *world) Put(ctx context.Context, location string, body io.Reader) (int64, error) {
	text, err := io.ReadAll(body)
	w.mu.Lock()
	takes := time.Duration(w.random.IntN(20)) * time.Second
	w.mu.Unlock()
	select {
	case <-time.After(takes):
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil || w.fails() {
		return 0, errFault
	}
	w.objects[path.Base(location)] = string(text)
	for decision := range strings.FieldsSeq(string(text)) {
		w.backedUp[decision] = true
	}
	return int64(len(text)), nil
}

func (w *world) Remove(_ context.Context, location string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.fails() {
		return errFault
	}
	delete(w.objects, path.Base(location))
	return nil
}

var everyMinute = Plan{Location: "s3://backups/wick", Every: time.Minute, Keep: 2}

// start runs the nodes until the function that it returns is called.
func (w *world) start(t *testing.T, plan Plan) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var nodes sync.WaitGroup
	for self := member.ID(1); self <= 3; self++ {
		candidates := func() []member.ID {
			w.mu.Lock()
			defer w.mu.Unlock()
			if w.faulty && w.random.IntN(20) == 0 { // the nodes disagree on who is up
				return []member.ID{self}
			}
			return []member.ID{1, 2, 3}
		}
		nodes.Go(func() {
			Config{
				Self: self, Mark: "c0ffee", Ledger: w, Plan: func() Plan { return plan }, Candidates: candidates,
				Snapshot: w.snapshot, Commit: w.commit, Store: w, Log: slog.New(slog.DiscardHandler),
			}.Run(ctx)
		})
	}
	return func() {
		cancel()
		nodes.Wait()
	}
}

func newWorld(seed uint64) *world {
	return &world{random: rand.New(rand.NewPCG(seed, 0)), objects: map[string]string{}, backedUp: map[string]bool{}}
}

// TestNoDecisionLeavesTheBucket draws failures, crashes, rival nodes, and ledgers that go back to a snapshot.
func TestNoDecisionLeavesTheBucket(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			w, plan := newWorld(seed), everyMinute
			w.faulty, plan.Keep = true, 1+int(seed%3)
			var note []byte
			var decisions []string
			for step := range 20 {
				w.decisions = append(slices.Clone(w.decisions), fmt.Sprint(step))
				runs := time.Duration(w.random.IntN(150)) * time.Second
				stop := w.start(t, plan)
				time.Sleep(runs)
				stop()
				switch w.random.IntN(6) {
				case 0:
					note, decisions = w.note, w.decisions
				case 1:
					w.note, w.decisions = note, decisions
				}
				restored := map[string]bool{}
				for _, object := range ToRestore(slices.Collect(maps.Keys(w.objects)), "c0ffee") {
					for decision := range strings.FieldsSeq(w.objects[object]) {
						restored[decision] = true
					}
				}
				require.Equal(t, w.backedUp, restored, "seed %d, step %d", seed, step)
			}
		})
	}
}

func TestACalmClusterKeepsItsNumberAndRestoresTheNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(1)
		stop := w.start(t, everyMinute)
		time.Sleep(10*time.Minute + 40*time.Second)
		stop()
		objects := slices.Sorted(maps.Keys(w.objects))
		require.Len(t, objects, everyMinute.Keep)
		require.Equal(t, objects[1:], ToRestore(append(objects, "notes.txt"), "c0ffee"))
		require.Empty(t, ToRestore(objects, "decade"))
		require.WithinDuration(t, time.Now(), Read(w, everyMinute).Last().Made, time.Minute)
	})
}

func FuzzANameIsWrittenAsItWasRead(f *testing.F) {
	f.Add("wick-c0ffee-20310301T200000Z-abcdefgh-after-none.backup")
	f.Fuzz(func(t *testing.T, object string) {
		if name, ok := ParseName(object); ok {
			require.Equal(t, object, name.String())
		}
	})
}
