package node

import (
	"context"
	"errors"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/serve/origin"
)

const (
	// resignTimeout is how long a stopping coordinator looks for a successor.
	resignTimeout = time.Second
	// notice is how long a stopping node goes on as before, once it has said that it stops: time
	// for the coordinator to hear it, and for a start that is being encoded here to finish.
	notice = 3 * wire.ReportEvery
	// lastCall lets connections that were just accepted send their requests, which a server
	// that is shutting down would drop.
	lastCall = 50 * time.Millisecond
	// replyGrace is how long replies that are under way get.
	replyGrace = 5 * time.Second
)

// ErrRestart is Run's result when an operator asked for a restart, or the ledger has to be replaced.
// The node has stopped, and the caller starts it again.
var ErrRestart = errors.New("asked to restart")

// halt has Run stop the node for a reason, unless it has one already.
func (n *node) halt(why error) {
	select {
	case n.halted <- why:
	default:
	}
}

// leave hands over what it can, so that viewers do not notice the node stop. Through a restart the port
// stays open, and whoever connects after the listener has closed waits for the last reply.
func (n *node) leave(server *origin.Server, why error) {
	n.Log.Info("stopping")
	n.leaving.Store(true)
	n.resign()
	time.Sleep(notice)
	if errors.Is(why, ErrRestart) {
		server.AwaitLull(replyGrace)
	}
	n.resign() // another that stops may have handed over to this one
	_ = n.Listener.Close()
	time.Sleep(lastCall)
	ctx, cancel := context.WithTimeout(context.Background(), replyGrace)
	defer cancel()
	if server.Shutdown(ctx) != nil {
		n.Log.Warn("cut off replies that were still under way")
	}
}

func (n *node) resign() {
	if leader, _ := n.consensus.Leader(); leader != n.Self {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), resignTimeout)
	defer cancel()
	if err := n.consensus.Resign(ctx); err != nil {
		n.Log.Info("found no successor", "error", err)
	}
}
