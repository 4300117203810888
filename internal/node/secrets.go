package node

import (
	"github.com/wick-cluster/wick/internal/operate/admin"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// fileOnDisk is whom the node would trust after a restart.
func (n *node) fileOnDisk() admin.FileTrust {
	file, err := clusterfile.Load(n.ClusterPath)
	if err != nil {
		return admin.FileTrust{}
	}
	_, listed := file.Member(n.Self)
	credential, err := file.Credential(n.Self)
	if !listed || err != nil {
		return admin.FileTrust{}
	}
	return admin.FileTrust{Own: credential.Authority, Outgoing: credential.OutgoingAuthorities()}
}

// signingKeys follows the keys that the node honours.
func (n *node) signingKeys() func() (signing.Verifier, error) {
	return signing.Follow(n.ledger, n.Self, n.Cluster.SharedDerive(), admin.OldSecrets(n.Cluster)...)
}
