package raft

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
	"github.com/wick-cluster/wick/internal/codec"
)

// A node that lacks more than the leader has in memory copies it over HTTP, from a follower if
// there is one. It gets committed entries from that node's disk, after a snapshot of the state
// machine if the log there does not reach back far enough. The reply is a stream of frames.
const (
	copyPath     = "/consensus/v1/copy"
	frameSize    = 256 << 10
	maxSnapshots = 2
	// copyPatience is how long either side waits for the other to move. A source gets less for its
	// first frame, since there are others to ask.
	copyPatience = 15 * time.Second
	copyStart    = 2 * time.Second
)

type copyRequest struct {
	After     wal.Position   `cbor:"1,keyasint"` // the asker's last committed entry
	Through   uint64         `cbor:"2,keyasint"` // the source must have committed this much
	History   member.History `cbor:"3,keyasint,omitempty"`
	Best      wal.Position   `cbor:"4,keyasint,omitzero"`  // a restart handshake's best log, which it wants whether committed or not
	Fence     uint64         `cbor:"5,keyasint,omitempty"` // that handshake's term
	Sample    sample         `cbor:"6,keyasint,omitzero"`  // of the asker's committed entries, to be compared
	Footprint []byte         `cbor:"7,keyasint,omitempty"` // of its state machine, likewise
	// StateOnly says that the asker has lost only its state machine. After a crash, the source's may be ahead of what its
	// log knows to be committed. It then sends the snapshot with no term, and nothing after it.
	StateOnly bool `cbor:"8,keyasint,omitempty"`
	// LogThrough, if set, says that the asker's state machine is ahead of its log, at Through. Nobody else may know that
	// much to be committed until the asker votes again. It then makes do with a log through this index, and no snapshot.
	LogThrough uint64 `cbor:"9,keyasint,omitempty"`
}

type frame struct {
	Membership  *membership  `cbor:"1,keyasint,omitempty"` // after the chunks
	Snapshot    bool         `cbor:"2,keyasint,omitempty"` // chunks follow, until a frame has none
	Chunk       []byte       `cbor:"3,keyasint,omitempty"`
	At          wal.Position `cbor:"4,keyasint,omitzero"` // before Entries; after the chunks, the snapshot's
	Entries     []wal.Entry  `cbor:"5,keyasint,omitempty"`
	End         bool         `cbor:"6,keyasint,omitempty"`
	Uncommitted bool         `cbor:"7,keyasint,omitempty"` // Entries end the best log, and may not be committed
	Skip        bool         `cbor:"8,keyasint,omitempty"` // the log goes on after At, which the asker has applied
}

// copyFrom commits and applies the log through at least the given index, from the first source
// that can give it. The node has no replica meanwhile.
func (n *Node) copyFrom(sources []member.ID, through uint64) error {
	errs := []error{fmt.Errorf("no node gave the log through entry %d", through)}
	for _, source := range sources {
		err := n.copyOnce(source, copyRequest{Through: through})
		if errors.Is(err, errDiverged) {
			n.log.Error("this node has committed other entries than the cluster; it keeps them, and serves no more", "told_by", source)
			n.markDiverged()
			return err
		}
		if n.copied().Index >= through {
			return nil
		}
		errs = append(errs, fmt.Errorf("%s: %w", source, err))
	}
	return errors.Join(errs...)
}

// copyOnce fills in the rest of a request. It asks for what follows the commit index, unless After is set.
func (n *Node) copyOnce(source member.ID, want copyRequest) error {
	n.deaf.Store(true)
	defer n.deaf.Store(false)
	if err := errors.Join(n.writeAndWait(nil), n.awaitApplier()); err != nil {
		return err
	}
	if want.After.Index == 0 {
		want.After = n.copied()
		if _, last := n.disk.Bounds(); n.applied.get() > max(last.Index, want.Through) {
			want.LogThrough = max(want.Through, 1)
		}
	}
	// A snapshot must not take the state machine back.
	want.Through, want.History = max(want.Through, n.applied.get()), n.History()
	// The holder of a restart handshake's best log speaks for no leader, so it is trusted unless no name tells
	// histories apart.
	if want.Best.Index == 0 || n.History() == member.Unnamed {
		want.Footprint = n.machine.Footprint()
		if !n.Observing() {
			want.Sample = n.ownSample()
		}
	}
	request, err := cbor.Marshal(want)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	watchdog := time.AfterFunc(copyStart, cancel)
	defer watchdog.Stop()
	resp, err := n.net.Do(ctx, source, http.MethodPost, copyPath, request)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusPreconditionFailed {
		return errDiverged
	}
	if resp.StatusCode != http.StatusOK {
		return peer.ResponseError(source, resp)
	}
	decoder := codec.NewDecoder(resp.Body)
	next := func() (f frame, err error) {
		watchdog.Reset(copyPatience / 3)
		defer watchdog.Stop()
		err = decoder.Decode(&f)
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err == nil && f.Membership != nil {
			err = f.Membership.check()
		}
		return f, err
	}
	for {
		f, err := next()
		switch {
		case err != nil || f.End:
		case f.Snapshot:
			chunks := &chunkReader{next: next}
			err = n.restore(source, chunks)
			f.End = err == nil && n.copied() != chunks.end.At // the node goes on from its own log
		case f.Skip && f.At.Index > n.applied.get():
			err = errors.New("the source skips entries that this node has not applied")
		case f.Skip:
			n.adopt(f.Membership)
			err = n.continueAfter(f.At)
		case len(f.Entries) == 0:
		case f.Uncommitted && n.Observing():
		case f.Uncommitted:
			err = n.takeUncommitted(f.At, f.Entries)
		case n.Observing():
			err = n.observeEntries(f.At, f.Entries)
		default:
			err = n.takeEntries(f.At, f.Entries)
		}
		if err != nil || f.End {
			return err
		}
	}
}

func (n *Node) restore(source member.ID, chunks *chunkReader) error {
	began := time.Now()
	n.log.Info("copying a snapshot", "from", source)
	if err := n.keepUncompared(); err != nil {
		return fmt.Errorf("keep the old ledger: %w", err)
	}
	index, err := n.machine.Restore(chunks)
	if err != nil {
		return fmt.Errorf("restore a snapshot: %w", err)
	}
	_, err = io.Copy(io.Discard, chunks)
	if err == nil {
		n.adopt(chunks.end.Membership)
	}
	n.applied.set(uint64(index))
	if err != nil {
		return err
	}
	at := chunks.end.At
	if at.Index != uint64(index) {
		return fmt.Errorf("the snapshot is of entry %d, not %d", index, at.Index)
	}
	n.metrics.snapshots.Inc()
	n.log.Info("copied a snapshot", "index", index, "took", time.Since(began))
	return n.continueAfter(at)
}

// continueAfter moves the log on to a committed position that the state machine has reached.
func (n *Node) continueAfter(at wal.Position) error {
	durable, err := n.machine.Flush()
	if err != nil {
		return err
	}
	n.needsSnapshot = false
	if uint64(durable) < at.Index {
		n.observed.Store(&at)
		return nil
	}
	logLeadsFurther := at.Index < n.state.Commit && n.disk.Holds(at)
	if at.Term == 0 || logLeadsFurther {
		return n.replay()
	}
	b := n.commitCopied(at)
	// Entries that follow the snapshot in this node's own log may have been acknowledged.
	b.Prev, b.Reset = at, !n.disk.Holds(at)
	return n.writeAndWait(b)
}

// commitCopied moves the commit index to a position that was copied.
func (n *Node) commitCopied(at wal.Position) *wal.Batch {
	n.state.Commit = at.Index
	if at.Term > n.state.Term {
		n.spendVote(at.Term, n.self)
	}
	return n.batch()
}

func (n *Node) takeEntries(prev wal.Position, entries []wal.Entry) error {
	if prev.Index != n.state.Commit || !n.disk.Holds(prev) || !wal.Follow(prev, entries) {
		return errors.New("the entries don't follow this node's log")
	}
	next, err := n.membership().after(entries)
	if err != nil {
		return err
	}
	n.adopt(next)
	b := n.commitCopied(entries[len(entries)-1].Position())
	b.Prev, b.Entries = n.lacking(prev, entries)
	for _, e := range entries {
		n.apply(task{entry: e})
	}
	return errors.Join(n.writeAndWait(b), n.awaitApplier())
}

// takeUncommitted makes the log the best log. The node is fenced, so it acknowledges these entries to no
// leader, and whatever they replace is in a less up-to-date log and so was never committed.
func (n *Node) takeUncommitted(prev wal.Position, entries []wal.Entry) error {
	if _, last := n.disk.Bounds(); !last.Before(n.bestLog) {
		return nil
	}
	if entries[len(entries)-1].Position() != n.bestLog ||
		prev.Index != n.state.Commit || !n.disk.Holds(prev) || !wal.Follow(prev, entries) {
		return errors.New("the entries don't lead from this node's log to the best")
	}
	b := n.batch()
	b.Prev, b.Entries = n.lacking(prev, entries)
	return n.writeAndWait(b)
}

// lacking drops the first entries, as far as the log has them.
func (n *Node) lacking(prev wal.Position, entries []wal.Entry) (wal.Position, []wal.Entry) {
	for len(entries) > 0 && n.disk.Holds(entries[0].Position()) {
		prev, entries = entries[0].Position(), entries[1:]
	}
	return prev, entries
}

// chunkReader reads a snapshot out of frames.
type chunkReader struct {
	next  func() (frame, error)
	chunk []byte
	end   *frame
}

func (c *chunkReader) Read(p []byte) (int, error) {
	for len(c.chunk) == 0 {
		if c.end != nil {
			return 0, io.EOF
		}
		f, err := c.next()
		if err != nil {
			return 0, err
		}
		c.chunk = f.Chunk
		if len(f.Chunk) == 0 {
			c.end = &f
		}
	}
	size := copy(p, c.chunk)
	c.chunk = c.chunk[size:]
	return size, nil
}
