package playhead

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

func everyEvidence() (all []Evidence) {
	for _, trail := range []wire.Start{wire.Unsure, wire.Starts, wire.Continues, wire.Probes} {
		for bits := range 1 << 5 {
			all = append(all, Evidence{trail, bits&1 != 0, bits&2 != 0, bits&4 != 0, bits&8 != 0, bits&16 != 0})
		}
	}
	return all
}

// Only a request that begins playback is refused for load.
func TestOnlyAPlayersWordOrAnAdmissionMakesAStartOfWhatMayPlayOn(t *testing.T) {
	for _, e := range everyEvidence() {
		mayPlayOn := e.Trail == wire.Continues || e.Follows || e.InLanes
		if mayPlayOn && !e.Declared && !e.Admitted {
			assert.False(t, Classify(e).Begins(), "%+v", e)
		}
	}
}

func TestARequestThatNothingLeadsToBeginsPlayback(t *testing.T) {
	for _, e := range everyEvidence() {
		jumps := e.Trail == wire.Unsure || e.Trail == wire.Starts
		if jumps && !e.Follows && !e.InLanes {
			assert.True(t, Classify(e).Begins(), "%+v", e)
		}
	}
}

func TestNoEvidenceMakesAViewerOfAProbe(t *testing.T) {
	for _, e := range everyEvidence() {
		assert.Equal(t, e.Trail == wire.Probes, Classify(e) == Probe, "%+v", e)
	}
}
