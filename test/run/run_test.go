//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNoTwoJobsShareACoreAndLongOnesStartFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var jobs []job
		for i := range 40 {
			jobs = append(jobs, job{name: fmt.Sprint(i), reservation: reservation{1 << (i % 3), 1, 5 + i}})
		}
		jobs = append(jobs, job{name: "long", reservation: reservation{1, 1, 200}})

		var mu sync.Mutex
		holders := map[int]string{}
		starts := map[string]time.Duration{}
		began := time.Now()
		schedule(t.Context(), jobs, []int{2, 3, 4, 5, 8, 9, 10, 11}, 0, func(bool) float64 { return 0 }, func(j job, cores []int) {
			mu.Lock()
			starts[j.name] = time.Since(began)
			assert.Len(t, cores, j.cores())
			for _, core := range cores {
				assert.Empty(t, holders[core], "%s got core %d", j.name, core)
				holders[core] = j.name
			}
			mu.Unlock()
			time.Sleep(time.Duration(j.seconds) * time.Second)
			mu.Lock()
			defer mu.Unlock()
			for _, core := range cores {
				delete(holders, core)
			}
		})
		assert.Len(t, starts, len(jobs))
		assert.Zero(t, starts["long"])
	})
}

func TestJobsWithDeadlinesWaitForACalmHostWhileTheOthersRun(t *testing.T) {
	jobs := []job{
		{name: "tight", runsClusters: true, reservation: reservation{16, 1, 10}},
		{name: "timed", runsClusters: true, reservation: reservation{4, 8, 100}},
		{name: "simulated", runsClusters: true, reservation: reservation{1, 1, 5}},
		{name: "unit", reservation: reservation{32, 1, 30}},
	}
	// play gives the second in which each job starts, on a host that withholds a share of its time at first.
	play := func(share float64, busyFor, patience time.Duration) map[string]float64 {
		starts := map[string]float64{}
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			stolen := func(bool) float64 { return map[bool]float64{true: share}[time.Since(began) < busyFor] }
			var mu sync.Mutex
			waited := schedule(t.Context(), jobs, make([]int, 32), patience, stolen, func(j job, _ []int) {
				mu.Lock()
				starts[j.name] = time.Since(began).Truncate(time.Second).Seconds()
				mu.Unlock()
				time.Sleep(time.Duration(j.seconds)*time.Second + time.Millisecond) // so that it never ends on a tick
			})
			assert.LessOrEqual(t, waited, patience)
		})
		return starts
	}
	assert.Equal(t, map[string]float64{"timed": 0, "tight": 100, "unit": 110, "simulated": 140}, play(0.5, time.Hour, 0), "with no patience")
	assert.Equal(t, map[string]float64{"simulated": 0, "unit": 5, "timed": 35, "tight": 135}, play(0, 0, time.Hour), "on a calm host")
	assert.Equal(t, map[string]float64{"simulated": 0, "unit": 5, "timed": 228, "tight": 328}, play(0.5, 200*time.Second, time.Hour), "after a spell")
	assert.Equal(t, map[string]float64{"simulated": 0, "unit": 5, "timed": 235, "tight": 435}, play(0.5, time.Hour, 300*time.Second), "on a busy host")
	assert.Equal(t, map[string]float64{"simulated": 0, "unit": 5, "timed": 89, "tight": 216}, play(0.1535, time.Hour, 300*time.Second), "on one that is nearly calm")
}

func TestASmallMachineRunsFewerSubtestsAtOnceButNeverOnFewerCoresEach(t *testing.T) {
	fitted, fits := job{reservation: reservation{coresEach: 2, atOnce: 4}}.fitTo(5)
	require.True(t, fits)
	assert.Equal(t, reservation{coresEach: 2, atOnce: 2}, fitted.reservation)
	_, fits = job{reservation: reservation{coresEach: 4, atOnce: 1}}.fitTo(2)
	assert.False(t, fits)
}

const sampleOutput = `=== RUN   TestSound
    a_test.go:9: all is well
--- PASS: TestSound (0.00s)
=== RUN   TestPartly
=== RUN   TestPartly/root
    a_test.go:14: needs root
--- PASS: TestPartly (0.00s)
    --- SKIP: TestPartly/root (0.00s)
=== RUN   TestBroken
    a_test.go:20: a child said:
        --- PASS: TestNeverRun (0.00s)
--- FAIL: TestBroken (0.00s)
FAIL
`

func TestAJobPassesOnlyIfEachOfItsTestsEndedWell(t *testing.T) {
	judged := func(exit error, tests ...string) *result {
		r := &result{job: job{tests: tests}, output: sampleOutput}
		r.judge(exit)
		return r
	}
	assert.Empty(t, judged(nil, "TestSound", "TestPartly").failure)
	assert.Equal(t, "listed, but did not run: TestNeverRun", judged(nil, "TestSound", "TestNeverRun").failure)
	assert.Equal(t, "exit status 66", judged(errors.New("exit status 66"), "TestSound").failure)

	broken := judged(errors.New("exit status 1"), "TestSound", "TestBroken")
	assert.Equal(t, "failed: TestBroken", broken.failure)
	assert.Equal(t, map[string]string{"TestPartly/root": "needs root"}, broken.skipped)
	assert.Contains(t, broken.evidence(), "a child said")
	assert.NotContains(t, broken.evidence(), "all is well")
}

func TestOnlyCIOnAFullMachineFailsForWhatWasLeftOut(t *testing.T) {
	conclude := func(ci string, cores int) error {
		t.Setenv("CI", ci)
		r := newReport(&machine{cores: make([]int, cores)}, "")
		r.leaveOut("TestDisks", "needs root")
		return r.conclude(time.Second)
	}
	assert.Error(t, conclude("true", 32))
	assert.NoError(t, conclude("true", 2))
	assert.NoError(t, conclude("", 32))
}

func TestAChangeAffectsItsImportersAndTheTestsThatRunItsProgram(t *testing.T) {
	packages := []*goPackage{
		{ImportPath: module + "internal/media"},
		{ImportPath: module + "internal/ledger", Imports: []string{module + "internal/media"}},
		{ImportPath: module + "cmd/wick", Imports: []string{module + "internal/ledger"}},
		{ImportPath: module + "test/programs"},
		{ImportPath: module + "test/rig", Imports: []string{module + "test/programs"}},
		{ImportPath: module + "test/faults", XTestImports: []string{module + "test/rig"}},
	}
	affected := func(file string) (names []string) {
		all := affectedBy([]string{file}, packages)
		for _, p := range packages {
			if all[p.name()] {
				names = append(names, filepath.Base(p.name()))
			}
		}
		return names
	}
	assert.Equal(t, []string{"ledger", "wick", "programs", "rig", "faults"}, affected("internal/ledger/apply.go"))
	assert.Equal(t, []string{"ledger"}, affected("internal/ledger/apply_test.go"))
	assert.Equal(t, []string{"faults"}, affected("test/faults/testdata/film.csv"))
	assert.Empty(t, affected("docs/design/testing.md"))
	assert.Len(t, affected("go.mod"), len(packages))
}

func TestEachFailedAssertionTakesOneLine(t *testing.T) {
	failed := "    a_test.go:7: \n        \tError Trace:\t/src/rig.go:120\n        \t            \t\t\t\t/src/a_test.go:7\n" +
		"        \tError:      \tShould be true\n        \tTest:       \tTestA/old\n        \tMessages:   \tgave up\n"
	other := "    a_test.go:9: \n        \tError Trace:\t/src/a_test.go:9\n" +
		"        \tError:      \tNot equal: \n        \t            \texpected: 1\n        \tTest:       \tTestA\n"
	logged := "    a_test.go:11: got 2\n"
	assert.Equal(t, []string{"old rig.go:120 a_test.go:7: Should be true gave up", "a_test.go:9: Not equal: expected: 1", "panic: oops"},
		causes(failed+failed+logged+other+"panic: oops\n", ""))
	assert.Equal(t, []string{"a_test.go:11: got 2"}, causes(logged, ""))
	assert.Equal(t, []string{"a_test.go:9: Not equal: expected: 1", "Error: hls.js gave up"}, causes(other+"  \tError: hls.js gave up\n  \tNode.js v20\n", ""))
	assert.Equal(t, []string{"old rig.go:120 a_test.go:7: Should be true gave up at last"}, causes(failed+"        \t            \tat last\n", ""))
	assert.Equal(t, []string{"a_test.go:9: Not equal: expected: 1"}, causes(strings.Replace(failed, "7: \n", "7: failed as expected:\n", 1)+other, ""))
}

func TestAPlainErrorIsToldFromTheLogsAfterIt(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "a_test.go"), []byte("t.Errorf(\"got %d\", n)\nt.Log(err.Error())\n"), 0o644))
	assert.Equal(t, []string{"a_test.go:1: got 2"}, causes("    a_test.go:1: got 2\n"+strings.Repeat("    a_test.go:2: stopped\n", 9), dir))
}

func TestTheFirstFailLineIsFollowedByTheAssertionAndTheWorstSecond(t *testing.T) {
	long := strings.Repeat("0x24, ", 200)
	broken := result{
		job: job{name: "test/a.TestBroken", pkg: &goPackage{ImportPath: module + "test/a"}, tests: []string{"TestBroken"}},
		output: "=== RUN   TestBroken\n    a_test.go:9: \n        \tError Trace:\t/src/a_test.go:9\n        \tError:      \tNot equal: \n" +
			"        \t            \texpected: one " + long + "\n        \t            \tactual  : two " + long + "\n        \tTest:       \tTestBroken\n" +
			strings.Repeat("    a_test.go:3: a node's log\n", 100) + "--- FAIL: TestBroken (0.00s)\nFAIL\n",
		conditions: conditions{worstSecond: 0.62},
	}
	sound := result{job: job{pkg: broken.job.pkg, tests: []string{"TestSound"}}, output: "--- PASS: TestSound (0.00s)\n"}
	var out strings.Builder
	r := newReport(&machine{}, "")
	r.out = &out
	for _, ended := range []result{broken, sound} {
		ended.judge(nil)
		r.add(ended)
	}
	require.Error(t, r.conclude(time.Second))

	_, closing, _ := strings.Cut(out.String(), "--- FAIL")
	assert.Regexp(t, `^: TestBroken .*\n  a_test.go:9: expected one .*, actual two (?s:.*)62% of a core.*\n1 passed, 1 failed, 0 skipped\n$`, closing)
	assert.Less(t, len(closing), 700)
}

func TestTheWorstSecondIsThatOfOneOfTheJobsCores(t *testing.T) {
	var w theftWatch
	began := time.Now()
	at := func(sample int) time.Time { return began.Add(time.Duration(sample) * time.Second / samplesASecond) }
	for i, stolen := range []float64{0, 25, 50, 75, 100, 100, 100, 100, 100, 100, 120, 140, 140, 140, 140} {
		w.add(map[int]coreTimes{0: {at: at(i)}, 1: {at: at(i), stolen: stolen}, 2: {at: at(i), stolen: 25 * float64(i)}})
	}
	share, ended := w.worstSecond([]int{0, 1}, at(8))
	assert.InDelta(t, 0.4, share, 0.001)
	assert.Equal(t, at(11), ended)
}
