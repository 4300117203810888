package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// The first entry of a higher version raises the cluster's. A node that can't read that entry stops there,
// so each boot says which version it reads, and the coordinator waits for them.

// ErrNewerFormat means that a later version of wick wrote the data. A node must stop at such a
// command: to skip what its peers apply would give it a different ledger.
var ErrNewerFormat = errors.New("written by a newer version of wick: upgrade this node")

func newerVersion(version uint64) error {
	return fmt.Errorf("the cluster has version %d and this program reads up to %d: %w", version, member.Newest, ErrNewerFormat)
}

// readsPrefix begins the settings in which a boot of a node says which version it reads. They name
// the boot so that a node which goes back to an older program no longer counts.
const readsPrefix = "reads/"

func readsName(node member.ID, boot member.Boot) string {
	return fmt.Sprintf("%s%s/%x", readsPrefix, node, boot)
}

// Version is the cluster's version.
func (l *Ledger) Version() member.Version { return l.state.Load().version }

// Reads is the highest version that a node is known to read, and at least the cluster's.
func (l *Ledger) Reads(node member.ID) member.Version {
	s := l.state.Load()
	if said := s.settings.get(readsName(node, s.boots[node].boot)); len(said) == 1 {
		return max(s.version, member.Version(said[0]))
	}
	return s.version
}

// MayRaise reports whether a node may raise the cluster's version to its own.
//
// A cluster of the last release waits for all its members, so that it can be upgraded one node at a time.
// An older one was stopped as a whole, and waits only for a majority. A member that this ledger has never seen
// start has no say, or one that a founding or a recovery went on without would hold the version down.
func (l *Ledger) MayRaise(self member.ID, members []member.Member) bool {
	if l.Upgraded() || l.Reads(self) < member.Newest {
		return false
	}
	older := 0
	for _, m := range members {
		if l.Boot(m.ID) != 0 && l.Reads(m.ID) < member.Newest {
			older++
		}
	}
	if l.TooOld() {
		return 2*older < len(members) || older == 0
	}
	return older == 0
}

// WithoutDeadMinority leaves out the members that are down, if a majority reads this program's version.
func (l *Ledger) WithoutDeadMinority(members []member.Member, isUp func(member.ID) bool) []member.Member {
	upgraded := slices.DeleteFunc(slices.Clone(members), func(m member.Member) bool { return l.Reads(m.ID) < member.Newest })
	if 2*len(upgraded) <= len(members) {
		return members
	}
	return slices.DeleteFunc(slices.Clone(members), func(m member.Member) bool { return !isUp(m.ID) })
}

// NoteBoot is the command by which a node says that it has started, and which version it reads.
func (l *Ledger) NoteBoot(node member.ID, boot member.Boot) Command {
	c := Command{Boots: []BootNote{{Node: node, Boot: boot, Seen: l.Applied()}}}
	if !l.Upgraded() {
		c.Settings = []Setting{{Name: readsName(node, boot), Value: []byte{byte(member.Newest)}}}
	}
	return c
}

// forgetReads drops what the nodes said they read, once an entry has raised the version to it.
func (t *txn) forgetReads() {
	if t.version == t.ledger.Version() {
		return
	}
	var spent []Setting
	for said := range t.settings.under(readsPrefix) {
		if bytes.Compare(said.Value, []byte{byte(t.version)}) <= 0 {
			spent = append(spent, Setting{Name: said.Name})
		}
	}
	t.changeSettings(spent)
}
