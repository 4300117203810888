package node

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/serve/origin"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/room"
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
	// replyGrace is how long replies that are under way get when the node stops for good.
	replyGrace = 10 * time.Second
	// changeGrace is how long a restart waits for operators' changes, which it can't hand over.
	changeGrace = 5 * time.Second
)

// ErrRestart is Run's result when an operator asked for a restart, or the ledger has to be replaced.
// The node has stopped, and the caller starts it again.
var ErrRestart = errors.New("asked to restart")

// Successor is the process that will follow a restart.
type Successor interface {
	// TakesConnections reports whether its program can go on with this one's connections. An older release can't.
	TakesConnections() bool
	// Inherit gives it those.
	Inherit(connections []origin.Unfinished)
}

// halt has Run stop the node for a reason, unless it has one already.
func (n *node) halt(why error) {
	select {
	case n.halted <- why:
	default:
	}
}

// leave stops serving in such a way that viewers do not notice.
func (n *node) leave(server *origin.Server, why error) {
	n.Log.Info("stopping")
	n.leaving.Store(true)
	n.resign()
	noticed := time.After(notice)
	restarts := errors.Is(why, ErrRestart) || errors.Is(why, errNewHistory)
	handsOver := restarts && n.Successor.TakesConnections()
	<-noticed
	if handsOver {
		n.handOver(server)
	} else {
		n.drain(server)
	}
}

// handOver leaves the connections to the process that follows a restart.
func (n *node) handOver(server *origin.Server) {
	changes, cancel := context.WithTimeout(context.Background(), changeGrace)
	defer cancel()
	server.AwaitChanges(changes)

	left := server.HandOver(n.roomForRests(), n.closePort)
	n.Log.Info("handing over", "connections", len(left))
	n.Successor.Inherit(left)
}

// roomForRests prefers the node's folder to the system's temporary one, unless it is short of room.
func (n *node) roomForRests() origin.RestRoom {
	rests := origin.RestRoom{Dir: n.Dir, Memory: cmp.Or(n.Limits.ReplyBytes, origin.DefaultReplyBytes)}
	if n.spare() > 0 { // or the disk may hang
		rests.Disk = n.roomIn(n.Dir)
	}
	if rests.Disk > rests.Memory {
		return rests
	}
	if temporary := n.roomIn(os.TempDir()); temporary >= rests.Disk {
		rests.Dir, rests.Disk = os.TempDir(), temporary
	}
	return rests
}

// roomIn is half of what copies could take of a folder's disk, since they go on coming meanwhile.
func (n *node) roomIn(dir string) int64 {
	usage, _ := n.Disk.GetDiskUsage(dir) // then it has none
	return int64(room.Disk{Free: usage.AvailBytes, Total: usage.TotalBytes}.Room() / 2)
}

// drain ends the replies that are under way.
func (n *node) drain(server *origin.Server) {
	ctx, cancel := context.WithTimeout(context.Background(), replyGrace)
	defer cancel()
	server.AwaitReplies(ctx)
	n.closePort()
	time.Sleep(lastCall)
	if server.Shutdown(ctx) != nil {
		n.Log.Warn("cut off replies that were still under way")
	}
}

func (n *node) closePort() {
	n.resign() // another that stops may have handed over to this one
	_ = n.Listener.Close()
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

// leftOutLinger outlasts a round of the coordinator's calls to the nodes whose disks are unread.
const leftOutLinger = 10 * time.Second

// lingerIfLeftOut keeps only the peer port open for a moment, if a recovery may have left this node out. Its disk
// may have the only record of a takedown, and the node will not start on this folder again.
func (n *node) lingerIfLeftOut(ctx context.Context, server *origin.Server) {
	if n.consensus.History().Recovered() && !roster.Leaving(n.ledger, n.Self) {
		server.Close()
		sleep.For(ctx, leftOutLinger)
	}
}
