package worker

// A node that lacks a title's encoder or source can't make a segment for its own viewers while the cluster
// can't save. It asks another member, which makes the segment as if for a viewer of its own, and sends the bytes back.

import (
	"context"
	"errors"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	makePath = "/v8/worker/make"
	// borrowWithin leaves a viewer the time for two more members, if one has stalled.
	borrowWithin = 10 * time.Second
)

var errCannotMake = errors.New("this node can't make that segment")

type makeRequest struct {
	Key  media.Key  `cbor:"1,keyasint"`
	Plan media.Plan `cbor:"2,keyasint"`
}

// borrow asks the other members in turn for a segment, until one makes it or ctx ends.
func (w *Worker) borrow(ctx context.Context, r makeRequest, made chan<- []byte) {
	for {
		for id := range w.Copies.Peers() {
			var body []byte
			attempt, cancel := context.WithTimeout(ctx, borrowWithin)
			err := w.Net.Call(attempt, id, makePath, r, &body)
			cancel()
			if err == nil {
				giveOnce(made, body)
				return
			}
			if ctx.Err() != nil {
				return
			}
		}
		if !sleep.For(ctx, localRest) {
			return
		}
	}
}

func (w *Worker) makeForPeer(ctx context.Context, _ member.ID, r makeRequest) ([]byte, error) {
	if !r.Plan.Has(r.Key) {
		return nil, errCannotMake
	}
	made := make(chan []byte, 1)
	failed, able := w.beginLocal(ctx, &r.Plan, r.Key, media.Playback, made)
	if !able {
		return nil, errCannotMake
	}
	select {
	case body := <-made:
		return body, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-failed:
		return nil, errCannotMake
	case <-w.ctx.Done():
		return nil, errCannotMake
	}
}
