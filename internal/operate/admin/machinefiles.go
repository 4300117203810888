package admin

import (
	"context"
	"slices"
	"sync"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/recovery/merger"
)

// A node reads its cluster file only as it starts, and the operator replaces that file by hand. So the end of a
// rotation, and the status, ask each member which file it runs on, and which it would start with.

const fileTrustPath = "/v10/file-trust"

// FileTrust is whom a cluster file trusts. It is zero for a file on which the node could not start.
type FileTrust struct {
	Own      peer.Authority   `cbor:"1,keyasint"`
	Outgoing []peer.Authority `cbor:"2,keyasint,omitempty"`
}

func (t FileTrust) trusts(authority peer.Authority) bool {
	return t.Own == authority || slices.Contains(t.Outgoing, authority)
}

// nodeFiles is one member's answer.
type nodeFiles struct {
	Running FileTrust `cbor:"1,keyasint"` // less the authorities that its ledger has revoked
	OnDisk  FileTrust `cbor:"2,keyasint"`
}

// machineFiles asks the members about their files.
type machineFiles struct {
	*view
	callPeer func(ctx context.Context, to member.ID, path string, request, reply any) error
}

func (m *machineFiles) own() nodeFiles {
	return nodeFiles{Running: FileTrust{m.Net.Authority(), m.Net.Outgoing()}, OnDisk: m.FileOnDisk()}
}

func (m *machineFiles) serveToPeers() {
	peer.HandleCall(m.Net, fileTrustPath, func(context.Context, member.ID, struct{}) (nodeFiles, error) { return m.own(), nil })
}

// ask leaves out the members that have not answered when ctx ends.
func (m *machineFiles) ask(ctx context.Context, members []member.Member) map[member.Member]nodeFiles {
	var (
		mu      sync.Mutex
		answers = map[member.Member]nodeFiles{}
		calls   sync.WaitGroup
	)
	for _, node := range members {
		calls.Go(func() {
			var files nodeFiles
			if node.ID == m.Self {
				files = m.own()
			} else if m.callPeer(ctx, node.ID, fileTrustPath, struct{}{}, &files) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			answers[node] = files
		})
	}
	calls.Wait()
	return answers
}

// askAfterRotations asks the members that are up, unless the secret was never rotated.
func (m *machineFiles) askAfterRotations(ctx context.Context) map[member.Member]nodeFiles {
	if len(merger.Successions(m.Ledger)) == 0 && len(RevokedAuthorities(m.Ledger)) == 0 {
		return nil
	}
	up := m.Coordinator.View().Up
	return m.ask(ctx, slices.DeleteFunc(slices.Clone(m.Consensus.Members()), func(node member.Member) bool { return !up.Has(node.ID) }))
}

// describe adds what is left to do of a rotation.
func (m *machineFiles) describe(c *api.Cluster, answers map[member.Member]nodeFiles) {
	_, owesCredentials := m.Ledger.Setting(credentialsOwed)
	c.HalfRotated = owesCredentials || hasSuccessor(m.Ledger, m.Net.Authority()) || len(m.Net.Outgoing()) > 0
	revoked := RevokedAuthorities(m.Ledger)
	isOpen := func(authority peer.Authority) bool { return !slices.Contains(revoked, authority) }
	for _, files := range answers {
		c.HalfRotated = c.HalfRotated || slices.ContainsFunc(files.Running.Outgoing, isOpen)
	}
	c.OutdatedFiles = hostsWhose(answers, func(files nodeFiles) bool { return slices.ContainsFunc(revoked, files.OnDisk.trusts) })
}

func hostsWhose(answers map[member.Member]nodeFiles, holds func(nodeFiles) bool) (hosts []string) {
	for node, files := range answers {
		if holds(files) {
			hosts = append(hosts, node.Host)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
