package known

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type outcome struct{ failed bool }

func (*outcome) Helper()                 {}
func (*outcome) Logf(string, ...any)     {}
func (o *outcome) Errorf(string, ...any) { o.failed = true }

func TestOnlyABugThatIsGoneFailsItsTest(t *testing.T) {
	var soft, hard, gone outcome
	Bug(&soft, func(t require.TestingT) { assert.Equal(t, 1, 2) })
	Bug(&hard, func(t require.TestingT) {
		require.Equal(t, 1, 2)
		panic("a failed requirement must end the check")
	})
	Bug(&gone, func(t require.TestingT) { assert.Equal(t, 1, 1) })
	assert.Equal(t, []outcome{{}, {}, {failed: true}}, []outcome{soft, hard, gone})
}
