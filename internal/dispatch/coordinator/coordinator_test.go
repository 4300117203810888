package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

func TestOnlyAMemberAsksForSegments(t *testing.T) {
	for from, want := range map[member.ID]int{2: 1, member.NewWorkerID(): 0} {
		term := trappedTerm(t, func(encode.Part) encode.Cost { return encode.Cost{} })
		term.term.Store(term)
		ask := wire.Ask{Key: media.Key{Title: "film"}, Need: wire.Segment, Start: wire.Starts}
		term.Coordinator.receive(from, wire.Encode(wire.Uplink{Demand: &wire.Demand{Asks: []wire.Ask{ask}}}))
		unread := 0
		for _, queue := range term.readers {
			unread += len(queue)
		}
		require.Equal(t, want, unread, from)
	}
}
