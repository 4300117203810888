package peer

import (
	"bytes"
	"context"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// HoldsAddress calls the address at which the others reach this node, and reports whether it is
// this process that answers there. It fails if no process answers under the node's id.
func (n *Network) HoldsAddress(ctx context.Context, self member.Member) (bool, error) {
	raw, err := n.dialTCP(ctx, self)
	if err != nil {
		return false, err
	}
	defer raw.Close()
	conn, err := secure(ctx, n.tlsConfig(), raw, n.self, protoHTTP)
	if err != nil {
		return false, err
	}
	// Each process draws a key of its own.
	return bytes.Equal(conn.ConnectionState().PeerCertificates[0].Raw, n.trust.Load().shown.Certificate[0]), nil
}
