//go:build linux

package bubble

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
)

// Link is the state of the network from one node to another. Its zero value is a healthy LAN.
type Link struct {
	// Held keeps bytes back, as a stuck proxy does. Connections still open, and never time out.
	Held bool
	// Dropped loses every packet. No connection opens in either direction, and those with data outstanding time out.
	Dropped bool
	Delay   time.Duration
	// Loss is the share of packets that TCP has to send again, from 0 to below 1.
	Loss float64
}

func (l Link) blocked() bool { return l.Held || l.Dropped }

const (
	// latency is the least time that bytes take. Without any, a loop of retries could keep the clock from moving.
	latency = 100 * time.Microsecond
	// Linux sends data again after firstResend, and a SYN after firstSYNResend. Each wait is twice the one before.
	firstResend    = 200 * time.Millisecond
	firstSYNResend = time.Second
	packetSize     = 1448
	firstFreePort  = 32768
)

// route is a direction between two nodes, which are named by their peer addresses. Anybody else is "".
type route struct{ from, to string }

func (r route) back() route { return route{r.to, r.from} }

// endpoint says whose a socket is.
type endpoint struct {
	node  string   // set for a node's peer sockets, which are the ones that links affect
	owner *Process // nil for the test's own
}

// network is TCP without packets. One mutex guards it and all its sockets.
type network struct {
	mu       sync.Mutex
	random   *rand.Rand
	ports    map[netip.AddrPort]*port
	conns    map[*conn]struct{}
	links    map[route]Link
	dead     map[*Process]bool
	lastPort uint16
}

func newNetwork() *network {
	return &network{
		random: rand.New(rand.NewPCG(1, 0)), lastPort: firstFreePort,
		ports: map[netip.AddrPort]*port{}, conns: map[*conn]struct{}{}, links: map[route]Link{}, dead: map[*Process]bool{},
	}
}

func (n *network) setLink(r route, link Link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.links[r] = link
	for c := range n.conns {
		if c.route == r || c.route == r.back() {
			c.linkChanged()
		}
	}
}

// transit draws the time that a packet takes on a route, when that is open.
func (n *network) transit(r route) time.Duration {
	return latency + time.Duration(n.random.Int64N(int64(latency))) + n.links[r].Delay
}

// timeLost draws the time that TCP spends on sending again what a route loses of so many bytes.
func (n *network) timeLost(r route, size int) (longest time.Duration) {
	link := n.links[r]
	for behind := size / packetSize; behind >= 0 && link.Loss > 0; behind-- {
		if n.random.Float64() >= link.Loss {
			continue
		}
		// Three packets behind a lost one reveal the loss within a round trip. Otherwise it takes a timer.
		lost, timer := 2*(latency+link.Delay), firstResend
		if behind < 3 {
			lost, timer = firstResend, 2*firstResend
		}
		for ; n.random.Float64() < link.Loss; timer *= 2 {
			lost += timer
		}
		longest = max(longest, lost)
	}
	return longest
}

// resolve knows addresses, and no name but localhost.
func resolve(address string) (netip.AddrPort, error) {
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	number, err := strconv.ParseUint(service, 10, 16)
	if err != nil {
		return netip.AddrPort{}, err
	}
	ip, err := netip.ParseAddr(host)
	switch {
	case host == "" || ip.IsUnspecified():
		ip = netip.IPv4Unspecified()
	case host == "localhost":
		ip = loopback
	case err != nil:
		return netip.AddrPort{}, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
	}
	return netip.AddrPortFrom(ip, uint16(number)), nil
}

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

func (n *network) freePort() uint16 {
	n.lastPort = max(n.lastPort+1, firstFreePort)
	return n.lastPort
}

func (n *network) portAt(address netip.AddrPort) *port {
	if p := n.ports[address]; p != nil {
		return p
	}
	return n.ports[netip.AddrPortFrom(netip.IPv4Unspecified(), address.Port())]
}

func failure(op string, at netip.AddrPort, err error) error {
	if errno, ok := err.(syscall.Errno); ok { //nolint:errorlint // it is never wrapped yet
		err = os.NewSyscallError(map[string]string{"dial": "connect", "listen": "bind", "read": "read", "write": "write"}[op], errno)
	}
	return &net.OpError{Op: op, Net: "tcp", Addr: net.TCPAddrFromAddrPort(at), Err: err}
}

func (n *network) dial(ctx context.Context, from endpoint, settings *net.Dialer, address string) (net.Conn, error) {
	to, err := resolve(address)
	if err == nil && settings.Control != nil {
		err = settings.Control("tcp4", to.String(), nil)
	}
	if err != nil {
		return nil, failure("dial", to, err)
	}
	if settings.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, settings.Timeout)
		defer cancel()
	}
	r := route{from.node, to.String()}
	for resend := firstSYNResend; ; resend *= 2 {
		wait, answered := n.sendSYN(r)
		if !answered {
			wait = resend
		}
		if !sleep.For(ctx, wait) {
			return nil, failure("dial", to, ctx.Err())
		}
		if answered {
			return n.connect(from, r, to)
		}
	}
}

func (n *network) sendSYN(r route) (roundTrip time.Duration, answered bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, link := range []Link{n.links[r], n.links[r.back()]} {
		if link.Dropped || n.random.Float64() < link.Loss {
			return 0, false
		}
		roundTrip += latency + link.Delay
	}
	return roundTrip, true
}

func (n *network) connect(from endpoint, r route, to netip.AddrPort) (net.Conn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.portAt(to)
	if n.dead[from.owner] {
		return nil, failure("dial", to, net.ErrClosed)
	}
	if p == nil && !n.links[r].Held && !n.links[r.back()].Held { // a refusal would be held too
		return nil, failure("dial", to, syscall.ECONNREFUSED)
	}
	near := n.newConn(from.owner, r, netip.AddrPortFrom(loopback, n.freePort()))
	far := n.newConn(nil, r.back(), to)
	near.peer, far.peer = far, near
	if p == nil {
		far.close()
		return near, nil
	}
	far.owner = p.owner
	p.backlog = append(p.backlog, far)
	p.changed.Broadcast()
	return near, nil
}

// port is a listening socket. Like a descriptor that was duplicated, it stays open until all its listeners are closed.
type port struct {
	network   *network
	address   netip.AddrPort
	owner     *Process
	backlog   []*conn
	listeners int
	closed    bool
	changed   *sync.Cond
}

func (n *network) listen(owner *Process, address string) (*listener, error) {
	at, err := resolve(address)
	if err != nil {
		return nil, failure("listen", at, err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if at.Port() == 0 {
		at = netip.AddrPortFrom(at.Addr(), n.freePort())
	}
	if n.dead[owner] {
		return nil, failure("listen", at, net.ErrClosed)
	}
	if n.portAt(at) != nil {
		return nil, failure("listen", at, syscall.EADDRINUSE)
	}
	p := &port{network: n, address: at, owner: owner, listeners: 1, changed: sync.NewCond(&n.mu)}
	n.ports[at] = p
	return &listener{port: p}, nil
}

func (p *port) close() {
	if p.closed {
		return
	}
	p.closed = true
	delete(p.network.ports, p.address)
	for _, c := range p.backlog {
		c.close()
	}
	p.changed.Broadcast()
}

type listener struct {
	port   *port
	closed bool
}

func (l *listener) duplicate() *listener {
	l.port.network.mu.Lock()
	defer l.port.network.mu.Unlock()
	l.port.listeners++
	return &listener{port: l.port}
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.port.address) }

func (l *listener) Accept() (net.Conn, error) {
	p := l.port
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	for ; !l.closed && !p.closed; p.changed.Wait() {
		if len(p.backlog) > 0 {
			c := p.backlog[0]
			p.backlog = p.backlog[1:]
			return c, nil
		}
	}
	return nil, failure("accept", p.address, net.ErrClosed)
}

func (l *listener) Close() error {
	p := l.port
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	if l.closed {
		return failure("close", p.address, net.ErrClosed)
	}
	l.closed = true
	p.changed.Broadcast()
	p.listeners--
	if p.listeners == 0 {
		p.close()
	}
	return nil
}

// sever closes the sockets of a process, and lets it open no more.
func (n *network) sever(owner *Process) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.dead[owner] = true
	for _, p := range n.ports {
		if p.owner == owner {
			p.close()
		}
	}
	for c := range n.conns {
		if c.owner == owner {
			c.close()
		}
	}
}

// closeAccepted closes the connections that a process has taken or made, and leaves its ports open.
func (n *network) closeAccepted(owner *Process) {
	n.mu.Lock()
	defer n.mu.Unlock()
	waiting := map[*conn]bool{}
	for _, p := range n.ports {
		for _, c := range p.backlog {
			waiting[c] = true
		}
	}
	for c := range n.conns {
		if c.owner == owner && !waiting[c] {
			c.close()
		}
	}
}
