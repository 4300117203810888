// Package local starts and stops the nodes of one machine.
//
// Its data folder holds one folder a node, and beside them all that must outlive a node's folder:
// the cluster file and the logs.
package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/node/dirlock"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/sleep"
)

// followerProcs bounds the threads on which a node runs Go code, when many nodes share the cores.
// Idle threads spin in search of work.
const followerProcs = 2

const (
	removalPoll = time.Second
	roomPoll    = time.Second
)

// Config describes the nodes to run.
type Config struct {
	Dir        string // the data folder
	Executable string // the wick binary
	// Launch starts a node's process. See the function of that name.
	Launch func(argv []string, log *os.File) (Process, error)

	// ClusterFile and Host pick this machine's part of a cluster that spans several.
	// If they are empty, the whole cluster is here, and has the given Shape.
	ClusterFile, Host string
	Shape             Shape
	// Joined says that a running cluster has added these nodes.
	Joined bool
	// NoStart ends Up once the folders are prepared, for a supervisor to run the nodes.
	NoStart bool

	Slots     int      // for each node; 0 shares out the cores
	NodeFlags []string // further flags of "wick node"
	Bind      string   // the value of --bind among them

	// Catalog is imported once the nodes serve. Without one, a cluster that this run makes up
	// gets the demo, which therefore never joins a real catalogue.
	Catalog  *api.Catalog
	NoDemo   bool // the operator gave a catalogue that has no titles yet
	Progress func(api.ImportProgress)
	Imported func(api.ImportResult)

	Ready func(Manifest, *api.Client) // called once cluster.json is written, unless the disk is full; a machine's file gives no client
	Notes io.Writer                   // for what the operator should know meanwhile
}

// machine is one run of Up.
type machine struct {
	Config
	cluster *clusterfile.File
	members []member.Member // those that run here
	rezones bool            // the cluster has yet to learn of their zones
	nodes   *processes
	serving []Node // those that became ready, and have not been removed since
	// lateManifest is the write of cluster.json that waits for room on a full disk.
	lateManifest sync.WaitGroup
}

// Up runs the nodes until ctx ends, and then stops them. It also ends once the cluster has removed them all.
// It does not restart a node that dies.
func Up(ctx context.Context, cfg Config) error {
	m := &machine{Config: cfg}
	var err error
	m.Dir, err = filepath.Abs(m.Dir)
	if err != nil {
		return err
	}
	if err := m.describeCluster(); err != nil {
		return err
	}
	lock, err := dirlock.Acquire(m.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := dirlock.Outwait(m.checkStopped); err != nil {
		return err
	}
	if err := os.Remove(m.path(ManifestName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if m.Catalog == nil && !m.NoDemo && !exists(m.ClusterFile) {
		m.Catalog = &api.Catalog{CSV: []byte(catalog.DemoCSV)}
	}
	if err := m.prepare(); err != nil {
		return err
	}
	if m.NoStart {
		for _, self := range m.members {
			fmt.Fprintf(m.Notes, "%s is ready to start in %s\n", self.ID, m.folder(self))
		}
		return nil
	}

	m.nodes = newProcesses(m.Launch, m.path("logs"), m.Notes)
	defer m.nodes.stop()
	defer m.lateManifest.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := m.start(ctx); err != nil && ctx.Err() == nil {
		return err
	}
	m.awaitRemoval(ctx)
	return nil
}

// awaitRemoval returns when ctx ends, or once the cluster has removed every node that served here.
func (m *machine) awaitRemoval(ctx context.Context) {
	for sleep.For(ctx, removalPoll) {
		m.serving = slices.DeleteFunc(m.serving, func(node Node) bool { return dirlock.WasRemoved(node.Data) })
		if len(m.serving) == 0 {
			fmt.Fprintln(m.Notes, "Every node of this machine has been removed from the cluster.")
			return
		}
	}
}

// checkStopped keeps Up from meddling with nodes that a supervisor or an operator runs.
func (m *machine) checkStopped() error {
	for _, self := range m.members {
		if pid := dirlock.Holder(m.folder(self)); pid != 0 {
			return fmt.Errorf("%s is running already, as process %d", self.ID, pid)
		}
	}
	return nil
}

func (m *machine) start(ctx context.Context) error {
	var manifest Manifest
	for _, self := range m.members {
		node := Node{ID: self.ID.String(), Host: self.Host, Zone: self.Zone, URL: self.URL, PeerAddr: self.PeerAddr, Data: m.folder(self), Argv: m.argv(self)}
		if err := dirlock.ForgetRemoval(node.Data); err != nil {
			return err
		}
		if err := m.nodes.start(&node); err != nil {
			return err
		}
		manifest.Nodes = append(manifest.Nodes, node)
	}
	client, err := m.awaitNodes(ctx, &manifest)
	if err != nil {
		return err
	}
	if err := m.settleZones(ctx, client, manifest.Nodes); err != nil {
		return err
	}
	postponed := m.Catalog != nil && m.waitsForBackup(ctx, manifest.Nodes[0])
	if m.Catalog != nil && !postponed {
		if err := m.importCatalog(ctx, client); err != nil {
			return fmt.Errorf("import the catalogue: %w", err)
		}
	}
	if err := m.writeManifest(ctx, manifest); err != nil {
		return err
	}
	m.serving = slices.Clone(manifest.Nodes)
	m.Ready(manifest, client)
	if postponed {
		return m.importAfterRestore(ctx, manifest.Nodes)
	}
	return nil
}

// writeManifest leaves the file for later if the disk is full, since the nodes serve without it.
func (m *machine) writeManifest(ctx context.Context, manifest Manifest) error {
	err := clusterfile.WriteJSON(m.path(ManifestName), manifest)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		fmt.Fprintf(m.Notes, "The disk is full, so %s is written once there is room.\n", ManifestName)
		m.writeManifestLater(ctx, manifest)
		return nil
	}
	return err
}

// writeManifestLater keeps trying beside whatever Up does next. That may be to wait for a restore, by a script
// that itself waits for this file.
func (m *machine) writeManifestLater(ctx context.Context, manifest Manifest) {
	m.lateManifest.Go(func() {
		for sleep.For(ctx, roomPoll) {
			if clusterfile.WriteJSON(m.path(ManifestName), manifest) == nil {
				return
			}
		}
	})
}

func (m *machine) argv(self member.Member) []string {
	share := max(1, runtime.GOMAXPROCS(0)/len(m.members))
	slots := m.Slots
	if slots == 0 {
		slots = share
	}
	return append([]string{
		m.Executable, "node",
		"--cluster", m.ClusterFile,
		"--id", self.ID.String(),
		"--data", m.folder(self),
		"--slots", strconv.Itoa(slots),
		"--procs", strconv.Itoa(max(followerProcs, share)),
	}, m.NodeFlags...)
}

func (m *machine) path(name string) string { return filepath.Join(m.Dir, name) }

func (m *machine) folder(self member.Member) string { return m.path(self.ID.String()) }

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
