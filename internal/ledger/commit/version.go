package commit

import (
	"context"
	"crypto/rand"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

// Raise lifts the cluster's version to this program's, if these members allow it.
func (c *Client) Raise(ctx context.Context, members []member.Member) error {
	if !c.ledger.MayRaise(c.net.Self(), members) {
		return nil
	}
	raise := ledger.Command{Nonce: []byte(rand.Text())} // a nonce begins the ledger's trail
	_, err := c.send(ctx, raise.Encode())
	return err
}

// encode gives a command that must wait for the end of an upgrade a moment to see it end.
func (c *Client) encode(ctx context.Context, cmd ledger.Command) ([]byte, error) {
	if data, err := c.ledger.Encode(cmd); err == nil {
		return data, nil
	}
	if err := c.ledger.AwaitUpgrade(ctx); err != nil {
		return nil, err
	}
	return c.ledger.Encode(cmd)
}
