package source

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/media"
)

// A segment's parts and tracks are made on several nodes, which all need the same bytes. So each block
// of a source on the network is read from its store by one node, its owner, and the others ask that.
// The owner vouches for nothing: whoever uses a block checks it against its hash.
// Whatever goes wrong, a node reads the block for itself.

const (
	blockPath = "/v5/source/block"
	// stripe is how many blocks in a row have one owner.
	stripe = 16
	// An owner says at once that it has heard, so one that is stuck costs only this long.
	heardWithin = 150 * time.Millisecond
	// reachCheck is how often an owner looks whether its store has stopped answering it. It then lets the caller go,
	// who may well reach the store.
	reachCheck = 25 * time.Millisecond

	maxBlockRequest = 64 << 10
)

type blockRequest struct {
	Record media.Source `cbor:"1,keyasint"`
	Number int64        `cbor:"2,keyasint"`
}

// ownerOf gives the other node that reads a block, if there is one.
func (l *Library) ownerOf(k *knownSource, number int64) (_ member.ID, other bool) {
	nodes := l.config.Nodes
	if nodes == nil {
		return member.None, false
	}
	owner := nodes.Owner(k.record.Fingerprint + strconv.FormatInt(number/stripe, 10))
	return owner, owner != nodes.Net.Self()
}

// shared gives a block of a source on the network.
func (l *Library) shared(k *knownSource, number int64) *block {
	owner, other := l.ownerOf(k, number)
	if !other {
		return l.own(k, number)
	}
	// It has a key of its own, so that two nodes that each take the other for the owner don't wait for ever.
	return l.cache.start(blockKey{k.serial.Load(), number, fromOwner}, func() (piece, error) {
		if data, err := l.askFor(owner, k, number); err == nil {
			return piece{data: data}, nil
		}
		b := l.own(k, number)
		<-b.done
		return b.piece, b.err
	})
}

// own gives a block that this node reads from the store. The read outlives whoever began it, since
// others may come to wait for it.
func (l *Library) own(k *knownSource, number int64) *block {
	return l.cache.start(blockKey{k.serial.Load(), number, fromStore}, func() (piece, error) {
		return l.fetchBlock(l.ctx, k, number)
	})
}

func (l *Library) askFor(owner member.ID, k *knownSource, number int64) ([]byte, error) {
	request, err := cbor.Marshal(blockRequest{k.record, number})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	watchdog := time.AfterFunc(l.heardWithin, cancel)
	defer watchdog.Stop()
	reply, err := l.config.Nodes.Net.Do(ctx, owner, http.MethodPut, blockPath, request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return nil, io.ErrUnexpectedEOF
	}
	ctx, stop := l.config.Nodes.WhileUp(ctx, owner)
	defer stop()
	context.AfterFunc(ctx, cancel)
	watchdog.Reset(firstSilence)
	data := make([]byte, min(blockSize, k.size-number*blockSize))
	if _, err := io.ReadFull(reply.Body, data); err != nil {
		return nil, err
	}
	_, _ = io.Copy(io.Discard, reply.Body) // so that the connection is kept
	return data, nil
}

// serveBlock answers with a whole block, or with nothing.
func (l *Library) serveBlock(w http.ResponseWriter, r *http.Request) {
	var req blockRequest
	var k *knownSource
	body, err := io.ReadAll(io.LimitReader(r.Body, maxBlockRequest))
	if err == nil {
		err = codec.Unmarshal(body, &req)
	}
	if err == nil {
		k, err = l.recall(&req.Record)
	}
	if err != nil || req.Number < 0 || req.Number >= blocksIn(k.size) {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	_ = http.NewResponseController(w).Flush() // if the caller has gone, its context ends
	b, reach := l.own(k, req.Number), l.reachOf(k)
	for tick := time.Tick(reachCheck); ; {
		select {
		case <-b.done:
			if b.err == nil {
				_, _ = w.Write(b.data) // the caller notices a short reply
			}
			return
		case <-tick:
			if reach.lost(2 * l.heardWithin) {
				return
			}
		case <-r.Context().Done():
			return
		}
	}
}
