package av1

import (
	"bytes"
	_ "embed"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// tiled is nine pictures from SVT-AV1 1.4.1, each in two tiles. Package cenc checks the tiles' places against shaka-packager.
//
//go:embed testdata/tiled.obu
var tiled []byte

func TestHeaderIsTheEncoders(t *testing.T) {
	s := Sequence{Width: 130, Height: 64, Primaries: 1, Transfer: 1, Matrix: 1}
	require.True(t, bytes.HasPrefix(Sample(tiled), s.Header()))
}

func TestCodecNamesTheLevelAndAnyOtherColours(t *testing.T) {
	for want, c := range map[string]struct {
		width, height, rate, bitrate, matrix int
	}{
		"av01.0.00M.08":                  {426, 240, 30, 600_000, 1},
		"av01.0.01M.08":                  {426, 240, 30, 1_600_000, 1},
		"av01.0.04M.08.0.111.01.01.06.0": {720, 576, 25, 2_000_000, 6},
		"av01.0.05M.08":                  {1280, 720, 30, 4_000_000, 1},
		"av01.0.08M.08":                  {1920, 1080, 30, 9_000_000, 1},
		"av01.0.09M.08":                  {1080, 1920, 60, 9_000_000, 1},
		"av01.0.13M.08":                  {3840, 2160, 60, 25_000_000, 1},
	} {
		level := LevelFor(c.width, c.height, float64(c.rate), c.bitrate)
		assert.Equal(t, want, Sequence{Level: level, Primaries: 1, Transfer: 1, Matrix: c.matrix}.Codec())
	}
	assert.Equal(t, 41, Level(9).Number())
}

func TestTilesNeedAWholeStream(t *testing.T) {
	tiles, err := new(Stream).Tiles(tiled)
	require.NoError(t, err)
	require.Len(t, tiles, 2*9)

	_, err = new(Stream).Tiles(tiled[:tiles[1].To-1])
	require.ErrorIs(t, err, errTruncated)
	_, frames, err := cut(Sample(tiled))
	require.NoError(t, err)
	_, err = new(Stream).Tiles(frames)
	require.ErrorContains(t, err, "before its sequence header")
}

func FuzzTiles(f *testing.F) {
	f.Add(tiled)
	f.Add(tiled[:400])
	f.Fuzz(func(t *testing.T, sample []byte) {
		tiles, _ := new(Stream).Tiles(sample)
		end := 0
		for _, tile := range tiles {
			if tile.From < end || tile.To <= tile.From || tile.To > len(sample) {
				t.Fatalf("the tile %v is out of place", tile)
			}
			end = tile.To
		}
	})
}
