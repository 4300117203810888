package contain

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPanicBecomesAnErrorThatNamesItsPlace(t *testing.T) {
	var rungs []int
	_, err := Get(func() (int, error) { return rungs[0], nil })
	require.ErrorIs(t, err, ErrPanic)
	require.Regexp(t, `index out of range.*, at contain/contain_test.go:\d+ < `, err.Error())

	require.Equal(t, io.EOF, Run(func() error { return io.EOF }))
}
