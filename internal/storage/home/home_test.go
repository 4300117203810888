package home

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

func TestHomesAreEvenAndOnlyALostNodesMove(t *testing.T) {
	const nodes, each, lost = 20, 2000, 7
	var members []member.Member
	for id := range member.ID(nodes) {
		members = append(members, member.Member{ID: id + 1})
	}
	ring, count := NewRing(members), map[member.ID]int{}
	for index := range uint32(nodes * each) {
		key := media.Key{Title: "film", Index: index}
		before := ring.Of(key.String(), func(member.ID) bool { return true })
		after := ring.Of(key.String(), func(id member.ID) bool { return id != lost })
		require.Equal(t, before == lost, before != after)
		require.NotEqual(t, member.None, after)
		count[before]++
	}
	for _, m := range members {
		require.InDelta(t, each, count[m.ID], each/5)
	}
	require.Equal(t, member.None, ring.Of("", func(member.ID) bool { return false }))
	require.Equal(t, member.None, NewRing(nil).Of("", nil))
}
