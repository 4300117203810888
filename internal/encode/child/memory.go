package child

// When a machine runs out of memory, the kernel kills one encoder, and its work is done again. When a
// Kubernetes container does, the kernel kills every process in it, the node too. The node budgets
// its encodes by estimates, but a source can take more than its estimate, and a limit for each process
// would not bound their sum. So in a container the node measures its children, and kills one before
// the kernel has to.

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// growthPerCore is the most bytes of new memory that one core touches in a second.
	growthPerCore = 2 << 30
	// The guard measures more often as the limit comes near.
	shortestPause, longestPause = 5 * time.Millisecond, 500 * time.Millisecond
)

// children has every *guarded of this process as a key.
var children sync.Map

// guarded is a running child, as GuardMemory sees it.
type guarded struct {
	process *os.Process
	idle    atomic.Bool
	reason  atomic.Pointer[error] // why the guard killed it
}

// guard counts a child's memory until it is forgotten.
func guard(process *os.Process) *guarded {
	g := &guarded{process: process}
	children.Store(g, nil)
	return g
}

func (g *guarded) forget() { children.Delete(g) }

// whyKilled is an ErrKilled if the guard killed the child, and otherwise nil.
func (g *guarded) whyKilled() error {
	if reason := g.reason.Load(); reason != nil {
		return *reason
	}
	return nil
}

// GuardMemory keeps this process and its children within their container's limit, in bytes, until ctx ends.
func GuardMemory(ctx context.Context, limit int64, log *slog.Logger) {
	// The last eighth is for the kernel's own memory, and for growth between two measurements.
	allowed := limit - limit/8
	growth := float64(growthPerCore) * float64(runtime.NumCPU()) // a CPU quota still lets every core run for a moment
	for {
		used, victim := measure()
		if used > allowed && victim != nil {
			victim.kill(limit, log)
			continue
		}
		untilFull := time.Duration(float64(allowed-used) / growth * float64(time.Second))
		if !sleep.For(ctx, min(max(untilFull, shortestPause), longestPause)) {
			return
		}
	}
}

// measured is a child at one moment.
type measured struct {
	child *guarded
	bytes int64
	idle  bool
}

// measure adds up the memory of this process and its children, and picks the child to kill if that is too much.
func measure() (used int64, victim *measured) {
	used = resident(os.Getpid())
	for key := range children.Range {
		child := key.(*guarded)
		if child.whyKilled() != nil {
			continue
		}
		m := &measured{child: child, bytes: resident(child.process.Pid), idle: child.idle.Load()}
		used += m.bytes
		if victim == nil || m.goesBefore(victim) {
			victim = m
		}
	}
	return used, victim
}

// goesBefore puts idle children first, since they lose no work, and then larger ones.
func (m *measured) goesBefore(other *measured) bool {
	if m.idle != other.idle {
		return m.idle
	}
	return m.bytes > other.bytes
}

func (m *measured) kill(limit int64, log *slog.Logger) {
	reason := fmt.Errorf("%w at %d MiB, because the container's %d MiB of memory were nearly used up", ErrKilled, m.bytes>>20, limit>>20)
	m.child.reason.Store(&reason)
	_ = m.child.process.Kill() // it may have just ended
	log.Warn("killed an encoder to stay within the container's memory", "idle", m.idle, "encoder_mib", m.bytes>>20, "limit_mib", limit>>20)
}
