// Package peertest runs peer networks on loopback, and cuts the links between them.
package peertest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/sleep"
)

var errCut = errors.New("link cut by the test")

// Cluster is a set of networks that know each other. They close when the test ends.
type Cluster struct {
	t        testing.TB
	secret   peer.Secret
	dialTime atomic.Int64
	distance atomic.Pointer[distance]

	mu       sync.Mutex
	members  []member.Member // the node with id i is at i-1
	nets     []*peer.Network
	apart    []member.ID
	conns    []dialled
	inMemory map[member.ID]*memoryListener // nil on loopback
}

type dialled struct {
	net.Conn
	from, to member.ID
}

// New starts the nodes n1 to nN, each on a host of its own.
func New(t testing.TB, nodes int) *Cluster {
	t.Helper()
	return start(&Cluster{t: t, secret: peer.NewSecret()}, nodes)
}

// InMemory is New without sockets, for a test that runs in testing/synctest.
func InMemory(t testing.TB, nodes int) *Cluster {
	t.Helper()
	return start(&Cluster{t: t, secret: peer.NewSecret(), inMemory: map[member.ID]*memoryListener{}}, nodes)
}

func start(c *Cluster, nodes int) *Cluster {
	c.t.Helper()
	for range nodes {
		c.Add()
	}
	for _, n := range c.nets {
		n.SetMembers(c.members)
	}
	return c
}

// Add starts one more node. It knows the others, but they are not told of it.
func (c *Cluster) Add() member.Member {
	c.t.Helper()
	c.mu.Lock()
	defer c.mu.Unlock()
	id := member.ID(len(c.members) + 1)
	n := c.listen(id)
	c.members = append(c.members, member.Member{ID: id, Host: "host-" + id.String(), PeerAddr: n.Addr()})
	c.nets = append(c.nets, n)
	n.SetMembers(c.members)
	return c.members[id-1]
}

// AddWorker starts a worker whose certificate n1 has signed for a day. It knows the members.
func (c *Cluster) AddWorker(grant string) *peer.Network {
	c.t.Helper()
	id, key := member.NewWorkerID(), peer.NewKey()
	terms := peer.Worker{ID: id, Grant: grant, Expires: time.Now().Add(24 * time.Hour)}
	chain, err := c.Net(1).CertifyWorker(terms, key.Public().(ed25519.PublicKey))
	require.NoError(c.t, err)
	return c.AddWorkerWith(peer.Credential{Authority: c.secret.Authority(), Key: key, Chain: chain})
}

// AddWorkerWith is AddWorker for one that has its certificate already.
func (c *Cluster) AddWorkerWith(credential peer.Credential) *peer.Network {
	c.t.Helper()
	id, err := credential.ID()
	require.NoError(c.t, err)
	n, err := peer.Listen(peer.Config{
		Credential: credential,
		Dial:       func(ctx context.Context, to member.Member) (net.Conn, error) { return c.dial(ctx, id, to.ID) },
	})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { n.Close() })
	n.SetMembers(c.Members())
	return n
}

// DialAsOperator connects to a node as a command with the cluster file does.
func (c *Cluster) DialAsOperator(ctx context.Context, id member.ID) (net.Conn, error) {
	return peer.DialAsOperator(ctx, c.secret.Issue(member.Operator), member.Member{ID: id, PeerAddr: c.Net(id).Addr()})
}

// Restart closes a node's network and gives it a new one, without handlers. Its old address
// keeps working within the cluster.
func (c *Cluster) Restart(id member.ID) *peer.Network {
	c.t.Helper()
	require.NoError(c.t, c.Net(id).Close())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nets[id-1] = c.listen(id)
	c.nets[id-1].SetMembers(c.members)
	return c.nets[id-1]
}

func (c *Cluster) listen(id member.ID) *peer.Network {
	c.t.Helper()
	config := peer.Config{
		Credential: c.secret.Issue(id), Listen: "127.0.0.1:0",
		Dial: func(ctx context.Context, to member.Member) (net.Conn, error) { return c.dial(ctx, id, to.ID) },
	}
	if c.inMemory != nil {
		c.inMemory[id] = newMemoryListener(int(id))
		config.Listener = c.inMemory[id]
	}
	n, err := peer.Listen(config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { n.Close() })
	return n
}

func (c *Cluster) dial(ctx context.Context, from, to member.ID) (net.Conn, error) {
	if wait := time.Duration(c.dialTime.Load()); wait > 0 && !sleep.For(ctx, wait) {
		return nil, ctx.Err()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if int(to) > len(c.nets) || c.cut(from, to) {
		return nil, errCut
	}
	conn, err := c.connect(ctx, to)
	if err == nil {
		conn = c.delayed(conn, from, to)
		c.conns = append(c.conns, dialled{conn, from, to})
	}
	return conn, err
}

func (c *Cluster) connect(ctx context.Context, to member.ID) (net.Conn, error) {
	if c.inMemory != nil {
		return c.inMemory[to].dial(ctx)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", c.nets[to-1].Addr())
}

func (c *Cluster) cut(a, b member.ID) bool {
	return slices.Contains(c.apart, a) != slices.Contains(c.apart, b)
}

// Net is a node's current network.
func (c *Cluster) Net(id member.ID) *peer.Network {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nets[id-1]
}

// Members lists every node.
func (c *Cluster) Members() []member.Member {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.members)
}

// Dials counts the connections that have been opened.
func (c *Cluster) Dials() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.conns)
}

// Partition cuts the given nodes off from the rest, in place of any earlier partition.
func (c *Cluster) Partition(side ...member.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.apart = slices.Clone(side)
	for _, conn := range c.conns {
		if c.cut(conn.from, conn.to) {
			conn.Close()
		}
	}
}

// Heal ends the partition.
func (c *Cluster) Heal() { c.Partition() }

// SlowDials has every new connection take some time, as between nodes that are far apart.
func (c *Cluster) SlowDials(each time.Duration) { c.dialTime.Store(int64(each)) }
