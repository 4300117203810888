package ledger

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

func TestAReassignmentKeepsTheHashAndTwoHolders(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		c := claim(film(0), "body", 1, 2)
		f.claim(c)
		pass := func(leaver, successor member.ID) Reassignment {
			return Reassignment{Key: c.Key, Digest: c.Digest, From: []member.ID{1, 2}, Leaver: leaver, Successor: successor}
		}
		command := Command{Reassign: []Reassignment{pass(4, 3), pass(1, 2), pass(1, member.None), pass(1, 3), pass(2, 4)}}
		assert.Equal(t, member.Newest, command.needs())
		assert.Equal(t, []Verdict{BadCopies, BadCopies, BadCopies, Accepted, Moved}, f.run(command).Reassigned)
		assert.Equal(t, []member.ID{3, 2}, f.record(c.Key).Holders)
		assert.Equal(t, []uint64{0, 1, 0}, []uint64{f.Held(1), f.Held(3), f.Evicted()})
		assert.Equal(t, []Verdict{Conflict}, f.claim(claim(c.Key, "other", 1, 2)))
	})
}
