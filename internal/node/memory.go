package node

import (
	"net"

	"github.com/wick-cluster/wick/internal/node/encoders"
)

// encodeMemory is the bytes that this node's encodes may hold, or 0 if the machine's memory is unknown.
// By default the nodes at one address share what one would have.
func (n *node) encodeMemory() int64 {
	if n.EncodeMemory > 0 {
		return n.EncodeMemory
	}
	self, _ := n.Cluster.Member(n.Self)
	here, _, _ := net.SplitHostPort(self.PeerAddr)
	sharers := 0
	for _, m := range n.Cluster.Members {
		if address, _, _ := net.SplitHostPort(m.PeerAddr); address == here {
			sharers++
		}
	}
	return encoders.DefaultMemory() / int64(max(1, sharers))
}
