package origin

import (
	"container/list"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/buffer"
)

// A segment is checked against its hash before its first byte is sent, so every reply begins with a whole segment
// in memory. Thousands of slow viewers would then exhaust a node's memory. The outbox bounds it, without making a
// new viewer wait for a slow one.
//
// The replies for one segment share a parcel, which usually moves through these queues:
//
//	waiting    until there is room for its bytes
//	filling    while they are fetched
//	held       in memory, while replies send them
//	leaving    while they are written to the spool, on disk
//
// A parcel that is in the spool is in no queue, and takes no memory.

const (
	// quickReply is how long a reply may keep its segment in memory once half of the room is taken.
	quickReply = time.Second
	// spoolRetry spaces the attempts to spool a segment while the disk takes none.
	spoolRetry = 250 * time.Millisecond
)

var errDropped = errors.New("the reply's memory was needed, and the disk could not take it")

// outbox holds the segments that are on their way to viewers, in a fixed amount of memory.
//
// A reply never holds its segment's bytes while it waits for its viewer: it asks a parcel for
// them as the socket has room. So when memory is short, the outbox moves the parcels that were
// opened longest ago to the spool, and their replies go on from there.
//
// If the disk is full too, parcels are dropped, and their replies fetch again. Those only borrow
// the room that no first fetch wants. So that they end all the same, one of them may exceed the limit.
type outbox struct {
	limit int64
	spool *spool

	mu      sync.Mutex
	open    map[media.Digest]*parcel // those that a new reply can share
	waiting queue                    // for room
	filling queue                    // being fetched
	stalled queue                    // their holders send nothing, so they take no room
	held    queue                    // in memory, least recently opened first
	leaving queue                    // on their way to the spool
	// These stand for waiting, filling and leaving while a parcel has only replies that fetch again.
	resuming, refilling, lent queue
	// newest says which end of waiting has the next turn. The ends take turns, so that nobody
	// waits for ever, and nobody waits behind a crowd that came just before.
	newest bool
}

// queue is parcels in order, and their total size.
type queue struct {
	list.List
	bytes int64
}

func (q *queue) first() *parcel { return q.Front().Value.(*parcel) }

// parcel is one segment's checked bytes, shared by the replies that send it.
type parcel struct {
	digest   media.Digest
	size     int64
	admitted chan struct{} // closed once it has room
	closed   chan struct{} // closed once it has no user

	// The outbox's lock guards these.
	users   int
	opened  time.Time
	queue   *queue
	element *list.Element

	mu      sync.RWMutex
	content content // nil before it is filled, and if it is dropped
}

// content is where a parcel's bytes are: on the heap or in the spool.
type content interface {
	io.ReaderAt
	release()
}

// heap is content in ordinary memory.
type heap struct{ *buffer.Buffer }

func (h heap) ReadAt(p []byte, offset int64) (int, error) {
	n := copy(p, h.Bytes()[offset:])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (h heap) release() { h.Release() }

func newOutbox(limit int64, spool *spool) *outbox {
	return &outbox{limit: limit, spool: spool, open: map[media.Digest]*parcel{}}
}

// get returns a segment's parcel, which the caller must close. Unless another reply has filled it, get waits for
// room and then calls fill. If no bytes are coming, fill calls stall, so that others can use the room meanwhile.
// again says that the reply has begun already, and has lost its first parcel.
func (o *outbox) get(ctx context.Context, digest media.Digest, size int64, again bool, fill func(stall func()) (content, error)) (*parcel, error) {
	p := o.join(digest, size, again)
	select {
	case <-p.admitted:
	case <-ctx.Done():
		o.close(p)
		return nil, ctx.Err()
	}
	if p.with(func(content) error { return nil }) == nil {
		return p, nil
	}
	c, err := fill(func() { o.stall(p) })
	if err != nil {
		o.close(p)
		return nil, err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if p.queue != &o.filling && p.queue != &o.refilling && p.queue != &o.stalled { // another reply was quicker
		c.release()
		return p, nil
	}
	if fetched, ok := c.(heap); ok {
		p.resize(int64(len(fetched.Bytes())))
	}
	p.replace(c)
	if again && p.queue != &o.filling {
		o.sendAway(p, &o.lent)
	} else {
		p.moveTo(&o.held)
	}
	o.balance()
	return p, nil
}

func (o *outbox) stall(p *parcel) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if p.queue == &o.filling || p.queue == &o.refilling {
		o.withhold(p) // a reply that comes later may find its bytes, and needs room for them
		p.moveTo(&o.stalled)
		o.balance()
	}
}

func (o *outbox) join(digest media.Digest, size int64, again bool) *parcel {
	o.mu.Lock()
	defer o.mu.Unlock()
	p := o.open[digest]
	if p == nil {
		p = &parcel{digest: digest, size: size, admitted: make(chan struct{}), closed: make(chan struct{}), opened: time.Now()}
		o.open[digest] = p
		p.moveTo(&o.resuming)
	}
	p.users++
	if !again {
		p.opened = time.Now()
		switch p.queue {
		case &o.resuming:
			p.moveTo(&o.waiting)
		case &o.refilling:
			p.moveTo(&o.filling)
		case &o.held:
			o.held.MoveToBack(p.element)
		}
	}
	o.balance()
	return p
}

func (o *outbox) close(p *parcel) {
	o.mu.Lock()
	p.users--
	last := p.users == 0
	if last {
		o.withhold(p)
		close(p.closed)
		p.moveTo(nil)
		o.balance()
	}
	o.mu.Unlock()
	if last {
		p.replace(nil)
	}
}

// withhold keeps new replies from sharing a parcel.
func (o *outbox) withhold(p *parcel) {
	if o.open[p.digest] == p {
		delete(o.open, p.digest)
	}
}

// balance gives room to those that wait, and sends parcels to the spool to make more.
func (o *outbox) balance() {
	for o.waiting.Len() > 0 {
		p := o.waiting.first()
		if o.newest {
			p = o.waiting.Back().Value.(*parcel)
		}
		if !o.fits(p) {
			break
		}
		o.newest = !o.newest
		p.moveTo(&o.filling)
		close(p.admitted)
	}
	for o.resuming.Len() > 0 {
		p := o.resuming.first()
		mayExceedLimit := o.refilling.Len()+o.lent.Len() == 0
		roomIsUnwanted := o.waiting.Len() == 0 && o.fits(p)
		if !mayExceedLimit && !roomIsUnwanted {
			break
		}
		p.moveTo(&o.refilling)
		close(p.admitted)
	}
	for o.held.Len() > 0 {
		p := o.held.first()
		needed := o.wanted() > 0 && o.wanted()+o.filling.bytes+o.held.bytes > o.limit
		overstays := o.held.bytes > o.limit/2 && time.Since(p.opened) >= quickReply
		if !needed && !overstays {
			break
		}
		o.sendAway(p, &o.leaving)
	}
}

func (o *outbox) fits(p *parcel) bool {
	used := o.filling.bytes + o.held.bytes + o.leaving.bytes + o.refilling.bytes + o.lent.bytes
	return used == 0 || used+p.size <= o.limit
}

// wanted is the room that replies wait for.
func (o *outbox) wanted() int64 { return o.waiting.bytes + o.resuming.bytes }

// sendAway starts a parcel on its way to the spool, and keeps it in q meanwhile.
func (o *outbox) sendAway(p *parcel, q *queue) {
	o.withhold(p)
	p.moveTo(q)
	go o.evict(p)
}

// evict frees a parcel's memory. If the disk can't take it, it is dropped as soon as a first fetch waits, since
// that may be a start's. Its replies fetch it again when they go on. Among such replies, each has a segment's
// length in turn.
func (o *outbox) evict(p *parcel) {
	defer func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		p.moveTo(nil)
		o.balance()
	}()
	for {
		if spooled, err := o.spool.write(p, p.size); err == nil {
			p.replace(spooled)
			return
		}
		select {
		case <-p.closed:
			return
		case <-time.After(spoolRetry):
		}
		o.mu.Lock()
		turnIsOver := o.resuming.Len() > 0 && time.Since(p.opened) >= media.SegmentLength
		drop := o.waiting.Len() > 0 || turnIsOver
		o.mu.Unlock()
		if drop {
			p.replace(nil)
			return
		}
	}
}

func (p *parcel) moveTo(q *queue) {
	if p.queue != nil {
		p.queue.Remove(p.element)
		p.queue.bytes -= p.size
	}
	p.queue = q
	if q != nil {
		p.element = q.PushBack(p)
		q.bytes += p.size
	}
}

// resize corrects the size for which the parcel was given room, since encryption adds a little. It comes before
// the parcel has content, and so before any reply reads its size.
func (p *parcel) resize(size int64) {
	p.queue.bytes += size - p.size
	p.size = size
}

// replace releases the parcel's content, and keeps c in its place unless the parcel is closed.
func (p *parcel) replace(c content) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.content != nil {
		p.content.release()
	}
	p.content = c
	select {
	case <-p.closed:
		p.content = nil
		if c != nil {
			c.release()
		}
	default:
	}
}

// with lends the parcel's content to use, which must not wait for a viewer.
func (p *parcel) with(use func(content) error) error {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.content == nil {
		return errDropped
	}
	return use(p.content)
}

func (p *parcel) ReadAt(to []byte, offset int64) (n int, err error) {
	err = p.with(func(c content) error {
		n, err = c.ReadAt(to, offset)
		return err
	})
	return n, err
}
