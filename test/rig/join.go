//go:build linux

package rig

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// ClusterFile is the path of the operator's cluster file.
func (c *Cluster) ClusterFile() string { return filepath.Join(c.Dir, local.ClusterFileName) }

// Join gives the arguments of a command that adds a machine with one node, but for --cluster. Once the test has run
// that, start runs the node and adds it to Nodes. It needs simulated time.
func (c *Cluster) Join() (args []string, start func() *Node) {
	c.t.Helper()
	c.world("Join")
	host := fmt.Sprint("127.0.1.", len(c.up.Nodes))
	return []string{"join", "--remote", "--host", host, "--port", strconv.Itoa(c.port)}, func() *Node {
		c.t.Helper()
		file, err := clusterfile.Load(c.ClusterFile())
		require.NoError(c.t, err)
		at := slices.IndexFunc(file.Members, func(m member.Member) bool { return m.Host == host })
		require.GreaterOrEqual(c.t, at, 0, "the cluster file lacks %s", host)
		m := file.Members[at]
		id, data := m.ID.String(), filepath.Join(c.Dir, m.ID.String())
		argv := slices.Concat(c.Nodes[0].Argv, []string{"--id", id, "--data", data}) // the last of a flag counts
		process := c.up.Add(local.Node{ID: id, Host: host, URL: m.URL, PeerAddr: m.PeerAddr, Data: data, Argv: argv})
		n := &Node{Node: process, API: api.New(m.URL, c.Token), cluster: c}
		n.API.HTTP = client
		c.Nodes = append(slices.Clone(c.Nodes), n)
		c.network.nodes = c.Nodes
		c.witness.watch(c.Token, c.Nodes)
		n.Start()
		return n
	}
}

// Forget takes a node that has been removed out of Nodes. It needs simulated time.
func (c *Cluster) Forget(n *Node) {
	c.t.Helper()
	c.world("Forget")
	c.Nodes = c.Except(n)
	c.network.nodes = c.Nodes
}
