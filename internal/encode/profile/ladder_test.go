package profile_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/profile"
)

func TestALadderHasOneSpelling(t *testing.T) {
	for given, stored := range map[string]string{
		"240,720,source":            "240p,720p,source",
		"Source, 2160P ,144":        "144p,2160p,source",
		"144:15fps:100K,1080p:4.5M": "144p:100k:15fps,1080p:4500k",
	} {
		ladder, err := profile.ParseLadder(given)
		require.NoError(t, err)
		assert.Equal(t, stored, ladder.String())
	}
}

func TestAnImpossibleLadderIsRefused(t *testing.T) {
	for given, why := range map[string]string{
		"":                "needs a rung",
		"720,":            "use 144, 240",
		"700":             "use 144, 240",
		"4320":            "use 144, 240",
		"lite":            "use 144, 240",
		"720,720p:1M":     "720p twice",
		"source:3M":       "can have no cap",
		"2160:100k":       "from 1600k to 64000k",
		"720:3000":        "800k or 2.5M",
		"720:0fps":        "from 5fps to 60fps",
		"720:1M:2M":       "two caps",
		"360:1M,720:900k": "needs a higher bitrate",
	} {
		_, err := profile.ParseLadder(given)
		assert.ErrorContains(t, err, why, given)
	}
}

func FuzzAStoredLadderReadsBackTheSame(f *testing.F) {
	f.Add("144:100k:15fps,720:2.5M,source")
	f.Fuzz(func(t *testing.T, text string) {
		ladder, err := profile.ParseLadder(text)
		if err != nil {
			return
		}
		again, err := profile.ParseLadder(ladder.String())
		require.NoError(t, err)
		assert.Equal(t, ladder, again)
	})
}
