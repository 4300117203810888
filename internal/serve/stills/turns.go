package stills

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/wick-cluster/wick/internal/media"
)

// silentTitles is how many titles' stills can wait for their sources without holding up any others.
const silentTitles = 4

// turns lets a few stills be made at a time. One whose source is silent uses no CPU, so it steps aside and leaves its
// turn to another. It keeps its encoder process, so only so many may. No title has more stills under way than there are
// turns, or one silent source would fill every place.
type turns struct {
	atOnce         int64
	working, aside *semaphore.Weighted

	mu     sync.Mutex
	titles map[media.TitleID]*titleTurns
}

type titleTurns struct {
	underWay *semaphore.Weighted
	users    int
}

func newTurns(atOnce int64) *turns {
	return &turns{
		atOnce: atOnce, titles: map[media.TitleID]*titleTurns{},
		working: semaphore.NewWeighted(atOnce), aside: semaphore.NewWeighted(silentTitles * atOnce),
	}
}

// take runs work in its turn, unless ctx ends first. Calls of stepAside must not overlap, or outlast work.
func (t *turns) take(ctx context.Context, id media.TitleID, work func(stepAside func())) {
	title := t.join(id)
	defer t.leave(id, title)
	if title.underWay.Acquire(ctx, 1) != nil {
		return
	}
	defer title.underWay.Release(1)
	place := t.working
	if place.Acquire(ctx, 1) != nil {
		return
	}
	work(func() {
		if place == t.working && t.aside.TryAcquire(1) {
			t.working.Release(1)
			place = t.aside
		}
	})
	place.Release(1)
}

func (t *turns) join(id media.TitleID) *titleTurns {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.titles[id] == nil {
		t.titles[id] = &titleTurns{underWay: semaphore.NewWeighted(t.atOnce)}
	}
	t.titles[id].users++
	return t.titles[id]
}

func (t *turns) leave(id media.TitleID, title *titleTurns) {
	t.mu.Lock()
	defer t.mu.Unlock()
	title.users--
	if title.users == 0 {
		delete(t.titles, id)
	}
}
