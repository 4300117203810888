package admin

import (
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

const secretsPrefix = "secrets/"

// SecretsNote is the setting by which a node says which secrets it runs with. It reveals nothing of them.
func SecretsNote(node member.ID, secrets clusterfile.Secrets) ledger.Setting {
	return ledger.Setting{Name: secretsPrefix + node.String(), Value: []byte(secrets.Fingerprint())}
}

// halfRotated reports whether this node stands between two steps of a rotation, or some member runs with other secrets.
func (h *Handler) halfRotated(own api.Process) bool {
	if h.Cluster.Rotating() || own.SecretsOnDisk != "" && own.SecretsOnDisk != own.Secrets {
		return true
	}
	for _, m := range h.Consensus.Members() {
		if said, ok := h.Ledger.Setting(secretsPrefix + m.ID.String()); ok && string(said) != own.Secrets {
			return true
		}
	}
	return false
}

// removedWithSecret lists the removed nodes that last ran with the present secret. One that never
// said which it had is taken to have the first.
func (h *Handler) removedWithSecret() (ids []string) {
	present := h.Cluster.Secrets
	present.Next = peer.Secret{}
	for _, id := range roster.Removed(h.Ledger) {
		said, ok := h.Ledger.Setting(secretsPrefix + id.String())
		if string(said) == present.Fingerprint() || !ok && len(present.Old) == 0 {
			ids = append(ids, id.String())
		}
	}
	return ids
}
