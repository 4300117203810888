package origin

import (
	"context"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
)

// drainPoll is how often a server that stops looks whether it may.
const drainPoll = 10 * time.Millisecond

// AwaitChanges serves on until ctx ends, or until no request is under way that HandOver would have to end.
func (s *Server) AwaitChanges(ctx context.Context) {
	for s.changes.Load() > 0 && ctx.Err() == nil {
		time.Sleep(drainPoll)
	}
}

// AwaitReplies serves on until ctx ends, or until the replies that are under way now have ended.
//
// The front takes a closed port for a dead node, and drops whatever it has yet to pass on. That includes a
// reply that this node has written in full, and that lies in the sockets' buffers. So the node closes its half
// of each such connection, and waits for the front to close the other, which it does once it has read all.
func (s *Server) AwaitReplies(ctx context.Context) {
	s.mu.Lock()
	open := slices.Collect(maps.Keys(s.conns))
	s.mu.Unlock()
	for {
		open = slices.DeleteFunc(open, s.letGo)
		if len(open) == 0 || !sleep.For(ctx, drainPoll) {
			return
		}
	}
}

// letGo begins to close a connection from the front, if it is idle. It reports whether nothing is left to wait for.
func (s *Server) letGo(c net.Conn) (done bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	element, open := s.conns[c]
	if element == nil {
		return !open
	}
	socket, ok := socketOf(c)
	if !ok || !socket.fromFront.Load() {
		return true
	}
	_ = socket.CloseWrite() // a connection that is broken ends by itself
	return false
}
