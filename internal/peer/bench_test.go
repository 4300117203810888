//go:build unix

package peer

import (
	"context"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/member"
)

// Both ends run in this process, so every figure covers both.

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // the arguments are valid
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func loop(b *testing.B, each int, f func()) {
	start := cpuTime()
	for b.Loop() {
		f()
	}
	b.ReportMetric(float64((cpuTime()-start).Microseconds())/float64(b.N*each), "cpu-µs/each")
}

func memory() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc + m.StackInuse)
}

func serveSegment(nets []*Network) {
	segment := make([]byte, 6000)
	for _, n := range nets {
		HandleCall(n, "/segment", func(context.Context, member.ID, int) ([]byte, error) { return segment, nil })
	}
}

func BenchmarkBroadcast(b *testing.B) {
	hub, others := star(b, 200)
	before := memory()
	ping(hub, others)
	perConn := (memory() - before) / float64(len(others))
	loop(b, len(others), func() { ping(hub, others) })
	b.ReportMetric(perConn/1000, "kB/conn")
}

func BenchmarkCall(b *testing.B) {
	hub, others := star(b, 200)
	serveSegment(others)
	callAll := func() {
		for _, n := range others {
			require.NoError(b, hub.Call(b.Context(), n.self, "/segment", 0, nil))
		}
	}
	before := memory()
	callAll()
	perConn := (memory() - before) / float64(len(others))
	loop(b, len(others), callAll)
	b.ReportMetric(perConn/1000, "kB/conn")
}

func BenchmarkCallOnANewConnection(b *testing.B) {
	hub, others := star(b, 1)
	serveSegment(others)
	loop(b, 1, func() {
		require.NoError(b, hub.Call(b.Context(), others[0].self, "/segment", 0, nil))
		hub.calls.client.CloseIdleConnections()
	})
}
