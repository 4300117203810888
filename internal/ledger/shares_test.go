package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/media"
)

// divided is a ledger whose coordinator of epoch 5 has leased two shares.
type divided struct {
	*testing.T
	*Ledger
	table share.Table
	saved uint32
}

func divide(t *testing.T) *divided {
	d := &divided{T: t, Ledger: OpenMemory()}
	d.in(5, Command{})
	d.in(5, Command{
		Boots:  []BootNote{{Node: 1, Boot: 1}, {Node: 2, Boot: 1}},
		Titles: []media.Title{{ID: "film", Plan: media.StandInPlan(time.Hour, media.StandIn{})}},
	})
	one := share.FirstLease(5).Next()
	d.table = share.Table{Epoch: 5, Version: 1, Newest: one.Next(), Shares: [share.Max]share.Share{{Deputy: 1, Lease: one}, {Deputy: 2, Lease: one.Next()}}}
	require.Empty(t, d.in(5, Command{Shares: new(d.table)}).Refused)
	return d
}

func (d *divided) in(term member.Epoch, c Command) *Result {
	result, err := d.Apply(d.Applied()+1, term, c.Encode())
	require.NoError(d, err)
	return result.(*Result)
}

// saves reports whether a sound claim is recorded.
func (d *divided) saves(term member.Epoch, by *share.Authority) bool {
	key := media.Key{Title: "film", Index: d.saved}
	d.saved++
	receipts := []Receipt{{Node: 1, Boot: 1, Until: 1000}, {Node: 2, Boot: 1, Until: 1000}}
	d.in(term, Command{Authority: by, Claims: []Claim{{Key: key, Epoch: term, Size: 1, Receipts: receipts}}})
	_, saved, err := d.Record(key)
	require.NoError(d, err)
	return saved
}

func (d *divided) of(n share.Number, epoch member.Epoch) *share.Authority {
	return &share.Authority{Epoch: epoch, Share: n, Lease: d.table.Shares[n].Lease}
}

func TestADeputyClaimsOnlyUnderALeaseThatThePresentEpochHasRenewed(t *testing.T) {
	d := divide(t)
	require.True(t, d.saves(5, d.of(1, 5)))
	require.False(t, d.saves(5, nil), "the coordinator has given its own lease away")
	require.False(t, d.saves(5, &share.Authority{Epoch: 5, Share: 0, Lease: d.table.Shares[1].Lease}), "another share's")
	require.False(t, d.saves(5, &share.Authority{Epoch: 5, Share: 200}), "no share's")

	require.False(t, d.saves(6, d.of(1, 5)), "a deposed epoch's")
	require.False(t, d.saves(6, d.of(1, 6)), "before its renewal")
	require.False(t, d.saves(6, nil), "a new coordinator inherits the shares, and has none")

	ended := d.of(0, 6)
	d.table.Epoch, d.table.Version, d.table.Shares[0] = 6, 2, share.Share{Deputy: 3, Lease: share.FirstLease(6).Next()}
	require.Empty(t, d.in(6, Command{Shares: new(d.table)}).Refused)
	require.True(t, d.saves(6, d.of(1, 6)))
	require.True(t, d.saves(6, d.of(0, 6)))
	require.False(t, d.saves(6, ended))
	require.Equal(t, Unmet, d.in(6, Command{Authority: ended, Settings: []Setting{Switch("anything", true)}}).Refused)
}

func TestAnOnlyShareFallsToEachNewCoordinator(t *testing.T) {
	d := divide(t)
	d.table.Version, d.table.Shares = 2, [share.Max]share.Share{{Deputy: 3, Lease: d.table.Newest.Next()}}
	require.Empty(t, d.in(5, Command{Shares: new(d.table)}).Refused)
	require.True(t, d.saves(5, d.of(0, 5)))
	require.False(t, d.saves(5, nil))
	require.False(t, d.saves(6, d.of(0, 6)))
	require.True(t, d.saves(6, nil))
}

func TestOnlyTheNextTableOfTheEntrysOwnEpochIsWritten(t *testing.T) {
	for name, spoil := range map[string]func(*share.Table){
		"a deposed coordinator's": func(t *share.Table) { t.Epoch = 5 },
		"one that repeats":        func(t *share.Table) { t.Version = 1 },
		"one that skips":          func(t *share.Table) { t.Version = 3 },
		"titles with no deputy":   func(t *share.Table) { t.Titles[7] = 2 },
		"workers of no share":     func(t *share.Table) { t.Workers[7] = share.Max },
	} {
		d := divide(t)
		before, next := d.Shares(), d.table
		next.Epoch, next.Version = 6, 2
		spoil(&next)
		require.Equal(t, Unmet, d.in(6, Command{Shares: &next}).Refused, name)
		require.Same(t, before, d.Shares(), name)
	}
}
