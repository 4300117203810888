//go:build libav

package audio

import (
	"bytes"
	"math"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

// compressionLoss is the loudness, in LU, that AAC takes from a track. At low bitrates it drops the
// treble, which the standard weighs most. Some segments, spread over the title, stand for all.
// It takes the whole track's loudness, and also gives the highest sample that a decoder makes of those segments.
func compressionLoss(files *demux.Files, plan *media.Plan, r *recipe.Recipe, track *recipe.Audio, whole float64) (loss float64, peak float32, _ error) {
	samples := min(8, plan.Segments())
	before, after := newLoudnessMeter(track.Channels()), newLoudnessMeter(track.Channels())
	for i := range samples {
		first, count := recipe.AudioFrames(plan, (2*i+1)*plan.Segments()/(2*samples))
		mixed, _, err := render(files, &r.Container, track, windowOf(r, first, count))
		if err != nil {
			return 0, 0, err
		}
		dither(mixed, first-spareFrames)
		packets, err := compress(mixed, track.Bitrate())
		if err != nil {
			return 0, 0, err
		}
		heard, err := decompress(packets, len(mixed))
		if err != nil {
			return 0, 0, err
		}
		before.add(samplesOf(mixed, spareFrames, count))
		heard = samplesOf(heard, primingFrame+spareFrames, count)
		after.add(heard)
		for _, channel := range heard {
			peak = max(peak, peakOf(channel))
		}
	}
	loss = before.integrated() - after.integrated()
	if math.IsNaN(loss) || math.IsInf(loss, 0) { // the samples are silent
		return 0, peak, nil
	}
	const farQuieter, most = 6, 6
	if before.integrated() < whole-farQuieter { // a greater loss says only that the samples have little but hiss
		loss = min(loss, most)
	}
	return loss, peak, nil
}

// samplesOf gives the samples of some AAC frames.
func samplesOf(p pcm, first, count int64) (part pcm) {
	for _, channel := range p {
		part = append(part, channel[first*recipe.AudioFrame:][:count*recipe.AudioFrame])
	}
	return part
}

// decompress undoes compress.
func decompress(packets [][]byte, channels int) (pcm, error) {
	var stream []byte
	for _, packet := range packets {
		stream = append(stream, adtsHeader(channels, len(packet))...)
		stream = append(stream, packet...)
	}
	in, err := libav.Open(bytes.NewReader(stream), int64(len(stream)), "aac", libav.Options{"format_whitelist": "aac"})
	if err != nil {
		return nil, err
	}
	defer in.Close()
	decoder, err := in.Decoder(0, 1, nil, nil)
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	decoded, at := silence(channels, len(packets)*recipe.AudioFrame), 0
	take := func(f *libav.Frame) {
		defer f.Free()
		for c := range decoded {
			f.Floats(c, decoded[c][at:][:f.Samples()])
		}
		at += f.Samples()
	}
	for range packets {
		packet, err := in.Read()
		if err != nil {
			return nil, err
		}
		err = decoder.Decode(packet, take)
		packet.Free()
		if err != nil {
			return nil, err
		}
	}
	return decoded, nil
}

// adtsHeader goes before a frame of AAC-LC at 48 kHz that has so many bytes.
func adtsHeader(channels, size int) []byte {
	size += 7 // its own
	return []byte{0xff, 0xf1, byte(0x4c | channels>>2), byte(channels<<6 | size>>11), byte(size >> 3), byte(size<<5 | 0x1f), 0xfc}
}
