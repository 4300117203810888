package audience_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/media"
)

type settings map[string][]byte

func (s settings) Setting(name string) ([]byte, bool) {
	value, ok := s[name]
	return value, ok
}

func TestAFilmsFirstMinutesTakeHalfOfItsRequests(t *testing.T) {
	h, saved := audience.Assumed(), make([]bool, 1350)
	assert.InDelta(t, 1, h.Unsaved(saved), 1e-9)
	for i := range saved {
		saved[i] = true
		if i == 150 {
			assert.InDelta(t, 0.5, h.Unsaved(saved), 0.05)
		}
	}
	assert.Zero(t, h.Unsaved(saved))
}

func TestAShortLaddersTopRungTakesThoseWhoWantMore(t *testing.T) {
	shares := audience.Assumed().Shares(2)
	assert.InDeltaSlice(t, []float64{0.1, 0.9, 0, 0}, shares[:], 1e-9)
}

func TestHabitsAreReadFromTheLedgerOrAssumed(t *testing.T) {
	h := audience.Assumed()
	h.Mix, h.Tracks = [...]float64{1, 0, 0, 0}, map[audience.Sort]float64{{Kind: media.Audio, Language: "cy"}: 0.5}
	assert.Equal(t, h, audience.ReadHabits(settings{audience.HabitsSetting: h.Encode()}))
	assert.Equal(t, audience.Assumed(), audience.ReadHabits(settings{}))
	assert.Equal(t, audience.Assumed(), audience.ReadHabits(settings{audience.HabitsSetting: []byte("rot")}))
}
