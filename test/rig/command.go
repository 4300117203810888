//go:build linux

package rig

import (
	"strings"

	"github.com/stretchr/testify/require"
)

// Try runs a command that may fail against a node that is ready, and gives both of its outputs as one.
func (c *Cluster) Try(args ...string) (string, error) {
	c.t.Helper()
	out, err := Command(c.up.Binary, append(args, c.address()...)...).CombinedOutput()
	checkForAlarms(c.t, "wick "+args[0], string(out))
	return string(out), err
}

// Refuses runs a command that must fail, and gives its output.
func (c *Cluster) Refuses(args ...string) string {
	c.t.Helper()
	out, err := c.Try(args...)
	require.Error(c.t, err, "wick %s:\n%s", strings.Join(args, " "), out)
	return out
}
