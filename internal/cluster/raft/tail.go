package raft

import (
	"slices"
	"sort"
	"time"

	etcdraft "go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// tail is the end of the log in memory, whether or not it has reached the disk. It is all of the
// log that a replica sees: a follower that needs more copies it from a peer (copy.go).
type tail struct {
	base       wal.Position
	baseOffset int
	entries    []wal.Entry
	marks      []mark // one for each entry
}

type mark struct {
	offset int // bytes in the log through this entry, from an arbitrary start
	added  time.Time
}

func (t *tail) last() wal.Position { return t.at(t.base.Index + uint64(len(t.entries))) }

// at is the position at an index from the base to the last.
func (t *tail) at(index uint64) wal.Position {
	if index == t.base.Index {
		return t.base
	}
	return t.entries[index-t.base.Index-1].Position()
}

func (t *tail) addedAt(index uint64) time.Time { return t.marks[index-t.base.Index-1].added }

// bytes is the size of the entries after one index and through another, as far as the tail has them.
func (t *tail) bytes(after, through uint64) int {
	offset := func(index uint64) int {
		index = min(index, t.last().Index)
		if index <= t.base.Index {
			return t.baseOffset
		}
		return t.marks[index-t.base.Index-1].offset
	}
	return offset(through) - offset(after)
}

// written counts the bytes through the last entry, from an arbitrary start.
func (t *tail) written() int { return t.baseOffset + t.bytes(0, t.last().Index) }

// slice shares the entries after one index and through another. They stay valid for good.
func (t *tail) slice(after, through uint64) []wal.Entry {
	return slices.Clip(t.entries[after-t.base.Index : through-t.base.Index])
}

// reach is the last index of the entries that follow after and fit in size bytes. One always fits.
func (t *tail) reach(after uint64, size int) uint64 {
	left := int(t.last().Index - after)
	fit := sort.Search(left, func(i int) bool { return t.bytes(after, after+uint64(i)+1) > size })
	return after + uint64(max(fit, min(left, 1)))
}

// add puts entries in place of any at or after the first one's index.
func (t *tail) add(entries []wal.Entry, now time.Time) {
	if keep := int(entries[0].Index - t.base.Index - 1); keep < len(t.entries) {
		t.entries, t.marks = slices.Clip(t.entries[:keep]), t.marks[:keep]
	}
	offset := t.written()
	for i := range entries {
		offset += sizeOf(entries[i : i+1])
		t.marks = append(t.marks, mark{offset, now})
	}
	t.entries = append(t.entries, entries...)
}

// trim drops entries up to the given index that are older than before, while more than keep
// bytes are left. It waits until there is enough to drop to pay for copying the rest.
func (t *tail) trim(through uint64, before time.Time, keep int) {
	last := t.last().Index
	drop := sort.Search(len(t.entries), func(i int) bool {
		e := t.entries[i]
		return e.Index > through || t.marks[i].added.After(before) || t.bytes(e.Index-1, last) <= keep
	})
	if drop == 0 || t.marks[drop-1].offset-t.baseOffset < keep/4 {
		return
	}
	t.base, t.baseOffset = t.entries[drop-1].Position(), t.marks[drop-1].offset
	t.entries, t.marks = slices.Clone(t.entries[drop:]), slices.Clone(t.marks[drop:])
}

// meet is the last index at which a log that has the given position might agree with this one.
// It is below the base if the tail does not go back far enough to tell.
func (t *tail) meet(hint wal.Position) uint64 {
	index := min(hint.Index, t.last().Index)
	for index >= max(t.base.Index, 1) && t.at(index).Term > hint.Term {
		index--
	}
	return index
}

// storage shows the tail to the library.
type storage struct {
	*tail
	state wal.State
}

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: &s.state.Term, Vote: new(uint64(s.state.Vote)), Commit: &s.state.Commit},
		&pb.ConfState{Voters: []uint64{uint64(s.state.Self), quorumID}}, nil
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	switch {
	case lo <= s.base.Index:
		return nil, etcdraft.ErrCompacted
	case hi-1 > s.last().Index:
		return nil, etcdraft.ErrUnavailable
	}
	return toLibrary(s.slice(lo-1, min(hi-1, s.reach(lo-1, int(min(maxSize, 1<<30)))))), nil
}

func (s storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.base.Index:
		return 0, etcdraft.ErrCompacted
	case index > s.last().Index:
		return 0, etcdraft.ErrUnavailable
	}
	return s.at(index).Term, nil
}

func (s storage) FirstIndex() (uint64, error) { return s.base.Index + 1, nil }
func (s storage) LastIndex() (uint64, error)  { return s.last().Index, nil }

func (storage) Snapshot() (*pb.Snapshot, error) {
	return nil, etcdraft.ErrSnapshotTemporarilyUnavailable
}

func toLibrary(entries []wal.Entry) []*pb.Entry {
	out := make([]*pb.Entry, len(entries))
	for i := range entries {
		e := &entries[i]
		out[i] = &pb.Entry{Index: &e.Index, Term: &e.Term, Data: e.Data}
	}
	return out
}

func fromLibrary(entries []*pb.Entry) []wal.Entry {
	out := make([]wal.Entry, len(entries))
	for i, e := range entries {
		out[i] = wal.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Data: e.GetData()}
	}
	return out
}
