package raft

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A campaign from a node without connections costs a TLS handshake for every voter. So the standbys,
// the nodes at the front of the line, keep theirs open. Any other node first asks the standbys whether
// a campaign is wanted: on a starved machine many nodes miss heartbeats, and their handshakes
// would starve the rest.
const (
	standbys = 8
	greeting = 10 * time.Second
)

// greet keeps a standby's or a monitor's connections open.
func (r *replica) greet() {
	if r.now.Before(r.greetAt) {
		return
	}
	r.greetAt = r.now.Add(greeting)
	if r.turn() < standbys || r.leaderCheck != nil {
		r.broadcast(&message{Kind: kindHello}, nil)
	}
}

// takeTurn stands, or begins by asking the standbys. They may all be dead, so only a no stops it.
func (r *replica) takeTurn() {
	turn := r.turn()
	if turn < standbys || r.scouting || len(r.membership().Members) <= smallCluster {
		r.stand(turn)
		return
	}
	r.scouting, r.standAt = true, r.now.Add(2*heartbeat)
	for _, id := range r.membership().line(r.state.Term)[:standbys] {
		r.send(id, &message{Kind: kindScout})
	}
}

func (r *replica) onScout(from member.ID) {
	needless := r.loyal() || r.campaign != nil || r.now.Sub(r.queuedBehindAt) < r.patience()/2
	r.send(from, &message{Kind: kindScouted, Reject: needless})
}

func (r *replica) onScouted(m *message) {
	switch {
	case !r.scouting:
	case m.Reject:
		r.queueBehind(nobody)
	default:
		r.standAt = earliest(r.standAt, r.now.Add(turnGap))
	}
}
