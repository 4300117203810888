package local

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// ClusterFileName is the cluster file of a cluster that lives in one data folder.
const ClusterFileName = "wick.cluster"

// Defaults for a new cluster.
const (
	DefaultNodes = 3
	DefaultPort  = 8400
)

// Shape is what is fixed when a cluster is founded. A nil field means the default for a new
// cluster, and whatever it was for an old one.
type Shape struct {
	Nodes, Hosts, Port *int
	Zones              *int // which, unlike the rest, a later run may change
	Burn, BytesScale   *float64
	Prices             *media.PriceList
}

// describeCluster loads or makes up the cluster file, and picks the members that run here.
func (m *machine) describeCluster() (err error) {
	if m.ClusterFile == "" {
		m.ClusterFile = m.path(ClusterFileName)
	}
	m.ClusterFile, err = filepath.Abs(m.ClusterFile)
	if err != nil {
		return err
	}
	if m.Host == "" && !exists(m.ClusterFile) {
		if HasLogs(m.Dir) {
			return fmt.Errorf("%s is gone, and with it this cluster's secret: put it back, or delete %s to begin again", m.ClusterFile, m.Dir)
		}
		m.cluster, err = m.Shape.newCluster()
	} else {
		m.cluster, err = clusterfile.Load(m.ClusterFile)
		if err != nil {
			return err
		}
		err = m.Shape.matches(m.cluster, m.ClusterFile)
	}
	if err != nil {
		return err
	}
	if err := m.dealZones(); err != nil {
		return err
	}
	if own := m.cluster.Machine; own != nil && own.Host != m.Host {
		return fmt.Errorf("%s is the file of %s: give this machine's own, or --host %s", m.ClusterFile, own.Host, own.Host)
	}
	if m.cluster.Machine != nil && m.Catalog != nil {
		return errors.New(`a machine's cluster file can't import: run "wick catalog import" with the operator's`)
	}
	for _, self := range m.cluster.Members {
		if m.Host == "" || self.Host == m.Host {
			m.members = append(m.members, self)
		}
	}
	if len(m.members) == 0 {
		return fmt.Errorf("%s has no node on host %q; its hosts are %v", m.ClusterFile, m.Host, m.cluster.Hosts())
	}
	return nil
}

func (s Shape) newCluster() (*clusterfile.File, error) {
	nodes := *cmp.Or(s.Nodes, new(DefaultNodes))
	members, err := clusterfile.OnLoopback(nodes, *cmp.Or(s.Hosts, &nodes), *cmp.Or(s.Port, new(DefaultPort)))
	if err != nil {
		return nil, err
	}
	f := &clusterfile.File{
		Secrets: clusterfile.Secrets{Secret: peer.NewSecret()},
		Profile: media.StandIn{Burn: *cmp.Or(s.Burn, new(1.0)), BytesScale: *cmp.Or(s.BytesScale, new(1.0)), Prices: *cmp.Or(s.Prices, &media.PriceList{})},
		Members: members,
		Created: time.Now().UTC(),
	}
	return f, f.Validate()
}

// matches refuses a shape that asks for another cluster than the one in f.
func (s Shape) matches(f *clusterfile.File, path string) error {
	first, _ := url.Parse(f.Members[0].URL) // checked when the file was loaded
	port, _ := strconv.Atoi(first.Port())
	const fixedBytes = "saved segments depend on it"
	err := errors.Join(
		same("nodes", s.Nodes, len(f.Members), `"wick join" and "wick remove" change it`),
		same("hosts", s.Hosts, len(f.Hosts()), "copies were placed by it"),
		same("port", s.Port, port, "the nodes know each other by address"),
		same("burn", s.Burn, f.Profile.Burn, fixedBytes),
		same("bytes-scale", s.BytesScale, f.Profile.BytesScale, fixedBytes),
		same("prices", s.Prices, f.Profile.Prices, fixedBytes),
	)
	if err != nil {
		return fmt.Errorf("%w\nLeave the flag out to bring back the cluster of %s, or give another --data for a new one", err, path)
	}
	return nil
}

func same[T comparable](flag string, asked *T, has T, why string) error {
	if asked == nil || *asked == has {
		return nil
	}
	return fmt.Errorf("this cluster has --%s %v, not %v (%s)", flag, has, *asked, why)
}
