package origin

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// quota gives each owner a fixed amount of room for items, first come first served. Those who
// take the same item share its room. An owner who holds nothing costs no memory.
type quota[Owner, Item comparable] struct {
	size     int64
	mu       sync.Mutex
	accounts map[Owner]*account[Item]
}

type account[Item comparable] struct {
	room    *semaphore.Weighted
	sharers map[Item]int
	users   int // sharers and waiters
}

func newQuota[Owner, Item comparable](size int64) *quota[Owner, Item] {
	return &quota[Owner, Item]{size: size, accounts: map[Owner]*account[Item]{}}
}

// take waits until the item has its room, and returns the function that gives it up. An item
// always has the same weight.
func (q *quota[Owner, Item]) take(ctx context.Context, owner Owner, item Item, weight int64) (leave func(), err error) {
	weight = min(weight, q.size)
	q.mu.Lock()
	defer q.mu.Unlock()
	a := q.accounts[owner]
	if a == nil {
		a = &account[Item]{room: semaphore.NewWeighted(q.size), sharers: map[Item]int{}}
		q.accounts[owner] = a
	}
	a.users++

	if a.sharers[item] == 0 && !a.room.TryAcquire(weight) {
		q.mu.Unlock()
		err := a.room.Acquire(ctx, weight)
		q.mu.Lock()
		if err != nil {
			q.drop(owner, a)
			return nil, err
		}
		if a.sharers[item] > 0 { // another waiter brought it in meanwhile
			a.room.Release(weight)
		}
	}
	a.sharers[item]++

	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		a.sharers[item]--
		if a.sharers[item] == 0 {
			delete(a.sharers, item)
			a.room.Release(weight)
		}
		q.drop(owner, a)
	}, nil
}

func (q *quota[Owner, Item]) drop(owner Owner, a *account[Item]) {
	a.users--
	if a.users == 0 {
		delete(q.accounts, owner)
	}
}
