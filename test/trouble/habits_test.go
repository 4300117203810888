//go:build linux

package trouble_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/test/rig"
)

// playMix plays clients of every habit against twelve slots, and requires that "wick check" passes.
func playMix(t *testing.T, viewers, duration string) map[string]bench.Group {
	c := rig.Up(t, rig.Options{Slots: 4, BytesScale: rig.PackScale, Catalog: rig.Titles(200, 3600)})
	path := filepath.Join(t.TempDir(), "mix.rec")
	t.Log("\n" + c.Wick("bench", "--seed", "1", "--viewers", viewers, "--rise", "1m", "--ramp", "0s", "--duration", duration, "--record", path,
		"--televisions", "0.4", "--resting", "0.4", "--fast", "0.2", "--downloads", "2", "--preloads", "10"))
	t.Log("\n" + c.Wick("check", path))
	rec, err := record.Load(path)
	require.NoError(t, err)
	groups := map[string]bench.Group{}
	for _, g := range bench.Summarize(rec).Groups {
		groups[g.Habit] = g
		assert.Zero(t, g.Errors, "errors to %s clients", g.Habit)
	}
	require.Len(t, groups, int(record.Habits))
	return groups
}

func TestClientsOfEveryHabitShareACluster(t *testing.T) {
	t.Run("with room", rig.Simulated(func(t *testing.T) {
		groups := playMix(t, "10", "100s")
		assert.Greater(t, groups["download"].FetchRate, 4.0, "downloads get the idle slots")
	}))
	t.Run("without", rig.Simulated(func(t *testing.T) {
		groups := playMix(t, "150", "150s")
		assert.Positive(t, groups["ordinary"].TurnedAway)
	}))
}
