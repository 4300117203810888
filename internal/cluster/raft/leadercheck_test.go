package raft

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/sleep"
)

// losePackets models TCP on links that lose a quarter of their packets. A loss takes 200 ms to
// mend, and twice as long each time that the packet is lost again.
func (s *sim) losePackets(lossy func(from, to member.ID) bool) {
	stalledUntil := map[[2]member.ID]time.Time{}
	s.net.change(func() {
		s.net.holdUp = func(from, to member.ID) (wait time.Duration) {
			link := [2]member.ID{from, to}
			if !lossy(from, to) || time.Now().Before(stalledUntil[link]) {
				return 0
			}
			for timeout := 200 * time.Millisecond; timeout < time.Second && s.net.rng.IntN(4) == 0; timeout *= 2 {
				wait += timeout
			}
			stalledUntil[link] = time.Now().Add(wait)
			return wait
		}
	})
}

// beside lists the nodes of a node's host.
func (s *sim) beside(node member.ID) []member.ID {
	return slices.DeleteFunc(s.all(), func(id member.ID) bool { return simMember(id).Host != simMember(node).Host })
}

func around(ids ...member.ID) func(from, to member.ID) bool {
	return func(from, to member.ID) bool { return slices.Contains(ids, from) != slices.Contains(ids, to) }
}

// starve pauses each node again and again, for as long as pause says, until it stops or stop is called.
func (s *sim) starve(pause func(*simNode) time.Duration, ids ...member.ID) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var pausing sync.WaitGroup
	for _, id := range ids {
		n := s.node(id)
		pausing.Go(func() {
			for d := time.Duration(0); sleep.For(ctx, d+5*time.Millisecond) && n.ctx.Err() == nil; {
				length := pause(n)
				n.call(0, func(*replica) { sleep.For(n.ctx, length) })
				d = length
			}
		})
	}
	return func() { cancel(); pausing.Wait() }
}

func (s *sim) oustings() (count int) {
	for _, id := range s.up() {
		count += int(testutil.ToFloat64(s.node(id).metrics.oustings))
	}
	return count
}

// underLoad runs a test on clusters of several sizes, once their juries have begun.
func underLoad(t *testing.T, sizes []int, test func(t *testing.T, s *sim, leader member.ID)) {
	forSomeSeeds(t, *seeds/2, func(t *testing.T, seed uint64) {
		simulateRunning(t, seed, sizes[int(seed)%len(sizes)], func(s *sim) {
			defer s.load(100 * time.Millisecond)()
			leader := s.commit(5)
			time.Sleep(memory)
			s.sleepUpTo(time.Second)
			test(s.t, s, leader)
		})
	})
}

func TestALeaderThatHalfWorksGivesWay(t *testing.T) {
	for name, c := range map[string]struct {
		fault  func(s *sim, leader member.ID)
		within time.Duration
	}{
		"lossy": {func(s *sim, id member.ID) { s.losePackets(around(id)) }, 2 * time.Second},
		"lossy inwards": {func(s *sim, id member.ID) {
			s.losePackets(func(_, to member.ID) bool { return to == id })
		}, 4 * time.Second},
		"congested": {func(s *sim, id member.ID) {
			s.net.change(func() {
				s.net.holdUp = func(from, _ member.ID) time.Duration { return map[bool]time.Duration{true: loyalty}[from == id] }
			})
		}, time.Second},
		"slow CPU": {func(s *sim, id member.ID) {
			s.starve(func(*simNode) time.Duration { return 350 * time.Millisecond }, id)
		}, time.Second},
		"slow disk": {func(s *sim, id member.ID) { s.node(id).syncTime.Store(int64(loyalty)) }, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			underLoad(t, []int{3, 5, 18}, func(t *testing.T, s *sim, old member.ID) {
				took := s.failover(func() { c.fault(s, old) })
				t.Log("failover in ms:", took.Milliseconds())
				require.Less(t, took, c.within)

				time.Sleep(probation)
				require.NotEqual(t, old, s.commit(1))
				require.Equal(t, 2, s.epochs(), "it disturbed its successor")
			})
		})
	}
}

// Of three nodes both monitors must complain, and one whose lost packets are never pings waits only briefly.
func TestALeaderThatLosesPacketsGivesWayThoughOneMonitorIsLucky(t *testing.T) {
	simulateRunning(t, 1, 3, func(s *sim) {
		leader := s.commit(1)
		time.Sleep(2 * memory)
		followers := without(s.all(), leader)
		waits := map[member.ID]time.Duration{followers[0]: late / 2, followers[1]: 3 * late}
		s.net.change(func() {
			s.net.holdUp = func(from, to member.ID) time.Duration {
				return map[bool]time.Duration{true: waits[from]}[to == leader]
			}
		})
		time.Sleep(4 * time.Second)
		known.Bug(t, "Should not be zero", func(t require.TestingT) { require.NotZero(t, s.oustings()) })
	})
}

// The first ping that gets no answer leaves within a heartbeat.
func TestALeaderIsOustedOnceAPingHasWaitedAsLongAsASilence(t *testing.T) {
	underLoad(t, []int{3, 5}, func(t *testing.T, s *sim, leader member.ID) {
		s.cut(func(_, to member.ID) bool { return to == leader })
		time.Sleep(heartbeat + silence)
		synctest.Wait()
		require.NotZero(t, s.oustings())
	})
}

// The others keep the leader's majority and refuse every candidate, while these two would turn unready.
func TestALeaderThatHalfOfItsJuryCannotReachGivesWay(t *testing.T) {
	for stranded, oustings := range map[int]bool{1: false, 2: true} {
		underLoad(t, []int{5}, func(t *testing.T, s *sim, old member.ID) {
			far, end := s.pick(stranded, without(s.all(), old)), time.Now().Add(memory)
			s.net.change(func() {
				s.net.holdUp = func(from, to member.ID) time.Duration {
					outbound := from == old && slices.Contains(far, to)
					inbound := to == old && slices.Contains(far, from)
					if outbound || inbound {
						return max(0, time.Until(end))
					}
					return 0
				}
			})
			time.Sleep(time.Second)
			require.Equal(t, oustings, s.oustings() > 0, "with %d stranded", stranded)
			require.Equal(t, stranded, s.epochs())
		})
	}
}

// The leader's neighbours have the longest logs, and would be no better.
func TestALeaderOnALossyHostGivesWayToAnotherHost(t *testing.T) {
	underLoad(t, []int{75}, func(t *testing.T, s *sim, old member.ID) {
		host := s.beside(old)
		took := s.failover(func() { s.losePackets(around(host...)) })
		t.Log("failover in ms:", took.Milliseconds())
		require.Less(t, took, 2*time.Second)
		time.Sleep(memory)
		require.NotContains(t, host, s.commit(1))
		require.Equal(t, 2, s.epochs())
	})
}

// The host has a relay, and monitors who agree with each other.
func TestALossyHostOfFollowersCausesNoElection(t *testing.T) {
	underLoad(t, []int{75}, func(t *testing.T, s *sim, leader member.ID) {
		s.losePackets(around(s.beside((leader+24)%75 + 1)...))
		time.Sleep(2 * memory)
		require.Equal(t, 1, s.epochs())
	})
}

func TestALossyRelayCostsItsGroupNoLeader(t *testing.T) {
	underLoad(t, []int{50}, func(t *testing.T, s *sim, leader member.ID) {
		time.Sleep(directFor)
		var relay member.ID
		s.inspect(leader, func(l *lead) { relay = l.groups[len(l.groups)-1].relay.id })
		s.losePackets(around(relay))
		for range 2 * memory / turnGap {
			time.Sleep(turnGap)
			for _, id := range without(s.all(), relay) {
				require.Less(t, s.node(id).Lag(), stall, "%s", id)
				known, _ := s.node(id).Leader()
				require.Equal(t, leader, known, "%s", id)
			}
		}
	})
}

func TestALeaderThatIsNoWorseThanTheOthersStays(t *testing.T) {
	minority := func(s *sim, leader member.ID) []member.ID {
		return s.pick((len(s.members)-1)/2, without(s.all(), leader))
	}
	for name, trouble := range map[string]func(s *sim, leader member.ID){
		"lossy followers": func(s *sim, leader member.ID) {
			lossy := minority(s, leader)
			s.losePackets(func(from, to member.ID) bool { return slices.Contains(lossy, from) || slices.Contains(lossy, to) })
		},
		"lost followers": func(s *sim, leader member.ID) { s.crash(minority(s, leader)...) },
		"long links":     func(s *sim, _ member.ID) { s.net.change(func() { s.net.delay = 150 * time.Millisecond }) },
		"a distant leader": func(s *sim, leader member.ID) {
			s.net.change(func() {
				s.net.holdUp = func(from, to member.ID) time.Duration {
					return map[bool]time.Duration{true: 50 * time.Millisecond}[around(leader)(from, to)]
				}
			})
		},
		"one pause": func(s *sim, leader member.ID) { s.pause(leader, 390*time.Millisecond) },
		"slow disks": func(s *sim, _ member.ID) {
			for _, id := range s.all() {
				s.node(id).syncTime.Store(int64(200*time.Millisecond) + s.rng.Int64N(int64(heartbeat)))
			}
		},
		"a starved machine": func(s *sim, _ member.ID) {
			s.starve(func(*simNode) (d time.Duration) {
				s.net.change(func() { d = time.Duration(s.net.rng.Int64N(int64(loyalty))) })
				return d
			}, s.all()...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			underLoad(t, []int{3, 5, 19}, func(t *testing.T, s *sim, leader member.ID) {
				trouble(s, leader)
				time.Sleep(probation)
				require.Zero(t, s.oustings())
				require.Equal(t, 1, s.epochs())
			})
		})
	}
}

func TestWorkThatWouldSlowAnyLeaderCausesOneElection(t *testing.T) {
	underLoad(t, []int{3, 5, 19}, func(t *testing.T, s *sim, _ member.ID) {
		stop := s.starve(func(n *simNode) time.Duration {
			leader, _ := n.Leader()
			return map[bool]time.Duration{true: loyalty}[leader == n.self]
		}, s.all()...)
		time.Sleep(2 * probation)
		stop()
		require.Equal(t, 2, s.epochs())

		// After a calm, the jury is as strict as before.
		time.Sleep(probation + time.Second)
		leader := s.node(s.commit(1))
		require.Less(t, s.failover(func() { leader.syncTime.Store(int64(loyalty)) }), time.Second)
	})
}

func TestJurorsBehindOneSlowLinkOustNoSoundLeader(t *testing.T) {
	simulateRunning(t, 1, 11, func(s *sim) {
		leader := s.node(s.commit(1))
		time.Sleep(2 * memory)
		_, epoch := leader.Leader()
		crosses := around(leader.membership().monitors(uint64(epoch), leader.self, nil)[:3]...)
		s.net.change(func() {
			s.net.holdUp = func(from, to member.ID) time.Duration { return map[bool]time.Duration{true: late}[crosses(from, to)] }
		})
		time.Sleep(memory)
		require.Zero(t, s.oustings())
	})
}

// A lost packet stalls one connection, so the two may still hear the other monitors while they miss the leader.
func TestTwoJurorsBehindOneLossyLinkOustNoSoundLeader(t *testing.T) {
	simulateRunning(t, 1, 5, func(s *sim) {
		leader := s.commit(1)
		time.Sleep(2 * memory)
		far, end := without(s.all(), leader)[:2], time.Now().Add(memory)
		s.net.change(func() {
			s.net.holdUp = func(from, to member.ID) time.Duration {
				return map[bool]time.Duration{true: max(0, time.Until(end))}[from == leader && slices.Contains(far, to)]
			}
		})
		time.Sleep(memory)
		known.Excess(t, s.oustings(), 0, 2)
	})
}

// A lost packet costs 200 ms, and one that is lost three times costs 1.4 s. So two lossy monitors may well find the
// leader far later than the rest.
func TestTwoMonitorsWithLapsesOnOtherLinksOustNoSoundLeader(t *testing.T) {
	underLoad(t, []int{5}, func(t *testing.T, s *sim, leader member.ID) {
		lossy, began := without(s.all(), leader)[:2], time.Now()
		s.net.change(func() {
			s.net.holdUp = func(from, to member.ID) time.Duration {
				switch {
				case !around(lossy...)(from, to):
					return 0
				case to == leader:
					return max(0, 1400*time.Millisecond-time.Since(began))
				case slices.Contains(lossy, from) && time.Since(began) < heartbeat:
					return late
				}
				return 0
			}
		})
		time.Sleep(2 * memory)
		require.Zero(t, s.oustings())
		require.Equal(t, 1, s.epochs())
	})
}

// None of these troubles suggests that the two monitors lose packets themselves.
func TestHalfOfTheMonitorsOustALeaderBesideOtherTrouble(t *testing.T) {
	const besideLeader, elsewhere = 0, 1
	for name, trouble := range map[string]func(s *sim, others []member.ID){
		"a dead monitor": func(s *sim, others []member.ID) { s.crash(others[elsewhere]) },
		"long links": func(s *sim, _ []member.ID) {
			s.net.change(func() { s.net.delay = 140 * time.Millisecond })
		},
		"lapses on the leader's host": func(s *sim, others []member.ID) {
			s.starve(func(*simNode) time.Duration { return loyalty * time.Duration(time.Now().Second()%2) }, others[besideLeader])
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateOf(t, 1, []member.ID{1, 2, 26, 27, 51}, func(s *sim) {
				s.start(s.all()...)
				leader := s.converge()
				require.Equal(s.t, member.ID(1), leader)
				time.Sleep(2 * memory)
				trouble(s, []member.ID{2, 26})
				time.Sleep(2 * memory)
				s.cut(func(from, to member.ID) bool { return to == leader && from > 26 })
				s.eventually(1200*time.Millisecond, "an ousting", func() bool { return s.oustings() > 0 })
			})
		})
	}
}

// The links to the remaining monitors stay steady, so the lapses are that one's own.
func TestHalfOfTheMonitorsOustALeaderThoughAThirdKeepsPausing(t *testing.T) {
	simulateOf(t, 1, []member.ID{1, 2, 26, 27, 51}, func(s *sim) {
		s.start(s.all()...)
		leader := s.converge()
		require.Equal(s.t, member.ID(1), leader)
		time.Sleep(2 * memory)
		s.starve(func(*simNode) time.Duration { return 3 * heartbeat * time.Duration(time.Now().Second()%2) }, 26)
		time.Sleep(2 * memory)
		s.cut(func(from, to member.ID) bool { return to == leader && from > 26 })
		s.eventually(2*time.Second, "an ousting", func() bool { return s.oustings() > 0 })
	})
}

func TestHalfOfTheMonitorsOustALeaderThoughTheOtherHalfKeepPausing(t *testing.T) {
	simulateOf(t, 1, []member.ID{1, 2, 26, 27, 51}, func(s *sim) {
		s.start(s.all()...)
		leader := s.converge()
		require.Equal(s.t, member.ID(1), leader)
		time.Sleep(2 * memory)
		s.starve(func(n *simNode) time.Duration {
			isItsTurn := (n.self == 2) == (time.Now().Second()%2 == 0)
			return map[bool]time.Duration{true: 3 * heartbeat}[isItsTurn]
		}, 2, 26)
		time.Sleep(2 * memory)
		s.cut(func(from, to member.ID) bool { return to == leader && from > 26 })
		time.Sleep(2 * time.Second)
		known.Bug(t, "Should not be zero", func(t require.TestingT) { require.NotZero(t, s.oustings()) })
	})
}

func TestTwoJurorsOnOneLossyHostOustNoSoundLeader(t *testing.T) {
	simulateOf(t, 1, []member.ID{1, 2, 26, 27, 51}, func(s *sim) {
		s.start(s.all()...)
		s.converge()
		leader := s.commit(1)
		time.Sleep(2 * memory)
		far, end := s.beside(1), time.Now().Add(memory)
		if slices.Contains(far, leader) {
			far = s.beside(26)
		}
		s.net.change(func() {
			s.net.holdUp = func(from, to member.ID) time.Duration {
				return map[bool]time.Duration{true: max(0, time.Until(end))}[from == leader && slices.Contains(far, to)]
			}
		})
		time.Sleep(memory)
		require.Zero(t, s.oustings())
	})
}
