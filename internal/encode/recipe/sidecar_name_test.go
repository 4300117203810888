package recipe

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

func TestARecipeKeepsASidecarsNameInAnyEncoding(t *testing.T) {
	const name = ".Fran\xe7ais.srt"
	stored, err := (&Recipe{Version: Version, Subtitles: []Subtitles{{Sidecar: name}}}).Encode()
	require.NoError(t, err)
	read, err := Of(&media.Plan{Source: &media.Source{Recipe: stored}, Listed: []media.Track{{Rendition: media.Subtitles.Track(0)}}})
	require.NoError(t, err)
	require.Equal(t, name, read.Subtitles[0].Sidecar)
}
