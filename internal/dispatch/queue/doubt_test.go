package queue_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// successorOf is a rig of two workers, which have yet to report to the coordinator that has replaced one of them.
func successorOf(t *testing.T, predecessor member.ID) *rig {
	r := newTerm(t, 2, 32)
	r.Queue = queue.New(r.now, queue.Config{Self: 1, Epoch: epoch, Policy: queue.DefaultPolicy(), Predecessor: predecessor})
	r.SetMembers([]member.Member{{ID: 1}, {ID: 2}})
	return r
}

func TestStartsPassOverAWorkerThatHalfWorks(t *testing.T) {
	for name, trouble := range map[string]func(*testing.T) *rig{
		"it missed a report": func(t *testing.T) *rig {
			r := newRig(t, 2, 32)
			r.silent.Add(2)
			r.pass(500 * time.Millisecond)
			r.silent = nil
			return r
		},
		"a start got stuck on it": func(t *testing.T) *rig {
			r, first, second := newRig(t, 2, 32), key("first", 0), key("second", 0)
			r.ask(1, need(first), need(second))
			require.Equal(t, []member.ID{2}, r.holders(second))
			r.hung.Add(2)
			r.pass(100 * time.Millisecond)
			r.hung = nil
			r.finish(1, first, "bytes")
			r.finish(1, second, "bytes")
			return r
		},
		"it was the coordinator": func(t *testing.T) *rig { return successorOf(t, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			r, a, b, later := trouble(t), key("a", 0), key("b", 0), key("c", 0)
			r.pass(time.Second)
			r.ask(1, need(a))
			r.ask(1, need(b))
			require.Equal(t, []member.ID{1, 1}, append(r.holders(a), r.holders(b)...), "though the other is idle")
			r.restate(need(a), 5*time.Second)
			r.ask(1, need(later))
			require.Equal(t, []member.ID{2}, r.holders(later), "it is trusted again")
		})
	}
}

func TestAStartTakesAWorkerInDoubtIfNoOtherHasRoom(t *testing.T) {
	r := successorOf(t, 2)
	r.slots = 2
	r.pass(time.Second)
	r.ask(1, need(key("a", 0)), need(key("b", 0)))
	r.pass(time.Second)
	require.ElementsMatch(t, []member.ID{1, 2}, append(r.holders(key("a", 0)), r.holders(key("b", 0))...))
}

func TestAStartIsHedgedOnceItsWorkerMissesAReport(t *testing.T) {
	r, k := newRig(t, 3, 8), key("t", 0)
	r.ask(1, need(k))
	r.pass(100 * time.Millisecond)
	r.silent.Add(r.holders(k)[0])
	r.pass(2*wire.ReportEvery - queue.TickEvery)
	require.Len(t, r.holders(k), 1)
	r.pass(queue.TickEvery)
	require.Len(t, r.holders(k), 2)
}

func TestAStartThatTheLastCoordinatorIsMakingIsHedgedAtOnce(t *testing.T) {
	for worker, want := range map[member.ID]int{1: 1, 2: 2} {
		r, k := successorOf(t, 2), key("t", 0)
		r.held[worker][k] = wire.Held{Key: k, Queue: epoch - 1, Terms: wire.Terms{Priority: media.Start, Width: 4}}
		r.pass(2 * queue.TickEvery)
		require.Len(t, r.holders(k), want, "on %s", worker)
	}
}

// spendAllowance keeps the cluster so busy that a start which nobody vouches for gets the fewest slots.
func spendAllowance(r *rig) {
	for i := 0; len(r.grants) == 0 || r.grants[len(r.grants)-1].Message.Terms.Width > 1; i++ {
		r.ask(1, need(key(fmt.Sprint("seek", i), 9)))
	}
}

func TestAStartThatAFaultHasHeldUpGetsMoreThanTheFewestSlots(t *testing.T) {
	k := key("t", 9)
	width := func(r *rig) int {
		last := r.grants[len(r.grants)-1].Message
		require.Equal(t, k, last.Key)
		return last.Terms.Width
	}
	t.Run("by a change of coordinator", func(t *testing.T) {
		r, ask := newRig(t, 5, 16), need(k)
		spendAllowance(r)
		ask.Again = true
		r.ask(1, ask)
		require.Greater(t, width(r), 1)
	})
	t.Run("by its worker", func(t *testing.T) {
		r := newRig(t, 5, 16)
		spendAllowance(r)
		r.ask(1, need(k))
		require.Equal(t, 1, width(r))
		r.pass(queue.TickEvery)
		r.hung.Add(r.holders(k)[0])
		r.pass(queue.TickEvery)
		require.Len(t, r.holders(k), 2)
		require.Greater(t, r.held[r.holders(k)[0]][k].Terms.Width+r.held[r.holders(k)[1]][k].Terms.Width, 2)
	})
}
