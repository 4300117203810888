package node

import (
	"github.com/wick-cluster/wick/internal/operate/admin"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// authorityOnDisk names the authority that the node would restart under, or is empty if its cluster
// file would not let it start.
func (n *node) authorityOnDisk() string {
	file, err := clusterfile.Load(n.ClusterPath)
	if err != nil {
		return ""
	}
	_, listed := file.Member(n.Self)
	credential, err := file.Credential(n.Self)
	if !listed || err != nil {
		return ""
	}
	return credential.Authority.String()
}

// signingKeys follows the keys that the node honours.
func (n *node) signingKeys() func() (signing.Keyring, error) {
	return signing.Follow(n.ledger, n.Self, n.Cluster.SharedDerive(), admin.OldSecrets(n.Cluster)...)
}
