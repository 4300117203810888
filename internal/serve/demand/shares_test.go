package demand

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// twoShares is an origin with one request, which waits in share 1.
type twoShares struct {
	*Tables
	now    time.Time
	table  share.Table
	key    media.Key
	waiter *Waiter
	asks   [2]int // that each share has had
	woken  []error
}

func newTwoShares() *twoShares {
	o := &twoShares{now: time.Unix(1000, 0), key: media.Key{Title: "film", Rendition: media.R720}}
	o.Tables = NewTables(o.now, func(to share.Number, d *wire.Demand, _ bool) bool {
		o.asks[to] += len(d.Asks)
		return true
	})
	o.table = share.Table{Epoch: 5, Newest: share.FirstLease(5)}
	o.table.Titles[share.SliceOfTitle(o.key.Title)] = 1
	o.appoint(0)
	o.appoint(1)
	o.say(o.deputy(0), wire.Answer{})
	o.say(o.deputy(1), wire.Answer{})
	o.waiter = o.Of(o.key.Title).Await(o.now, Request{Key: o.key, Arrived: o.now}, Surroundings{}, func(_ Outcome, err error) { o.woken = append(o.woken, err) })
	return o
}

func (o *twoShares) appoint(n share.Number) {
	o.table.Newest = o.table.Newest.Next()
	o.table.Shares[n] = share.Share{Deputy: 1, Lease: o.table.Newest}
	o.Follow(o.now, new(o.table))
}

func (o *twoShares) deputy(n share.Number) share.Authority {
	return share.Authority{Epoch: o.table.Epoch, Share: n, Lease: o.table.Shares[n].Lease}
}

func (o *twoShares) say(by share.Authority, a wire.Answer) (current bool) {
	m := wire.AnswersOf(by)
	m.Answers = []wire.Answer{a}
	return o.Hear(o.now, &m)
}

func TestAnEndedLeaseRefusesNobodyButItsRecordsCount(t *testing.T) {
	o := newTwoShares()
	ended := o.deputy(1)
	o.appoint(1) // whose deputy has yet to speak
	require.False(t, o.say(ended, wire.Answer{Key: o.key, Failure: "broken"}))
	require.Empty(t, o.woken)
	o.say(ended, wire.Answer{Key: o.key, Record: ledger.Record{Size: 1}})
	require.Equal(t, []error{nil}, o.woken)
}

func TestWaitsAreRestatedToANewDeputyAndNotForARenewal(t *testing.T) {
	o := newTwoShares()
	require.Equal(t, [2]int{0, 1}, o.asks)
	deposed := o.deputy(1)
	o.table.Epoch++
	require.True(t, o.say(o.deputy(1), wire.Answer{}))
	require.False(t, o.say(deposed, wire.Answer{}))
	o.appoint(0)
	o.say(o.deputy(0), wire.Answer{})
	require.Equal(t, [2]int{0, 1}, o.asks)

	o.appoint(1)
	o.say(o.deputy(1), wire.Answer{})
	require.Equal(t, [2]int{0, 2}, o.asks)
}

func TestAWaitFollowsItsTitleAndIsAnsweredByEitherDeputy(t *testing.T) {
	for from := range share.Number(2) {
		o := newTwoShares()
		o.table.Titles = [share.TitleSlices]share.Number{}
		o.Follow(o.now, new(o.table))
		for _, table := range o.All() {
			table.Tick(o.now)
		}
		require.Equal(t, [2]int{1, 1}, o.asks)
		require.Same(t, o.all[0], o.OfWaiter(o.waiter))
		o.say(o.deputy(1), wire.Answer{Key: o.key, Failure: "broken"})
		o.say(o.deputy(from), wire.Answer{Key: o.key, Record: ledger.Record{Size: 1}})
		require.Equal(t, []error{nil}, o.woken)
	}
}
