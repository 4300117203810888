package commit

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

// The disks' room is measured only every few seconds, so changes that are sent at once would all count on the same
// bytes. Each therefore books its cost at the leader first, and waits for its turn if others have booked the rest.
// A booking is renewed while its change is under way, which also carries it over to a new leader. It is never
// cancelled, but lapses once the measure shows what the change took.

const (
	bookPath   = "/v1/book-room"
	renewEvery = time.Second
	// bookingLife allows for a late renewal, a probe of the disks, and the heartbeats that spread its result.
	bookingLife = 10 * time.Second
	// A change that takes less than one part in so many of the room needs no booking. On roomy disks, that is nearly all.
	negligibleShare = 4096
)

type booking struct {
	Change string `cbor:"1,keyasint"`
	Bytes  uint64 `cbor:"2,keyasint"`
	// Room is for all bookings together. A renewal gives none, and is never declined.
	Room uint64 `cbor:"3,keyasint,omitempty"`
}

// bookings are those that this node has granted as the leader.
type bookings struct {
	mu   sync.Mutex
	held map[string]heldRoom
}

type heldRoom struct {
	bytes uint64
	until time.Time
}

func (b *bookings) grant(want booking) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, total := time.Now(), want.Bytes
	for change, held := range b.held {
		if now.After(held.until) {
			delete(b.held, change)
		} else if change != want.Change {
			total += held.bytes
		}
	}
	if want.Room > 0 && total > want.Room {
		return false
	}
	b.held[want.Change] = heldRoom{want.Bytes, now.Add(bookingLife)}
	return true
}

// book waits until the change has room, and keeps that until ctx ends. It gives a result if the change is refused.
func (c *Client) book(ctx context.Context, change string, cost uint64, room Room) (*ledger.Result, error) {
	if room == nil {
		return nil, nil
	}
	for began := time.Now(); ; {
		left, fullest := room()
		if fullest == member.None || cost <= left/negligibleShare {
			return nil, nil
		}
		if cost > left {
			return tooFull(cost, left, fullest), nil
		}
		granted, err := c.askToBook(ctx, booking{Change: change, Bytes: cost, Room: left})
		if err != nil {
			return nil, err
		}
		if granted {
			go c.renew(Provided(ctx, nil), booking{Change: change, Bytes: cost})
			return nil, nil
		}
		if time.Since(began) > entryTimeout {
			return &ledger.Result{Refused: "the disks are too full for this change beside the others that are under way. Repeat it when those have ended"}, nil
		}
		if !sleep.For(ctx, retryAfter) {
			return nil, ctx.Err()
		}
	}
}

func (c *Client) renew(ctx context.Context, held booking) {
	for sleep.For(ctx, renewEvery) {
		_, _ = c.askToBook(ctx, held) // the change's own entries meet the same failure
	}
}

func (c *Client) askToBook(ctx context.Context, want booking) (granted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, entryTimeout)
	defer cancel()
	err = c.AtLeader(ctx, func(ctx context.Context, leader member.ID) error {
		if leader == c.net.Self() {
			granted = c.bookings.grant(want)
			return nil
		}
		err := c.net.Call(ctx, leader, bookPath, want, &granted)
		if remote, ok := errors.AsType[*peer.RemoteError](err); ok && remote.Status == http.StatusNotFound {
			granted = true // a leader of version 9 keeps no bookings
			return nil
		}
		return err
	})
	return granted, err
}
