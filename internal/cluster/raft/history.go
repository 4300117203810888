package raft

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A history is one line of the log. It begins when an operator founds a cluster, or forces a recovery. Two
// histories of one cluster can have different entries under the same index and term, and Raft would take the one
// for an old copy of the other.
//
// Every message therefore names its sender's history, and a node drops the messages of any other. A node changes
// its own history only if it loses no committed entry by that: either its log is empty, or the other history is a
// recovery that branched off after all that the node has committed.

// lineage is a history, and where it branched off another.
type lineage struct {
	ID     member.History `cbor:"1,keyasint,omitempty"`
	Parent member.History `cbor:"2,keyasint,omitempty"`
	Fork   uint64         `cbor:"3,keyasint,omitempty"` // it shares the parent's entries through this one
	// Serial puts recoveries in order, though they share no log. It is the Unix time of one, or just above its
	// parent's. It is zero for a founding, and for a recovery before cluster version 10.
	Serial uint64 `cbor:"4,keyasint,omitempty"`
}

// next is the lineage of a recovery that begins now.
func (l lineage) next(id member.History, fork uint64) lineage {
	return lineage{ID: id, Parent: l.ID, Fork: fork, Serial: max(uint64(max(time.Now().Unix(), 0)), l.Serial+1)}
}

// isLaterThan goes by the numbers alone. A founding comes before any recovery, even one that has none.
func (l lineage) isLaterThan(other lineage) bool {
	followsFounding := l.ID.Recovered() && !other.ID.Recovered()
	return l.Serial > other.Serial || followsFounding
}

// markFormat names an empty file beside the log. It describes the state machine too, so it must
// outlive a log that rots, and a name is written in one step.
const markFormat = "history-%016x-%016x-%d"

// serialFormat names a second such file, since the last release would not know a longer mark. It is written first,
// and counts only beside its history's mark.
const serialFormat = "recovery-%016x-%d"

func (l lineage) serialMark() string { return fmt.Sprintf(serialFormat, uint64(l.ID), l.Serial) }

func serialAmong(names []string, id member.History) (serial uint64) {
	for _, name := range names {
		var l lineage
		if _, err := fmt.Sscanf(name, serialFormat, &l.ID, &l.Serial); err == nil && l.ID == id {
			serial = max(serial, l.Serial)
		}
	}
	return serial
}

func (l lineage) mark() string {
	return fmt.Sprintf(markFormat, uint64(l.ID), uint64(l.Parent), l.Fork)
}

func readLineage(fs vfs.FS, dir string) (lineage, error) {
	names, err := fs.List(dir)
	var marks []lineage
	for _, name := range names {
		var l lineage
		if _, err := fmt.Sscanf(name, markFormat, &l.ID, &l.Parent, &l.Fork); err == nil && name == l.mark() {
			l.Serial = serialAmong(names, l.ID)
			marks = append(marks, l)
		}
	}
	switch len(marks) {
	case 0:
		return lineage{}, err
	case 1:
		return marks[0], err
	}
	return lineage{}, fmt.Errorf("the folder mixes the files of histories %s and %s: empty it, or put back one copy alone", marks[0].ID, marks[1].ID)
}

func writeLineage(fs vfs.FS, dir string, next lineage) error {
	old, err := readLineage(fs, dir)
	if err != nil {
		return err
	}
	if next.Serial != 0 && next != old {
		if err := errors.Join(createEmpty(fs, fs.PathJoin(dir, next.serialMark())), syncFolder(fs, dir)); err != nil {
			return err
		}
	}
	switch from, to := fs.PathJoin(dir, old.mark()), fs.PathJoin(dir, next.mark()); {
	case from == to:
	case next == lineage{}:
		err = fs.Remove(from)
	case old != lineage{}:
		err = fs.Rename(from, to)
	default:
		err = createEmpty(fs, to)
	}
	if err != nil {
		return err
	}
	return syncFolder(fs, dir)
}

func createEmpty(fs vfs.FS, path string) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

func syncFolder(fs vfs.FS, dir string) error {
	folder, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// History is the history that the node follows. It is the cluster's once the node is ready, and
// changes only before the first entry of another is applied.
func (n *Node) History() member.History { return n.lineage.Load().ID }

// Fork names the history that the node's own was recovered from, and the last entry that they share.
func (n *Node) Fork() (member.History, member.LogIndex) {
	l := n.lineage.Load()
	return l.Parent, member.LogIndex(l.Fork)
}

func (n *Node) setLineage(next lineage) bool {
	if err := writeLineage(n.fs, n.dir, next); err != nil {
		n.log.Error("can't store the node's history", "error", err)
		return false
	}
	n.lineage.Store(&next)
	n.beyond.Store(nil)
	n.log.Info("following a history", "history", next.ID.String())
	return true
}

// blank reports whether the node has nothing to lose.
func (n *Node) blank() bool {
	_, last := n.disk.Bounds()
	return last.Index == 0 && n.applied.get() == 0
}

// accepts reports whether a message belongs to the node's history. The node first follows a recovery
// that kept all its committed entries.
func (n *Node) accepts(from member.ID, m *message) bool {
	own, theirs := n.History(), m.Lineage
	asksForFirstMembership := m.Kind == kindWho && m.Index == 0
	ok := theirs.ID == own || asksForFirstMembership
	if theirs.ID != own && theirs.Parent == own && theirs.Fork >= max(n.state.Commit, n.applied.get(), 1) {
		ok = n.setLineage(theirs)
		if ok {
			n.outdateMembership(theirs.Fork)
		}
	}
	if !ok {
		senderMayBeBlank := m.Kind == kindKnown && m.Membership == nil
		if senderMayBeBlank || n.blank() {
			return false // this shows no split, since one of the two may have no history at all
		}
	}
	if n.split.note(from, !ok) {
		n.log.Warn("a node follows another history of this cluster, and is ignored",
			"peer", from, "its_history", theirs.ID.String(), "history", own.String())
	}
	// Nodes that a recovery gave up may be a majority of their own history, and have a leader. They hear no append of the other.
	recoveredFromOwn := theirs.Parent == own && theirs.Fork > 0
	// A later recovery may have kept no ledger of this history. But one with no leader may have been abandoned.
	isLaterAndLed := theirs.isLaterThan(*n.lineage.Load()) && m.Node != member.None
	isLater := recoveredFromOwn || isLaterAndLed
	toldRemoved := m.Kind == kindKnown && m.Reject
	if !ok && isLater && toldRemoved {
		n.log.Error("the cluster was recovered without this node; it keeps its data, and serves no more", "told_by", from)
		n.markDiverged()
	}
	if !ok && n.repeatsFounding(from, m) {
		n.log.Error("this node was founded anew while its cluster still runs; it keeps its data, and serves no more", "told_by", from)
		n.markDiverged()
	}
	if leader, _ := n.Leader(); !ok && m.Kind == kindAppend && leader == member.None {
		n.split.superseded.Store(true)
	}
	return ok
}

// repeatsFounding reports whether a message of another history shows that the node's own was founded by mistake,
// from an old cluster file. An append says that the other has a leader, and has this node as a member. If its sender
// has an id that the node's history never gave out, the operator did not know of it, and so has not given it up.
func (n *Node) repeatsFounding(from member.ID, m *message) bool {
	own, members := n.History(), n.newest()
	bothFounded := own != member.Unnamed && !own.Recovered() && !m.Lineage.ID.Recovered()
	return bothFounded && m.Kind == kindAppend && members.known() && from > members.highest() && !n.diverged.Load()
}

// maySwitchHistory reports whether a node that rejoins should take up the history of a message. One that
// is blank has no stake in its own, and a founder has none against a leader.
func (v *rejoiner) maySwitchHistory(m *message) bool {
	namesACluster := m.Kind == kindHandshake || m.Membership != nil
	convincesNonFounder := !v.state.Intact && namesACluster
	informed := m.Kind == kindAppend || convincesNonFounder
	return m.Lineage.ID != v.History() && informed && v.now.Sub(v.leaderAt) >= silence && v.blank()
}

// switchHistory leaves the node's history, and all that the node was in it.
func (v *rejoiner) switchHistory(to lineage) {
	v.state.Intact, v.state.Forced = false, false
	v.members.Store(&membership{})
	v.net.SetMembers(v.seeds)
	v.holdOff(loyalty)
	if v.writeAndWait(v.batch()) == nil {
		v.setLineage(to)
	}
}

// splitMemory outlasts the longest pause between two restart handshakes of a node that waits.
const splitMemory = 5 * handshakeGrace

// split is what a node has heard of other histories.
type split struct {
	superseded atomic.Bool
	any        atomic.Bool // spares the lock while all is well

	mu      sync.Mutex
	heardAt map[member.ID]time.Time
}

// note records whether a node follows another history, and reports whether that is news.
func (s *split) note(id member.ID, apart bool) (news bool) {
	if !apart && !s.any.Load() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	news = apart && time.Since(s.heardAt[id]) > splitMemory
	delete(s.heardAt, id)
	if apart {
		s.heardAt[id] = time.Now()
	}
	s.any.Store(len(s.heardAt) > 0)
	return news
}

// Apart lists the nodes that were lately heard to follow another history.
func (n *Node) Apart() []member.ID {
	s := &n.split
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.heardAt, func(_ member.ID, at time.Time) bool { return time.Since(at) > splitMemory })
	return slices.Sorted(maps.Keys(s.heardAt))
}

// Superseded reports whether another history has had a leader since the node's own last had one, or the
// node has diverged from its own. What it has applied may then differ from what the cluster serves.
func (n *Node) Superseded() bool { return n.split.superseded.Load() || n.diverged.Load() }
