package raft

import "time"

// The clocks of the protocol. Only campaignLife < handshakeGrace matters to safety.
const (
	// heartbeat is the longest that a leader leaves a follower without a message.
	heartbeat = 100 * time.Millisecond
	// loyalty is how long after a leader's message a follower ignores candidates. It is well
	// short of silence, so that the first candidate finds nobody still loyal.
	loyalty = 300 * time.Millisecond
	// silence is how long a follower waits before it gives its leader up.
	silence = 500 * time.Millisecond
	// isolation is how long a leader goes on without answers from a majority.
	isolation = 750 * time.Millisecond
	// bareIsolation is the same, if no more than a majority were answering before.
	bareIsolation = 5 * time.Second
	// longIsolation is how long it then stays in office, if no successor could do better. It ends before a read lease does.
	longIsolation = 25 * time.Second
	// turnGap separates the turns of candidates, and of conveners of a restart handshake.
	turnGap = 30 * time.Millisecond
	// campaignLife is how long a candidate counts any vote. A voter that restarts may have forgotten one (see outwait.go).
	campaignLife = 1500 * time.Millisecond
	// handshakeGrace is how long a restart handshake waits for absent nodes after its last new answer.
	handshakeGrace = 2 * time.Second
	// redial is how long a running leader may take to reach a node that has just started, if a dial was lost.
	redial = 1500 * time.Millisecond
	// resend is the pause before a question that went unanswered is asked again.
	resend = 200 * time.Millisecond
	// stall is how long a node's disk or state machine may be stuck before it is unfit to lead.
	stall = time.Second
)

// allowance is the extra time granted for moving or applying a large entry.
func allowance(bytes int) time.Duration {
	if bytes < bulkSize {
		return 0
	}
	return min(time.Duration(bytes)*400*time.Nanosecond, 10*time.Second)
}

func earliest(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func latest(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
