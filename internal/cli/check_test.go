package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/record"
)

func TestStatedFaultsAreRead(t *testing.T) {
	stated, err := parseStated(record.Withdrawn, "a-film=1s-2s,b=1m-")
	require.NoError(t, err)
	assert.Equal(t, []record.Stated{
		{Kind: record.Withdrawn, Subject: "a-film", Interval: record.Interval{From: 1e6, To: 2e6}},
		{Kind: record.Withdrawn, Subject: "b", Interval: record.Interval{From: 60e6, To: record.Forever}},
	}, stated)
	for _, text := range []string{"1s-2s", "n1=2s-1s", "n1=2s", "n1=-2s", ""} {
		_, err := parseStated(record.Down, text)
		assert.ErrorContains(t, err, "ID=40s-55s", text)
	}
}
