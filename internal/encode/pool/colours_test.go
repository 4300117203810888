package pool_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/videotest"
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
		require.ErrorIs(t, importWith(matrix), encode.ErrSource)
	}
	require.NoError(t, importWith(200), "a reserved number is no label")

	const hevc = "-c:v libx265 -preset ultrafast -x265-params log-level=none -bsf:v hevc_metadata=matrix_coefficients=16"
	_, _, err := e.Probe(t.Context(), videotest.Make(t, "a.ts", hevc, oneSecond))
	require.ErrorContains(t, err, "matrix 16")

	file := contents(t, videotest.Make(t, "a.mp4", "-c:v mpeg4 -color_primaries bt709 -color_trc bt709 -colorspace bt709", oneSecond))
	file[bytes.Index(file, []byte("colrnclx"))+13] = 17
	_, _, err = e.Probe(t.Context(), text("b.mp4", string(file))(t))
	require.ErrorContains(t, err, "matrix 17", "where only the container says so")
}

func TestRGBOfLimitedRangeKeepsItsBlack(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for _, c := range []struct {
		samples   string
		fullRange int
		want      []int
	}{
		{"0x101010", 0, []int{0, 0, 0}},
		{"0xebebeb", 0, []int{255, 255, 255}},
		{"0xbc663b", 0, []int{200, 100, 50}},
		{"0x101010", 1, []int{16, 16, 16}},
		{"0xc86400", 0, []int{200, 100, 0}}, // the samples show that the label is wrong
	} {
		options := fmt.Sprint("-c:v libx264rgb -qp 0 -bsf:v h264_metadata=video_full_range_flag=", c.fullRange)
		plan := probe(t, e, videotest.Make(t, "a.mp4", options, "color="+c.samples+":size=320x180:rate=25:duration=1,format=rgb24"))
		shown := watch(t, e, plan, media.R360, 0).Frames[0].Grey
		require.InDeltaSlice(t, c.want, shown[:], 3, "%+v", c)
	}
}
