package ledger

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

func TestAnUnknownFieldStopsTheNode(t *testing.T) {
	shape := must(encoding.Marshal(map[int]any{1: 1, 99: true}))
	for _, fields := range []map[int]any{{99: true}, {4: []titleRow{{ID: "a", Frames: 1}}, 6: [][]byte{shape}}} {
		for _, version := range []member.Version{member.Version1, member.Newest} {
			_, err := OpenMemory().Apply(1, term, encodeEntry(version, fields))
			require.ErrorIs(t, err, ErrNewerFormat)
		}
	}
}

func TestAClaimKeepsItsChecksum(t *testing.T) {
	for _, checksum := range []media.Checksum{0, 1 << 63} {
		claim := Claim{Key: media.Key{Title: "a"}, Epoch: 1, Size: 2, Receipts: []Receipt{{Node: 3}}, Checksum: checksum}
		var read Claim
		require.NoError(t, decoding.Unmarshal(must(encoding.Marshal(claim)), &read))
		require.Equal(t, claim, read)
		logged, err := decodeEntry(Command{Claims: []Claim{{Size: 1}, claim}}.Encode())
		require.NoError(t, err)
		require.Equal(t, []plainClaim{{Size: 1}, plainClaim(claim)}, logged.Claims)
	}
}

func TestOnlyAnUpgradedMajorityMayRaiseTheVersionWithoutADeadMember(t *testing.T) {
	l, members := OpenMemory(), []member.Member{{ID: 1}, {ID: 2}, {ID: 3}}
	apply := func(c Command) { must(l.Apply(l.Applied()+1, term, encodeEntry(member.Previous, c.entry()))) }
	mayRaise := func(lastUp member.ID) bool {
		return l.MayRaise(1, l.WithoutDeadMinority(members, func(id member.ID) bool { return id <= lastUp }))
	}
	apply(Command{Boots: boots(3)})
	apply(l.NoteBoot(1, 1001))
	require.False(t, mayRaise(1))
	apply(l.NoteBoot(2, 1002))
	require.False(t, mayRaise(3))
	require.True(t, mayRaise(2))
}

func TestTheVersionRisesAndIsKept(t *testing.T) {
	f := oldCluster(t, member.Version4)
	note, err := f.Encode(f.NoteBoot(1, 501))
	require.NoError(t, err)
	f.raw(note)
	require.Equal(t, member.Version4, f.Version(), "an older node must be able to apply the note")
	f.raw(encodeEntry(member.Version5, Command{}.entry()))
	require.Equal(t, member.Newest, f.Reads(1), "a rise to less than a node reads forgets nothing")

	f.raw(encodeEntry(member.Newest, Command{}.entry()))
	f.raw(encodeEntry(member.Version5, Command{}.entry())) // which the rise overtook
	require.Equal(t, member.Newest, f.Version())
	replica := OpenMemory()
	_, err = replica.Restore(bytes.NewReader(f.snapshot()))
	require.NoError(t, err)
	require.Equal(t, member.Newest, replica.Version())
}
