package admin

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
)

func (f *follower) setsAll(t *testing.T, settings ...ledger.Setting) {
	for _, s := range settings {
		f.sets(t, s.Name, string(s.Value))
	}
}

// joins gives an id to a new machine.
func (f *follower) joins(t *testing.T, id member.ID) ledger.Machine {
	f.setsAll(t, ledger.Join(id))
	return f.leader.Machine(id)
}

// learns is what a member's start, or the operator's file, tells a ledger.
func (f *follower) learns(t *testing.T, m ledger.Machine) { f.setsAll(t, f.leader.RecallJoin(m)...) }

// afterTheLossOfEveryLedger has the same members. Its roster removes nobody.
func (f *follower) afterTheLossOfEveryLedger(t *testing.T) *follower {
	next := f.successor(t, 1)
	next.handler.Roster = removesAnybody{}
	return next
}

func (f *follower) doubted() []member.ID { return roster.InDoubt(f.leader, f.Members()) }

// Each recovery loses every ledger. An id then stays with its machine, or goes to a new one.
func TestExactlyTheRemovedMachinesAreOutAfterAnyMerges(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, first := rand.New(rand.NewPCG(seed, 7)), newFollower(t)
			ids, removed := []member.ID{1, 3}, map[ledger.Machine]bool{}
			present := map[member.ID]ledger.Machine{}
			var sources []func(*follower)
			for range 3 {
				cluster := first.afterTheLossOfEveryLedger(t)
				for _, id := range ids {
					if _, exists := present[id]; !exists || random.IntN(2) == 0 {
						present[id] = cluster.joins(t, id)
					}
					cluster.learns(t, present[id])
					switch random.IntN(5) {
					case 0:
						cluster.setsAll(t, cluster.leader.RevokeNode(id)...)
					case 1: // as cluster version 9 did
						cluster.setsAll(t, ledger.Revoke(id))
					default:
						continue
					}
					removed[present[id]] = true
				}
				if len(sources) > 0 && random.IntN(2) == 0 { // so that some arrive at second hand
					sources[len(sources)-1](cluster)
					sources = sources[:len(sources)-1]
				}
				sources = append(sources, cluster.keepsAtRandom(t, random))
			}

			last, steps := first.afterTheLossOfEveryLedger(t), sources
			for _, id := range ids {
				steps = append(steps, func(f *follower) { f.learns(t, present[id]) })
			}
			for _, i := range random.Perm(len(steps)) {
				steps[i](last)
				for _, id := range roster.Revoked(last.leader) {
					require.True(t, removed[present[id]], "%s was not removed", id)
				}
				for _, m := range last.leader.RevokedMachines() {
					heldBack := slices.Contains(roster.Revoked(last.leader), m.ID) || slices.Contains(last.doubted(), m.ID)
					require.True(t, heldBack || m != present[m.ID], "%s serves on", m.ID)
				}
			}
			require.Empty(t, last.doubted())
			for _, id := range ids {
				require.Equal(t, removed[present[id]], slices.Contains(roster.Revoked(last.leader), id), id)
			}
			for m := range removed {
				require.Equal(t, m != present[m.ID], slices.Contains(last.leader.ReplacedJoins(), m.Join), "its certificate")
			}
		})
	}
}

func TestARemovalHitsNoLaterMemberThatWasGivenTheSameID(t *testing.T) {
	withEachSource(t, func(t *testing.T, keep func(*follower) func(*follower)) {
		lost := newFollower(t)
		lost.joins(t, 2)
		fork := lost.leader.Applied()
		lost.joins(t, 3)
		lost.setsAll(t, ledger.Revoke(1), ledger.Revoke(2), ledger.Revoke(3), ledger.Revoke(4))
		next := lost.successor(t, fork)
		next.handler.Roster = removesAnybody{}
		next.joins(t, 3)
		keep(lost)(next)
		assert.Equal(t, []member.ID{1, 2, 4}, roster.Revoked(next.leader), "a founder, the same machine, and one that is no member")
		assert.Empty(t, next.doubted())
	})
}

func TestARemovalHitsAMemberWhoseJoinNothingHadKept(t *testing.T) {
	withEachSource(t, func(t *testing.T, keep func(*follower) func(*follower)) {
		first := newFollower(t)
		machine := first.joins(t, 3)
		snapshot := first.successor(t, first.leader.Applied())
		snapshot.handler.Roster = removesAnybody{}
		second := first.afterTheLossOfEveryLedger(t)
		second.learns(t, machine)
		second.setsAll(t, second.leader.RevokeNode(3)...)

		keep(second)(snapshot)
		require.Equal(t, []member.ID{3}, roster.Revoked(snapshot.leader))
	})
}

func TestARemovalThatHasOnlyAnIDRemovesNoNamedMemberUnasked(t *testing.T) {
	withEachSource(t, func(t *testing.T, keep func(*follower) func(*follower)) {
		lost := newFollower(t)
		lost.setsAll(t, ledger.Revoke(3))
		next, handTo := lost.afterTheLossOfEveryLedger(t), keep(lost)
		next.joins(t, 3)
		handTo(next)
		require.Empty(t, roster.Revoked(next.leader))
		require.Contains(t, next.send(t, "GET /cluster", "").Body.String(), `"removal_in_doubt":["n3"]`)

		next.setsAll(t, next.leader.KeepMember(3)...)
		handTo(next)
		require.Empty(t, next.doubted())
		require.Empty(t, roster.Revoked(next.leader))
	})
}

// afterARemoval has a member join, and lose every ledger. It then merges a removal under that id, which is the
// member's own or an earlier machine's. Only the follower's disk is merged in between.
func afterARemoval(t *testing.T, id member.ID, own bool) (*follower, ledger.Machine) {
	givenUp := newFollower(t)
	machine := givenUp.joins(t, id)
	givenUp.setsAll(t, ledger.Revoke(id))
	second := givenUp.afterTheLossOfEveryLedger(t)
	if !own {
		machine = second.joins(t, id)
	}
	second.learns(t, machine)
	second.tokens(t, http.MethodPost, "cms")

	third := second.afterTheLossOfEveryLedger(t)
	third.returnsWith(t, second.takeNote(t))
	third.returnsWith(t, givenUp.takeNote(t))
	return third, machine
}

func TestAMembersOwnDiskSaysWhichMachineHasItsID(t *testing.T) {
	const self = 2
	for _, own := range []bool{false, true} {
		f, _ := afterARemoval(t, self, own)
		assert.Equal(t, own, slices.Contains(roster.Revoked(f.leader), self))
		assert.Empty(t, f.doubted())
	}
}

func TestAMemberThatIsDownSinceEveryLedgerWasLostOutlastsAnEarlierMachinesRemoval(t *testing.T) {
	f, machine := afterARemoval(t, 3, false)
	require.Empty(t, roster.Revoked(f.leader))
	require.Equal(t, []member.ID{3}, f.doubted())
	f.learns(t, machine)
	require.Empty(t, roster.Revoked(f.leader))
	require.Empty(t, f.doubted())
}
