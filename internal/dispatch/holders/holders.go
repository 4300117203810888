// Package holders keeps the coordinator's list of which members are up, and how much room they have for copies.
//
// It goes by members' heartbeats alone, so that a node which only encodes is never counted on for a copy. Like the
// queue, it reads no clock and opens no socket.
package holders

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/storage/room"
)

const (
	// downAfter this much silence, a member is down.
	downAfter = 1500 * time.Millisecond
	// heardWithin this long of a coordinator's start, every member that is up has sent it a heartbeat.
	heardWithin = 3 * wire.ReportEvery
	assessEvery = 100 * time.Millisecond
	// longPause is a gap between two counts which shows that the coordinator itself stood still.
	longPause = 300 * time.Millisecond
)

// List is the members as one coordinator knows them. It is safe for concurrent use.
type List struct {
	mu      sync.Mutex
	members []member.Member
	heard   map[member.ID]heartbeat
	disks   room.Outlook

	born, counted, assessed time.Time
}

type heartbeat struct {
	wire.Holder
	at time.Time
}

// New returns a list that has heard of nobody.
func New(now time.Time) *List {
	return &List{heard: map[member.ID]heartbeat{}, born: now, counted: now}
}

// SetMembers says which nodes the cluster has, and which of them keep answering late. The slice is kept.
func (l *List) SetMembers(members []member.Member, degraded member.Set) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.members, l.disks.Degraded = members, degraded
}

// Hear takes the heartbeat in a node's message, if it has one.
func (l *List) Hear(now time.Time, from member.ID, m *wire.Uplink) {
	said := m.Holder
	if m.Report != nil {
		said = &m.Report.Holder
	}
	if said == nil || from.Role() == member.RoleWorker {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heard[from] = heartbeat{*said, now}
}

// Count gives the present state. Call it at least ten times a second.
func (l *List) Count(now time.Time) wire.Census {
	l.mu.Lock()
	defer l.mu.Unlock()
	if gap := now.Sub(l.counted); gap > longPause {
		l.excuse(now, gap)
	}
	l.counted = now

	var c wire.Census
	for _, m := range l.members {
		if h := l.heard[m.ID]; now.Sub(h.at) < downAfter {
			c.Up.Add(m.ID)
			c.UnderReplicated += h.UnderReplicated
		}
	}
	c.Complete = c.Up.Len() == len(l.members) || now.Sub(l.born) >= heardWithin
	if c.Complete && now.Sub(l.assessed) >= assessEvery {
		l.assessed = now
		l.assess(c.Up)
	}
	c.Room = l.disks
	return c
}

// excuse keeps a coordinator that was paused from taking every other node for dead.
func (l *List) excuse(now time.Time, pause time.Duration) {
	for id, h := range l.heard {
		h.at = h.at.Add(min(pause, now.Sub(h.at)))
		l.heard[id] = h
	}
}

// assess works out who may store what.
func (l *List) assess(up member.Set) {
	nodes := make([]room.Node, 0, len(l.members))
	for _, m := range l.members {
		if up.Has(m.ID) {
			nodes = append(nodes, room.Node{ID: m.ID, Host: m.Host, Disk: l.heard[m.ID].Disk})
		}
	}
	degraded := l.disks.Degraded
	l.disks = room.Assess(nodes)
	l.disks.Degraded, l.disks.Growth = degraded, room.AssessGrowth(nodes, len(l.members))
}

// Fit lists the members that could be deputies: those that are heard without a break, and have no trouble.
func (l *List) Fit(now time.Time) (fit member.Set) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, m := range l.members {
		h := l.heard[m.ID]
		if now.Sub(h.at) < 2*wire.ReportEvery && !l.troubled(m.ID) {
			fit.Add(m.ID)
		}
	}
	return fit
}

// Troubled reports whether a member has said that it should be no deputy, or keeps answering late.
func (l *List) Troubled(id member.ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.troubled(id)
}

func (l *List) troubled(id member.ID) bool {
	return l.heard[id].Unfit || l.heard[id].Disk.Stalled || l.disks.Degraded.Has(id)
}

// Complete gives a state for every member, in order of id. One that no queue has described is up or down by its heartbeat.
func (l *List) Complete(now time.Time, described []wire.NodeState) (all []wire.NodeState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	byID := map[member.ID]wire.NodeState{}
	for _, node := range described {
		if !byID[node.ID].Up { // a queue remembers a worker that has left it
			byID[node.ID] = node
		}
	}
	for _, m := range l.members {
		node := byID[m.ID]
		node.ID, node.Up = m.ID, now.Sub(l.heard[m.ID].at) < downAfter
		all = append(all, node)
	}
	slices.SortFunc(all, func(a, b wire.NodeState) int { return cmp.Compare(a.ID, b.ID) })
	return all
}
