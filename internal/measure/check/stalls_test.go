package check

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/measure/record"
)

func TestEachHabitAtOrdinarySpeedMustPlayOnByItself(t *testing.T) {
	for habit := range record.Habits {
		result := judged(t, Options{}, func(r *record.Record) {
			// The stall is a hundredth of this habit's time, and next to nothing of everybody's.
			r.Timeline = record.Timeline{{Played: 1e6 * second, Stalled: second}}
			r.Groups = record.Groups{habit: {Timeline: record.Timeline{{Played: 100 * second, Stalled: second}}}}
		})
		assert.Equal(t, habit > record.Television, result.OK(), habit)
		assert.Contains(t, result.String(), habit.String())
	}
}
