package known

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type outcome struct{ failed bool }

func (*outcome) Helper()                 {}
func (*outcome) Logf(string, ...any)     {}
func (o *outcome) Errorf(string, ...any) { o.failed = true }

func TestABugsTestPassesOnlyWhileItFailsAsExpected(t *testing.T) {
	fails := func(right func(require.TestingT)) bool {
		var o outcome
		Bug(&o, "actual *: 2", right)
		return o.failed
	}
	assert.False(t, fails(func(t require.TestingT) { assert.Equal(t, 1, 2) }))
	assert.False(t, fails(func(t require.TestingT) {
		require.Equal(t, 1, 2)
		panic("a failed requirement must end the check")
	}))
	assert.True(t, fails(func(t require.TestingT) { assert.Equal(t, 1, 1) }), "it is gone")
	assert.True(t, fails(func(t require.TestingT) { assert.Equal(t, 1, 3) }), "it has changed")
	assert.True(t, fails(func(t require.TestingT) {
		assert.Equal(t, 1, 2)
		assert.Empty(t, "text")
	}), "it hides another")
}

func TestALimitsTestPassesOnlyWhileItFailsAsExpected(t *testing.T) {
	for actual, fails := range map[int]bool{1: true, 2: false, 3: true} {
		var o outcome
		Limit(&o, "actual *: 2", func(t require.TestingT) { assert.Equal(t, 1, actual) })
		assert.Equal(t, fails, o.failed, actual)
	}
}

func TestAFiguresTestPassesOnlyBetweenItsLimitAndItsWorst(t *testing.T) {
	for figure, fails := range map[float64]bool{0: true, 1: true, 2: false, 3: false, 4: true, math.NaN(): true} {
		var o outcome
		Excess(&o, figure, 1, 3)
		assert.Equal(t, fails, o.failed, figure)
	}
}
