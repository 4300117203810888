package queue_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/known"
)

// Only a member's bytes may be served before their commit.
func TestAStartGoesToAMemberWhileTheLogIsLate(t *testing.T) {
	l, first := &lateLog{rig: newRig(t, 3, 8)}, key("film", 0)
	l.ask(1, need(first))
	l.claim(l.holders(first)[0], first, "bytes")
	var guests []*guest
	for range 12 {
		guests = append(guests, l.addGuest())
	}
	require.NotEmpty(t, l.toldWithin(wire.LateCommit, first))
	for n := range 3 {
		l.ask(1, need(key(fmt.Sprint("cold", n), 0)))
	}
	byGuests := 0
	for _, g := range guests {
		byGuests += len(g.held)
	}
	known.Bug(t, "Should be zero", func(t require.TestingT) { require.Zero(t, byGuests) })
}
