package standin

import (
	"slices"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/media"
)

// The audio of a measured price list is silence, as AAC-LC in stereo.
const (
	sampleRate     = 48_000
	samplesAFrame  = 1024
	silenceBitrate = 9000 // most of which is the container
)

var (
	audioHeader = fmp4.Audio{Rate: sampleRate, Channels: 2, Config: []byte{0x11, 0x90}}
	silentFrame = fmp4.Sample{Data: []byte{0x21, 0x10, 0x04, 0x60, 0x8c, 0x1c}, Duration: samplesAFrame, Sync: true}
)

func audioVariant() media.Variant {
	return media.Variant{Codecs: audioHeader.Codec(), Bandwidth: silenceBitrate, AverageBandwidth: silenceBitrate, Timescale: sampleRate, Channels: 2}
}

func renderAudio(p encode.Part) []byte {
	framesBefore := func(picture uint32) uint64 {
		samples := uint64(picture) * uint64(p.Plan.FrameTicks) * sampleRate / uint64(p.Plan.Timescale)
		return samples / samplesAFrame
	}
	span := p.Plan.Part(p.Key, p.Number)
	first, end := framesBefore(span.First), framesBefore(span.First+span.Count)
	frames := slices.Repeat([]fmp4.Sample{silentFrame}, int(end-first))
	return fmp4.Fragment(sequenceOf(p.Key, p.Number), fmp4.Run{Track: fmp4.SoleTrack, Start: first * samplesAFrame, Samples: frames})
}
