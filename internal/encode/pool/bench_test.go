package pool_test

import (
	"flag"
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

var benchSource = flag.String("source", "", "the absolute `path` of a video for the benchmarks")

func benchPlan(b *testing.B) *media.Plan {
	if *benchSource == "" {
		b.Skip("give a video with -source")
	}
	return probeAllRungs(b, newEncoder(b), *benchSource)
}

// BenchmarkStart times the encode of a start and of a seek, on one node with no cluster.
func BenchmarkStart(b *testing.B) {
	plan := benchPlan(b)
	e := pool.New(pool.Config{Programs: []string{program(b)}, Slots: runtime.NumCPU()})
	defer e.Close()
	pace := encode.Pace{Width: media.MaxWidth, Priority: media.Start}
	titles := 0 // each start is of another, so that it finds no decoder
	for _, track := range plan.Tracks() {
		for _, index := range []uint32{0, plan.Segments() / 2} {
			b.Run(fmt.Sprintf("%s/segment=%d", track.Rendition, index), func(b *testing.B) {
				for b.Loop() {
					titles++
					videotest.Together(b, e, plan, pace, media.Key{Title: media.TitleID(fmt.Sprint(titles)), Rendition: track.Rendition, Index: index})
				}
			})
		}
	}
}

// BenchmarkWatching gives the CPU time of the node and its encoder for each segment of a viewer who plays on.
func BenchmarkWatching(b *testing.B) {
	plan := benchPlan(b)
	for _, track := range plan.Tracks() {
		b.Run(track.Rendition.String(), func(b *testing.B) {
			before := cpuTime(b)
			e := pool.New(pool.Config{Programs: []string{program(b)}})
			for n := uint32(0); b.Loop(); n++ {
				key := media.Key{Rendition: track.Rendition, Index: n % plan.Segments()}
				videotest.Together(b, e, plan, encode.Pace{Width: 1, Priority: media.Lookahead}, key)
			}
			require.NoError(b, e.Close())
			b.ReportMetric((cpuTime(b)-before).Seconds()/float64(b.N), "cpu-s/op")
		})
	}
}

// cpuTime is that of this process, and of its children that have ended.
func cpuTime(b *testing.B) (total time.Duration) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(who, &usage))
		total += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return total
}
