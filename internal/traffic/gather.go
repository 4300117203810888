package traffic

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	countsPath = "/v10/traffic"
	playsPath  = "/v10/last-plays"

	callTimeout = 3 * time.Second
)

// report is one node's counts.
type report struct {
	Hours  periods `cbor:"1,keyasint"`
	Recent Counts  `cbor:"2,keyasint"`
}

func (m *Meter) serveToPeers() {
	peer.HandleCall(m.cfg.Net, countsPath, func(_ context.Context, _ member.ID, first int64) (report, error) { return m.report(first), nil })
	peer.HandleCall(m.cfg.Net, playsPath, func(_ context.Context, _ member.ID, titles []titleHash) ([]uint32, error) {
		return m.plays(titles), nil
	})
}

func (m *Meter) report(firstHour int64) report {
	r, present := report{Hours: periods{}}, numberOf(time.Now(), step)
	m.mu.Lock()
	defer m.mu.Unlock()
	for hour, counts := range m.Hours {
		if hour >= firstHour {
			r.Hours[hour] = counts
		}
	}
	for number := present - recentSteps; number < present; number++ {
		r.Recent = r.Recent.Plus(m.steps[number])
	}
	return r
}

func (m *Meter) plays(titles []titleHash) []uint32 {
	times := make([]uint32, 0, len(titles))
	for some := range slices.Chunk(titles, 1000) { // viewers wait for the lock
		m.mu.Lock()
		for _, title := range some {
			times = append(times, m.Played[title])
		}
		m.mu.Unlock()
	}
	return times
}

// RecentSpan is the time that Summary.Recent covers.
const RecentSpan = recentSteps * step

// Summary is the whole cluster's traffic.
type Summary struct {
	Recent  Counts
	First   time.Time   // when the first of the hours began
	Hours   []Counts    // the last is under way
	Missing []member.ID // whose counts it lacks
}

// Gather adds up all members' counts, for so many hours.
func (m *Meter) Gather(ctx context.Context, hours int) Summary {
	first := numberOf(time.Now(), time.Hour) - int64(hours) + 1
	s := Summary{First: time.Unix(first*3600, 0).UTC(), Hours: make([]Counts, hours)}
	s.Missing = askAll(ctx, m, countsPath, first, m.report, func(r report) {
		s.Recent = s.Recent.Plus(r.Recent)
		for i := range s.Hours {
			s.Hours[i] = s.Hours[i].Plus(r.Hours[first+int64(i)])
		}
	})
	return s
}

// LastPlay says when a member last sent video of a title. A time is zero if none has.
type LastPlay struct {
	Any   time.Time
	Quick time.Time // of its quick ladder
}

// LastPlays asks every member, and names those that it lacks.
func (m *Meter) LastPlays(ctx context.Context, ids []media.TitleID) (last []LastPlay, missing []member.ID) {
	ladders := make([]titleHash, 0, 2*len(ids))
	for _, id := range ids {
		ladders = append(ladders, hashOf(id, false), hashOf(id, true))
	}
	latest := make([]uint32, len(ladders))
	missing = askAll(ctx, m, playsPath, ladders, m.plays, func(times []uint32) {
		for i, seconds := range times[:min(len(times), len(latest))] {
			latest[i] = max(latest[i], seconds)
		}
	})
	for pair := range slices.Chunk(latest, 2) {
		last = append(last, LastPlay{Any: timeOf(slices.Max(pair)), Quick: timeOf(pair[0])})
	}
	return last, missing
}

func timeOf(seconds uint32) time.Time {
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(int64(seconds), 0).UTC()
}

// askAll passes each member's reply to take, one at a time, and names those that gave none.
func askAll[Request, Reply any](ctx context.Context, m *Meter, path string, request Request, own func(Request) Reply, take func(Reply)) (missing []member.ID) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	take(own(request))
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, other := range m.cfg.Net.Members() {
		if other.ID == m.cfg.Net.Self() {
			continue
		}
		calls.Go(func() {
			var reply Reply
			answered := m.cfg.Answers(other.ID) && m.cfg.Net.Call(ctx, other.ID, path, request, &reply) == nil
			mu.Lock()
			defer mu.Unlock()
			if answered {
				take(reply)
			} else {
				missing = append(missing, other.ID)
			}
		})
	}
	calls.Wait()
	slices.Sort(missing)
	return missing
}
