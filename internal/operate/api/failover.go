package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
)

// Any node can serve any call, and every call is safe to repeat: a change keeps its place and its Idempotency-Key.
// So a client whose node dies, freezes or loses its majority goes on at another, if it knows of one.

const (
	// A node is asked for a sign of life every watchEvery while a call lasts, and is frozen if it gives none in time.
	watchEvery  = time.Second
	frozenAfter = 5 * time.Second
	// maxMoves ends a call that fails wherever it goes.
	maxMoves = 8
)

// failover is shared by a client and the copies of it that make single changes.
type failover struct {
	server atomic.Pointer[string]
	find   func(ctx context.Context, failed string) string
}

// FailOver lets the client leave a node that fails. find gives the URL of another that is ready, or "".
func (c *Client) FailOver(find func(ctx context.Context, failed string) string) {
	c.failover = &failover{find: find}
	c.failover.server.Store(new(c.server))
}

// MoveTo has the client call another node from now on. Unlike At, it lets the client fail over from there.
func (c *Client) MoveTo(server string) {
	c.server = strings.TrimRight(server, "/")
	if c.failover != nil {
		c.failover.server.Store(new(c.server))
	}
}

// moveFrom reports whether the client now calls another node than the given one.
func (f *failover) moveFrom(ctx context.Context, failed string) bool {
	if *f.server.Load() != failed {
		return true
	}
	next := f.find(ctx, failed)
	if next != "" {
		f.server.Store(&next)
	}
	return next != ""
}

// anywhere makes a call at the client's node, and then at others for as long as they fail.
func (c *Client) anywhere(ctx context.Context, call call, read func(io.Reader) error) (err error) {
	if c.failover == nil {
		return c.attempt(ctx, call, read)
	}
	for range maxMoves {
		node := c.At(c.Server())
		begun := false
		err = c.whileAlive(ctx, node, func(ctx context.Context) error {
			return node.attempt(ctx, call, func(body io.Reader) error {
				begun = true
				return read(body)
			})
		})
		if err == nil || ctx.Err() != nil {
			return err
		}
		if begun && call.accept == binaryType { // its reader has written a part already, so nothing may repeat the call
			return errors.New("the backup was cut short: " + err.Error())
		}
		if !node.isToBlame(ctx, err) || !c.failover.moveFrom(ctx, node.server) {
			return err
		}
	}
	return err
}

// whileAlive runs a call, and ends it if its node freezes and another can take over.
func (c *Client) whileAlive(ctx context.Context, node *Client, run func(context.Context) error) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watching.Go(func() {
		for sleep.For(ctx, watchEvery) {
			isFrozen := errors.Is(node.probe(ctx), context.DeadlineExceeded)
			if isFrozen && c.failover.moveFrom(ctx, node.server) {
				cancel()
			}
		}
	})
	return run(ctx)
}

func (c *Client) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, frozenAfter)
	defer cancel()
	return c.once(ctx, call{method: http.MethodGet, path: commandsProbe}, c.into(nil))
}

// isToBlame reports whether another node might do better. A 503 from one that is ready is the whole cluster's.
func (c *Client) isToBlame(ctx context.Context, err error) bool {
	if HasStatus(err, http.StatusServiceUnavailable) {
		return c.probe(ctx) != nil
	}
	return isNoAnswer(err)
}

func isNoAnswer(err error) bool {
	_, beforeAnswer := errors.AsType[*url.Error](err)
	_, reset := errors.AsType[*net.OpError](err)
	cutShort := reset || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.Canceled)
	if errors.Is(err, ErrInClear) {
		return false
	}
	return beforeAnswer || cutShort
}

// FindReady gives the first of some nodes to say that it is ready. If none does before ctx ends, it gives one that answers, or "".
func FindReady(ctx context.Context, servers []string) (found string, ready bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		probes sync.WaitGroup
		mu     sync.Mutex
	)
	for _, server := range servers {
		probes.Go(func() {
			err := New(server, "").TakesCommands(ctx)
			answers := err == nil || HasStatus(err, http.StatusServiceUnavailable)
			mu.Lock()
			defer mu.Unlock()
			if answers && !ready {
				found, ready = server, err == nil
			}
			if ready {
				cancel()
			}
		})
	}
	probes.Wait()
	return found, ready
}
