//go:build linux

// Package old measures a cluster with a long past against a young one:
//
//	go test ./test/old -run '^$' -bench Age -benchtime 1x -timeout 30m
//
// It takes about 3 minutes and 3 GB of disk.
package old

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

var (
	records = flag.Int("records", 20_000_000, "saved segments in the old cluster, up to 200 million")
	keep    = flag.String("keep", "", "a folder in which to keep the ledgers between runs")
)

func TestMain(m *testing.M) { rig.MainWithoutVideo(m) }

// TestAClusterWithAPast runs each step of the benchmark once, small, for its checks and not its times.
func TestAClusterWithAPast(t *testing.T) {
	measure(t, newHistory(t, 500, 100_000), effort{lookups: 100, playFor: time.Second, restarts: 1})
}

func BenchmarkAge(b *testing.B) {
	for _, count := range []int{1000, *records} {
		b.Run(strconv.Itoa(count), func(b *testing.B) {
			measure(b, newHistory(b, 40_000, count), effort{lookups: 20_000, playFor: 30 * time.Second, restarts: 5})
		})
	}
}

type effort struct {
	lookups, restarts int
	playFor           time.Duration
}

type study struct {
	effort
	t       testing.TB
	past    *history
	random  *rand.Rand
	cluster *rig.Cluster
	live    []*rig.Node
	table   *tabwriter.Writer
	peakKB  int
}

func measure(t testing.TB, past *history, e effort) {
	s := &study{effort: e, t: t, past: past, random: rand.New(rand.NewPCG(3, 4)), table: tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)}
	defer s.table.Flush()
	fmt.Fprintf(s.table, "\n%d records\tcount\tmedian\tp99\tmost\n", past.records)

	dir, l := past.build(t)
	s.lookUpInProcess(l)
	applied := l.Applied()
	require.NoError(t, l.Close())
	s.cluster, s.live = startOn(t, dir, applied)

	s.lookUpOverHTTP()
	s.play("at rest", s.live, func() { time.Sleep(e.playFor) })
	s.catchUp()
	s.failOver()
	fmt.Fprintf(s.table, "peak memory of any node\t\t\t\t%d MB\n", s.peakKB>>10)
}

func (s *study) report(what string, times []time.Duration) {
	require.NotEmpty(s.t, times, what)
	slices.Sort(times)
	at := func(share float64) string {
		d, unit := times[int(share*float64(len(times)-1)+0.5)], time.Duration(1)
		for unit*1000 < d {
			unit *= 10
		}
		return d.Round(unit).String()
	}
	fmt.Fprintf(s.table, "%s\t%d\t%s\t%s\t%s\n", what, len(times), at(0.5), at(0.99), at(1))
}

func (s *study) time(what string, pick func(*rand.Rand) media.Key, lookUp func(media.Key)) {
	times := make([]time.Duration, s.lookups)
	for i := range times {
		key, began := pick(s.random), time.Now()
		lookUp(key)
		times[i] = time.Since(began)
	}
	s.report(what, times)
}

func (s *study) lookUpInProcess(l *ledger.Ledger) {
	record := func(want bool) func(media.Key) {
		return func(key media.Key) {
			if _, saved, err := l.Record(key); err != nil || saved != want {
				s.t.Fatalf("%v: saved %v, %v", key, saved, err)
			}
		}
	}
	s.time("ledger lookup, saved", s.past.saved, record(true))
	s.time("ledger lookup, not saved", s.past.unsaved, record(false))
	s.time("ledger lookup, next 8", s.past.saved, func(key media.Key) {
		if saved, err := l.Saved(key, 8); err != nil || !saved[0] {
			s.t.Fatalf("%v: saved %v, %v", key, saved, err)
		}
	})
}

func (s *study) lookUpOverHTTP() {
	s.time("HTTP lookup, saved", s.past.saved, func(key media.Key) { s.requireRemembered(s.live[0], key) })
}

func (s *study) requireRemembered(n *rig.Node, key media.Key) {
	require.Equal(s.t, pastDigest(key).String(), n.Record(key).SHA256, "%v on %v", key, n)
}

// play has 20 viewers a second seek to an unsaved segment while during runs. Each then asks another node for it.
func (s *study) play(when string, through []*rig.Node, during func()) {
	var (
		viewers sync.WaitGroup
		mu      sync.Mutex
		replies [][2]rig.Reply
	)
	done, random := make(chan struct{}), rand.New(rand.NewPCG(s.random.Uint64(), 0))
	viewers.Go(func() {
		for i, tick := 0, time.Tick(50*time.Millisecond); ; i++ {
			key := s.past.unsaved(random)
			viewers.Go(func() {
				pair := [2]rig.Reply{through[i%len(through)].Segment(key), through[(i+1)%len(through)].Segment(key)}
				mu.Lock()
				defer mu.Unlock()
				replies = append(replies, pair)
			})
			select {
			case <-done:
				return
			case <-tick:
			}
		}
	})
	func() {
		defer viewers.Wait()
		defer close(done)
		during()
	}()

	var cold, warm []time.Duration
	for _, pair := range replies {
		require.Equal(s.t, pair[0].Whole(s.t), pair[1].Whole(s.t))
		warm = append(warm, pair[1].Took)
		if pair[0].Header.Get("X-Wick-Start") == "cold" {
			cold = append(cold, pair[0].Took-s.encodeTime(pair[0]))
		}
	}
	s.report("cold segment less its encode, "+when, cold)
	s.report("warm segment, "+when, warm)
	s.noteMemory()
}

func (s *study) others(n *rig.Node) []*rig.Node {
	return slices.DeleteFunc(slices.Clone(s.live), func(other *rig.Node) bool { return other == n })
}

// start times a node from its launch until it is ready, and checks that it knows the past.
func (s *study) start(n *rig.Node) time.Duration {
	began := time.Now()
	n.Start()
	for !n.Ready() {
		require.Less(s.t, time.Since(began), 20*time.Minute, "%v is not ready", n)
		time.Sleep(10 * time.Millisecond)
	}
	took := time.Since(began)
	for range 100 {
		s.requireRemembered(n, s.past.saved(s.random))
	}
	return took
}

func (s *study) catchUp() {
	coordinator, _ := s.cluster.Coordinator(s.live...)
	n := s.others(coordinator)[0]
	n.Kill()
	n.Wipe()
	time.Sleep(2 * time.Second) // so that the viewers meet the catch-up and not the crash
	var took time.Duration
	s.play("during a catch-up", s.others(n), func() { took = s.start(n) })
	s.report("an empty node is ready", []time.Duration{took})
}

// failOver kills the coordinator and at once asks for an unsaved segment, which only its successor can dispatch.
func (s *study) failOver() {
	var starts, dispatches, restarts []time.Duration
	for range s.restarts {
		coordinator, _ := s.cluster.Coordinator(s.live...)
		began := time.Now()
		coordinator.Kill()
		reply := s.others(coordinator)[0].Segment(s.past.unsaved(s.random))
		took := time.Since(began)
		reply.Whole(s.t)
		starts, dispatches = append(starts, took), append(dispatches, took-s.encodeTime(reply))
		restarts = append(restarts, s.start(coordinator))
		s.noteMemory()
	}
	s.report("cold segment, from the coordinator's death", starts)
	s.report("the same, less its encode", dispatches)
	s.report("a killed node is ready again", restarts)
}

var (
	encodeTiming = regexp.MustCompile(`encode;dur=([\d.]+)`)
	peakMemory   = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)
)

// encodeTime is the part of a reply's time that the price list fixes.
func (s *study) encodeTime(r rig.Reply) time.Duration {
	match := encodeTiming.FindStringSubmatch(r.Header.Get("Server-Timing"))
	if match == nil {
		return 0
	}
	took, err := time.ParseDuration(match[1] + "ms")
	require.NoError(s.t, err)
	return min(took, r.Took)
}

func (s *study) noteMemory() {
	for _, n := range s.live {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.ProcessID()))
		require.NoError(s.t, err)
		match := peakMemory.FindSubmatch(status)
		require.NotNil(s.t, match, "%v has ended", n)
		kB, err := strconv.Atoi(string(match[1]))
		require.NoError(s.t, err)
		s.peakKB = max(s.peakKB, kB)
	}
}
