package roster

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

func (l *leading) SetZones(_ context.Context, zoneOfHost map[string]string) error {
	l.members = member.InZones(l.members, zoneOfHost)
	return nil
}

func TestALateChangeOfZonesUndoesNoLaterOne(t *testing.T) {
	r, l := newRoster(t, func() {})
	late := AskedAt(t.Context(), l.ledger.Applied())
	require.NoError(t, r.SetZones(t.Context(), map[string]string{"host-n1": "east"}))
	require.NoError(t, r.SetZones(late, map[string]string{"host-n1": "east"}), "a repeat")
	require.NoError(t, r.SetZones(t.Context(), map[string]string{"host-n1": "west"}))
	require.ErrorIs(t, r.SetZones(late, map[string]string{"host-n1": "east"}), ErrOvertaken)

	require.ErrorContains(t, r.SetZones(t.Context(), map[string]string{"host-n1": "east", "typo": "east"}), `no member is on host "typo"`)
	require.ErrorContains(t, r.SetZones(t.Context(), map[string]string{"host-n1": "far east"}), "must be letters")
	require.Equal(t, []string{"west"}, member.Zones(l.members))
}

func TestANewcomerGetsItsHostsZoneOrMustNameOne(t *testing.T) {
	s := state{members: []member.Member{{ID: 1, Host: "a", Zone: "east"}, {ID: 2, Host: "b", Zone: "west"}}}
	for _, c := range []struct{ host, asked, zone, refusal string }{
		{"a", "", "east", ""},
		{"c", "north", "north", ""},
		{"a", "west", "", "wick zone set a@west"},
		{"c", "", "", "give that of c with --zone: the cluster has east, west"},
	} {
		m, refusal := s.admit(member.Member{Host: c.host, Zone: c.asked, URL: "http://x:1", PeerAddr: "x:2"})
		require.Contains(t, refusal, c.refusal)
		if c.refusal == "" {
			require.Empty(t, refusal)
			require.Equal(t, c.zone, m.Zone)
		}
	}
}

func TestTheMembershipFollowsTheLedgersZonesUnlessTheHostHasJoinedAgain(t *testing.T) {
	r, l := newRoster(t, func() {})
	l.members[2].Zone = "from-init"
	before := l.Members()
	require.NoError(t, r.SetZones(t.Context(), map[string]string{"host-n1": "east", "host-n3": "", "host-n4": "west"}))

	l.members = before
	l.members[1].Zone = "from-init"
	l.members[3].ID, l.members[3].Zone = 5, "from-join"
	r.reconcile(t.Context(), nil)
	var zones []string
	for _, m := range l.members {
		zones = append(zones, m.Zone)
	}
	require.Equal(t, []string{"east", "from-init", "", "from-join"}, zones)
}
