package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/task"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source"
)

// reading holds up the probe of each file whose name begins with "slow", until the test ends it.
type reading struct {
	mu     sync.Mutex
	begun  []string
	gates  map[string]chan error
	missed []media.TitleID
}

func (r *reading) gate(name string) chan error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.gates == nil {
		r.gates = map[string]chan error{}
	}
	if r.gates[name] == nil {
		r.gates[name] = make(chan error, 1)
	}
	return r.gates[name]
}

func (r *reading) hold(ctx context.Context, location string) error {
	name := strings.TrimSuffix(path.Base(location), ".mp4")
	r.mu.Lock()
	r.begun = append(r.begun, name)
	r.mu.Unlock()
	if !strings.HasPrefix(name, "slow") {
		return nil
	}
	select {
	case err := <-r.gate(name):
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *reading) begunSoFar() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.begun)
}

// Glance finds any file but one named "absent". Given a record, it compares files that do exist by their content.
func (*follower) Glance(_ context.Context, location string, like *media.Source) error {
	if strings.Contains(location, "absent") {
		return encode.Fault("no such file")
	}
	if like == nil {
		return nil
	}
	content, err := os.ReadFile(location)
	if err != nil {
		return encode.Fault("%w", err)
	}
	if own, _ := os.ReadFile(like.Location); string(own) != string(content) {
		return source.ErrChanged
	}
	return nil
}

func (*follower) Reader(string) member.ID { return 2 }

// Activity has every file a quarter read.
func (f *follower) Activity(context.Context) (map[string]source.Progress, []media.TitleID) {
	f.reading.mu.Lock()
	defer f.reading.mu.Unlock()
	progress := map[string]source.Progress{}
	for _, name := range f.reading.begun {
		progress["/library/"+name+".mp4"] = source.Progress{Read: 25, Size: 100}
	}
	return progress, slices.Clone(f.reading.missed)
}

// rowsOf gives each id a file of its name, and lists the most popular last.
func rowsOf(ids ...string) string {
	text := "id,source,popularity\n"
	for rank, id := range slices.Backward(ids) {
		text += fmt.Sprintf("%s,%s.mp4,%d\n", id, id, 100-rank)
	}
	return text
}

// beginImport starts an import whose caller waits. The function gives its outcome.
func (f *follower) beginImport(t *testing.T, c api.Catalog, text string) (wait func() (api.ImportResult, error)) {
	c.CSV, c.Base = []byte(text), "/library"
	var result api.ImportResult
	ended := make(chan error, 1)
	go func() {
		var err error
		result, err = f.client.Import(t.Context(), c, nil)
		ended <- err
	}()
	return func() (api.ImportResult, error) {
		err := <-ended
		return result, err
	}
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	require.Eventually(t, holds, time.Minute, 5*time.Millisecond, what)
}

func (f *follower) has(t *testing.T, id string) bool {
	_, err := f.client.Title(t.Context(), id)
	return err == nil
}

func (f *follower) runningImport(t *testing.T) (running api.Import) {
	await(t, "an import runs", func() bool {
		list, err := f.client.Imports(t.Context())
		if err == nil && len(list.Imports) == 1 {
			running = list.Imports[0]
		}
		return running.ID != ""
	})
	return running
}

func TestEachTitleGoesInOnceItIsReadAndThePopularOrWantedComeFirst(t *testing.T) {
	t.Parallel()
	f := newFollower(t)
	wait := f.beginImport(t, api.Catalog{}, rowsOf("quick", "slow1", "slow2", "minor", "wanted"))
	await(t, "the quick title is in", func() bool { return f.has(t, "quick") })
	require.ElementsMatch(t, []string{"quick", "slow1", "slow2"}, f.reading.begunSoFar())

	f.reading.mu.Lock()
	f.reading.missed = []media.TitleID{"unknown", "wanted"}
	f.reading.mu.Unlock()
	await(t, "the title that a viewer wants is in", func() bool { return f.runningImport(t).Imported == 2 })
	require.True(t, f.has(t, "wanted"))

	running := f.runningImport(t)
	assert.Equal(t, api.ImportProgress{Sources: 5, Probed: 2, Imported: 2, BytesRead: 50, Fraction: 0.5}, running.ImportProgress)
	page, err := f.client.ImportTitles(t.Context(), running.ID, 2, 10)
	require.NoError(t, err)
	assert.Equal(t, api.ImportTitles{Total: 5, Titles: []api.ImportTitle{
		{ID: "slow2", State: api.TitleReading, BytesRead: 25, Size: 100}, {ID: "minor", State: api.TitleWaiting}, {ID: "wanted", State: api.TitleImported},
	}}, page)

	f.reading.gate("slow1") <- nil
	f.reading.gate("slow2") <- nil
	result, err := wait()
	require.NoError(t, err)
	assert.Equal(t, 5, result.Added)
}

func TestARowThatIsPlainlyBadRefusesAnImportBeforeAnythingIsRead(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, rowsOf("known", "deleted"))
	require.NoError(t, f.client.Delete(t.Context(), []string{"deleted"}))
	f.change(func() { f.fingerprint = "another cut" })
	for id, cause := range map[string]string{"absent": "no such file", "known": "the content of its source", "deleted": "--undelete"} {
		_, err := f.importCSV(t, rowsOf("first", "second", id))
		require.ErrorContains(t, err, cause)
		require.NotContains(t, err.Error(), "gone in")
	}
	require.ElementsMatch(t, []string{"known", "deleted"}, f.reading.begunSoFar())
}

func TestARowThatIsFoundBadLateChangesNoKnownTitle(t *testing.T) {
	t.Parallel()
	f := newFollower(t)
	f.mustImport(t, "id,source,popularity\nknown,known.mp4,1\n")
	f.change(func() { f.fingerprint = "another cut" })
	wait := f.beginImport(t, api.Catalog{Replace: true}, rowsOf("known", "early", "slow1", "slow2", "late"))
	await(t, "the early title is in", func() bool { return f.has(t, "early") })
	f.reading.gate("slow1") <- encode.Fault("truncated")
	await(t, "the late title is read", func() bool { return f.runningImport(t).Probed == 4 })
	f.reading.gate("slow2") <- encode.Fault("encrypted")
	_, err := wait()
	requireRefusal(t, err, http.StatusBadRequest, "title slow1: truncated")
	require.ErrorContains(t, err, "title slow2: encrypted")
	require.ErrorContains(t, err, "1 of its titles had gone in by then, and they stay: early.")
	known := f.mustTitle(t, "known")
	require.Equal(t, []any{1, 1.0, false}, []any{known.Revision, known.Popularity, f.has(t, "late")})
}

func TestARefusedImportDoesNotWaitForItsSlowestFile(t *testing.T) {
	t.Parallel()
	f := newFollower(t)
	f.reading.gate("slow1") <- encode.Fault("truncated")
	_, err := f.importCSV(t, rowsOf("slow1", "slow2"))
	requireRefusal(t, err, http.StatusBadRequest, "title slow1: truncated\n1 of its sources were not read")
}

func TestAnImportOutlastsTheLossOfItsMajority(t *testing.T) {
	t.Parallel()
	f := newFollower(t)
	f.client.Patience = 0
	wait := f.beginImport(t, api.Catalog{}, rowsOf("slow1", "slow2"))
	await(t, "both are being read", func() bool { return len(f.reading.begunSoFar()) == 2 })
	f.change(func() { f.cutOff, f.refusedBarriers = true, 0 })
	f.reading.gate("slow1") <- nil
	await(t, "a commit has failed", func() (failed bool) {
		f.change(func() { failed = f.refusedBarriers > 0 })
		return failed
	})
	f.change(func() { f.cutOff = false })
	await(t, "the first title is in", func() bool { return f.has(t, "slow1") })
	f.reading.gate("slow2") <- nil
	result, err := wait()
	require.NoError(t, err)
	require.Equal(t, 2, result.Added)
}

func TestReplaceMendsATitleThatWasFoundBrokenBeforeItHadADigest(t *testing.T) {
	f, replace := newFollower(t), api.Catalog{Replace: true}
	f.mustImport(t, rowsOf("film"))
	require.Equal(t, api.ImportResult{Unchanged: 1}, f.importWith(t, replace, rowsOf("film")))
	_, err := f.Commit(t.Context(), ledger.Command{Settings: []ledger.Setting{{Name: "broken/film", Value: []byte{0xa0}}}})
	require.NoError(t, err)
	require.NoError(t, f.Barrier(t.Context()))
	require.Equal(t, api.ImportResult{Replaced: 1}, f.importWith(t, replace, rowsOf("film")))
}

func TestAnImportThatSkipsBadRowsHoldsNothingBack(t *testing.T) {
	t.Parallel()
	f := newFollower(t)
	f.mustImport(t, rowsOf("known"))
	f.change(func() { f.fingerprint = "another cut" })
	wait := f.beginImport(t, api.Catalog{Replace: true, SkipBad: true}, rowsOf("slow1", "slow2", "known"))
	f.reading.gate("slow1") <- encode.Fault("truncated")
	await(t, "the title is replaced", func() bool { return f.has(t, "known~2") })
	f.reading.gate("slow2") <- nil
	result, err := wait()
	require.NoError(t, err)
	require.Equal(t, []int{1, 1, 1}, []int{result.Added, result.Replaced, result.Skipped})
}

func TestACancelledImportKeepsWhatWentInAndAddsNoMore(t *testing.T) {
	t.Parallel()
	f := newFollower(t)
	wait := f.beginImport(t, api.Catalog{SkipBad: true}, rowsOf("quick", "slow1", "slow2", "minor"))
	await(t, "the quick title is in", func() bool { return f.runningImport(t).Imported == 1 })
	state, err := f.client.CancelImport(t.Context(), f.runningImport(t).ID)
	require.NoError(t, err)
	require.Equal(t, []any{api.ImportCancelled, 1, 0}, []any{state.State, state.Imported, state.Bad})
	_, err = wait()
	requireRefusal(t, err, http.StatusConflict, "cancelled\n1 of its titles had gone in")
	require.Equal(t, 1, f.leader.TitleCount())
}

func TestAFailureOfWickItselfIsBlamedOnNoRow(t *testing.T) {
	for failure, status := range map[error]int{
		task.ErrClosed:  http.StatusServiceUnavailable,
		child.ErrKilled: http.StatusServiceUnavailable,
		fmt.Errorf("wick-encoder: %w", context.Canceled): http.StatusServiceUnavailable,
		errors.New("the machine is short of memory"):     http.StatusInternalServerError,
	} {
		f := newFollower(t)
		f.client.Patience = 0
		f.reading.gate("slow") <- failure
		_, err := f.beginImport(t, api.Catalog{SkipBad: true}, rowsOf("slow", "other"))()
		require.True(t, api.HasStatus(err, status), "%v", err)
		require.NotContains(t, err.Error(), "line ")
	}
}

func TestASourceThatNeverFitsInMemoryIsSkipped(t *testing.T) {
	f := newFollower(t)
	f.client.Patience = 0
	f.reading.gate("slow") <- fmt.Errorf("%w: %w at 3500 MiB", child.ErrTooLarge, child.ErrKilled)
	_, err := f.beginImport(t, api.Catalog{SkipBad: true}, rowsOf("slow", "other"))()
	require.NoError(t, err)
	require.True(t, f.has(t, "other"))
}

func TestAFileInAnotherLibraryTakesNoTitlesIDByItsPath(t *testing.T) {
	for _, firstIsGone := range []bool{false, true} {
		f, first, second := newFollower(t), t.TempDir(), t.TempDir()
		importFolder := func(root string) api.ImportResult {
			listing, err := catalog.FromFolder(root)
			require.NoError(t, err)
			return f.importWith(t, api.Catalog{}, string(listing.CSV))
		}
		changeFolder(t, first, "+film.mp4")
		importFolder(first)
		changeFolder(t, second, "+other.mp4 film.mp4>other.mp4")
		if firstIsGone {
			require.NoError(t, os.Remove(filepath.Join(first, "film.mp4")))
		}
		assert.Equal(t, 1, importFolder(second).Added)
		assert.Equal(t, filepath.Join(first, "film.mp4"), f.mustTitle(t, "film").Source)
	}
}
