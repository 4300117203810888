// Package peer connects the nodes of a cluster over mutual TLS, on one port for each node.
//
// Two kinds of traffic share the port. One-way messages (Send) are small, arrive in order and may be dropped. HTTP
// (Do, Call) carries calls and segments. The two never share a connection, so a segment in transit can't delay a
// heartbeat. If the direct path between two members dies, both kinds take a detour through a third node.
//
//	who is calling, and what it may do   identity.go, trust.go, rotation.go, access.go
//	messages                             message.go, link.go, stream.go
//	HTTP                                 request.go, call.go, http.go
//	detours                              probe.go, detour.go, tunnel.go
package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/tcp"
)

// ErrUnknownMember means that the address book has no entry for a node.
var ErrUnknownMember = errors.New("not a member of the cluster")

// Config describes one node's end of the network.
type Config struct {
	Credential Credential
	Listen     string // host:port; port 0 picks a free one. A worker only dials, and needs none.
	Log        *slog.Logger
	// Operator, if set, serves OperatorRoot from the first connection on.
	Operator http.Handler
	// Stack opens the sockets. Nil means tcp.Default.
	Stack tcp.Stack
	// Listener, if set, accepts the connections under TLS, in place of a socket on Listen.
	Listener net.Listener
	// Dial opens the connection under TLS. Nil means plain TCP to the member's PeerAddr.
	Dial func(context.Context, member.Member) (net.Conn, error)
}

// Network is one node's end of the network. All its methods are safe for concurrent use.
type Network struct {
	self     member.ID
	log      *slog.Logger
	dialTCP  func(context.Context, member.Member) (net.Conn, error)
	listener net.Listener                    // nil at a worker
	book     atomic.Pointer[[]member.Member] // sorted by id
	others   atomic.Pointer[[]member.Member] // see Introduce
	former   atomic.Pointer[[]member.Member]
	handlers [1 << 8]atomic.Pointer[handler]
	calls    *calls
	tunnels  atomic.Int32 // of others, through this node

	trust         atomic.Pointer[trustState]
	changingTrust sync.Mutex
	sockets       sync.Map // each open *socket, to the identity at its other end

	openings       sync.Map // a set of opening
	workerChannels [1 << 8]atomic.Bool
	lateness       lateness
	congestion     congestion
	tellRemoved    atomic.Pointer[func(member.ID)]

	workerLinks   sync.Mutex // orders a worker's new stream against the end of its last
	workerStreams uint64     // so far; guarded by workerLinks

	lastGoBetween atomic.Uint32 // of this node's newest detour

	ctx     context.Context // ends with Close
	stop    context.CancelFunc
	running sync.WaitGroup

	mu    sync.RWMutex // guards links, and orders spawn against Close
	links map[member.ID]*link
}

// Listen opens the node's port. It connects to nobody until there is something to send.
func Listen(cfg Config) (*Network, error) {
	self, err := cfg.Credential.ID()
	if err != nil {
		return nil, fmt.Errorf("check the certificate: %w", err)
	}
	listener, stack := cfg.Listener, cmp.Or(cfg.Stack, tcp.Default)
	if listener == nil && self.Role() == member.RoleMember {
		listener, err = stack.Listen(context.Background(), &net.ListenConfig{KeepAlive: keepAlive}, cfg.Listen)
		if err != nil {
			return nil, fmt.Errorf("listen for peers: %w", err)
		}
	}
	n := &Network{
		self:     self,
		log:      cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)),
		dialTCP:  cfg.Dial,
		listener: listener,
		links:    map[member.ID]*link{},
	}
	if n.dialTCP == nil {
		n.dialTCP = dialOn(stack)
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.congestion.timing = make(chan struct{}, 1)
	n.trust.Store(&trustState{})
	n.changeTrust(func(t *trustState) { t.credential, t.shown = cfg.Credential, cfg.Credential.forProcess(self) })
	n.SetMembers(nil)
	n.Introduce(nil)
	n.IntroduceFormer(nil)
	n.Handle(probes, n.receiveProbe)
	n.calls = newCalls(n)
	if cfg.Operator != nil {
		n.Mux().Handle(OperatorRoot, cfg.Operator)
	}
	if listener != nil {
		n.spawn(n.calls.serve)
		n.spawn(n.accept)
	}
	n.spawn(n.retireIdle)
	if n.self.Role() == member.RoleMember { // only members probe
		n.spawn(n.measureLateness)
	}
	return n, nil
}

// Close drops every connection. No message handler runs once it has returned.
func (n *Network) Close() error {
	n.mu.Lock()
	closed := n.ctx.Err() != nil
	n.stop()
	n.mu.Unlock()
	if closed {
		return nil
	}
	var err error
	if n.listener != nil {
		err = n.listener.Close()
	}
	n.calls.close()
	n.running.Wait()
	return err
}

// spawn runs f on a goroutine that Close waits for, unless the network is closed already.
func (n *Network) spawn(f func()) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.running.Go(f)
	return true
}

// Self is this node's id.
func (n *Network) Self() member.ID { return n.self }

// Addr is the address that a member listens on.
func (n *Network) Addr() string { return n.listener.Addr().String() }

// SetMembers replaces the address book. A node that is not in it may still connect, and be
// answered over that connection: it has a certificate, and may be about to join.
func (n *Network) SetMembers(members []member.Member) {
	book := slices.Clone(members)
	slices.SortFunc(book, func(a, b member.Member) int { return cmp.Compare(a.ID, b.ID) })
	book = slices.Clip(book)
	n.book.Store(&book)
	if len(n.trust.Load().Removed) > 0 {
		n.spawn(n.Recheck)
	}
}

// Introduce gives the addresses of nodes that may be members, so that they can be asked. They stay
// out of the address book. The slice must not be modified afterwards.
func (n *Network) Introduce(others []member.Member) { n.others.Store(&others) }

// IntroduceFormer is Introduce for nodes that are no members any more. The two lists are kept apart.
func (n *Network) IntroduceFormer(former []member.Member) { n.former.Store(&former) }

// address finds where to dial a node.
func (n *Network) address(id member.ID) (member.Member, bool) {
	if m, ok := n.Member(id); ok {
		return m, true
	}
	for _, m := range slices.Concat(*n.others.Load(), *n.former.Load()) {
		if m.ID == id {
			return m, true
		}
	}
	return member.Member{}, false
}

// Members is the address book in order of id. The slice is shared and must not be modified.
func (n *Network) Members() []member.Member { return *n.book.Load() }

// Member looks a node up in the address book.
func (n *Network) Member(id member.ID) (member.Member, bool) {
	book := n.Members()
	i, ok := slices.BinarySearchFunc(book, id, func(m member.Member, id member.ID) int { return cmp.Compare(m.ID, id) })
	if !ok {
		return member.Member{}, false
	}
	return book[i], true
}
