package sharing_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/sharing"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// fleet is a director with deputies that report the truth at once. Member 1 leads.
type fleet struct {
	*testing.T
	*sharing.Director
	now     time.Time
	epoch   member.Epoch
	table   *share.Table
	members []sharing.Candidate
	guests  map[member.ID]int          // their slots
	wanted  [share.TitleSlices]float64 // slots
	busy    float64                    // of all queues together
	silent  member.Set
	behind  member.Set
	old     bool // the guests know nothing of shares
	random  *rand.Rand
	writes  int
}

func newFleet(t *testing.T, members, guests, slots int) *fleet {
	f := &fleet{T: t, now: time.Unix(1000, 0), guests: map[member.ID]int{}, random: rand.New(rand.NewPCG(1, 0))}
	for id := range member.ID(members) {
		f.members = append(f.members, sharing.Candidate{Member: member.Member{ID: id + 1, Zone: fmt.Sprint(id % 3)}, Boot: 1, Fit: true})
	}
	f.hire(guests, slots)
	f.elect()
	return f
}

func (f *fleet) hire(guests, slots int) {
	for range guests {
		f.guests[member.ID(f.random.Uint64()|1<<63)] = slots
	}
}

func (f *fleet) elect() {
	f.epoch++
	f.Director = sharing.New(f.now, 1, f.epoch, sharing.DefaultPolicy(), f.table)
}

func (f *fleet) want(slots float64) {
	for i := range f.wanted {
		f.wanted[i] = slots / share.TitleSlices
	}
}

func (f *fleet) loads() (loads [share.Max]wire.Load) {
	for n := range share.Number(share.Max) {
		epoch := f.epoch
		if f.table.Divided() {
			epoch = f.table.Epoch
		}
		a := share.Authority{Epoch: epoch, Share: n, Lease: f.table.Holder(n, 1, f.epoch).Lease}
		loads[n] = wire.Load{Authority: a, Informed: true, Movable: map[int]int{}, Busy: f.busy / float64(f.table.Count())}
	}
	for id, slots := range f.guests {
		load := &loads[f.table.OfWorker(id)]
		load.Fleet = load.Fleet.Plus(wire.Fleet{Workers: 1, Slots: slots})
		if f.old {
			load.Unmovable += slots
		} else if _, isDeputy := f.table.OfDeputy(id); !isDeputy {
			load.Movable[share.SliceOfWorker(id)] += slots
		}
	}
	for slice, slots := range f.wanted {
		n := share.Number(0)
		if f.table != nil {
			n = f.table.Titles[slice]
		}
		loads[n].Fleet.SlotsWanted += int(slots)
	}
	return loads
}

// pass lets time go by, and calls each of the checks after every table.
func (f *fleet) pass(d time.Duration, checks ...func()) {
	loads := f.loads()
	for end := f.now.Add(d); f.now.Before(end); f.now = f.now.Add(wire.LoadEvery) {
		for n := range share.Number(share.Max) {
			if deputy := f.table.Holder(n, 1, f.epoch).Deputy; deputy != member.None && !f.silent.Has(deputy) {
				loads[n].Behind = f.behind.Has(deputy)
				f.Hear(f.now, &loads[n])
			}
		}
		if next := f.Review(f.now, f.members); next != nil {
			require.True(f, next.Valid())
			f.table, f.writes = next, f.writes+1
			f.Follow(f.now, next)
			loads = f.loads()
			for _, check := range checks {
				check()
			}
		}
	}
}

// requireSlots requires every share to have some part of the slots that it wants.
func (f *fleet) requireSlots(part float64) {
	loads := f.loads()
	for n := range f.table.Leased() {
		require.GreaterOrEqual(f, float64(loads[n].Fleet.Slots), part*float64(loads[n].Fleet.SlotsWanted), "share %d of %+v", n, f.Shares())
	}
}

func (f *fleet) requireAtRest() {
	before := f.writes
	f.pass(5 * time.Minute)
	require.Equal(f, before, f.writes)
}

func TestASmallClusterWritesNoTable(t *testing.T) {
	f := newFleet(t, 5, 100, 32)
	f.want(10_000)
	f.busy = 1
	f.pass(time.Minute)
	f.elect()
	f.pass(time.Minute)
	require.Nil(t, f.table)
}

func TestAnIdleFleetIsDividedEvenlyBeforeItsCrowdComes(t *testing.T) {
	f := newFleet(t, 64, 2000, 56)
	f.pass(20 * time.Second)
	require.Equal(t, 19, f.table.Count())
	f.want(100_000)
	f.requireSlots(0.95)
	zones := map[string]int{}
	for _, s := range f.table.Leased() {
		require.NotEqualValues(t, 1, s.Deputy)
		zones[f.members[s.Deputy-1].Zone]++
	}
	require.Len(t, zones, 3)
	f.pass(2 * time.Minute)
	f.requireAtRest()
}

func TestAFullClusterGrowsAndShrinksWithoutStarvingAShare(t *testing.T) {
	f := newFleet(t, 16, 150, 32)
	check := func() { f.requireSlots(0.75) }
	for range 8 {
		f.hire(75, 32)
		f.want(0.95 * 32 * float64(len(f.guests)))
		f.pass(2*time.Minute, check)
	}
	require.Equal(t, 4, f.table.Count())
	for _, s := range f.Shares() {
		require.InDelta(t, 0.25, s.Titles, 0.01)
	}

	for id := range f.guests {
		f.guests[id] = 4
		if id%3 == 0 {
			delete(f.guests, id)
		}
	}
	f.want(1500)
	f.pass(9*time.Minute, check)
	require.Equal(t, 4, f.table.Count())
	f.pass(30*time.Minute, check)
	require.Equal(t, 2, f.table.Count(), "for its 500 workers")

	clear(f.guests)
	f.hire(100, 32)
	f.pass(12*time.Minute, check)
	require.False(t, f.table.Divided())
	require.EqualValues(t, 1, f.table.Shares[0].Deputy)
	f.elect()
	f.requireAtRest()
}

func TestWorkersFollowTheViewers(t *testing.T) {
	f := newFleet(t, 8, 500, 32)
	f.want(8000)
	f.pass(2 * time.Minute)
	f.wanted[5] += 6000
	f.pass(6 * time.Second)
	f.requireSlots(1)
	f.requireAtRest()
}

func TestBusyQueuesAddShares(t *testing.T) {
	f := newFleet(t, 8, 280, 32)
	f.pass(time.Minute)
	require.Equal(t, 2, f.table.Count())
	f.busy = 1
	f.pass(time.Minute)
	require.Equal(t, 3, f.table.Count())
	f.busy = 3
	f.pass(time.Minute)
	require.Equal(t, 4, f.table.Count(), "none is made too small")
}

func TestAFewLargeWorkersComeToRest(t *testing.T) {
	f := newFleet(t, 8, 5, 3000)
	f.want(9000)
	f.pass(3 * time.Minute)
	require.Equal(t, 3, f.table.Count())
	f.requireAtRest()
}

func TestWorkersOfTheLastReleaseKeepTheClusterWhole(t *testing.T) {
	f := newFleet(t, 8, 500, 32)
	f.old = true
	f.pass(time.Minute)
	require.Nil(t, f.table)
	f.old = false
	f.pass(time.Minute)
	require.True(t, f.table.Divided())
}

func TestOnlyTheShareOfAFailedDeputyChangesHands(t *testing.T) {
	for name, fail := range map[string]func(*fleet, *sharing.Candidate){
		"silent":    func(f *fleet, c *sharing.Candidate) { f.silent.Add(c.ID) },
		"behind":    func(f *fleet, c *sharing.Candidate) { f.behind.Add(c.ID) },
		"restarted": func(_ *fleet, c *sharing.Candidate) { c.Boot++ },
		"troubled":  func(_ *fleet, c *sharing.Candidate) { c.Troubled = true },
		"removed":   func(_ *fleet, c *sharing.Candidate) { c.ID, c.Fit = 99, false },
		"with the coordinator": func(f *fleet, c *sharing.Candidate) {
			f.silent.Add(c.ID)
			f.elect()
		},
	} {
		f := newFleet(t, 8, 500, 32)
		f.pass(time.Minute)
		want := *f.table
		fail(f, &f.members[want.Shares[1].Deputy-1])
		f.pass(700 * time.Millisecond)
		got := f.table.Shares[1]
		require.NotEqual(t, want.Shares[1].Deputy, got.Deputy, name)
		require.True(t, want.Newest.Before(got.Lease), name)
		want.Epoch, want.Version, want.Newest, want.Shares[1] = f.epoch, f.table.Version, got.Lease, got
		require.Equal(t, want, *f.table, name)
	}
}

func TestAPauseOfTheCoordinatorEndsNoLease(t *testing.T) {
	f := newFleet(t, 8, 500, 32)
	f.pass(time.Minute)
	f.now = f.now.Add(30 * time.Second)
	require.Nil(t, f.Review(f.now, f.members))
}

func TestWithoutAFreeMemberTheCoordinatorStandsInAndThenSharesMerge(t *testing.T) {
	f := newFleet(t, 4, 500, 32)
	f.pass(time.Minute)
	for id, want := range []int{3, 2, 1} {
		f.silent.Add(member.ID(id + 2))
		f.members[id+1].Fit = false
		f.pass(time.Second)
		require.Equal(t, want, f.table.Count())
		_, hasShare := f.table.OfDeputy(1)
		require.True(t, hasShare)
	}
}

// When the log is too fast for the members, all their ledgers trail, and none would do better than another.
func TestSharesDoNotGoRoundAmongMembersThatAreAllBehind(t *testing.T) {
	f := newFleet(t, 6, 500, 32)
	f.pass(time.Minute)
	before, shares := f.writes, f.table.Count()
	for _, m := range f.members[1:] {
		f.behind.Add(m.ID)
	}
	f.pass(20 * time.Second)
	require.Equal(t, shares, f.table.Count())
	require.LessOrEqual(t, f.writes-before, len(f.members)-shares, "each member without a share is tried once")
}

// A new deputy costs every origin and worker a restatement, which makes the others later still.
func TestDeputiesThatAreOnlyLateAreNotReplacedInTurn(t *testing.T) {
	f := newFleet(t, 8, 500, 32)
	f.pass(time.Minute)
	before := f.writes
	for range 20 {
		late, load := f.table.Shares[1].Deputy, f.loads()[1]
		f.silent.Add(late)
		f.pass(1500 * time.Millisecond)
		f.silent = nil
		f.Hear(f.now, &load)
		f.pass(time.Second)
	}
	require.Equal(t, before+2, f.writes)

	f.pass(time.Minute)
	f.silent.Add(f.table.Shares[1].Deputy)
	f.pass(700 * time.Millisecond)
	require.Equal(t, before+3, f.writes, "once they are punctual again")
}

func TestTheLastShareIsDroppedThoughItsDeputyHasSlotsOfItsOwn(t *testing.T) {
	f := newFleet(t, 4, 7, 1000)
	f.pass(time.Minute)
	require.Equal(t, 2, f.table.Count())
	clear(f.guests)
	for id := range member.ID(4) {
		f.guests[id+1] = 4
	}
	f.pass(time.Hour)
	require.False(t, f.table.Divided())
}

func TestAnElectionTakesNoWorkersFromABusyShare(t *testing.T) {
	f := newFleet(t, 4, 80, 100)
	f.pass(2 * time.Minute)
	require.Equal(t, 2, f.table.Count())
	f.wanted[5] = 6500
	f.pass(2 * time.Minute)
	f.requireSlots(1)
	f.elect()
	f.pass(30 * time.Second)
	busy := f.loads()[f.table.Titles[5]].Fleet
	require.GreaterOrEqual(t, busy.Slots, busy.SlotsWanted)
}
