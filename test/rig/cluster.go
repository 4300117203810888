//go:build linux

package rig

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/harness"
)

// Options shape a cluster. The zero value is three light nodes with prewarm off.
type Options struct {
	Nodes      int     // default 3; at most 32
	Slots      int     // default 16
	Burn       float64 // default 0.002
	BytesScale float64 // default 1, which is real sizes
	Prewarm    bool
	Catalog    string   // CSV; default Titles(200, 600)
	Flags      []string // further flags of "wick up"
	Env        []string // further variables of the nodes
	// Binary is the wick that the nodes run. The default is RIG_WICK if that is set, or else this checkout's.
	// The viewers and the checker are always this checkout's.
	Binary string
	// OnDisk keeps the data in the temporary folder. By default it is in memory, where there is
	// room, so that another program's disk writes don't add a stall that the test did not plan.
	OnDisk bool
	// Unsettled goes on as soon as "wick up" says that the cluster is up, for a test of that moment.
	Unsettled bool
	// Port is the first port, if it can't be any free one. Data is what "wick up" finds in its folder.
	Port int
	Data fs.FS
}

func (o Options) parent() string {
	const memory, room = "/dev/shm", 4 << 30
	var usage unix.Statfs_t
	if o.OnDisk || unix.Statfs(memory, &usage) != nil || usage.Bavail*uint64(usage.Bsize) < room || usage.Flags&unix.ST_NOEXEC != 0 {
		return os.TempDir()
	}
	return memory
}

// Titles is a catalogue of t00001, t00002 and so on, in falling popularity, each so many seconds long.
func Titles(count int, seconds float64) string {
	var csv strings.Builder
	csv.WriteString("id,duration,popularity\n")
	for i := 1; i <= count; i++ {
		fmt.Fprintf(&csv, "t%05d,%v,%d\n", i, seconds, 1_000_000/i)
	}
	return csv.String()
}

// Cluster is a running "wick up". It stops when the test ends, and a failed test shows its logs.
// With RIG_KEEP set, its folder is kept.
type Cluster struct {
	Dir   string // its --data
	Token string
	Nodes []*Node

	t        testing.TB
	scratch  string
	lease    string // the read lease, if the test has shortened it
	port     int
	up       *harness.Cluster
	imported int      // titles made by NewTitles
	network  *network // on real processes, nil until Unbundle
	prewarms bool
	witness  *witness
}

// Up starts a cluster and waits until it has settled.
func Up(t testing.TB, o Options) *Cluster {
	t.Helper()
	binary := Binary(t)
	if o.Binary != "" || len(o.Env) > 0 || throughFront {
		requireReal(t, "a binary, an environment or a front of its own")
	}
	if !simulated() {
		binary = cmp.Or(o.Binary, os.Getenv("RIG_WICK"), binary)
	}
	folder, err := os.MkdirTemp(o.parent(), "wick-test-") //nolint:usetesting // it may be kept
	require.NoError(t, err)
	c := &Cluster{t: t, scratch: folder, Dir: filepath.Join(folder, "data"), port: cmp.Or(o.Port, Ports(t))}
	c.prewarms, c.witness = o.Prewarm, &witness{t: t}
	witnesses.Store(c.witness, nil)
	c.up = &harness.Cluster{Binary: binary, Dir: c.Dir, Env: append(envOf(binary), o.Env...), Log: filepath.Join(folder, "up.log")}
	t.Cleanup(c.cleanUp)
	if o.Data != nil {
		require.NoError(t, os.CopyFS(c.Dir, o.Data))
	}
	c.up.Flags = append([]string{
		"--port", strconv.Itoa(c.port),
		"--nodes", strconv.Itoa(cmp.Or(o.Nodes, 3)), "--slots", strconv.Itoa(cmp.Or(o.Slots, 16)),
		"--burn", fmt.Sprint(cmp.Or(o.Burn, 0.002)), "--bytes-scale", fmt.Sprint(cmp.Or(o.BytesScale, 1)),
		"--prewarm", map[bool]string{true: "on", false: "off"}[o.Prewarm],
		"--catalog", c.WriteFile("catalog.csv", cmp.Or(o.Catalog, Titles(200, 600))),
	}, o.Flags...)
	if throughFront {
		c.up.Flags = append(c.up.Flags, "--public")
	}
	c.Start()
	if simulated() {
		c.network = newNetwork(c.Nodes)
	}
	if !o.Unsettled {
		c.Settle()
	}
	return c
}

// Manifest is the path of cluster.json.
func (c *Cluster) Manifest() string { return c.up.Manifest() }

// WriteFile writes a file that lasts as long as the cluster, and gives its path.
func (c *Cluster) WriteFile(name, content string) string {
	c.t.Helper()
	path := filepath.Join(c.scratch, name)
	require.NoError(c.t, os.WriteFile(path, []byte(content), 0o700))
	return path
}

// Start runs "wick up" on the cluster's folder. Any flags are added to those that it had.
func (c *Cluster) Start(flags ...string) {
	c.t.Helper()
	c.up.Flags = append(c.up.Flags, flags...)
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	require.NoError(c.t, c.up.Start(ctx))
	c.Token, c.Nodes = c.up.Token, nil
	for _, process := range c.up.Nodes {
		n := &Node{Node: process, API: api.New(process.URL, c.Token), cluster: c}
		n.API.HTTP = client
		c.Nodes = append(c.Nodes, n)
	}
	c.witness.watch(c.Token, c.Nodes)
}

// Stop ends "wick up" as an operator would, and the nodes that were started apart from it.
func (c *Cluster) Stop() {
	c.t.Helper()
	assert.NoError(c.t, c.up.Stop())
}

func (c *Cluster) cleanUp() {
	witnesses.Delete(c.witness)
	if c.t.Failed() { // before the stop, which hands the office on
		_, logs := c.logs()
		c.t.Logf("the epochs:\n%s", epochs(logs))
	}
	c.Stop()
	names, logs := c.logs()
	for i, log := range logs {
		checkForAlarms(c.t, names[i], log)
	}
	if c.t.Failed() {
		for _, dump := range c.witness.kept() {
			c.t.Log(dump)
		}
		if os.Getenv("RIG_KEEP") != "" {
			c.t.Logf("kept %s", c.scratch)
			return
		}
		for i, log := range logs {
			c.t.Logf("the end of %s:\n%s", names[i], log[max(0, len(log)-3000):])
		}
	}
	assert.NoError(c.t, os.RemoveAll(c.scratch))
}

func (c *Cluster) logs() (names, texts []string) {
	paths, _ := filepath.Glob(filepath.Join(c.Dir, "logs", "*"))
	for _, path := range append(paths, c.up.Log) {
		text, _ := os.ReadFile(path)
		names, texts = append(names, filepath.Base(path)), append(texts, string(text))
	}
	return names, texts
}

// Node finds a node by its id.
func (c *Cluster) Node(id string) *Node {
	c.t.Helper()
	at := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.ID == id })
	require.GreaterOrEqual(c.t, at, 0, "no node %q", id)
	return c.Nodes[at]
}

// Except lists the other nodes.
func (c *Cluster) Except(nodes ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return slices.Contains(nodes, n) })
}

// Coordinator waits until the given nodes, or all, are ready and name the same one of themselves
// as the coordinator. It gives that node and its epoch.
func (c *Cluster) Coordinator(among ...*Node) (coordinator *Node, epoch uint64) {
	c.t.Helper()
	if len(among) == 0 {
		among = c.Nodes
	}
	Await(c.t, "the nodes agree on a coordinator", func() bool {
		coordinator, epoch = nil, among[0].Peek().Epoch
		for _, n := range among {
			status := n.Peek()
			if status.Coordinator == "" || status.Epoch != epoch || !n.Ready() {
				return false
			}
			if status.Coordinator == n.ID {
				coordinator = n
			}
		}
		return coordinator != nil
	})
	return coordinator, epoch
}

// Wick runs a command that must succeed against a node that is ready, and gives its output.
func (c *Cluster) Wick(args ...string) string {
	c.t.Helper()
	out, _ := Run(c.t, c.up.Binary, append(args, c.address()...)...)
	return out
}

// Restore runs "wick ledger restore" with the cluster file, which a recovered cluster asks for. If the backup is the
// last record, it goes on to "wick recover --serve", as an operator with no takedown to repeat would.
func (c *Cluster) Restore(backup string) string {
	c.t.Helper()
	file := filepath.Join(c.Dir, local.ClusterFileName)
	said := c.Wick("ledger", "restore", backup, "--cluster", file)
	if strings.Contains(said, "--serve") {
		Run(c.t, c.up.Binary, "recover", "--serve", "--cluster", file)
	}
	return said
}

func (c *Cluster) address() []string {
	var at int
	Await(c.t, "a node is ready", func() bool {
		at = slices.IndexFunc(c.Nodes, func(n *Node) bool { return !n.Paused() && n.Ready() })
		return at >= 0
	})
	return []string{"--server", c.Nodes[at].URL, "--token", c.Token}
}

// Note puts a step of the test in its log, with the time, to be read beside the nodes' logs.
func (c *Cluster) Note(format string, args ...any) {
	c.t.Helper()
	c.t.Logf("%s %s", time.Now().Format(time.StampMilli), fmt.Sprintf(format, args...))
}

// Metric adds up a metric over the given nodes, or all.
func (c *Cluster) Metric(series string, among ...*Node) (sum float64) {
	c.t.Helper()
	if len(among) == 0 {
		among = c.Nodes
	}
	for _, n := range among {
		sum += n.Metric(series)
	}
	return sum
}
