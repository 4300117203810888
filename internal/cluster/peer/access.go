package peer

import (
	"net/http"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// Who may reach what:
//
//	role       messages                      HTTP
//	member     every channel                 all but OperatorRoot
//	operator   none                          only OperatorRoot
//	worker     see OpenChannelToWorkers      see OpenToWorkers
//	anonymous  none; but see HandleRemoved   see OpenToAnyone

// OperatorRoot starts the paths that are the operator's alone.
const OperatorRoot = "/api/"

// Anybody can connect without a certificate, so such a connection is brief and its request small.
const (
	anonymousTime    = 10 * time.Second
	maxAnonymousBody = 64 << 10
)

// opening is a route that a role may use.
type opening struct {
	role    member.Role
	pattern string
}

// OpenToWorkers lets workers use routes of the Mux, which are named by their patterns.
// That of HandleCall is "POST " and the path.
func (n *Network) OpenToWorkers(patterns ...string) {
	for _, pattern := range patterns {
		n.openings.Store(opening{member.RoleWorker, pattern}, true)
	}
}

// OpenToAnyone lets anybody use routes of the Mux: a caller with no certificate, a node that was removed, or a worker.
func (n *Network) OpenToAnyone(patterns ...string) {
	n.OpenToWorkers(patterns...)
	for _, pattern := range patterns {
		n.openings.Store(opening{member.RoleAnonymous, pattern}, true)
	}
}

// OpenChannelToWorkers delivers workers' messages on a channel.
func (n *Network) OpenChannelToWorkers(ch Channel) { n.workerChannels[ch].Store(true) }

// HandleRemoved sets the function that runs in place of each message from a node that was removed,
// so that the node can be told. It must not block.
func (n *Network) HandleRemoved(tell func(member.ID)) { n.tellRemoved.Store(&tell) }

// maySpeak reports whether an id may open a connection with a protocol.
func (n *Network) maySpeak(id member.ID, proto string) bool {
	switch proto {
	case protoMessages:
		return id.Role() == member.RoleMember || id.Role() == member.RoleWorker
	case protoTunnel:
		return n.roleOf(id) == member.RoleMember || id.Role() == member.RoleOperator
	}
	return proto == protoHTTP
}

// admitsMessage reports whether a message may go to its channel's handler.
func (n *Network) admitsMessage(from member.ID, ch Channel) bool {
	if from.Role() == member.RoleWorker {
		return n.workerChannels[ch].Load()
	}
	if from == n.self || !n.wasRemoved(from) {
		return true
	}
	if tell := n.tellRemoved.Load(); tell != nil && ch == Raft {
		(*tell)(from)
	}
	return false
}

func (n *Network) admitsRequest(role member.Role, r *http.Request) bool {
	if strings.HasPrefix(r.URL.Path, OperatorRoot) {
		return role == member.RoleOperator
	}
	if role == member.RoleMember {
		return true
	}
	_, pattern := n.calls.mux.Handler(r)
	_, open := n.openings.Load(opening{role, pattern})
	return open
}

// serveHTTP passes a request on to the Mux, if its caller may make it.
func (n *Network) serveHTTP(w http.ResponseWriter, r *http.Request) {
	role := n.roleOf(Caller(r))
	if !n.admitsRequest(role, r) {
		http.Error(w, "the caller's certificate gives no right to this", http.StatusForbidden)
		return
	}
	if role == member.RoleAnonymous {
		r.Body = http.MaxBytesReader(w, r.Body, maxAnonymousBody)
	}
	n.calls.mux.ServeHTTP(w, r)
}
