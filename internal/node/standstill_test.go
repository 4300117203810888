package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

func TestOnlyALedgerThatStopsWhileTheClusterGoesOnStandsStill(t *testing.T) {
	var s standstill
	after := func(look func()) bool {
		for range standstillLooks {
			look()
		}
		return s.holds()
	}
	applied := member.LogIndex(1)
	require.False(t, after(func() { s.look(applied, 0, true) }), "idle")
	require.False(t, after(func() { s.look(applied, time.Hour, false) }), "cut off")
	require.False(t, after(func() { applied++; s.look(applied, time.Hour, true) }), "slow")
	require.True(t, after(func() { s.look(applied, time.Hour, true) }))
	require.True(t, after(func() { s.look(applied, time.Hour, false) }), "an election changes nothing")
	s.look(applied+1, time.Hour, true)
	require.False(t, s.holds())
}
