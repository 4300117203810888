package node

import (
	"context"
	"errors"
	"time"

	"github.com/wick-cluster/wick/internal/ledger/readlease"
	"github.com/wick-cluster/wick/internal/sleep"
)

// stopCheckEvery is how often a takedown that is waiting looks whether its node stops.
const stopCheckEvery = time.Second

var errStopping = errors.New("this node is stopping")

// stoppingLease ends the takedowns that wait for another node's lease once this node stops. They can
// last for a whole lease, and would hold the stop up. Their clients repeat them.
type stoppingLease struct {
	*readlease.Keeper
	isStopping func() bool
}

func (l stoppingLease) AwaitTakedown(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for sleep.For(ctx, stopCheckEvery) {
			if l.isStopping() {
				cancel(errStopping)
			}
		}
	}()
	err := l.Keeper.AwaitTakedown(ctx)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return err
}
