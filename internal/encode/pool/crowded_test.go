package pool_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/encode/videotest"
)

func TestProbesThatDoNotFitInMemoryTogetherTakeTurns(t *testing.T) {
	t.Parallel()
	path, encoder := videotest.Ordinary(t, 1), videotest.Tamper(t, program(t))
	// The first probe holds all of the memory for a while, and any other is killed meanwhile.
	encoder.Misbehave(`if mkdir "$0.held"; then sleep 3; touch "$0.freed"; fi; test -e "$0.freed" || ` + videotest.Crash + "; exit 0")
	e := newEncoder(t, encoder.Path)
	var probes sync.WaitGroup
	for range 2 {
		probes.Go(func() {
			_, _, err := e.Probe(t.Context(), path)
			assert.NoError(t, err)
		})
	}
	probes.Wait()
}
