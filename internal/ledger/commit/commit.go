// Package commit lets any node change the ledger, by way of whichever node leads.
package commit

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
)

const (
	commitPath = "/v1/commit"
	// retryAfter spaces out attempts on a leader that has not been replaced yet.
	retryAfter = 200 * time.Millisecond
	// entryTimeout is how long one entry is tried. A large change may take any time, as long as it gets on.
	entryTimeout = time.Minute
)

var errNoLeader = errors.New("there is no coordinator")

// Consensus is the replicated log.
type Consensus interface {
	Propose(ctx context.Context, data []byte) (any, error)
	Leader() (member.ID, member.Epoch)
	OnLeader(func(member.ID, member.Epoch))
}

// Client commits commands. Every node needs one, since it also answers the others' calls.
type Client struct {
	log    Consensus
	net    *peer.Network
	ledger *ledger.Ledger

	bookings bookings

	mu      sync.Mutex
	term    context.Context // ends when the leader changes
	endTerm context.CancelFunc
}

// New returns a client, and serves other nodes' commands on net.
func New(log Consensus, net *peer.Network, l *ledger.Ledger) *Client {
	c := &Client{log: log, net: net, ledger: l, bookings: bookings{held: map[string]heldRoom{}}}
	c.term, c.endTerm = context.WithCancel(context.Background())
	log.OnLeader(c.leaderChanged)
	peer.HandleCall(net, commitPath, func(ctx context.Context, _ member.ID, data []byte) (*ledger.Result, error) {
		return c.propose(ctx, data)
	})
	peer.HandleCall(net, bookPath, func(_ context.Context, _ member.ID, want booking) (bool, error) {
		return c.bookings.grant(want), nil
	})
	return c
}

// Commit returns once cmd is durable on a majority and the leader has applied it. This node may
// not have yet. Commit keeps trying until ctx ends, or for a minute, and then the outcome is unknown.
//
// A command may have any size. A large one is staged, and is still applied whole or not at all.
//
// An attempt that seemed to fail may have succeeded. A command that changes settings or the
// catalogue is still applied only once. Any other can be applied
// twice, and the result is then that of the second time: a claim is a Duplicate.
//
// A command that must wait for the end of an upgrade fails with ledger.ErrUpgrading.
func (c *Client) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	return c.commit(ctx, cmd, nil)
}

func (c *Client) commit(ctx context.Context, cmd ledger.Command, room Room) (*ledger.Result, error) {
	result, err := c.commitAnySize(ctx, cmd, room)
	wasStaged := err == nil && result.Repeated && cmd.Answer == nil && result.Answer != nil
	if wasStaged {
		return c.finishEarlier(ctx, result)
	}
	return result, err
}

func (c *Client) commitAnySize(ctx context.Context, cmd ledger.Command, room Room) (*ledger.Result, error) {
	if cmd.Repeatable() && room == nil {
		return c.commitWhole(ctx, cmd)
	}
	if !c.ledger.Admits(cmd) && len(cmd.Boots) == 0 {
		if err := c.ledger.AwaitUpgrade(ctx); err != nil {
			return nil, err
		}
	}
	staged, name := cmd, rand.Text()
	if cmd.Once != nil {
		staged.Answer = []byte(name) // for finishEarlier
	}
	parts, err := c.ledger.Parts(staged)
	if err != nil {
		return nil, err
	}
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	cost := cmd.Cost(size)
	underWay, end := context.WithCancel(ctx)
	defer end()
	if refusal, err := c.book(underWay, name, cost, room); refusal != nil || err != nil {
		return refusal, err
	}
	small := len(parts) == 1 && size <= ledger.MaxPiece
	if small || cmd.Repeatable() {
		return c.commitWhole(ctx, cmd)
	}
	// Saves and other changes take room meanwhile. What was sent may have taken all its own but that in the tables.
	refuse := func(sent int) *ledger.Result { return room.refuse(cost - min(cost, 3*uint64(sent))) }
	return c.commitStaged(ctx, name, cmd.Once, parts, refuse)
}

func (c *Client) commitWhole(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, entryTimeout)
	defer cancel()
	if !cmd.Repeatable() {
		cmd.Nonce = []byte(rand.Text())
	}
	data, err := c.encode(ctx, cmd)
	if err != nil {
		return nil, err
	}
	return c.send(ctx, data)
}

func (c *Client) send(ctx context.Context, data []byte) (result *ledger.Result, err error) {
	err = c.AtLeader(ctx, func(ctx context.Context, leader member.ID) (err error) {
		if leader == c.net.Self() {
			result, err = c.propose(ctx, data)
			return err
		}
		result = &ledger.Result{}
		return c.net.Call(ctx, leader, commitPath, data, result)
	})
	if err != nil {
		return nil, fmt.Errorf("commit: %w", err)
	}
	return result, nil
}

type provisoKey struct{}

// Provided gives a context in which no attempt is made once check fails. Unlike the end of a context,
// that is asked at the moment of sending, so it holds just after the process was paused too.
func Provided(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, provisoKey{}, check)
}

// AtLeader calls try with the leader until it succeeds or ctx ends. Each attempt's context ends
// when that leader is replaced, so that a paused one holds up nobody.
func (c *Client) AtLeader(ctx context.Context, try func(ctx context.Context, leader member.ID) error) error {
	check, _ := ctx.Value(provisoKey{}).(func() error)
	ctx = Provided(ctx, nil) // an attempt that has begun takes all its steps
	for {
		if check != nil {
			if err := check(); err != nil {
				return err
			}
		}
		c.mu.Lock()
		term := c.term
		c.mu.Unlock()

		err := errNoLeader
		if leader, _ := c.log.Leader(); leader != member.None {
			attempt, cancel := context.WithCancel(ctx)
			release := context.AfterFunc(term, cancel)
			err = try(attempt, leader)
			release()
			cancel()
		}
		if err == nil {
			return nil
		}
		select {
		case <-term.Done():
		case <-time.After(retryAfter):
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			if errors.Is(err, ctx.Err()) {
				return err
			}
			return fmt.Errorf("%w: %w", err, ctx.Err())
		}
	}
}

func (c *Client) leaderChanged(member.ID, member.Epoch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endTerm()
	c.term, c.endTerm = context.WithCancel(context.Background())
}

func (c *Client) propose(ctx context.Context, data []byte) (*ledger.Result, error) {
	applied, err := c.log.Propose(ctx, data)
	if err != nil {
		return nil, err
	}
	result, ok := applied.(*ledger.Result)
	if !ok {
		return nil, fmt.Errorf("the ledger answered with a %T", applied)
	}
	return result, nil
}

// Rest is how long to wait between the steps of a large change, if the last took so long to commit.
// It leaves the log to viewers' records for most of the time, however busy the nodes are.
func Rest(took time.Duration) time.Duration {
	return min(max(50*time.Millisecond, 4*took), 2*time.Second)
}
