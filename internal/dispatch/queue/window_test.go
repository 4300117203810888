package queue_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// deputyRig is one of twenty shares, whose batches get verdicts only by hand.
type deputyRig struct {
	lateLog
	claimed []media.Key
}

func (d *deputyRig) renew(by member.Epoch) {
	table := &share.Table{Epoch: by}
	for n := range 20 {
		table.Shares[n] = share.Share{Deputy: member.ID(n + 1), Lease: share.FirstLease(epoch) + share.Lease(n)}
	}
	d.divided = true
	d.report()
	d.Follow(table)
}

// claimFor has a worker claim a hundred segments at each tick.
func (d *deputyRig) claimFor(ticks int, worker member.ID) {
	for range ticks {
		for range 100 {
			k := key(fmt.Sprint("film", len(d.claimed)), 0)
			d.claimed = append(d.claimed, k)
			d.result(worker, wire.Result{Claim: ledger.Claim{Key: k, Epoch: epoch}, Extended: true})
		}
		d.toldWithin(queue.TickEvery, media.Key{})
	}
}

func newDeputyRig(t *testing.T) (d *deputyRig, worker member.ID) {
	d = &deputyRig{lateLog: lateLog{rig: newLargeRig(t)}}
	worker = d.beginRun(key("film", 21))
	d.renew(epoch + 1)
	return d, worker
}

// acceptOldest gives the verdicts on one batch.
func (d *deputyRig) acceptOldest() *queue.Batch {
	b := d.batches[0]
	d.batches = d.batches[1:]
	d.Committed(d.now, b, &ledger.Result{Claims: make([]ledger.Verdict, len(b.Command.Claims))}, d.inbox.Look(d.now, b.Keys()))
	return b
}

func TestASegmentWhoseClaimWaitsForTheLogIsNeitherMadeNorClaimedAgain(t *testing.T) {
	for _, asksAfterTheVerdict := range []bool{false, true} {
		d, worker := newDeputyRig(t)
		k := key("film", 21)
		d.finishExtension(worker, k)
		d.toldWithin(10*time.Second, media.Key{})
		d.finishExtension(worker, k)
		if asksAfterTheVerdict { // which this node's ledger does not show yet
			d.acceptOldest()
		}
		d.demand(2, &wire.Demand{Asks: []wire.Ask{need(k)}})
		if !asksAfterTheVerdict {
			require.Empty(t, d.Step(d.now).Orders)
			d.acceptOldest()
		}
		e := d.Step(d.now)
		require.Empty(t, e.Orders)
		require.Nil(t, e.Commit)
		require.Len(t, e.Answers, 1)
		require.Equal(t, []member.ID{1, 2}, e.Answers[0].Message.Answers[0].Record.Holders)
	}
}

func TestNewViewersAreRefusedWhileClaimsComeFasterThanTheLogTakesThem(t *testing.T) {
	d, worker := newDeputyRig(t)
	verdict := func() wire.Refusal {
		d.demand(2, &wire.Demand{Arrivals: []wire.Arrival{{Number: 1, Title: "new", Cold: true, Unsaved: wire.Unsaved{1, 1, 1, 1}}}})
		for {
			d.now = d.now.Add(queue.TickEvery)
			for _, m := range d.Step(d.now).Answers {
				if len(m.Message.Verdicts) > 0 {
					return m.Message.Verdicts[0].Refusal
				}
			}
		}
	}
	d.claimFor(60, worker)
	require.Equal(t, wire.Admitted, verdict(), "an election may take so long")
	for range 20 {
		d.claimFor(10, worker)
		d.acceptOldest()
	}
	d.claimFor(1, worker)
	require.Equal(t, wire.LogIsFull, verdict())
	require.Zero(t, d.View(d.now).Credit)
	for ; len(d.batches) > 0; d.toldWithin(10*queue.TickEvery, media.Key{}) {
		d.acceptOldest()
	}
	require.Equal(t, wire.Admitted, verdict())
}

func TestABatchThatWaitsForTheDeputysOwnLedgerHoldsUpNoOther(t *testing.T) {
	d, worker := newDeputyRig(t)
	d.claimFor(50, worker)
	before := slices.Clone(d.batches)
	d.AwaitsLedger(before[0])
	d.claimFor(50, worker)
	require.Len(t, d.batches, len(before)+1)
	require.NotContains(t, before, d.batches[len(before)])
}

func TestADeputyKeepsItsBacklogThroughAnElectionAndSendsItInSmallSteps(t *testing.T) {
	const window = 4
	d, worker := newDeputyRig(t)
	d.claimFor(50, worker)
	require.Len(t, d.batches, window)

	for _, b := range d.batches {
		d.Committed(d.now, b, &ledger.Result{Refused: ledger.Unmet}, nil)
	}
	d.batches = nil
	d.claimFor(50, worker)
	require.Empty(t, d.batches, "nothing is sent that must be refused")

	d.renew(epoch + 2)
	var recorded []media.Key
	for d.toldWithin(10*queue.TickEvery, media.Key{}); len(d.batches) > 0; d.toldWithin(10*queue.TickEvery, media.Key{}) {
		require.LessOrEqual(t, len(d.batches), window)
		b := d.acceptOldest()
		require.LessOrEqual(t, len(b.Command.Claims), 600)
		require.EqualValues(t, epoch+2, b.Command.Authority.Epoch)
		recorded = append(recorded, b.Keys()...)
	}
	require.Equal(t, d.claimed, recorded)
}
