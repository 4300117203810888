package raft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
	"github.com/wick-cluster/wick/internal/codec"
)

// serveCopy streams committed entries to a node that is catching up, after a snapshot if it needs one. The asking
// side is in copy.go.
func (n *Node) serveCopy(w http.ResponseWriter, r *http.Request) {
	var request copyRequest
	if err := codec.NewDecoder(io.LimitReader(r.Body, 1<<10)).Decode(&request); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if request.History != n.History() {
		http.Error(w, "this node follows another history", http.StatusConflict)
		return
	}
	defer n.disk.Pin()()
	if request.Best.Index > 0 {
		n.checkReadable()
		// As for a leader, the machine may be ahead of the commit index.
		if f := n.fenced.Load(); f.term == request.Fence && f.applied <= request.Best.Index && n.disk.Holds(request.Best) {
			n.proven.Store(max(n.proven.Load(), f.applied))
		}
		if n.disk.Holds(request.After) {
			request.Through = 0 // no snapshot is sent that could take the asker back
		}
	}
	if request.StateOnly && n.applied.get() >= request.Through {
		request.Through = 0
	}
	err := n.awaitStored(r.Context(), request.Through, copyStart/2)
	logOnly := err != nil && request.LogThrough > 0
	if logOnly {
		err = n.awaitStored(r.Context(), request.LogThrough, copyStart/4)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if n.contradicts(&request) {
		http.Error(w, errDiverged.Error(), http.StatusPreconditionFailed)
		return
	}
	outOfReach := request.After.Index <= n.committedOnDisk() && !n.disk.Holds(request.After)
	lacksState := outOfReach && !logOnly
	needsSnapshot := request.StateOnly || lacksState
	if needsSnapshot {
		select {
		case n.snapshots <- struct{}{}:
			defer func() { <-n.snapshots }()
		default:
			http.Error(w, "busy with other snapshots", http.StatusServiceUnavailable)
			return
		}
	}

	encoder, control := cbor.NewEncoder(w), http.NewResponseController(w)
	defer func() { _ = control.SetWriteDeadline(time.Time{}) }()
	send := func(f frame) error {
		_ = control.SetWriteDeadline(time.Now().Add(copyPatience)) // a pin must not last for ever
		return cmp.Or(encoder.Encode(f), control.Flush(), context.Cause(n.ctx))
	}
	at, err := request.After, send(frame{Snapshot: needsSnapshot})
	if err == nil && needsSnapshot {
		at, err = n.sendSnapshot(r.Context(), request.StateOnly, send)
	}
	if err == nil && outOfReach && logOnly {
		at, err = n.sendSkip(min(request.Through, n.committedOnDisk()), send)
	}
	isLocated := !needsSnapshot || at.Term > 0
	if err == nil && isLocated {
		at, err = n.sendEntries(at, send)
	}
	if err == nil && at.Index < request.Best.Index && n.disk.Holds(request.Best) {
		err = n.sendUncommitted(at, request.Best, send)
	}
	if err == nil {
		err = send(frame{End: true})
	}
	if err != nil && n.ctx.Err() == nil {
		n.log.Warn("can't finish a copy for a peer", "error", err)
	}
}

// readability says whether the node can give its log to others.
type readability struct {
	checking atomic.Bool
	failed   atomic.Bool // the last check failed, or has not ended
}

// unreadable reports the last check's failure, and has it repeated.
func (n *Node) unreadable() bool {
	failed := n.readable.failed.Load()
	if failed {
		go n.checkReadable()
	}
	return failed
}

func (n *Node) checkReadable() {
	if !n.readable.checking.CompareAndSwap(false, true) {
		return
	}
	defer n.readable.checking.Store(false)
	n.readable.failed.Store(true)
	base, last := n.disk.Bounds()
	n.readable.failed.Store(last != base && n.disk.Read(last.Index-1, last.Index, func(wal.Entry) error { return nil }) != nil)
}

// committedOnDisk is the index through which the log on disk is known to be committed.
func (n *Node) committedOnDisk() uint64 { return max(n.disk.State().Commit, n.proven.Load()) }

// awaitStored returns once the node has applied an index, and its disk knows it to be committed.
func (n *Node) awaitStored(ctx context.Context, index uint64, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if n.applied.wait(ctx, index) == nil && n.committedOnDisk() < index {
		_ = n.storeState(ctx) // checked below
	}
	if n.ctx.Err() != nil || min(n.applied.get(), n.committedOnDisk()) < index {
		return fmt.Errorf("entry %d is not committed here yet", index)
	}
	return nil
}

func (n *Node) sendSnapshot(ctx context.Context, stateOnly bool, send func(frame) error) (at wal.Position, err error) {
	index, snapshot, err := n.machine.Snapshot()
	if err != nil {
		return at, err
	}
	defer snapshot.Close()
	at, members, err := n.locate(ctx, uint64(index))
	if err != nil && stateOnly {
		at, members = wal.Position{Index: uint64(index)}, nil
	} else if err != nil {
		return at, err
	}
	chunk := make([]byte, frameSize)
	for size := 0; ; {
		var read int
		read, err = snapshot.Read(chunk[size:])
		if err != nil && !errors.Is(err, io.EOF) {
			return at, err
		}
		size += read
		isLastChunk := size > 0 && err != nil
		if size == len(chunk) || isLastChunk {
			if err := send(frame{Chunk: chunk[:size]}); err != nil {
				return at, err
			}
			size = 0
		}
		if err != nil {
			return at, send(frame{At: at, Membership: members})
		}
	}
}

// sendSkip stands in for a snapshot, if the asker has applied the given index already.
func (n *Node) sendSkip(index uint64, send func(frame) error) (wal.Position, error) {
	at, ok := n.disk.At(index)
	if !ok {
		return at, wal.ErrCompacted
	}
	members, err := n.membershipAt(index)
	if err != nil {
		return at, err
	}
	return at, send(frame{Skip: true, At: at, Membership: members})
}

// locate gives the position and the membership of a snapshot.
func (n *Node) locate(ctx context.Context, index uint64) (wal.Position, *membership, error) {
	if err := n.awaitStored(ctx, index, copyStart); err != nil {
		return wal.Position{}, nil, err
	}
	at, ok := n.disk.At(index)
	if !ok {
		return at, nil, wal.ErrCompacted
	}
	members, err := n.membershipAt(index)
	return at, members, err
}

// membershipAt is no older than a committed index, which may be only proven.
func (n *Node) membershipAt(index uint64) (r *membership, err error) {
	stored := n.disk.State().Commit
	r = n.membership()
	if index > stored {
		err = n.disk.Read(stored, index, func(e wal.Entry) (err error) {
			r, err = r.after([]wal.Entry{e})
			return err
		})
	}
	return r, err
}

// sendEntries sends the committed entries after at, until it has all but caught up with the disk.
func (n *Node) sendEntries(at wal.Position, send func(frame) error) (wal.Position, error) {
	f, size := frame{At: at}, 0
	for full := true; full; {
		full = false
		through := n.committedOnDisk()
		if at.Index >= through {
			break
		}
		err := n.disk.Read(at.Index, through, func(e wal.Entry) error {
			f.Entries, at = append(f.Entries, e), e.Position()
			size += len(e.Data) + entryOverhead
			if size < frameSize {
				return nil
			}
			err := send(f)
			f, size, full = frame{At: at}, 0, true
			return err
		})
		if err != nil {
			return at, err
		}
	}
	return at, send(f)
}

// sendUncommitted sends the end of the best log in one frame, so that the asker stores all of it or none.
func (n *Node) sendUncommitted(at, best wal.Position, send func(frame) error) error {
	f := frame{At: at, Uncommitted: true}
	err := n.disk.Read(at.Index, best.Index, func(e wal.Entry) error {
		f.Entries = append(f.Entries, e)
		return nil
	})
	if err != nil {
		return err
	}
	return send(f)
}
