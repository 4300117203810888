package demand

import (
	"context"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// capWithin is how long a player waits for the coordinator before it is told to keep its cap.
const capWithin = time.Second

// SavedPollEvery is the time between the polls of a viewer whose title is wholly saved.
const SavedPollEvery = 20 * time.Second

// poll is a player that waits to be steered.
type poll struct {
	present wire.Cap
	at      time.Time
	wake    func(wire.Cap)
}

// Steer calls wake with a viewer's next cap, now or later. While there is room for all, it asks nobody.
func (t *Table) Steer(now time.Time, present wire.Cap, wake func(wire.Cap)) {
	if !t.slotsAreShort() && !t.view.Advises && !present.Capped {
		wake(present)
		return
	}
	t.pending.Polls = append(t.pending.Polls, present)
	t.polls = append(t.polls, poll{present, now, wake})
}

func (t *Table) hearCaps(caps []wire.Cap) {
	for _, next := range caps {
		at := slices.IndexFunc(t.polls, func(p poll) bool { return p.present.Viewer == next.Viewer })
		if at >= 0 {
			wake := t.polls[at].wake
			t.polls = slices.Delete(t.polls, at, at+1)
			wake(next)
		}
	}
}

func (t *Table) expirePolls(now time.Time) {
	for len(t.polls) > 0 && now.Sub(t.polls[0].at) >= capWithin {
		p := t.polls[0]
		t.polls = t.polls[1:]
		p.wake(p.present)
	}
}

// Steer is Table.Steer, but answers a viewer's first poll at once. Shaka plays nothing before that.
func (c *Client) Steer(ctx context.Context, title media.TitleID, present wire.Cap, admitted time.Time) wire.Cap {
	if time.Since(admitted) < wire.PollEvery {
		return present
	}
	answer := make(chan wire.Cap, 1)
	c.locked(func(now time.Time) { c.tables.Of(title).Steer(now, present, func(next wire.Cap) { answer <- next }) })
	select {
	case next := <-answer:
		return next
	case <-ctx.Done():
		return present
	}
}

// PollEvery is how soon a viewer with a cap should ask for the next one. No cache can answer a poll, and polls
// are nearly half of all requests. So a viewer whom no cap could make cheaper asks seldom.
func (c *Client) PollEvery(title *media.Title, told wire.Cap) time.Duration {
	if told.Capped {
		return wire.PollEvery
	}
	for _, rung := range title.Plan.Ladder() {
		saved, err := c.Ledger.Saved(title.Key(rung.Rendition, 0), title.Plan.Segments())
		if err != nil || slices.Contains(saved, false) {
			return wire.PollEvery
		}
	}
	return SavedPollEvery
}
