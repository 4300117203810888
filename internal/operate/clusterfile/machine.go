package clusterfile

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
)

// Machine is what a machine's file has in place of the secret. It is worth nothing once its nodes are removed.
type Machine struct {
	Host string `json:"host"`
	Identity
	Nodes map[string]NodeKey `json:"nodes"` // by id
	// Outgoing has the authorities that the machine trusts too, until a rotation has finished.
	Outgoing []peer.CrossCertificate `json:"outgoing_authorities,omitempty"`
}

// NodeKey is one node's private key, and the authority's certificate for it.
type NodeKey struct {
	Key         ed25519.PrivateKey `json:"key"`
	Certificate []byte             `json:"certificate"`
}

func (m *Machine) credential(key NodeKey) peer.Credential {
	return peer.Credential{Authority: m.Authority, Key: key.Key, Chain: [][]byte{key.Certificate}, Outgoing: m.Outgoing}
}

func (m *Machine) validate() error {
	hasMarks := plainName(m.FolderMark) && plainName(m.ArchiveMark) && plainName(m.BackupMark)
	if !hasMarks || !m.BackupKey.Usable() || !m.TokenKey.Usable() {
		return errors.New("a mark or a public key of the cluster is missing")
	}
	for _, cross := range m.Outgoing {
		if err := cross.Check(m.Authority); err != nil {
			return fmt.Errorf("the certificate of an outgoing authority: %w", err)
		}
	}
	for name, key := range m.Nodes {
		id, err := m.credential(key).ID()
		if err != nil {
			return fmt.Errorf("the certificate of %s: %w", name, err)
		}
		if id.String() != name {
			return fmt.Errorf("%s has the certificate of %s", name, id)
		}
	}
	return nil
}

// Credential is what a node proves its id with. The operator's file can issue one for any node.
func (f *File) Credential(id member.ID) (peer.Credential, error) {
	if f.Machine == nil {
		return f.issue(id), nil
	}
	key, has := f.Machine.Nodes[id.String()]
	if !has {
		return peer.Credential{}, fmt.Errorf("the cluster file is that of %s, and has no key for %s", f.Machine.Host, id)
	}
	return f.Machine.credential(key), nil
}

// issue needs the operator's file.
func (f *File) issue(id member.ID) peer.Credential {
	credential := f.Secret.IssueForJoin(id, f.Joins[id.String()])
	credential.Outgoing = f.crossCertificates()
	return credential
}

// isRotating reports whether the file trusts an outgoing authority.
func (f *File) isRotating() bool {
	if f.Machine != nil {
		return len(f.Machine.Outgoing) > 0
	}
	return len(f.Outgoing) > 0
}

// OnlyNode is the id of the one node that the file can run, or "" if it can run several.
func (f *File) OnlyNode() string {
	if f.Machine == nil || len(f.Machine.Nodes) != 1 {
		return ""
	}
	return slices.Collect(maps.Keys(f.Machine.Nodes))[0]
}

// ForMachine issues a machine's file from the operator's.
func (f *File) ForMachine(host string) *File {
	machine := &Machine{Host: host, Identity: f.Identity(), Nodes: map[string]NodeKey{}, Outgoing: f.crossCertificates()}
	for _, m := range f.Members {
		if m.Host == host {
			issued := f.issue(m.ID)
			machine.Nodes[m.ID.String()] = NodeKey{Key: issued.Key, Certificate: issued.Chain[0]}
		}
	}
	return &File{Machine: machine, Public: f.Public, Profile: f.Profile, Members: f.Members}
}

// MachinePath is where a machine's file is written: wick.alpha.cluster beside the operator's wick.cluster.
func MachinePath(operators, host string) string {
	extension := filepath.Ext(operators)
	return strings.TrimSuffix(operators, extension) + "." + host + extension
}

// SaveMachines issues and writes the files of machines, beside the operator's.
func (f *File) SaveMachines(operators string, hosts ...string) error {
	for _, host := range hosts {
		if err := f.ForMachine(host).Save(MachinePath(operators, host)); err != nil {
			return err
		}
	}
	return nil
}

// Hosts lists the members' machines.
func (f *File) Hosts() (hosts []string) {
	for _, m := range f.Members {
		if !slices.Contains(hosts, m.Host) {
			hosts = append(hosts, m.Host)
		}
	}
	return hosts
}
