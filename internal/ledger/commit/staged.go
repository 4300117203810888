package commit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// stalledSealed is how long a sealed change may make no progress before the coordinator finishes it.
	stalledSealed = time.Second
	// stalledUnsealed is how long the coordinator waits for a further piece before it drops a change.
	stalledUnsealed = 2 * time.Minute
	stalledCheck    = 250 * time.Millisecond
	// maxPieceRest bounds the rest after a piece that waited for an election.
	maxPieceRest = 5 * time.Second
	// stepTimeout bounds one entry that the coordinator sends for a stalled change.
	stepTimeout = 10 * time.Second
)

var errSealed = errors.New("the change is sealed, and the coordinator will finish it")

// commitStaged sends a change in pieces, seals it and applies its parts. See the ledger's staged.go.
// One entry is under way at a time, so a save waits behind one piece or one part at most.
func (c *Client) commitStaged(ctx context.Context, name string, once []byte, parts [][]byte, refuse func(sent int) *ledger.Result) (*ledger.Result, error) {
	seal, sent := ledger.Step{Change: name, Parts: uint32(len(parts))}, 0
	for part, data := range parts {
		for number, some := range slices.Collect(slices.Chunk(data, ledger.MaxPiece)) {
			piece := ledger.Piece{Change: seal.Change, Part: uint32(part), Number: uint32(number), Data: some}
			if err := c.stage(ctx, piece); err != nil {
				return nil, err
			}
			seal.Pieces++
			sent += len(some)
			if refusal := refuse(sent); refusal != nil {
				_, _ = c.commitWhole(ctx, ledger.Command{Drop: name}) // or else the coordinator drops it
				return refusal, nil
			}
		}
	}
	sealing := seal.Command()
	if once != nil { // only this node sends the seal, so that needs no key of its own
		sealing.Once = once
	}
	total, err := c.commitWhole(ctx, sealing)
	if err != nil {
		return nil, err
	}
	if total.Repeated {
		_, _ = c.commitWhole(ctx, ledger.Command{Drop: name}) // or else the coordinator drops it
		return total, nil
	}
	if total.Refused == ledger.NotStaged {
		return nil, errors.New(total.Refused)
	}
	if total.Refused != "" {
		return total, nil
	}
	// The change is decided, so what could have stopped it before the seal no longer counts.
	ctx = Provided(ctx, nil)
	for part := uint32(1); part < seal.Parts; part++ {
		result, err := c.step(ctx, seal.Change, part)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errSealed, err)
		}
		total.Add(result)
	}
	return total, nil
}

// finishEarlier completes the result of a large change that an earlier command with the same key sealed. The
// seal's result names that change. A step that was taken before gives its result again, and one past the last is refused.
func (c *Client) finishEarlier(ctx context.Context, total *ledger.Result) (*ledger.Result, error) {
	ctx = Provided(ctx, nil)
	for part := uint32(1); ; part++ {
		result, err := c.step(ctx, string(total.Answer), part)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errSealed, err)
		}
		if result.Refused == ledger.NotStaged {
			return total, nil
		}
		total.Add(result)
	}
}

// stage rests after a piece. That is committed once a majority has it, while the leader is still sending it to
// the others. Without the rest, pieces would pile up on a slow uplink, and its followers would oust the leader.
func (c *Client) stage(ctx context.Context, piece ledger.Piece) error {
	began := time.Now()
	_, err := c.commitWhole(ctx, ledger.Command{Piece: &piece})
	if err == nil {
		sleep.For(ctx, min(2*time.Since(began), maxPieceRest))
	}
	return err
}

// step applies a part, and then leaves the log to saves for as long as that took.
func (c *Client) step(ctx context.Context, change string, part uint32) (*ledger.Result, error) {
	began := time.Now()
	result, err := c.commitWhole(ctx, ledger.Step{Change: change, Part: part}.Command())
	sleep.For(ctx, min(time.Since(began), stalledSealed/2))
	return result, err
}

// FinishStaged runs until ctx ends. While this node is the coordinator, it takes over the large changes
// whose senders have gone: it finishes those that are sealed, and drops the others.
func (c *Client) FinishStaged(ctx context.Context) {
	stalledSince := map[ledger.StagedChange]time.Time{}
	for sleep.UntilTick(ctx, stalledCheck) {
		leader, _ := c.log.Leader()
		before := stalledSince
		stalledSince = map[ledger.StagedChange]time.Time{}
		for _, change := range c.ledger.StagedChanges() {
			since, seen := before[change]
			if !seen {
				since = time.Now()
			}
			stalledSince[change] = since
			if leader == c.net.Self() {
				c.takeOver(ctx, change, time.Since(since))
			}
		}
	}
}

// takeOver leaves whatever fails to the next check.
func (c *Client) takeOver(ctx context.Context, change ledger.StagedChange, stalled time.Duration) {
	if !change.Sealed() && stalled > stalledUnsealed {
		attempt, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		_, _ = c.commitWhole(attempt, ledger.Command{Drop: change.Name})
	}
	if !change.Sealed() || stalled < stalledSealed {
		return
	}
	for part := change.Next; part < change.Parts; part++ {
		attempt, cancel := context.WithTimeout(ctx, stepTimeout)
		_, err := c.step(attempt, change.Name, part)
		cancel()
		if err != nil {
			return
		}
	}
}
