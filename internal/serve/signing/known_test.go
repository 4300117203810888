package signing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
)

func TestAnUprightPictureIsCappedAsTheSameOneLyingDown(t *testing.T) {
	terms := Terms{MaxHeight: 1080}
	require.True(t, terms.Allows(1920, 1080))
	known.Bug(t, "Should be true", func(t require.TestingT) { require.True(t, terms.Allows(1080, 1920)) })
}
