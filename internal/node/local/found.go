package local

import (
	"fmt"
	"net"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/node"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// FirstStartVariable tells a node that this run drew the cluster's secret, so no earlier cluster can
// have it. It is no flag, since a node's argv must be right for every later start too.
const FirstStartVariable = "WICK_FIRST_START"

// prepare checks a new machine's ports and writes what its nodes need. They found the cluster
// themselves, if every listed node is new.
func (m *machine) prepare() error {
	if m.founded() {
		m.noteLostMajority()
		return nil
	}
	if err := CheckPorts(m.members, m.Bind); err != nil {
		return err
	}
	if !exists(m.ClusterFile) {
		if err := m.cluster.Save(m.ClusterFile); err != nil {
			return err
		}
		m.env = append(m.env, FirstStartVariable+"=1")
	}
	if m.Rejoin {
		return m.markFounded()
	}
	return nil
}

func (m *machine) founded() bool { return exists(m.path(node.FoundedName)) }

// markFounded keeps this machine's nodes from founding the cluster again, whatever becomes of their folders.
func (m *machine) markFounded() error {
	if m.founded() {
		return nil
	}
	return clusterfile.WriteJSON(m.path(node.FoundedName), map[string]int{"version": 1})
}

// CheckPorts tries the nodes' addresses, so that none is fixed for good that can't be used.
func CheckPorts(nodes []member.Member, bind string) error {
	for _, m := range nodes {
		for _, advertised := range []string{strings.TrimPrefix(m.URL, "http://"), m.PeerAddr} {
			if _, err := net.ResolveTCPAddr("tcp", advertised); err != nil {
				return err
			}
			listener, err := net.Listen("tcp", clusterfile.ListenAddress(advertised, bind))
			if err != nil {
				return fmt.Errorf("%w (see --port and --bind)", err)
			}
			_ = listener.Close()
		}
	}
	return nil
}

// noteLostMajority explains why a cluster that is all here is about to wait.
func (m *machine) noteLostMajority() {
	kept := 0
	for _, self := range m.members {
		if exists(m.folder(self)) {
			kept++
		}
	}
	if m.Host == "" && 2*kept < len(m.members) {
		fmt.Fprintf(m.Notes, `Only %d of the %d node folders are left, so the cluster waits. To go on from what is left,
leave this running and run "wick recover --cluster %s". To begin again, stop it and delete %s.
`, kept, len(m.members), m.ClusterFile, m.Dir)
	}
}
