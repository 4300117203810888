//go:build libav

package probe

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/engine/colour"
	"github.com/wick-cluster/wick/internal/encode/engine/demux"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// work is the nanoseconds of a reference core that a stage takes for each pixel and each bit.
type work struct{ pixel, bit float64 }

func (w work) of(pixels, bits float64) float64 { return w.pixel*pixels + w.bit*bits }

var (
	decoding = map[string]work{
		"h264": {1.2, 11}, "hevc": {2.6, 14}, "av1": {1.6, 14}, "vp9": {1.4, 12}, "prores": {1.5, 1.5}, "dnxhd": {1.5, 1.5},
		"jpeg2000": {20, 20},
	}
	otherDecoding = work{0.8, 4}
	deinterlacing = work{pixel: 2}
	scalingFrom   = work{pixel: 0.6}
	scalingTo     = work{pixel: 2}
	recolouring   = work{pixel: 4}
	encoding      = work{3.5, 25}
)

// prices gives the ladder's tracks. A price comes from what the import measured of the source and of
// its samples, in pixels and bits. A clock would tell more of the importing node and its load than of the title.
func prices(scan *demux.Scan, plan *media.Plan, r *recipe.Recipe, f *film, ladder []media.Rendition) (tracks []media.Track) {
	p := &r.Picture
	var bits float64
	for _, picture := range scan.Picture.Pictures {
		bits += float64(8 * picture.Size)
	}
	decode, known := decoding[scan.Picture.Codec]
	if !known {
		decode = otherDecoding
	}
	p.Decode = time.Duration(decode.of(float64(f.pixels), bits/float64(len(scan.Picture.Pictures))) / p.Step.Seconds())
	from := float64(f.pixels) * plan.FrameRate()
	for i, rung := range r.Rungs {
		to := float64(rung.Width*rung.Height) * plan.FrameRate()
		second := float64(p.Decode) + encoding.of(to, float64(rung.Average))
		if p.Scan != recipe.FramePerPicture {
			second += deinterlacing.of(from, 0)
		}
		if from != to || p.Bytes != f.pixels*3/2 {
			second += scalingFrom.of(from, 0) + scalingTo.of(to, 0)
		}
		if slices.Contains(r.Soft, media.Video.Track(i)) {
			second += scalingFrom.of(from, 0) + scalingTo.of(to, 0)
		}
		if !colour.Alike(f.look.System, p.Output) {
			second += recolouring.of(to, 0)
		}
		const least = 10 * time.Millisecond
		price := least + time.Duration(second*media.SegmentLength.Seconds()).Round(time.Millisecond)
		tracks = append(tracks, media.Track{Rendition: ladder[i], Nth: uint8(i + 1), Price: price})
	}
	return tracks
}
