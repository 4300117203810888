package raft

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// This file chooses the monitors of the leader health check. Every node can work out the first choice from the
// term. But an ousting needs most of the monitors, so after the loss of a zone or of half of the nodes, the dead
// among them would keep a slow leader in office. Only the leader knows who is dead. It names replacements in its
// appends, and does so slowly enough that monitors which it fails to reach have long had their say.

const (
	// absentAfter is how long a monitor must be silent to be replaced. An ousting takes under half of it.
	absentAfter = 3 * time.Second
	// absenceMemory is how long it must then answer to be chosen again. Each change excuses the leader for a moment,
	// so a node that keeps pausing must not cause one each time.
	absenceMemory = time.Minute
)

// monitorChoice is the monitors that a follower has taken for one term and membership.
type monitorChoice struct {
	term     uint64
	members  *membership
	named    []member.ID // by the leader, if it differs from the first choice
	monitors []member.ID
}

// monitors are the first voters in line, taken from one zone and one host after another, so that those who share a
// bad link to the rest don't make a majority. The absent come last.
func (m *membership) monitors(term uint64, leader member.ID, absent member.Set) []member.ID {
	var present, missing []member.Member
	for _, id := range m.line(term) {
		at, _ := m.find(id)
		switch {
		case id == leader, !m.votes(id):
		case absent.Has(id):
			missing = append(missing, m.Members[at])
		default:
			present = append(present, m.Members[at])
		}
	}
	line := append(acrossDomains(present), acrossDomains(missing)...)
	ids := make([]member.ID, min(len(line), maxMonitors))
	for i := range ids {
		ids[i] = line[i].ID
	}
	return ids
}

func acrossDomains(line []member.Member) []member.Member {
	interleave(line, func(m member.Member) string { return m.Host })
	interleave(line, func(m member.Member) string { return m.Zone })
	return line
}

// interleave puts the first of each group ahead of the second of any, and so on.
func interleave(line []member.Member, groupOf func(member.Member) string) {
	seen, rank := map[string]int{}, map[member.ID]int{}
	for _, m := range line {
		rank[m.ID] = seen[groupOf(m)]
		seen[groupOf(m)]++
	}
	slices.SortStableFunc(line, func(a, b member.Member) int { return rank[a.ID] - rank[b.ID] })
}

// replacements is the leader's part in choosing its monitors.
type replacements struct {
	namedMonitors []member.ID // nil while the first choice stands
	absent        member.Set
	namedFor      *membership
}

// replaceAbsentMonitors runs with each review.
func (l *leader) replaceAbsentMonitors() {
	var absent member.Set
	for _, f := range l.line {
		if l.now.Sub(latest(f.heardAt, latest(l.began, l.lapsedAt))) >= absentAfter {
			f.absentAt = l.now
		}
		if l.now.Sub(f.absentAt) < absenceMemory {
			absent.Add(f.id)
		}
	}
	members := l.membership()
	if members == l.namedFor && slices.Equal(absent, l.absent) {
		return
	}
	l.replacements = replacements{absent: absent, namedFor: members}
	chosen, first := members.monitors(l.state.Term, l.self, absent), members.monitors(l.state.Term, l.self, nil)
	slices.Sort(chosen) // so that followers see no change in another order of the same nodes
	slices.Sort(first)
	if !slices.Equal(chosen, first) {
		l.namedMonitors = chosen
	}
}
