package pool_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

// Matrices 15 to 17 of H.273 are not YCbCr. FFmpeg 5.1 does not know them, and reports that no matrix is declared.
func TestAColourMatrixThatFFmpegDoesNotKnowIsRefused(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	importWith := func(matrix int) error {
		options := fmt.Sprint(h264, "-bsf:v h264_metadata=matrix_coefficients=", matrix)
		_, _, err := e.Probe(t.Context(), videotest.Make(t, "a.mp4", options, oneSecond))
		return err
	}
	require.ErrorContains(t, importWith(14), "matrix 14", "the label reaches the import")
	for _, matrix := range []int{15, 16, 17} {
		err := importWith(matrix)
		known.Bug(t, func(t require.TestingT) { require.ErrorIs(t, err, encode.ErrSource) })
	}
}

func TestRGBOfLimitedRangeKeepsItsBlack(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	const options = "-c:v libx264rgb -qp 0 -bsf:v h264_metadata=video_full_range_flag=0"
	const black = "color=0x101010:size=320x180:rate=25:duration=1,format=rgb24"
	plan := probe(t, e, videotest.Make(t, "a.mp4", options, black))
	shown := watch(t, e, plan, media.R360, 0).Frames[0].Grey
	known.Bug(t, func(t require.TestingT) { require.InDeltaSlice(t, []int{0, 0, 0}, shown[:], 3) })
}
