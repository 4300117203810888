//go:build linux

package rig

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/check"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/test/harness"
)

// Audience is a running "wick bench".
type Audience struct {
	cluster *Cluster
	bench   *harness.Process
	record  string
	begun   time.Time // just after the viewers began
}

// leadIn is how long viewers play before a test's first fault, and again after its last.
const leadIn = 3 * time.Second

// Watch starts viewers, and returns once they have played for a while. By default about five start
// or seek each second, nearly all cold, so that every moment of a fault has starts in it.
// The flags go to "wick bench", after the defaults.
func (c *Cluster) Watch(flags ...string) *Audience {
	c.t.Helper()
	if throughFront && !slices.Contains(flags, "--front") {
		flags = append(flags, "--front", c.Front(c.Nodes...).URL)
	}
	folder := c.t.TempDir()
	a := &Audience{cluster: c, record: filepath.Join(folder, "bench.rec")}
	log := filepath.Join(folder, "bench.log")
	bench := Command(Binary(c.t), slices.Concat([]string{
		"bench", "--seed", "1", "--viewers", "16", "--session", "6s", "--seeks", "1", "--buffer", "8s",
		"--deep", "0", "--ticketless", "0", "--mid-segment=false",
		"--ramp", "0s", "--duration", "5m", "--record", a.record,
	}, flags, c.address())...)
	bench.Env = append(bench.Env, "SSL_CERT_FILE="+CertificateFile())
	var err error
	a.bench, err = harness.Start(bench, log)
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		_ = a.bench.Kill()
		_ = a.bench.Wait()
		text, _ := os.ReadFile(log)
		c.t.Logf("wick bench:\n%s", text)
	})
	Await(c.t, "the viewers begin", func() bool {
		require.False(c.t, a.bench.Ended(), "wick bench ended")
		text, _ := os.ReadFile(log)
		return strings.Contains(string(text), "seed ")
	})
	a.begun = time.Now()
	time.Sleep(leadIn)
	return a
}

// NoMajority says that from now until end is called no majority can work together. New viewers may be refused then.
// Which nodes the test has killed, paused or cut off is known without this.
func (a *Audience) NoMajority() (end func()) { return a.cluster.up.Faults.Begin(record.NoMajority, "") }

// NoRoom says that from now until end is called the cluster may shorten ladders or turn new viewers away, for want of slots
// or of disk. At any other time Judge allows neither.
func (a *Audience) NoRoom() (end func()) { return a.cluster.up.Faults.Begin(record.NoRoom, "") }

// Withdrawn says that from now until end is called a title or a revision must not play. For one that is deleted, never call end.
func (a *Audience) Withdrawn(id string) (end func()) {
	return a.cluster.up.Faults.Begin(record.Withdrawn, id)
}

// TakenDown says that such a takedown has returned, so that not even a node that is cut off may serve it. Call end before a release.
func (a *Audience) TakenDown(id string) (end func()) {
	return a.cluster.up.Faults.Begin(record.TakenDown, id)
}

// Replaced says that from now new viewers must get a revision, such as film~2.
func (a *Audience) Replaced(revision string) { a.cluster.up.Faults.Begin(record.Replaced, revision) }

// Stop ends the viewers, and gives their record.
func (a *Audience) Stop() *record.Record {
	c := a.cluster
	c.t.Helper()
	require.NoError(c.t, a.bench.Signal(syscall.SIGINT))
	Await(c.t, "wick bench ends", a.bench.Ended)
	require.NoError(c.t, a.bench.Wait(), "wick bench")
	rec, err := record.Load(a.record)
	require.NoError(c.t, err)
	return rec
}

// stopAndState is Stop, and writes the test's faults into the record.
func (a *Audience) stopAndState() (_ *record.Record, began time.Time) {
	c := a.cluster
	c.t.Helper()
	rec := a.Stop()
	began = a.begun.Add(time.UnixMicro(rec.Run.Began).Sub(a.begun)) // with the monotonic clock
	c.up.Faults.State(rec, began)
	require.NoError(c.t, rec.Save(a.record))
	c.t.Logf("stated: %v", rec.Stated)
	c.t.Logf("the viewers began at %s", began.Format(time.StampMilli))
	if simulated() {
		assert.Empty(c.t, unsavedWithNoFault(rec), "unsaved replies, far from any fault")
	}
	return rec, began
}

// unsavedWithNoFault lists the unsaved replies that no stated fault explains. "wick check" lets those pass that state a late commit, since
// a real machine may stall. A simulated one does not.
func unsavedWithNoFault(rec *record.Record) []record.Segment {
	aftermath := record.TimeOf(7 * time.Second)
	ofCatalogue := []record.StatedKind{record.Withdrawn, record.TakenDown, record.Replaced}
	return slices.DeleteFunc(slices.Clone(rec.Unsaved), func(s record.Segment) bool {
		return slices.ContainsFunc(rec.Stated, func(f record.Stated) bool {
			return !slices.Contains(ofCatalogue, f.Kind) && f.From <= s.Served() && s.Asked-aftermath <= f.To
		})
	})
}

// JudgeAnswers is Judge for P1 and P2 alone, which hold whatever fails. The other promises need a majority.
func (a *Audience) JudgeAnswers(flags ...string) {
	c := a.cluster
	c.t.Helper()
	rec, _ := a.stopAndState()
	require.NotEmpty(c.t, rec.Segments, "the viewers got nothing")
	verdict, complaint, _ := run(Binary(c.t), slices.Concat([]string{"check", a.record, "--json"}, flags, c.address())...)
	var result check.Result
	require.NoError(c.t, json.Unmarshal([]byte(verdict), &result), complaint)
	for _, promise := range []check.Promise{check.SavedForever, check.ManifestsHold} {
		require.Zero(c.t, result.Of(promise).Violations, "P%d BROKEN: %q", promise, result.Of(promise).Examples)
	}
}

// firstBreach finds each broken promise in a verdict, with its first example.
var firstBreach = regexp.MustCompile(`P\d BROKEN.*\n.*`)

// Judge lets the viewers play on for a while, stops them, and requires that "wick check" finds
// every promise kept, in their record and in the cluster as it is now. The flags go to "wick check".
func (a *Audience) Judge(flags ...string) *record.Record {
	c := a.cluster
	c.t.Helper()
	calm := time.Now()
	time.Sleep(leadIn)
	rec, began := a.stopAndState()
	for _, s := range rec.Starts {
		took := s.Took.Duration()
		slowForWarm := !rec.WasCold(&s) && took > WarmLimit
		if took > ColdLimit || slowForWarm {
			c.t.Logf("%s a slow start: %+v", began.Add(s.Began.Duration()).Format(time.StampMilli), s)
		}
	}
	if c.lease != "" {
		flags = append(flags, "--lease", c.lease)
	}
	verdict, complaint, err := run(Binary(c.t), slices.Concat([]string{"check", a.record, "--no-refusals"}, flags, c.address())...)
	c.t.Logf("wick check:\n%s", verdict)
	require.NoError(c.t, err, "%q %s", firstBreach.FindAllString(verdict, -1), complaint)
	// An undecided start may have been late, so a run of them proves nothing.
	var undecided int
	if _, count, found := strings.Cut(verdict, "P3 UNDECIDED "); found {
		_, err := fmt.Sscan(count, &undecided)
		require.NoError(c.t, err)
	}
	require.LessOrEqual(c.t, undecided, 3+len(rec.Starts)/20, "undecided starts")

	// A run in which nobody got in would pass the checker too.
	resumed := slices.ContainsFunc(rec.Starts, func(s record.Start) bool {
		return s.Outcome == record.Played && began.Add(s.Began.Duration()).After(calm)
	})
	require.True(c.t, resumed, "no viewer started after the last fault")
	return rec
}
