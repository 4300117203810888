package raft

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// A node's membership may be as old as its disk, and a majority of an old membership need not meet
// one of the present. Such nodes could elect a leader of their own, whose entries share indexes and
// terms with the cluster's. Three rules stand in the way:
//
//   - Nodes that the cluster file names and the log never knew count in a roll call (strangers).
//   - Two nodes trade no vote, roll call or first append until they have the same membership (agrees).
//   - A node that hears of a newer membership takes it only if their majorities must meet (learn).
//     Otherwise it trusts no index and term of its log, and copies a snapshot before it does anything
//     else. If its log contradicts the news, it has diverged: it keeps all, and takes no further part.

// strangers are the seeds that came after all the members that the node knows of. Ids rise.
func (n *Node) strangers() (ids []member.ID) {
	if r := n.membership(); r.known() {
		for _, m := range n.seeds {
			if m.ID > r.highest() && (n.removed == nil || !n.removed(m.ID)) {
				ids = append(ids, m.ID)
			}
		}
	}
	return ids
}

// outnumbers reports whether so many nodes are a majority of the voters and the strangers together.
func (n *Node) outnumbers(count int) bool {
	strangers := len(n.strangers())
	return strangers == 0 || count > (n.membership().voters()+strangers)/2
}

// asksFor asks the sender of a message for its membership, if the message shows that to be newer.
func (n *Node) asksFor(from member.ID, m *message) bool {
	switch own := n.membership().version(); m.Kind {
	case kindPreVote, kindVote, kindReadmit, kindWho, kindRollCall:
		if m.Index > own {
			n.send(from, &message{Kind: kindWho, Index: own})
			return true
		}
	default:
	}
	return false
}

// agrees reports whether the node may take an append. Once it has had the same membership as a
// leader, that leader's log brings it the changes.
func (r *replica) agrees(from member.ID, m *message) bool {
	sender, own := leadership{from, member.Epoch(m.Term)}, r.membership()
	switch theirs := m.Nonce; {
	case sender == r.agreed:
	case theirs > own.version() || theirs == 0 && !own.has(from): // older releases give no version
		r.send(from, &message{Kind: kindWho, Index: own.version()})
		return theirs == 0
	case theirs != 0 && theirs < own.version():
		r.onWho(from, &message{Index: theirs})
		return false
	case m.Term >= r.state.Term:
		r.agreed = sender
	}
	return true
}

// learn takes news of a committed membership from outside the log, and reports whether it was news.
func (n *Node) learn(from member.ID, r *membership) bool {
	own := n.membership()
	if r == nil || r.version() <= n.newest().version() {
		return false
	}
	if n.anchor == nil || !n.anchor.known() || own.Index <= n.state.Commit {
		n.anchor = own
	}
	committed, _ := n.disk.At(n.disk.State().Commit)
	switch {
	case !own.known() || n.blank() || !r.madeIn(n.History()):
	case r.Index <= n.state.Commit || r.Term != 0 && r.Term < committed.Term:
		n.diverge(from, r)
		return true
	case r.has(n.self) && !r.meets(n.anchor):
		n.log.Info("the members have changed a lot; copying the ledger afresh", "told_by", from, "members", len(r.Members))
		n.beyond.Store(r)
		n.toldBy = from
		n.net.Introduce(slices.Concat(r.Members, n.seeds))
		return true
	}
	return n.adopt(r)
}

// newest is the latest membership that the node has heard of, whether or not it may act on it.
func (n *Node) newest() *membership {
	if r := n.beyond.Load(); r != nil {
		return r
	}
	return n.membership()
}

// outOfStep reports whether the node must take no part in elections, roll calls or replication.
func (n *Node) outOfStep() bool { return n.beyond.Load() != nil || n.diverged.Load() }

// leap tries one member of the newest membership for a snapshot, which brings that membership.
func (v *rejoiner) leap() {
	r, source := v.newest(), v.toldBy
	v.toldBy = r.Members[rand.IntN(len(r.Members))].ID
	if source == v.self {
		return
	}
	// No log holds an entry without a term.
	switch err := v.copyOnce(source, copyRequest{After: wal.Position{Index: 1}, Through: r.Index}); {
	case errors.Is(err, errDiverged):
		v.diverge(source, r)
	case err != nil && v.ctx.Err() == nil && v.warns():
		v.log.Warn("can't catch up", "from", source, "error", err)
	}
}

var errDiverged = errors.New("the two nodes have committed different entries")

const sampleSize = 16

// sample is a checksum of the entries after one index and through another. The zero sample is of none.
type sample struct {
	_              struct{} `cbor:",toarray"`
	After, Through uint64
	Sum            uint32
}

// ownSample is of the last committed entries, or of none if they can't be read.
func (n *Node) ownSample() sample {
	base, _ := n.disk.Bounds()
	commit := n.disk.State().Commit
	own, _ := n.sampleOf(max(base.Index, commit-min(commit, sampleSize)), commit)
	return own
}

// contradicts reports whether the asker of a copy has committed other entries than this node.
func (n *Node) contradicts(request *copyRequest) bool {
	own, err := n.sampleOf(request.Sample.After, request.Sample.Through)
	return err == nil && own != request.Sample || n.machine.Contradicts(request.Footprint)
}

func (n *Node) sampleOf(after, through uint64) (sample, error) {
	sum := crc32.NewIEEE()
	err := n.disk.Read(after, through, func(e wal.Entry) error {
		_, err := sum.Write(append(binary.LittleEndian.AppendUint64(nil, e.Term), e.Data...))
		return err
	})
	if err != nil {
		return sample{}, err
	}
	return sample{After: after, Through: through, Sum: sum.Sum32()}, nil
}

// divergedName is an empty file beside the log of a node that has diverged.
const divergedName = "diverged"

func (n *Node) diverge(from member.ID, r *membership) {
	n.log.Error("this node committed entries with old members while the cluster went on without it; it keeps them, and serves no more",
		"told_by", from, "committed", n.state.Commit, "members_changed_at", r.Index)
	n.beyond.Store(r)
	n.broadcast(&message{Kind: kindKnown, Membership: r}, nil)
	n.markDiverged()
}

func (n *Node) markDiverged() {
	n.diverged.Store(true)
	if err := errors.Join(createEmpty(n.fs, n.fs.PathJoin(n.dir, divergedName)), syncFolder(n.fs, n.dir)); err != nil {
		n.log.Error("can't mark the folder as diverged", "error", err)
	}
}

func hasDiverged(fs vfs.FS, dir string) (bool, error) {
	names, err := fs.List(dir)
	return slices.Contains(names, divergedName), err
}

// forgetDivergence is for a node that begins a history of its own.
func forgetDivergence(fs vfs.FS, dir string) error {
	diverged, err := hasDiverged(fs, dir)
	if !diverged {
		return err
	}
	return errors.Join(fs.Remove(fs.PathJoin(dir, divergedName)), syncFolder(fs, dir))
}
