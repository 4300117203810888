//go:build libav

package probe

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/colour"
	"github.com/wick-cluster/wick/internal/engine/demux"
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
	scalingFrom   = work{pixel: 0.2}
	scalingTo     = work{pixel: 0.4}
	recolouring   = work{pixel: 1.5}
	copying       = work{bit: 1}
	encoding      = work{3.5, 25}
)

// prices gives the ladder's tracks. A price comes from what the import measured of the source and of
// its samples, in pixels and bits. A clock would tell more of the importing node and its load than of the title.
func prices(scan *demux.Scan, plan *media.Plan, r *recipe.Recipe, f *film, ladder profile.Ladder) (tracks []media.Track) {
	p := &r.Video
	p.Decode = decodeTime(scan.Video, p, f, func(demux.Picture) bool { return true })
	for i := range r.Rungs {
		price := encodePrice(plan, p, f, &r.Rungs[i], p.Decode, slices.Contains(r.SoftenedRungs, media.Video.Track(i)))
		tracks = append(tracks, media.Track{Rendition: ladder[i].Rendition, Nth: uint8(i + 1), Price: price})
	}
	return tracks
}

// decodeTime is the CPU time to decode some of the pictures of an average second.
func decodeTime(t *demux.Track, p *recipe.Video, f *film, isDecoded func(demux.Picture) bool) time.Duration {
	decode, known := decoding[t.Codec]
	if !known {
		decode = otherDecoding
	}
	var total float64
	for _, picture := range t.Pictures {
		if isDecoded(picture) {
			total += decode.of(float64(f.pixels), float64(8*picture.Size))
		}
	}
	return time.Duration(total / float64(len(t.Pictures)) / p.Step.Seconds())
}

// encodePrice is that of a rung, given the time to decode a second for it.
func encodePrice(plan *media.Plan, p *recipe.Video, f *film, rung *recipe.Rung, decode time.Duration, soft bool) time.Duration {
	rate := plan.FrameRate() / float64(rung.Stride())
	from, to := float64(f.pixels)*rate, float64(rung.Width*rung.Height)*rate
	second := float64(decode) + encoding.of(to, float64(rung.Average))
	if p.Scan != recipe.FramePerPicture {
		second += deinterlacing.of(float64(f.pixels)*plan.FrameRate(), 0)
	}
	if from != to || p.Bytes != f.pixels*3/2 {
		second += scalingFrom.of(from, 0) + scalingTo.of(to, 0)
	}
	if soft {
		second += scalingFrom.of(from, 0) + scalingTo.of(to, 0)
	}
	if !colour.Alike(f.look.System, p.Output) {
		second += recolouring.of(to, 0)
	}
	return priceOfSegment(second)
}

// copyPrice is that of reading a copied rung, checking it and passing it on.
func copyPrice(rung *recipe.Rung) time.Duration {
	return priceOfSegment(copying.of(0, float64(rung.Average)))
}

// priceOfSegment takes the nanoseconds of work for each second of play.
func priceOfSegment(second float64) time.Duration {
	const least = 10 * time.Millisecond
	return least + time.Duration(second*media.SegmentLength.Seconds()).Round(time.Millisecond)
}
