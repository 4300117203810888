package queue_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

func TestADeletedTitlesJobIsNotTriedAgain(t *testing.T) {
	r, k := newRig(t, 3, 8), key("t", 0)
	r.prewarm(media.Prewarm, []media.Key{k})
	r.pass(time.Second)
	r.books[media.Key{Title: "deleted t"}] = ledger.Record{}
	r.fail(k, wire.Failure{Reason: "the title was deleted", NoCopies: true})
	r.pass(time.Second)
	require.Len(t, r.grants, 1)
	require.Zero(t, r.alarms)
}

func TestNoRoomIsAnAlarmUnlessItIsPrewarms(t *testing.T) {
	r, early, watched := newRig(t, 3, 8), key("t", 0), key("u", 0)
	r.prewarm(media.Prewarm, []media.Key{early})
	r.pass(time.Second)
	r.fail(early, wire.Failure{Reason: "no room", NoCopies: true})
	require.Zero(t, r.alarms)
	r.ask(1, need(watched))
	r.fail(watched, wire.Failure{Reason: "no room", NoCopies: true})
	require.Equal(t, 1, r.alarms)
}

func TestThoseWhoWaitForADeletedTitleAreTold(t *testing.T) {
	r, k := newRig(t, 3, 8), key("t", 5)
	r.ask(1, r.lose(k, wire.RebuildLater))
	r.books[media.Key{Title: "deleted t"}] = ledger.Record{}
	r.fail(k, wire.Failure{Reason: "the title was deleted", NoCopies: true})
	require.Len(t, r.answers, 1)
	require.NotEmpty(t, r.answers[0].Message.Failure)
}

func TestALostSegmentThatNoDiskTakesIsEncodedEverLessOften(t *testing.T) {
	r, k := newRig(t, 3, 8), key("t", 5)
	ask := r.lose(k, wire.RebuildLater)
	for range 60 {
		r.ask(1, ask)
		if len(r.holders(k)) > 0 {
			r.fail(k, wire.Failure{Reason: "too few nodes can take a copy", NoCopies: true})
		}
		r.pass(time.Second)
	}
	require.InDelta(t, 5, len(r.grants), 1)
}

func TestOneStallThatHoldsUpManyTitlesTakesNoWorkerOutOfService(t *testing.T) {
	r := newRig(t, 2, 64)
	r.crawling = true
	var keys []media.Key
	var needs []wire.Ask
	for index := range 8 {
		keys = append(keys, key(fmt.Sprint("t", index), 0))
		needs = append(needs, need(keys[index]))
	}
	r.ask(1, needs...)
	r.hung.Add(1)
	r.pass(time.Second)
	overtaken := 0
	for _, k := range keys {
		if len(r.holders(k)) == 2 {
			overtaken++
		}
		r.finish(2, k, "bytes")
	}
	require.GreaterOrEqual(t, overtaken, 3)
	require.Empty(t, r.Overview(r.now).Nodes[0].Fault)
}
