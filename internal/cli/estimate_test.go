package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog"
)

func TestAnEstimateNeedsEachProfileThatTheCatalogueNames(t *testing.T) {
	rows := []catalog.Row{{ID: "a"}, {ID: "b", Profile: "standard"}, {ID: "c", Profile: "cinema"}}
	_, err := defineProfiles(nil, rows)
	require.ErrorContains(t, err, "--profile cinema=")
	for _, bad := range []string{"cinema", "cinema=123", "=720", "standard=720"} {
		_, err = defineProfiles([]string{bad}, nil)
		require.Error(t, err, bad)
	}
	profiles, err := defineProfiles([]string{"cinema=240,720,source"}, rows)
	require.NoError(t, err)
	assert.Equal(t, "240p,720p,source", profiles["cinema"].Rungs)
}
