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

func (s *Server) connections() []net.Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.conns))
}

// WhileRepliesAreRead gives the context for a stop. It lasts for one period, and then for as long as a reply that began
// by the end of that is read at half of the slowest rate that clients are allowed. So a slow viewer gets its whole
// segment, and a client that has stopped reading, or keeps asking, does not hold the node.
func (s *Server) WhileRepliesAreRead(ctx context.Context, period time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	beganBy, least := time.Now().Add(period), uint64(period.Seconds()*slowestRate/2)
	go func() {
		defer cancel()
		for isRead := true; isRead; {
			before := s.takenOfReplies(beganBy)
			if !sleep.For(ctx, period) {
				return
			}
			isRead = false
			for socket, taken := range s.takenOfReplies(beganBy) {
				isRead = isRead || taken >= before[socket]+least
			}
		}
	}()
	return ctx, cancel
}

// takenOfReplies gives bytesTaken for each connection that is sending a reply which began by some time.
func (s *Server) takenOfReplies(beganBy time.Time) map[*conn]uint64 {
	taken := map[*conn]uint64{}
	for _, c := range s.connections() {
		socket, ok := socketOf(c)
		if ok && socket.isSendingSince(beganBy) {
			taken[socket] = bytesTaken(socket.TCPConn)
		}
	}
	return taken
}

// AwaitReplies serves on until ctx ends, or until the replies that are under way now have ended.
//
// The front takes a closed port for a dead node, and drops whatever it has yet to pass on. That includes a
// reply that this node has written in full, and that lies in the sockets' buffers. So the node closes its half
// of each such connection, and waits for the front to close the other, which it does once it has read all.
func (s *Server) AwaitReplies(ctx context.Context) {
	open := s.connections()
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
