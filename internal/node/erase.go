package node

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/commit"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	eraseCheck = 500 * time.Millisecond
	eraseIDs   = 1000 // in one command
)

// keepErasing has the coordinator take the records of deleted titles out of the ledger, in small steps.
func (n *node) keepErasing(ctx context.Context) {
	for pause := eraseCheck; sleep.For(ctx, pause); {
		pause = eraseCheck
		if leader, _ := n.consensus.Leader(); leader != n.Self {
			continue
		}
		if ids := n.ledger.Erasing(); len(ids) > 0 {
			began := time.Now()
			attempt, cancel := context.WithTimeout(ctx, bootTimeout)
			_, _ = n.commit.Commit(attempt, ledger.Command{Erase: ids[:min(len(ids), eraseIDs)]}) // the next turn tries again
			cancel()
			pause = commit.Rest(time.Since(began))
		}
	}
}
