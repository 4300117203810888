package origin

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"
)

// payload is one reply's hold on its body. A saved segment can always be fetched again, and a playlist written
// again, so a reply that loses its parcel takes another, and goes on where it was.
type payload struct {
	size    int64
	release func(*parcel)
	// again fetches the body for a reply that has some bytes left to send.
	again func(left int64) (*parcel, error)

	mu     sync.Mutex // http.ServeContent may still read once it has returned
	parcel *parcel    // nil once it is closed, or could not be replaced
}

// payloadOf takes over a delivery's parcel. The caller closes it.
func (d *delivery) payloadOf(p *parcel) *payload {
	return &payload{size: p.size, release: d.outbox.close, parcel: p, again: func(left int64) (*parcel, error) {
		x := *d.exchange
		x.arrived = time.Now()
		ctx, cancel := context.WithCancel(context.WithoutCancel(x.r.Context()))
		defer cancel()
		defer context.AfterFunc(x.r.Context(), func() {
			if !x.isHandedOver() { // or else the rest is still wanted
				cancel()
			}
		})()
		rest := delivery{exchange: &x, key: d.key, record: d.record}
		rest.resumed = sync.OnceFunc(func() { // room is sure to come, so only the fetch has a time limit
			limit := time.AfterFunc(hold, cancel)
			context.AfterFunc(ctx, func() { limit.Stop() })
		})
		defer limitSendTime(x.w, int(left)) // the wait is not the viewer's fault
		return rest.fetch(ctx)
	}}
}

// from has use take bytes from an offset on, out of as many parcels as that needs. It counts those taken.
func (l *payload) from(start int64, use func(p *parcel, offset int64) (int64, error)) (taken int64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.parcel != nil {
		n, err := use(l.parcel, start+taken)
		taken += n
		if !errors.Is(err, errDropped) && !errors.Is(err, errSpoolRot) {
			return taken, err
		}
		l.release(l.parcel)
		l.parcel, err = l.again(l.size - start - taken)
		if err != nil {
			return taken, err
		}
	}
	return taken, io.ErrClosedPipe
}

func (l *payload) ReadAt(to []byte, start int64) (int, error) {
	n, err := l.from(start, func(p *parcel, offset int64) (int64, error) {
		n, err := p.ReadAt(to[offset-start:], offset)
		return int64(n), err
	})
	return int(n), err
}

func (l *payload) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.parcel != nil {
		l.release(l.parcel)
		l.parcel = nil
	}
}
