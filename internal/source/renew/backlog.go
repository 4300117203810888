package renew

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/google/btree"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	changeCheck = 250 * time.Millisecond
	// The backlog is gone through again every so often, since a source may have come back or fallen to this
	// node. The first few rounds come sooner, since nodes that have just started disagree on who is up.
	firstRound = time.Second
	roundEvery = 5 * time.Minute
	retryAfter = 30 * time.Second // a ledger that could not be read
)

// catalogue is what a backlog reads of the ledger.
type catalogue interface {
	ChangedSince(version uint64) (ids []media.TitleID, now uint64, ok bool)
	EachTitle(visit func(*media.Title) bool) error
	Title(media.TitleID) (*media.Title, bool, error)
}

// chore is a source that has no digest.
type chore struct {
	id         media.TitleID
	popularity float64
}

func (c chore) before(other chore) bool {
	return cmp.Or(cmp.Compare(other.popularity, c.popularity), cmp.Compare(c.id, other.id)) < 0
}

// backlog has every node's chores. It walks the catalogue once, and then looks only at what changes.
type backlog struct {
	version uint64
	all     map[media.TitleID]chore
	untried *btree.BTreeG[chore] // in this round
}

func newBacklog() *backlog {
	return &backlog{all: map[media.TitleID]chore{}, untried: btree.NewG(16, chore.before)}
}

func (b *backlog) follow(c catalogue) error {
	ids, now, known := c.ChangedSince(b.version)
	firstLook := b.version == 0 && now > 0
	if !known || firstLook {
		ids = nil
		*b = *newBacklog()
		if err := c.EachTitle(func(t *media.Title) bool { b.add(t); return true }); err != nil {
			return err
		}
	}
	for _, id := range ids {
		title, exists, err := c.Title(id)
		if err != nil {
			return err
		}
		b.remove(id)
		if exists {
			b.add(title)
		}
	}
	b.version = now
	return nil
}

func (b *backlog) add(t *media.Title) {
	if t.Plan.Undigested() && !t.Plan.Named { // a Named one has the source of an older revision, and gets its digest
		b.put(chore{t.ID, t.Popularity})
	}
}

func (b *backlog) put(c chore) {
	b.all[c.id] = c
	b.untried.ReplaceOrInsert(c)
}

func (b *backlog) remove(id media.TitleID) {
	if c, ok := b.all[id]; ok {
		b.untried.Delete(c)
		delete(b.all, id)
	}
}

func (b *backlog) newRound() {
	for _, c := range b.all {
		b.untried.ReplaceOrInsert(c)
	}
}

// digestAll does this node's share of the chores.
func (r *Renewer) digestAll(ctx context.Context) {
	chores := newBacklog()
	began, round := time.Now(), firstRound
	for pause := changeCheck; sleep.UntilTick(ctx, pause); {
		pause = changeCheck
		if err := chores.follow(r.cfg.Ledger); err != nil {
			r.cfg.Log.Warn("can't look for sources that have no digest", "error", err)
			pause = retryAfter
			continue
		}
		mayBeginRound := round < roundEvery || chores.untried.Len() == 0
		if time.Since(began) > round && mayBeginRound {
			began, round = time.Now(), min(2*round, roundEvery)
			chores.newRound()
		}
		for c, ok := chores.untried.DeleteMin(); ok; c, ok = chores.untried.DeleteMin() {
			if r.cfg.Nodes.Owner(string(c.id)) == r.cfg.Nodes.Net.Self() {
				r.do(ctx, chores, c)
				pause = 0
				break
			}
		}
	}
}

// do tries a chore. One that fails waits for the next round, or for a change of its title.
func (r *Renewer) do(ctx context.Context, chores *backlog, c chore) {
	_, err := r.digest(ctx, c.id, media.Prewarm)
	switch {
	case err == nil:
		chores.remove(c.id)
	case errors.Is(err, encode.ErrSource), errors.Is(err, encode.ErrSourceUnavailable):
		r.failed(c.id, nil, err)
	default:
		r.cfg.Log.Debug("can't read a source for its digest", "title", c.id, "error", err)
	}
}
