package recipe

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

func TestARecipeKeepsASidecarsNameInAnyEncoding(t *testing.T) {
	const name = ".Fran\xe7ais.srt"
	r, tracks := Recipe{Rungs: make([]Rung, len(media.Ladder)), Version: Version, Subtitles: []Subtitles{{Sidecar: name}}}, []media.Track{{Rendition: media.Subtitles.Track(0)}}
	for i, rendition := range media.Ladder {
		r.Rungs[i], tracks = Rung{SPS: make([]byte, 4), PPS: []byte{1}}, append(tracks, media.Track{Rendition: rendition})
	}
	stored, err := r.Encode()
	require.NoError(t, err)
	read, err := Of(&media.Plan{Source: &media.Source{Recipe: stored}, Listed: tracks})
	require.NoError(t, err)
	require.Equal(t, name, read.Subtitles[0].Sidecar)
}
