package worker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/media"
)

func TestOnlyASoundNodeOfAnEmulatedClusterTestsItsEncoderRarely(t *testing.T) {
	sound := builds{names: []string{media.StandInBuild, "real"}}
	standIns := workload{standIn: true}
	assert.Equal(t, testUnusedEvery, sound.nextTestAfter(standIns))

	assert.Equal(t, testEvery, sound.nextTestAfter(workload{}), "it may be given real video next")
	assert.Equal(t, testEvery, sound.nextTestAfter(workload{standIn: true, realVideo: true}))
	assert.Equal(t, testEvery, builds{names: sound.names, problem: "one crashed"}.nextTestAfter(standIns))
	assert.Equal(t, testEvery, builds{names: sound.names[:1]}.nextTestAfter(standIns), "an encoder may be installed")
	assert.Equal(t, retestAfter, builds{}.nextTestAfter(standIns))
}
