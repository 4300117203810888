//go:build linux

package rig

import "github.com/wick-cluster/wick/internal/ledger/readlease"

// ShortenLease sets the shortest read lease, for a test whose takedowns would otherwise wait 30 s for a node that it has killed.
func (c *Cluster) ShortenLease() {
	c.t.Helper()
	c.lease = readlease.MinLength.String()
	c.Wick("lease", c.lease)
}
