// Package copiestest runs the copies of a cluster over loopback, with disks in memory and
// one ledger in place of the replicated log.
package copiestest

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/archive"
	"github.com/wick-cluster/wick/internal/storage/copies"
	"github.com/wick-cluster/wick/internal/storage/disk"
	"github.com/wick-cluster/wick/internal/storage/disk/disktest"
	"github.com/wick-cluster/wick/internal/storage/room"
)

const (
	title = "film"
	epoch = 1

	// Length is how long the title is.
	Length = 10 * time.Hour
)

// Cluster is the nodes n1 to nN and the one title that they know.
type Cluster struct {
	Peers  *peertest.Cluster
	Ledger *ledger.Ledger
	// Location, Mark and Connect describe the archive of the nodes that start from now on.
	Location string
	Mark     string
	Connect  func() (*minio.Client, error)

	t       testing.TB
	members []member.Member

	applying sync.Mutex
	mu       sync.Mutex
	nodes    map[member.ID]*Node
	down     []member.ID
	history  member.History
	outlook  room.Outlook
}

// Node is one boot of a node.
type Node struct {
	LedgerStalled atomic.Bool

	*copies.Service
	Disk    *disktest.Disk
	Store   *disk.Store
	Archive *archive.Archive
	Metrics *prometheus.Registry
}

// InMemory starts one node for each host label, such as "a" or "a@east". It uses no sockets, for a test that runs in testing/synctest.
func InMemory(t testing.TB, hosts ...string) *Cluster {
	t.Helper()
	return start(t, peertest.InMemory(t, len(hosts)), hosts)
}

func start(t testing.TB, peers *peertest.Cluster, hosts []string) *Cluster {
	t.Helper()
	c := &Cluster{Peers: peers, Ledger: ledger.OpenMemory(), t: t, nodes: map[member.ID]*Node{}}
	c.members = c.Peers.Members()
	for i, host := range hosts {
		c.members[i].Host, c.members[i].Zone, _ = strings.Cut(host, "@")
	}
	c.Import(Length)
	for _, m := range c.members {
		c.Restart(m.ID, disktest.NewDisk())
	}
	return c
}

// Import adds the title.
func (c *Cluster) Import(length time.Duration) {
	c.t.Helper()
	plan := media.StandInPlan(length, media.StandIn{Burn: 1, BytesScale: 1})
	require.Equal(c.t, 1, c.Apply(ledger.Command{Titles: []media.Title{{ID: title, Plan: plan}}}).Added)
}

// LoseLedger starts every node again on its own disk, in a new history with an empty ledger.
func (c *Cluster) LoseLedger() {
	c.t.Helper()
	c.Ledger = ledger.OpenMemory()
	c.mu.Lock()
	c.history++
	c.mu.Unlock()
	for _, m := range c.members {
		c.Restart(m.ID, c.Node(m.ID).Disk)
	}
}

// History counts the ledgers that were lost.
func (c *Cluster) History() member.History {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.history
}

// Room is the outlook as Assess last found it.
func (c *Cluster) Room() room.Outlook {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.outlook
}

// Assess does the coordinator's part: it gathers the disks' reports and lets everyone know the outlook.
func (c *Cluster) Assess() {
	var nodes []room.Node
	for _, m := range c.members {
		if c.Up(m.ID) {
			nodes = append(nodes, room.Node{ID: m.ID, Host: m.Host, Disk: c.Node(m.ID).Service.Disk()})
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outlook = room.Assess(nodes)
}

// Degrade lets everyone know that some nodes keep answering late, until the next Assess.
func (c *Cluster) Degrade(ids ...member.ID) {
	var degraded member.Set
	for _, id := range ids {
		degraded.Add(id)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outlook.Degraded = degraded
}

// Restart boots a node anew on the given disk.
func (c *Cluster) Restart(id member.ID, device *disktest.Disk) {
	c.t.Helper()
	net := c.Peers.Restart(id)
	net.SetMembers(c.members)
	files, err := disk.Open(disk.Config{Dir: "/segments", FS: device})
	require.NoError(c.t, err)
	n, boot := &Node{Disk: device, Store: files, Metrics: prometheus.NewRegistry()}, c.Ledger.Boot(id)+1
	location := c.Location
	n.Archive = archive.New(archive.Config{
		Location: func() string { return location }, Mark: cmp.Or(c.Mark, "00c0ffee"), History: c.History, Connect: c.Connect,
		Ledger: c.Ledger, Store: files, Net: net, Metrics: n.Metrics,
	})
	n.Service = copies.New(copies.Config{
		Self: id, Boot: boot, Store: files, Net: net, Ledger: c.Ledger,
		History: c.History, Up: c.Up, Room: c.Room, LedgerStalled: n.LedgerStalled.Load, Archive: n.Archive, Metrics: n.Metrics,
		Join: func(_ *media.Plan, _ media.Key, parts [][]byte) ([]byte, error) { return bytes.Join(parts, nil), nil },
	})
	c.t.Cleanup(n.Close)
	c.Apply(ledger.Command{Boots: []ledger.BootNote{{Node: id, Boot: boot}}})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes[id] = n
}

// Node is a node's current boot.
func (c *Cluster) Node(id member.ID) *Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[id]
}

// Host is a node's host label.
func (c *Cluster) Host(id member.ID) string { return c.members[id-1].Host }

// Up is every node's view of who is live.
func (c *Cluster) Up(id member.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.Contains(c.down, id)
}

// SetDown cuts off the given nodes and no others, and lets everyone know.
func (c *Cluster) SetDown(ids ...member.ID) {
	c.Peers.Partition(ids...)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.down = ids
}

// Commit applies a command as the next entry of the log.
func (c *Cluster) Commit(_ context.Context, command ledger.Command) (*ledger.Result, error) {
	c.applying.Lock()
	defer c.applying.Unlock()
	result, err := c.Ledger.Apply(c.Ledger.Applied()+1, epoch, command.Encode())
	if err != nil {
		return nil, err
	}
	return result.(*ledger.Result), nil
}

// Apply is Commit for the test's own goroutine.
func (c *Cluster) Apply(command ledger.Command) *ledger.Result {
	c.t.Helper()
	result, err := c.Commit(c.t.Context(), command)
	require.NoError(c.t, err)
	return result
}

// Drain marks a node as one to be emptied.
func (c *Cluster) Drain(id member.ID) {
	c.Apply(ledger.Command{Settings: []ledger.Setting{{Name: ledger.DrainPrefix + id.String(), Value: []byte{1}}}})
}

// Segment is a body and its name.
type Segment struct {
	disk.Copy
	Body []byte
}

// NewSegment makes bytes that depend on the index and the size alone.
func NewSegment(index, size int) Segment {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(body) // never fails
	return Segment{disk.Copy{Key: media.Key{Title: title, Index: uint32(index)}, Digest: media.Sum(body)}, body}
}

// Hold stores a segment on exactly the given nodes, without recording it.
func (c *Cluster) Hold(s Segment, holders ...member.ID) (receipts []ledger.Receipt) {
	c.t.Helper()
	for _, id := range holders {
		receipt, err := c.Node(id).Hold(c.t.Context(), s.Copy, s.Body)
		require.NoError(c.t, err)
		receipts = append(receipts, receipt)
	}
	return receipts
}

// Claim asks the ledger to record a segment.
func (c *Cluster) Claim(s Segment, receipts []ledger.Receipt) ledger.Verdict {
	c.t.Helper()
	claim := ledger.Claim{Key: s.Key, Epoch: epoch, Digest: s.Digest, Size: uint32(len(s.Body)), Receipts: receipts}
	return c.Apply(ledger.Command{Claims: []ledger.Claim{claim}}).Claims[0]
}

// Place stores a segment on the given nodes and records it. Like a worker, it stores the segment
// again if a sweep withdrew a receipt before the claim.
func (c *Cluster) Place(s Segment, holders ...member.ID) ledger.Record {
	c.t.Helper()
	withdrawn := func(r ledger.Receipt) bool { return c.Ledger.Voided(r.Node) >= r.Until }
	for {
		receipts := c.Hold(s, holders...)
		verdict := c.Claim(s, receipts)
		if verdict != ledger.BadCopies || !slices.ContainsFunc(receipts, withdrawn) {
			require.Equal(c.t, ledger.Accepted, verdict)
			return c.Record(s)
		}
	}
}

// Record looks up a segment that must be saved.
func (c *Cluster) Record(s Segment) ledger.Record {
	c.t.Helper()
	r, saved, err := c.Ledger.Record(s.Key)
	require.NoError(c.t, err)
	require.True(c.t, saved)
	return r
}

// Count sums one of the node's counters or gauges over its labels.
func (n *Node) Count(name string) (sum float64) {
	families, _ := n.Metrics.Gather() // an error leaves the sum at zero, which the test sees
	for _, family := range families {
		if family.GetName() == name {
			for _, m := range family.GetMetric() {
				sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	return sum
}
