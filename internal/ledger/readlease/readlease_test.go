package readlease

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/legacy"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// cluster is five nodes around one log, in simulated time.
type cluster struct {
	t     *testing.T
	nodes map[member.ID]*node

	mu      sync.Mutex
	log     [][]byte
	members []member.Member
	leader  member.ID
	epoch   member.Epoch
	history member.History
}

type node struct {
	*Keeper
	*cluster
	stop func()

	// The cluster's mutex guards these.
	cutOff       bool
	stuck        bool          // its ledger applies nothing
	delay        time.Duration // of the answers to its calls
	barrierTakes time.Duration
	// A node that is cut off goes on believing in the last leader that it knew.
	knownLeader member.ID
	knownEpoch  member.Epoch
}

var (
	withdrawal = ledger.Command{Edits: []ledger.Edit{{ID: "film", Withdrawn: new(true)}}}
	revocation = ledger.Command{Settings: []ledger.Setting{{Name: "token/v1", Value: []byte("next")}}}
	routine    = ledger.Command{Settings: []ledger.Setting{{Name: "habits", Value: []byte("new")}}}
)

const tolerance = time.Second

func simulate(t *testing.T, version member.Version, test func(t *testing.T, c *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, nodes: map[member.ID]*node{}, leader: 1, epoch: 1, history: 1}
		for id := member.ID(1); id <= 5; id++ {
			n := &node{cluster: c}
			n.Keeper = newKeeper(Config{Self: id, Consensus: n, Ledger: ledger.OpenMemory(), Commit: c.propose, Credentials: []string{"token/"}}, n.link)
			c.nodes[id] = n
			c.members = append(c.members, member.Member{ID: id})
		}
		c.append(firstEntry(t))
		if version >= member.Previous {
			rise := ledger.Command{}.Encode()
			rise[len("wl")] = byte(version)
			c.append(rise)
			for id, n := range c.nodes {
				c.commit(n.Ledger.NoteBoot(id, 1))
			}
		}
		for _, n := range c.nodes {
			n.start()
			defer n.stop()
		}
		time.Sleep(time.Minute)
		test(t, c)
	})
}

func (n *node) start() {
	ctx, cancel := context.WithCancel(n.t.Context())
	var running sync.WaitGroup
	running.Go(func() { n.Run(ctx) })
	n.stop = func() {
		cancel()
		running.Wait()
	}
}

// change edits the cluster, and then brings the log and the leader to every node that can get them.
func (c *cluster) change(edit func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	edit()
	for _, n := range c.nodes {
		if n.cutOff {
			continue
		}
		n.knownLeader, n.knownEpoch = c.leader, c.epoch
		for !n.stuck && int(n.Ledger.Applied()) < len(c.log) {
			_, err := n.Ledger.Apply(n.Ledger.Applied()+1, 1, c.log[n.Ledger.Applied()])
			assert.NoError(c.t, err)
		}
	}
}

func (c *cluster) append(entry []byte) (index member.LogIndex) {
	c.change(func() {
		c.log = append(c.log, entry)
		index = member.LogIndex(len(c.log))
	})
	return index
}

func (c *cluster) commit(cmd ledger.Command) member.LogIndex {
	entry, err := c.nodes[2].Ledger.Encode(cmd)
	require.NoError(c.t, err)
	return c.append(entry)
}

func (c *cluster) propose(_ context.Context, cmd ledger.Command) (*ledger.Result, error) {
	c.append(cmd.Encode())
	return &ledger.Result{}, nil
}

func (c *cluster) raiseVersion() { c.append(ledger.Command{}.Encode()) }

// firstEntry imports the title "film" as the last release did.
func firstEntry(t *testing.T) []byte {
	plan := media.StandInPlan(time.Minute, media.StandIn{Burn: 1, BytesScale: 1})
	row := legacy.TitleRow{ID: "film", Frames: plan.Frames}
	plan.Frames = 0
	shape, err := cbor.Marshal(plan)
	require.NoError(t, err)
	entry, err := cbor.Marshal(legacy.Changes{Titles: []legacy.TitleRow{row}, Shapes: [][]byte{shape}})
	require.NoError(t, err)
	return append([]byte{'w', 'l', byte(member.Version4)}, entry...)
}

func (c *cluster) cut(id member.ID) { c.change(func() { c.nodes[id].cutOff = true }) }

func (c *cluster) elect(id member.ID) { c.change(func() { c.leader, c.epoch = id, c.epoch+1 }) }

// takeDown commits a decision through n2, and gives the time that it took to return.
func (c *cluster) takeDown(cmd ledger.Command) time.Duration {
	began := time.Now()
	index := c.commit(cmd)
	err := c.nodes[2].AwaitTakedown(c.t.Context())
	require.NoError(c.t, err)
	c.requireHolds(index)
	return time.Since(began)
}

func (c *cluster) requireHolds(index member.LogIndex) {
	for id, n := range c.nodes {
		if n.serves() {
			require.GreaterOrEqual(c.t, n.Ledger.Applied(), index, "%s answers without a takedown that has returned", id)
		}
	}
}

func (n *node) serves() bool { return n.Await(context.Background(), time.Now()) }

func (n *node) Barrier(ctx context.Context) error {
	n.mu.Lock()
	takes := n.barrierTakes
	n.mu.Unlock()
	if takes > 0 && !sleep.For(ctx, takes) {
		return ctx.Err()
	}
	for {
		n.mu.Lock()
		passes := !n.cutOff && !n.nodes[n.leader].cutOff && int(n.Ledger.Applied()) == len(n.log)
		n.mu.Unlock()
		if passes {
			return nil
		}
		if !sleep.For(ctx, checkEvery) {
			return ctx.Err()
		}
	}
}

func (n *node) Leader() (member.ID, member.Epoch) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.knownLeader, n.knownEpoch
}

func (n *node) Members() []member.Member {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.members
}

func (n *node) History() member.History {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.history
}

// link is the way from one node to another.
type link struct{ from, to *node }

func (n *node) link(to member.ID) remote { return link{n, n.nodes[to]} }

func over[Reply any](l link, call func() (Reply, error)) (none Reply, _ error) {
	l.from.mu.Lock()
	broken, delay := l.from.cutOff || l.to.cutOff, l.from.delay
	l.from.mu.Unlock()
	if broken {
		return none, errors.New("no route")
	}
	reply, err := call()
	time.Sleep(delay) // as in a process that is paused, no deadline ends this
	return reply, err
}

func (l link) grant(ctx context.Context, to holder) (member.LogIndex, error) {
	return over(l, func() (member.LogIndex, error) { return l.to.grant(ctx, to) })
}

func (l link) takeBack(ctx context.Context, from holder) error {
	_, err := over(l, func() (any, error) { return nil, l.to.takeBack(ctx, from) })
	return err
}

func (l link) listLeases(ctx context.Context) (leaseList, error) {
	return over(l, func() (leaseList, error) { return l.to.listLeases(ctx) })
}

func (l link) progress(ctx context.Context, awaited member.LogIndex) (progress, error) {
	return over(l, func() (progress, error) { return l.to.progress(ctx, awaited) })
}

func TestATakedownReturnsAtOnceIfEveryNodeIsWell(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		require.Zero(t, c.takeDown(withdrawal))
	})
}

func TestANodeThatIsCutOffServesNothingThatWasTakenDown(t *testing.T) {
	for _, decision := range []ledger.Command{withdrawal, revocation} {
		simulate(t, member.Newest, func(t *testing.T, c *cluster) {
			c.cut(5)
			time.Sleep(10 * time.Second)
			require.True(t, c.nodes[5].serves())
			require.LessOrEqual(t, c.takeDown(decision), DefaultLength-10*time.Second+tolerance)
			require.False(t, c.nodes[5].serves())
			require.Zero(t, c.takeDown(decision), "its lease has run out already")

			c.change(func() { c.nodes[5].cutOff = false })
			require.True(t, c.nodes[5].Await(t.Context(), time.Now().Add(tolerance)))
		})
	}
}

func TestANodeThatLagsOnlyOnRecordsKeepsItsLease(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		c.change(func() { c.nodes[5].stuck = true })
		c.commit(routine)
		time.Sleep(time.Hour)
		require.True(t, c.nodes[5].serves())
	})
}

func TestOneTitlesDecisionHoldsUpNoOtherWhileTheLeaseLasts(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		c.change(func() { c.nodes[5].stuck = true })
		c.commit(withdrawal)
		time.Sleep(DefaultLength - renewEvery - tolerance)
		require.True(t, c.nodes[5].serves())
		time.Sleep(DefaultLength)
		require.False(t, c.nodes[5].serves())
		require.Zero(t, c.takeDown(revocation), "a node that is stuck has stopped asking")
	})
}

func TestALeaseCountsFromTheAskingAndNotFromTheAnswer(t *testing.T) {
	simulate(t, member.Newest, func(_ *testing.T, c *cluster) {
		c.change(func() { c.nodes[5].delay = time.Minute })
		time.Sleep(renewEvery + checkEvery)
		c.cut(5)
		index := c.commit(withdrawal)
		c.takeDown(routine)
		for range 120 {
			time.Sleep(time.Second)
			c.requireHolds(index)
		}
	})
}

func TestANewLeaderWaitsForTheLeasesOfTheOldOne(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		c.cut(1)
		c.cut(5)
		c.elect(3)
		require.InDelta(t, DefaultLength, c.takeDown(withdrawal), float64(tolerance))
	})
}

func TestALongerLeaseDoesNotReviveThatOfARemovedNode(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		c.cut(5)
		c.change(func() { c.members = slices.Clone(c.members[:4]) })
		time.Sleep(2 * DefaultLength)
		c.commit(ledger.Command{Settings: []ledger.Setting{Length{Current: time.Hour}.Setting()}})
		require.Less(t, c.takeDown(withdrawal), time.Second)
	})
}

func TestANodeThatWasRemovedIsWaitedForToo(t *testing.T) {
	for _, leader := range []member.ID{1, 3} {
		simulate(t, member.Newest, func(t *testing.T, c *cluster) {
			c.cut(5)
			c.change(func() { c.members = slices.Clone(c.members[:4]) })
			time.Sleep(time.Second)
			c.elect(leader)
			require.Positive(t, c.takeDown(withdrawal))

			time.Sleep(2 * endEvery)
			c.elect(4)
			require.Zero(t, c.takeDown(revocation), "the ledger says that its lease has ended")
		})
	}
}

func TestNodesThatARecoveryGaveUpAreWaitedForOnce(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		c.change(func() { c.history = member.NewHistory(true) })
		c.elect(2)
		require.Zero(t, c.takeDown(routine), "this recovery gave nobody up")

		c.change(func() { c.history = member.NewHistory(true).GivingUpNodes() })
		c.elect(3)
		require.InDelta(t, DefaultLength, c.takeDown(withdrawal), float64(tolerance))

		c.commit(ledger.Command{Settings: []ledger.Setting{ledger.Reopen(c.nodes[3].History())}})
		time.Sleep(2 * endEvery)
		c.elect(4)
		require.Zero(t, c.takeDown(revocation), "the ledger says that their leases have ended")
	})
}

func TestNodesThatWereGivenUpAreWaitedForAsLongAsTheBackupSays(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		recovered, long := member.NewHistory(true).GivingUpNodes(), Length{Current: 4 * DefaultLength}
		c.change(func() { c.history = recovered })
		began := time.Now()
		c.elect(2)
		time.Sleep(2 * DefaultLength)
		c.elect(3)
		c.noteLost(long.Current) // as a restore does before it merges
		c.commit(ledger.Command{Settings: []ledger.Setting{long.Setting(), ledger.Reopen(recovered)}})
		c.takeDown(withdrawal)
		require.GreaterOrEqual(t, time.Since(began), long.Current)
	})
}

func TestNoTakedownWaitsForANodeThatStoppedInGoodOrder(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		c.nodes[5].stop()
		c.cut(5)
		require.Zero(t, c.takeDown(withdrawal))
	})
}

func TestAnEarlierProcessCannotGiveUpTheLeaseOfALaterOne(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		c.cut(5)
		require.NoError(t, c.nodes[1].takeBack(t.Context(), holder{Node: 5, Process: c.nodes[5].process + 1}))
		require.Positive(t, c.takeDown(withdrawal))
	})
}

func TestATakedownWaitsForALongLeaseThatWasSinceShortened(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		long := Length{Current: DefaultLength}.ChangedTo(10 * time.Minute)
		c.commit(ledger.Command{Settings: []ledger.Setting{long.Setting()}})
		c.nodes[2].AwaitLongerLeases(t.Context())
		c.cut(5)
		c.commit(ledger.Command{Settings: []ledger.Setting{long.ChangedTo(time.Minute).ChangedTo(MinLength).Setting()}})
		time.Sleep(5 * time.Minute)
		require.True(t, c.nodes[5].serves())
		require.Greater(t, c.takeDown(withdrawal), 4*time.Minute)
	})
}

func TestDuringAnUpgradeATakedownOutwaitsANodeThatIsCutOff(t *testing.T) {
	simulate(t, member.Previous, func(t *testing.T, c *cluster) {
		c.cut(4)
		require.True(t, c.nodes[4].serves())
		require.Positive(t, c.takeDown(withdrawal))
		require.Equal(t, member.Previous, c.nodes[2].Ledger.Version())
	})
}

func TestALeaseFromBeforeTheVersionRoseIsWaitedFor(t *testing.T) {
	simulate(t, member.Previous, func(t *testing.T, c *cluster) {
		c.cut(5)
		c.raiseVersion()
		require.Positive(t, c.takeDown(withdrawal))
	})
}

func TestNoNodeAnswersFromALedgerOlderThanTheLastRelease(t *testing.T) {
	simulate(t, member.Version4, func(t *testing.T, c *cluster) {
		require.False(t, c.nodes[1].serves())
		require.False(t, c.nodes[5].serves())
		c.raiseVersion()
		time.Sleep(tolerance)
		require.True(t, c.nodes[5].serves())
	})
}

func TestATakedownThatHasReturnedHoldsThroughRandomFaults(t *testing.T) {
	for seed := range uint64(8) {
		simulate(t, member.Newest, func(t *testing.T, c *cluster) {
			draw := rand.New(rand.NewPCG(seed, 0))
			var returned member.LogIndex
			for range 60 {
				// n2 takes the requests, so it stays well, and leads whenever the leader is hurt.
				victim := []member.ID{1, 3, 4, 5}[draw.IntN(4)]
				n := c.nodes[victim]
				c.change(func() {
					n.cutOff, n.stuck = draw.IntN(3) == 0, draw.IntN(3) == 0
					n.delay = time.Duration(draw.IntN(2)*draw.IntN(40)) * time.Second
					if n.cutOff || n.stuck {
						if c.leader == victim {
							c.leader, c.epoch = 2, c.epoch+1
						}
					} else if draw.IntN(3) == 0 {
						c.leader, c.epoch = victim, c.epoch+1
					}
				})
				if draw.IntN(3) == 0 {
					decision := ledger.Command{Settings: []ledger.Setting{{Name: "token/v1", Value: []byte{byte(len(c.log))}}}}
					require.LessOrEqual(t, c.takeDown(decision), DefaultLength+tolerance, "seed %d", seed)
					returned = member.LogIndex(len(c.log))
				}
				for range draw.IntN(20) {
					time.Sleep(time.Second)
					c.requireHolds(returned)
				}
			}
		})
	}
}

func TestATakedownWaitsUntilNoCacheGoesByAnEarlierAnswer(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		const loan = 2 * time.Second
		require.True(t, c.nodes[4].Lend(loan))
		assert.Equal(t, loan, c.takeDown(withdrawal))
		assert.Zero(t, c.takeDown(revocation))

		c.cut(4)
		time.Sleep(c.nodes[4].Left() - loan/2)
		assert.False(t, c.nodes[4].Lend(loan), "a takedown waits only for its lease")
	})
}

func TestATakedownWaitsForTheLoanOfANodeThatHasStopped(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		const loan = 2 * time.Second
		require.True(t, c.nodes[4].Lend(loan))
		c.nodes[4].stop()
		took := c.takeDown(withdrawal)
		require.InDelta(t, loan+loan/10, took, float64(loan/10))
	})
}

func TestATakedownWaitsForTheLoanOfAProcessThatWasKilled(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		config := c.nodes[4].Config
		config.BehindProxy = true
		successor := newKeeper(config, c.nodes[4].link)
		began := time.Now()
		err := successor.AwaitTakedown(t.Context())
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(began), LongestLoan)
	})
}
