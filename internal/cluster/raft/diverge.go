package raft

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// A node has diverged if it has committed entries that the cluster has not. That is found by comparing a checksum
// of its last entries whenever it copies from a peer, or by news of a membership that its log should have had. A
// diverged node keeps all of its data for an operator to look at, marks its folder, and takes no further part.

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
	entriesDiffer := err == nil && own != request.Sample
	return entriesDiffer || n.machine.Contradicts(request.Footprint)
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
