// Package raft runs Raft on every node of a cluster, and owns the cluster's membership.
//
// Every node votes, and there may be a thousand. go.etcd.io/raft ("the library") keeps the rules of terms, votes
// and log matching, but its cost for each message grows with the number of voters. So it is shown a group of only
// two: this node, and "the quorum", which stands for a majority. This package counts the real answers, times
// elections and sends entries.
//
// # A node's life
//
// One goroutine (Node.live) alternates between two phases. As a rejoiner, the node takes no part in Raft, because
// its disk may be empty, or older than what it once promised. As a replica, it follows, campaigns or leads. A
// writer and an applier run beside it, so heartbeats wait for neither the disk nor the state machine. A node whose
// disk has no room for a snapshot leaves both phases, and only observes.
//
// Safety rests on one assumption beyond Raft's own: the nodes that are silent and the nodes whose disks went back
// in time are together fewer than a majority. If that fails, an operator may accept the loss, which begins a new
// history.
//
// # Where to read
//
//	the API                    node.go, leadership.go, barrier.go, changes.go
//	driving the library        replica.go, follow.go, tail.go, writer.go, applier.go, compact.go
//	elections                  election.go, outwait.go, standby.go, storm.go
//	leading                    leader.go, stay.go, fanout.go, pace.go, relay.go
//	slow nodes                 health.go, leadercheck.go, handover.go, dialcheck.go
//	restarts and catching up   rejoin.go, readmit.go, handshake.go, copy.go, observe.go
//	lost and outdated disks    found.go, history.go, stale.go, diverge.go
//	every timeout              timing.go
package raft
