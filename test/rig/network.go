//go:build linux

package rig

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/test/bubble"
)

// network stands between the nodes. It listens on each node's advertised peer address, finds out
// which node dialled, and pipes the bytes. A cut holds bytes back, as a dead link does: nothing
// is refused or closed, and what was sent arrives late if the connection outlives the cut.
// On simulated time it only keeps account, and passes the links on to the simulated network.
type network struct {
	operator atomic.Int64 // the process of the last command that Operate ran

	nodes []*Node
	files []openFiles // of each node

	mu      sync.Mutex
	changed *sync.Cond
	links   map[route]Link // those that are not healthy
	closed  bool
}

type route struct{ from, to *Node }

func newNetwork(nodes []*Node) *network {
	n := &network{nodes: nodes, files: make([]openFiles, len(nodes)), links: map[route]Link{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

func (n *network) set(from, to []*Node, link Link) {
	for _, a := range from {
		for _, b := range to {
			n.links[route{a, b}] = link
			if link == (Link{}) {
				delete(n.links, route{a, b})
			}
			if simulated() {
				bubble.Current().SetLink(a.PeerAddr, b.PeerAddr, link)
			}
		}
	}
}

func (n *network) heal() {
	for r := range n.links {
		n.set([]*Node{r.from}, []*Node{r.to}, Link{})
	}
}

func (n *network) isCut(r route) bool { return n.links[r].Held || n.links[r].Dropped }

// Unbundle stops "wick up" and starts each node by itself, behind a network that can be cut.
// It calls prepare, if given, while the nodes are down.
func (c *Cluster) Unbundle(prepare func()) {
	c.t.Helper()
	c.Stop()
	c.network = newNetwork(c.Nodes)
	if simulated() {
		c.startApart(prepare)
		return
	}
	c.t.Cleanup(func() { c.network.change(func() { c.network.closed = true }) })
	for i, n := range c.Nodes {
		hidden := loopback(c.port + 2*len(c.Nodes) + i)
		n.Argv = append(n.Argv, "--peer-listen", hidden)
		l, err := net.Listen("tcp", n.PeerAddr)
		require.NoError(c.t, err)
		c.t.Cleanup(func() { l.Close() })
		go c.network.serve(l, n, hidden)
	}
	c.startApart(prepare)
}

// Restart is Unbundle without the network that can be cut, which only these nodes can use.
func (c *Cluster) Restart(prepare func()) {
	c.t.Helper()
	c.Stop()
	c.startApart(prepare)
}

// Reboot is Restart for a test whose fault it is. It goes on as soon as there is a coordinator.
func (c *Cluster) Reboot(prepare func()) {
	c.t.Helper()
	c.Stop()
	c.startEach(prepare)
	c.Coordinator()
}

func (c *Cluster) startApart(prepare func()) {
	c.t.Helper()
	c.startEach(prepare)
	c.Settle()
}

func (c *Cluster) startEach(prepare func()) {
	c.t.Helper()
	if prepare != nil {
		prepare()
	}
	for _, n := range c.Nodes {
		n.Start()
	}
}

// Mute holds back all that some nodes send to others. The opposite direction still works.
func (c *Cluster) Mute(from, to []*Node) {
	c.rewire(func() { c.network.set(from, to, Link{Held: true}) })
}

// CutOff parts the nodes from the rest, both ways, in place of any earlier cut. Viewers still reach them.
func (c *Cluster) CutOff(nodes ...*Node) {
	c.rewire(func() {
		c.network.heal()
		c.network.set(nodes, c.Except(nodes...), Link{Held: true})
		c.network.set(c.Except(nodes...), nodes, Link{Held: true})
	})
}

// Heal ends every cut.
func (c *Cluster) Heal() { c.rewire(c.network.heal) }

// rewire changes the cuts, and notes which nodes they part from the majority.
func (c *Cluster) rewire(edit func()) {
	c.network.change(func() {
		edit()
		c.up.Faults.Set(record.Slow, "links", len(c.network.links) > 0)
		for _, n := range c.network.nodes {
			c.up.Faults.Set(record.CutOff, n.ID, 2*len(c.network.reach(n)) <= len(c.network.nodes))
		}
	})
}

// reach lists a node and all that links which work both ways join it to, through others if need be.
func (n *network) reach(from *Node) []*Node {
	reached := []*Node{from}
	for i := 0; i < len(reached); i++ {
		for _, next := range n.nodes {
			if !slices.Contains(reached, next) && !n.isCut(route{reached[i], next}) && !n.isCut(route{next, reached[i]}) {
				reached = append(reached, next)
			}
		}
	}
	return reached
}

func (n *network) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
	n.changed.Broadcast()
}

func (n *network) awaitOpen(r route) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.isCut(r) && !n.closed {
		n.changed.Wait()
	}
}

func (n *network) serve(l net.Listener, to *Node, hidden string) {
	for {
		caller, err := l.Accept()
		if err != nil {
			return
		}
		go n.connect(caller.(*net.TCPConn), to, hidden)
	}
}

func (n *network) connect(caller *net.TCPConn, to *Node, hidden string) {
	defer caller.Close()
	from, ok := n.dialler(caller)
	if !ok {
		return
	}
	n.awaitOpen(route{from, to})
	callee, err := net.DialTimeout("tcp", hidden, time.Second)
	if err != nil {
		return
	}
	defer callee.Close()
	var both sync.WaitGroup
	both.Go(func() { n.pipe(route{from, to}, caller, callee.(*net.TCPConn)) })
	both.Go(func() { n.pipe(route{to, from}, callee.(*net.TCPConn), caller) })
	both.Wait()
}

func (n *network) pipe(r route, from, to *net.TCPConn) {
	buffer := make([]byte, 32<<10)
	for {
		count, readErr := from.Read(buffer)
		n.awaitOpen(r)
		if _, err := to.Write(buffer[:count]); err != nil {
			from.Close()
			return
		}
		if readErr != nil {
			_ = to.CloseWrite()
			return
		}
	}
}
