package raft

import "time"

// Taking office is hard work in a large cluster: every worker connects, and every origin restates its waits.
// If that keeps a new leader from hearing its majority in time, it steps down, and its successor meets the
// same work and a longer backlog. Such a storm of elections does not end by itself.
//
// So each node counts the leaders in a row that failed soon after they began. After two, a third would
// be no cure, and the next leader is given as much time as that of a bare majority.
const (
	// shortTerm is the longest term that counts as failing soon.
	shortTerm = 4 * time.Second
	// stormAfter is more than one, so that two faults in a row are still met as quickly as one.
	stormAfter = 2
	// stormMemory is how long after the last failure the usual times return.
	stormMemory = 30 * time.Second
)

// storm is what a node has seen of the last leaders.
type storm struct {
	term     uint64    // the latest that had a leader
	began    time.Time // when this node first knew that leader
	failed   uint64    // the latest term whose leader failed
	failedAt time.Time
	inARow   int
}

func (s *storm) noteLeader(now time.Time, term uint64) {
	if term != s.term {
		s.term, s.began = term, now
	}
}

// noteFailure takes the end of a leader that was ousted, or that no majority answered. One that died is no sign of
// a storm.
func (s *storm) noteFailure(now time.Time, term uint64) {
	if term != s.term || term == s.failed {
		return
	}
	if now.Sub(s.failedAt) >= stormMemory {
		s.inARow = 0
	}
	if now.Sub(s.began) < shortTerm {
		s.inARow++
	} else if !s.ongoing(now) {
		s.inARow = 0
	}
	s.failed, s.failedAt = term, now
}

func (s *storm) ongoing(now time.Time) bool {
	return s.inARow >= stormAfter && now.Sub(s.failedAt) < stormMemory
}
