package main

// Only three members keep the log, but a real leader sends it to all. So this one copies what it sends one
// follower to every origin, and each of those answers. As in a real cluster, half get entries at once, and
// the others with their heartbeats.

import (
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
)

const heartbeat = 100 * time.Millisecond

// mirror is a voter's network, as consensus sees it.
type mirror struct {
	*peer.Network
	origins []member.Member
	leads   atomic.Bool
	heard   [voters + 1]atomic.Int64 // when each voter last was, in Unix milliseconds
}

func (m *mirror) Send(to member.ID, ch peer.Channel, msg []byte) {
	m.Network.Send(to, ch, msg)
	if m.leads.Load() && to == m.liveFollower() {
		for _, origin := range m.origins {
			sendLog(m.Network, origin.ID, msg, isPrompt(origin.ID, msg))
		}
	}
}

func (m *mirror) liveFollower() member.ID {
	for id := range m.heard {
		if time.Since(time.UnixMilli(m.heard[id].Load())) < 5*heartbeat {
			return member.ID(id)
		}
	}
	return member.None
}

func (m *mirror) Handle(ch peer.Channel, handle func(from member.ID, msg []byte)) {
	m.Network.Handle(ch, func(from member.ID, msg []byte) {
		if from <= voters {
			m.heard[from].Store(time.Now().UnixMilli())
			handle(from, msg)
		}
	})
}

// acknowledgeLog has an origin answer what is copied to it.
func acknowledgeLog(network *peer.Network) {
	ack := make([]byte, 32)
	network.Handle(peer.Raft, func(from member.ID, msg []byte) { sendLog(network, from, ack, isPrompt(network.Self(), msg)) })
}

// isPrompt reports whether an origin gets a message at once. One without entries only tells how far the log
// is committed, which a large cluster learns with the next.
func isPrompt(origin member.ID, msg []byte) bool {
	const withoutEntries = 128 // bytes, at most
	return origin%2 == 0 && len(msg) > withoutEntries
}

func sendLog(network *peer.Network, to member.ID, msg []byte, prompt bool) {
	if prompt {
		network.Send(to, peer.Raft, msg)
	} else {
		network.SendWithin(to, peer.Raft, msg, heartbeat)
	}
}
