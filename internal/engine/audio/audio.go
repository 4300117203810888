//go:build libav

// Package audio makes a title's audio tracks, as AAC, such that segments made apart join without
// a click and stay in step with the picture.
//
// Segments are cut between AAC frames. Each is encoded with some frames to spare on both sides,
// which are then dropped, so the frames that overlap at a join were made from the same samples.
package audio

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/engine/remux"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	spareFrames  = 4 // on each side
	primingFrame = 1 // that the encoder puts first
	// warmUp is how long a decoder runs before its frames have a vote.
	warmUp = 300 * time.Millisecond
)

// Encode makes the frames of one segment of a track. The notes name any gap that the import did not.
func Encode(files *demux.Files, plan *media.Plan, r *recipe.Recipe, key media.Key) (_ []fmp4.Sample, notes []string, _ error) {
	defer libav.Portable()()
	track := &r.AudioTracks[key.Rendition-media.Audio.Track(0)]
	if track.Dolby != nil {
		frames, err := remux.Dolby(files, plan, r, track, key.Index)
		return frames, nil, err
	}
	if track.Copied != nil {
		frames, err := remux.AAC(files, plan, r, track, key.Index)
		return frames, nil, err
	}
	first, count := recipe.AudioFrames(plan, key.Index)
	mixed, gaps, err := render(files, &r.Container, track, windowOf(r, first, count))
	if err != nil {
		return nil, nil, err
	}
	if len(gaps) > 0 {
		notes = []string{fmt.Sprintf("its sound does not decode %s, and is silent there", recipe.DescribeRanges(gaps, r.Origin))}
	}
	dither(mixed, first-spareFrames)
	budget := track.Budget(count)
	for bitrate := track.Bitrate(); bitrate > track.Bitrate()/16; {
		packets, err := compress(mixed, bitrate)
		if err != nil {
			return nil, nil, err
		}
		var frames []fmp4.Sample
		size := 0
		for _, data := range packets[primingFrame+spareFrames:][:count] {
			frames, size = append(frames, fmp4.Sample{Data: data, Duration: recipe.AudioFrame, Sync: true}), size+len(data)
		}
		if size <= budget {
			return frames, notes, nil
		}
		bitrate = bitrate * budget / size * 15 / 16
	}
	return nil, nil, fmt.Errorf("the sound of %s does not keep to its bitrate", key)
}

// windowOf is that of some AAC frames, with the spare ones on each side.
func windowOf(r *recipe.Recipe, first, count int64) window {
	return window{
		origin: r.Origin, first: (first - spareFrames) * recipe.AudioFrame, count: (count + 2*spareFrames) * recipe.AudioFrame,
		joins: [2]int64{first * recipe.AudioFrame, (first + count) * recipe.AudioFrame},
	}
}

// render gives a track's samples in a window, and the gaps in them that the import did not find.
func render(files *demux.Files, c *recipe.Container, track *recipe.Audio, w window) (pcm, timeSet, error) {
	from, to := w.time(w.joins[0])-reach-warmUp, w.time(w.joins[1])+reach
	mixed := silence(track.Channels(), int(w.count))
	isHeard := func(f recipe.Feed) bool {
		overlaps := f.Start < to && f.End > from
		return f.End == 0 || overlaps
	}
	if !slices.ContainsFunc(track.Feeds, isHeard) {
		return mixed, nil, nil
	}
	readers, gaps, err := decodeChecked(files, c, track, pass{from: from, to: to}, w)
	if err != nil {
		return nil, nil, err
	}
	folded := false
	for _, r := range readers {
		for c, channel := range place(r.frames, r.feed, w, len(mixed)) {
			add(mixed[c], channel, 1)
		}
		folded = folded || r.channels > len(mixed)
	}
	if track.Gain != 0 {
		amplify(mixed, track)
	} else if folded {
		limit(mixed, ceiling)
	}
	return mixed, gaps, nil
}

// decodeChecked is decode, but never gives silence for audio that can be had. A demuxer or a decoder that
// starts in mid-stream may lose its way, so it tries from ever earlier points. From the start of the file it
// does just what an import does that hears all. It gives the gaps that an earlier release's import missed.
func decodeChecked(files *demux.Files, c *recipe.Container, track *recipe.Audio, way pass, w window) ([]*reader, timeSet, error) {
	lost := func(readers []*reader) (all timeSet) {
		for _, r := range readers {
			all = append(all, r.lost(recipe.TimeRange{From: w.time(w.first), To: w.time(w.first + w.count)})...)
		}
		return all.joined(0)
	}
	readers, err := decode(files, c, track, way)
	if err != nil || lost(readers) == nil {
		return readers, nil, err
	}
	heardAll := track.Feeds[0].End != 0
	way.thorough, way.verdict = true, func(readers []*reader, point time.Duration) error {
		mayBeLate := heardAll || point > way.from-skew
		if lost(readers) != nil && mayBeLate {
			return demux.ErrLate
		}
		return nil
	}
	readers, err = decode(files, c, track, way)
	if err != nil || lost(readers).length() <= brief {
		return readers, nil, err
	}
	if heardAll {
		return nil, nil, encode.Fault("its sound does not decode %s, though it did at the import", recipe.DescribeRanges(lost(readers), w.origin))
	}
	// Where a demuxer finds its way again after damage depends on what it has read before.
	files.Close()
	defer files.Close()
	readers, err = decode(files, c, track, way)
	return readers, lost(readers), err
}

// compress encodes whole frames, and gives at least as many.
func compress(p pcm, bitrate int) ([][]byte, error) {
	layout := map[int]string{2: "stereo", 6: "5.1"}[len(p)]
	options := libav.Options{"b": strconv.Itoa(bitrate), "aac_coder": "fast", "aac_pns": "0", "threads": "1"}
	return compressWith("aac", layout, recipe.AudioFrame, options, p)
}

func compressWith(codec, layout string, frameSize int, options libav.Options, p pcm) (packets [][]byte, _ error) {
	encoder, err := libav.NewAudioEncoder(codec, layout, recipe.AudioRate, options)
	if err != nil {
		return nil, err
	}
	defer encoder.Close()
	for at := 0; at <= len(p[0]); at += frameSize {
		var f *libav.Frame
		if at < len(p[0]) {
			f, err = libav.NewAudio(layout, recipe.AudioRate, frameSize)
			if err != nil {
				return nil, err
			}
			f.SetPTS(time.Duration(at))
			for c := range p {
				copy(f.Channel(c), p[c][at:])
			}
		}
		ready, err := encoder.Encode(f)
		f.Free()
		if err != nil {
			return nil, err
		}
		packets = append(packets, ready...)
	}
	if want := len(p[0]) / frameSize; len(packets) < want {
		return nil, fmt.Errorf("the encoder made %d frames of %d", len(packets), want)
	}
	return packets, nil
}

// SelfTest puts a fixed sound through the resampler, the limiter and the encoder, and writes the result.
func SelfTest(w io.Writer) error {
	defer libav.Portable()()
	const rate, frames = 44_100, 12
	for _, channels := range []int{2, 6} {
		f := frame{rate: rate, pcm: silence(channels, rate/4)}
		for c := range f.pcm {
			for i := range f.pcm[c] {
				f.pcm[c][i] = float32(i*i*(c+1)/4096%256-128) / 128 * float32(i/2000%2) // bursts of a rising saw
			}
		}
		const count = frames * recipe.AudioFrame
		p := place([]frame{f}, &recipe.Feed{Grid: 1}, window{count: count, joins: [2]int64{0, count}}, channels)
		limit(p, ceiling)
		dither(p, 0)
		packets, err := compress(p, 64_000*channels)
		if err != nil {
			return err
		}
		if _, err := w.Write(slices.Concat(packets...)); err != nil {
			return err
		}
	}
	return nil
}
