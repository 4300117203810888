// Package seeded runs property tests on the same draws every time, so that a run fails only for what has changed.
package seeded

import (
	"flag"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// fixSeed keeps a seed from the command line. With none, rapid would draw one from the clock.
var fixSeed = sync.OnceValue(func() error {
	seed := flag.Lookup("rapid.seed").Value
	if seed.String() != "0" {
		return nil
	}
	return seed.Set("1")
})

// Check is rapid.Check with a fixed seed. To search further, give "go test" -rapid.seed and -rapid.checks.
func Check(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	require.NoError(t, fixSeed())
	rapid.Check(t, property)
}
