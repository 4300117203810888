package commit

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// versionPatience covers the moment between the last node's start and the rise of the version.
	versionPatience = 2 * time.Second
	versionPoll     = 10 * time.Millisecond
)

// ErrUpgrading means that some node could not read a command. Nothing was done.
var ErrUpgrading = errors.New(`start every node with the new program, or remove those that are gone, and try again ("wick status" names them)`)

// AwaitVersion returns nil once the cluster has a version, or soon fails with ErrUpgrading.
func (c *Client) AwaitVersion(ctx context.Context, need member.Version) error {
	for began := time.Now(); max(c.ledger.Version(), member.Oldest) < need; {
		if time.Since(began) > versionPatience || !sleep.For(ctx, versionPoll) {
			return fmt.Errorf("this needs cluster version %d, and the cluster still has version %d: %w", need, c.ledger.Version(), ErrUpgrading)
		}
	}
	return nil
}

// Raise lifts the cluster's version to the highest that all these members read, if that is higher.
// A member that this ledger has never seen start has no say, or one that a founding or a recovery
// went on without would hold the version down.
func (c *Client) Raise(ctx context.Context, members []member.Member) error {
	common := c.ledger.Reads(c.net.Self())
	for _, m := range members {
		if c.ledger.Boot(m.ID) != 0 {
			common = min(common, c.ledger.Reads(m.ID))
		}
	}
	if common <= c.ledger.Version() {
		return nil
	}
	raise := ledger.Command{Version: common}
	if common >= member.Version4 { // this begins the ledger's trail, without which its restrictions can't be noted
		raise.Nonce = []byte(rand.Text())
	}
	_, err := c.send(ctx, raise.Encode())
	return err
}
