package queue_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// restate repeats a request for a while, as its origin would, and gives the last word on its hold-ups.
func (r *rig) restate(ask wire.Ask, d time.Duration) (ago time.Duration) {
	ask.Again = true
	for end := r.now.Add(d); r.now.Before(end); {
		r.pass(100 * time.Millisecond)
		r.holdUps = nil
		r.ask(1, ask)
	}
	if len(r.holdUps) == 0 {
		return -1
	}
	return r.holdUps[0].Ago
}

func TestWhatHoldsAStartUp(t *testing.T) {
	k := key("film", 5)
	for name, c := range map[string]struct {
		fault func(*rig)
		ago   time.Duration // at most, 1.5 s later; negative for no hold-up
	}{
		"a slow encode": {func(*rig) {}, -1},
		"busy machines": {func(r *rig) { r.hung.Add(1); r.hung.Add(2); r.hung.Add(3); r.crawling = true }, -1},
		"a brief wait for the source": {func(r *rig) {
			r.stalled = k.Title
			r.pass(300 * time.Millisecond)
			r.stalled = ""
		}, -1},
		"a silent source":  {func(r *rig) { r.stalled = k.Title }, wire.SlightHoldUp},
		"hung encoders":    {func(r *rig) { r.hung.Add(1); r.hung.Add(2); r.hung.Add(3) }, time.Second},
		"a worker's death": {func(r *rig) { r.silent.Add(r.holders(k)[0]) }, 1100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 3, 8)
			r.ask(1, need(k))
			require.Equal(t, time.Second, r.restate(need(k), time.Second))
			c.fault(r)
			told := r.restate(need(k), 1500*time.Millisecond)
			if c.ago < 0 {
				require.Equal(t, 2500*time.Millisecond, told.Truncate(wire.SlightHoldUp), "since its lease began")
				return
			}
			require.GreaterOrEqual(t, told, time.Duration(0))
			require.LessOrEqual(t, told, c.ago)
		})
	}
}

func TestOnlyANewcomerIsEverHeldUp(t *testing.T) {
	r := newRig(t, 3, 8)
	r.stalled, r.books[key("film", 19)] = "film", ledger.Record{}
	for name, ask := range map[string]wire.Ask{
		"a viewer who is watching": {Key: key("film", 5), Need: wire.Segment, Start: wire.Continues},
		"one who may have moved":   {Key: media.Key{Title: "film", Rendition: media.R360, Index: 20}, Need: wire.Segment},
	} {
		r.ask(1, ask)
		require.Greater(t, r.restate(ask, 2*time.Second), time.Minute, name)
	}
}

func TestAStartThatWaitsItsTurnIsHeldUp(t *testing.T) {
	r := newRig(t, 1, 1)
	last := key("t", 90)
	for index := uint32(0); index <= last.Index; index += 10 {
		r.ask(1, need(last.At(index)))
	}
	require.Zero(t, r.restate(need(last), 2*time.Second))
	require.Empty(t, r.holders(last))
}

func TestViewNamesATitleWhileItsSourceIsSilent(t *testing.T) {
	r, k := newRig(t, 3, 8), key("film", 5)
	r.stalled = k.Title
	r.ask(1, need(k))
	r.restate(need(k), 2*time.Second)
	require.Empty(t, r.View(r.now).Unreadable)
	r.restate(need(k), time.Second)
	require.Equal(t, []media.TitleID{k.Title}, r.View(r.now).Unreadable)
	r.stalled = ""
	r.restate(need(k), 1100*time.Millisecond)
	require.Empty(t, r.View(r.now).Unreadable)
}

func TestASegmentThatFollowsAnotherRequestIsNoNewcomers(t *testing.T) {
	r, first := newRig(t, 3, 8), key("film", 5)
	second := media.Key{Title: first.Title, Rendition: media.R360, Index: 6}
	r.ask(2, need(second))
	r.restate(need(second), time.Second)
	require.Empty(t, r.follow)

	r.ask(3, need(first))
	r.restate(need(first), 100*time.Millisecond)
	r.restate(need(second), 100*time.Millisecond)
	require.Equal(t, []media.Key{second}, r.follow, "while the first is waited for")

	r.finish(r.holders(first)[0], first, "bytes")
	r.restate(need(second), 200*time.Millisecond)
	require.Equal(t, []media.Key{second, second, second}, r.follow, "and once it is saved")
}

func TestAnotherViewersStartDoesNotMakeTheNextSegmentAWatchers(t *testing.T) {
	const seeker, stranger = 7, 8
	before, sought := key("film", 5), key("film", 6)
	for name, c := range map[string]struct {
		waits   wire.Request
		follows bool
	}{
		"a start": {waits: wire.Request{Viewer: stranger, Ask: need(before)}},
		"a viewer who plays, whose request a CDN may share": {
			waits: wire.Request{Viewer: stranger, Stated: true, Ask: wire.Ask{Key: before, Need: wire.Segment, Start: wire.Continues}}, follows: true,
		},
		"its own start": {waits: wire.Request{Viewer: seeker, Ask: need(before)}, follows: true},
	} {
		r := newRig(t, 3, 8)
		r.request(wire.Request{Viewer: seeker, Ask: need(sought)}, c.waits)
		r.request(wire.Request{Viewer: seeker, Ask: wire.Ask{Key: sought, Need: wire.Segment, Again: true}})
		require.Equal(t, c.follows, len(r.follow) > 0, name)
	}
}

// The queue takes the request for that of the viewer who has just had the segment before. Its origin knows better.
func TestAStartThatWasTakenForPlayingOnHearsThatItIsHeldUp(t *testing.T) {
	r := newRig(t, 1, 1)
	r.ask(1, wire.Ask{Key: key("t", 4), Start: wire.Continues, Ahead: 1})
	r.ask(1, wire.Ask{Key: key("other", 0), Need: wire.Segment, Start: wire.Starts})
	r.ask(1, need(key("t", 5)))
	require.Zero(t, r.restate(need(key("t", 5)), time.Second))
}

func TestAWatchersLeaseIsHedgedIfItsWorkerReportsButHearsNothing(t *testing.T) {
	r, k := newRig(t, 3, 8), key("t", 5)
	r.ask(1, wire.Ask{Key: k, Need: wire.Segment, Start: wire.Continues})
	deaf := r.holders(k)[0]
	for range time.Second / queue.TickEvery {
		clear(r.held[deaf])
		r.pass(queue.TickEvery)
	}
	clear(r.held[deaf])
	require.Len(t, r.holders(k), 1)
}

func TestAnOriginIsToldThatATicketPlaysOnThoughItsLedgerLags(t *testing.T) {
	r, k := newRig(t, 2, 4), key("a", 5)
	for _, ask := range []wire.Ask{{Key: k.At(4)}, need(k), {Key: k, Need: wire.Segment, Again: true}} {
		r.demand(1, &wire.Demand{Requests: []wire.Request{{Viewer: 7, Ask: ask}}})
		r.step()
	}
	require.Equal(t, []media.Key{k}, r.follow)
}

func TestStartsRankAsHighAfterAnOutageOfEveryWorkerAsBefore(t *testing.T) {
	for _, fault := range []string{"", "disk stalled"} {
		r := newRig(t, 3, 16)
		r.fault = fault
		r.pass(time.Second)
		r.fault = ""
		r.pass(100 * time.Millisecond)
		for _, title := range []string{"a", "b", "c", "d", "e", "f"} {
			r.ask(1, need(key(title, 0)))
		}
		for finished := range 6 {
			grant := r.grants[finished]
			require.Equal(t, media.Start, grant.Message.Terms.Priority, "after %q, with %d finished", fault, finished)
			r.finish(grant.To, grant.Message.Key, "bytes")
		}
		require.Equal(t, 6, r.counts.Saved)
	}
}

func TestStartsThatComeJustBeforeTheSlotsRankAsStarts(t *testing.T) {
	for name, begin := range map[string]func() *rig{
		"no worker has reported yet": func() *rig { return newTerm(t, 3, 16) },
		"every disk is stalled": func() *rig {
			r := newRig(t, 3, 16)
			r.fault = "disk stalled"
			r.pass(5 * time.Second)
			r.fault = ""
			return r
		},
	} {
		r := begin()
		for _, title := range []string{"a", "b", "c"} {
			r.ask(1, need(key(title, 0)))
		}
		require.Empty(t, r.grants, name)
		r.pass(300 * time.Millisecond)
		require.GreaterOrEqual(t, len(r.grants), 3, name)
		for _, grant := range r.grants {
			require.Equal(t, media.Start, grant.Message.Terms.Priority, name)
		}
	}
}

func TestANewCoordinatorLearnsWhoPlaysOnUnsaved(t *testing.T) {
	r := newRig(t, 3, 8)
	r.disk.Fault = "disk full"
	r.pass(time.Second)
	for index := uint32(10); index < 20; index++ {
		r.follow = nil
		r.ask(1, need(key("t", index)))
		r.restate(need(key("t", index)), time.Second)
		r.pass(3 * time.Second)
	}
	require.Contains(t, r.follow, key("t", 19))
}

func TestAJobThatOnceHadNoWorkerOnlyWaitsItsTurnWhenTheyAreBack(t *testing.T) {
	r := newRig(t, 2, 1)
	r.fault = "catching up"
	r.pass(100 * time.Millisecond)
	asks := make([]wire.Ask, 20)
	for i := range asks {
		asks[i] = wire.Ask{Key: key("t", uint32(10*i)), Need: wire.Segment, Start: wire.Continues, Due: 8 * time.Second}
	}
	r.ask(1, asks...)
	r.fault = ""
	for range 5 {
		r.pass(time.Second)
		for _, ask := range asks {
			ask.Again = true
			r.ask(1, ask)
		}
	}
	require.NotEmpty(t, r.grants)
	require.Empty(t, r.answers)
}

func TestOneMemberThatWaitsForASourceHasNoStartRefused(t *testing.T) {
	r, k := newRig(t, 3, 8), key("film", 5)
	r.ask(1, need(k))
	r.cutOff.Add(r.holders(k)[0])
	for range 10 {
		r.restate(need(k), 500*time.Millisecond)
		require.Empty(t, r.View(r.now).Unreadable)
	}
	require.Len(t, r.holders(k), 2)
}

func TestAJobThatWaitsForItsSourceIsTriedOnAnotherHost(t *testing.T) {
	for sound := member.ID(1); sound <= 4; sound++ {
		r, k := newRig(t, 4, 8), key("film", 5)
		members := []member.Member{{ID: sound, Host: "sound"}}
		for id := member.ID(1); id <= 4; id++ {
			if id != sound {
				members = append(members, member.Member{ID: id, Host: "cut off"})
				r.cutOff.Add(id)
			}
		}
		r.SetMembers(members)
		r.ask(1, need(k))
		r.restate(need(k), 1500*time.Millisecond)
		require.Contains(t, r.holders(k), sound)
		r.restate(need(k), 3*time.Second)
		require.Empty(t, r.View(r.now).Unreadable)
	}
}

func TestTwoHostsWithoutTheStoreShutNoTitleThatAThirdCanRead(t *testing.T) {
	for _, hosts := range []string{"abc", "aabbcc"} {
		for _, sound := range "abc" {
			r, k := newRig(t, len(hosts), 8), key("film", 5)
			var members []member.Member
			for i, host := range hosts {
				members = append(members, member.Member{ID: member.ID(i + 1), Host: string(host)})
				if host != sound {
					r.cutOff.Add(member.ID(i + 1))
				}
			}
			r.SetMembers(members)
			r.ask(1, need(k))
			for range 20 {
				r.restate(need(k), 250*time.Millisecond)
				require.Empty(t, r.View(r.now).Unreadable, "of %s, only %c has the store", hosts, sound)
			}
			require.True(t, slices.ContainsFunc(r.holders(k), func(id member.ID) bool { return !r.cutOff.Has(id) }))
		}
	}
}

func TestThreeMembersWithoutTheStoreShutNoTitleThatAFourthCanRead(t *testing.T) {
	r, k := newRig(t, 7, 8), key("film", 5)
	r.stalled = k.Title
	r.ask(1, need(k))
	r.restate(need(k), 3*time.Second)
	require.Len(t, r.holders(k), 3)
	for _, id := range r.holders(k) {
		r.cutOff.Add(id)
	}
	r.stalled = ""
	r.restate(need(k), 3*time.Second)
	known.Bug(t, "Should be empty", func(t require.TestingT) { require.Empty(t, r.View(r.now).Unreadable) })
}
