package queue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// lateLog is a rig whose batches get no verdict.
type lateLog struct {
	*rig
	batches []*queue.Batch
}

// toldWithin gives the origins that hear of a segment's claim in some time.
func (l *lateLog) toldWithin(d time.Duration, k media.Key) (origins []member.ID) {
	for end := l.now.Add(d); l.now.Before(end); {
		l.now = l.now.Add(queue.TickEvery)
		l.report()
		l.Tick(l.now)
		e := l.Step(l.now)
		if e.Commit != nil {
			l.batches = append(l.batches, e.Commit)
		}
		for _, m := range e.Answers {
			for _, c := range m.Message.Unrecorded {
				if c.Key == k {
					origins = append(origins, m.To)
				}
			}
		}
	}
	return origins
}

func TestOriginsHearOfAClaimOnceTheLogIsLate(t *testing.T) {
	l := &lateLog{rig: newRig(t, 3, 8)}
	first, second := key("film", 0), key("other", 0)
	l.ask(1, need(first), need(second))
	l.ask(2, need(first))
	l.claim(l.holders(first)[0], first, "bytes")
	require.Empty(t, l.toldWithin(wire.LateCommit/3, first), "most commits have come by now")
	require.Equal(t, []member.ID{1, 2}, l.toldWithin(wire.LateCommit/2, first))

	l.claim(l.holders(second)[0], second, "bytes")
	require.Equal(t, []member.ID{1}, l.toldWithin(queue.TickEvery, second), "the log is known to be late")
	l.demand(3, &wire.Demand{Asks: []wire.Ask{need(first)}})
	require.Equal(t, []member.ID{3}, l.toldWithin(queue.TickEvery, first), "a request that comes after the claim")

	l.Committed(l.now, l.batches[0], nil, nil)
	l.demand(3, &wire.Demand{Asks: []wire.Ask{need(first)}})
	require.Empty(t, l.toldWithin(queue.TickEvery, first), "its entry was lost")
}

func TestTheLateClaimOfAnExtensionIsToldToo(t *testing.T) {
	l, k := &lateLog{rig: newLargeRig(t)}, key("film", 21)
	l.finishExtension(l.beginRun(k), k)
	require.Empty(t, l.toldWithin(wire.LateCommit, k))
	l.demand(2, &wire.Demand{Asks: []wire.Ask{playOn(k, 20*time.Second)}})
	require.Equal(t, []member.ID{2}, l.toldWithin(queue.TickEvery, k))
}

func TestAGuestsClaimIsNotToldBeforeItIsRecorded(t *testing.T) {
	l, k := &lateLog{rig: newRig(t, 3, 1)}, key("a", 0)
	g := l.addGuest()
	l.tight = true // so the members take no prewarm
	l.pass(queue.TickEvery)
	l.prewarm(media.Prewarm, []media.Key{k})
	l.step()
	l.claim(g.id, k, "bytes")
	l.toldWithin(wire.LateCommit, k)
	require.Len(t, l.batches, 1)
	l.demand(2, &wire.Demand{Asks: []wire.Ask{need(k)}})
	require.Empty(t, l.toldWithin(wire.LateCommit, k))
}
