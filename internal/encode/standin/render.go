package standin

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/media"
)

// render makes a part: one closed GOP in one fragment, padded to the bitrate with noise that the
// burn's result seeds.
func render(p encode.Part, result uint64) []byte {
	if p.Key.Rendition.Kind() == media.Audio {
		return renderAudio(p)
	}
	span := p.Plan.Part(p.Key, p.Number)
	frames := codeFrames(p, span)

	bare := fragmentHeader
	for _, frame := range frames {
		bare += sampleHeader + len(frame)
	}
	target := int(int64(paddedBitrate(p.Plan, p.Key.Rendition)) * int64(p.Plan.Time(span.Count)) / int64(8*time.Second))
	padding := max(target-bare, leastPadding)
	padded := min(max(padding/paddingGrain, 1), len(frames)) // how many frames carry it

	noise := rand.NewPCG(result, workOf(p).Seed)
	data := make([]byte, 0, bare+padding)
	samples := make([]fmp4.Sample, len(frames))
	for i, frame := range frames {
		start := len(data)
		if i < padded {
			share := padding / (padded - i)
			data = appendPadding(data, share, noise)
			padding -= share
		}
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(frame))), frame...)
		samples[i] = fmp4.Sample{Data: data[start:], Duration: p.Plan.FrameTicks, Sync: i == 0}
	}
	start := uint64(span.First) * uint64(p.Plan.FrameTicks)
	return fmp4.Fragment(sequenceOf(p.Key, p.Number), fmp4.Run{Track: fmp4.VideoTrack, Start: start, Samples: samples})
}

// What a fragment holds besides its NAL units: once, and for each frame.
const fragmentHeader, sampleHeader = 96, 16 + 4

// sequenceOf numbers a rendition's fragments from 1.
func sequenceOf(key media.Key, part int) uint32 { return 2*key.Index + uint32(part) + 1 }

// isFragment reports whether b is one whole fragment with the given number.
func isFragment(b []byte, sequence uint32) bool {
	const sequenceAt = 20
	if len(b) < sequenceAt+4 || binary.BigEndian.Uint32(b[sequenceAt:]) != sequence {
		return false
	}
	moof := uint64(binary.BigEndian.Uint32(b))
	return moof+8 <= uint64(len(b)) && moof+uint64(binary.BigEndian.Uint32(b[moof:])) == uint64(len(b))
}

// codeFrames gives the slice of each frame as a NAL unit.
func codeFrames(p encode.Part, span media.Span) [][]byte {
	f := formats[p.Key.Rendition.Quick()]
	room := f.columns() * f.rows() // a key frame takes a little under a byte a macroblock
	w := &bitWriter{bytes: make([]byte, 0, room)}
	units := make([]byte, 0, room+16*int(span.Count))
	frames := make([][]byte, span.Count)
	var shown picture
	for i := range span.Count {
		before, start := shown, len(units)
		if second := uint32(p.Plan.Time(span.First+i) / time.Second); i == 0 || second != shown.second {
			shown = f.card(caption(p.Key.Title), second)
		}
		if i == 0 {
			f.keySlice(w, shown, p.Number)
			units = w.appendUnit(units, headerIDR)
		} else {
			f.deltaSlice(w, shown, before, i)
			units = w.appendUnit(units, headerSlice)
		}
		frames[i] = units[start:]
	}
	return frames
}

func paddedBitrate(plan *media.Plan, r media.Rendition) int {
	return int(float64(r.Bitrate()) * plan.StandIn.BytesScale)
}

// bareBitrates gives each rendition's bitrate with no padding, for a typical title.
var bareBitrates = sync.OnceValue(func() (rates [len(formats)]int) {
	plan := media.StandInPlan(media.SegmentLength, media.StandIn{})
	for _, r := range media.Ladder {
		part := render(encode.Part{Plan: &plan, Key: media.Key{Title: "t00001", Rendition: r}}, 0)
		rates[r] = int(8 * float64(len(part)) / plan.Time(plan.PartFrames).Seconds())
	}
	rates[media.RLite] = rates[media.R360]
	return rates
})

const (
	paddingUUID  = "wick stand-in v1"
	leastPadding = 40   // leaves room for 16 bytes of noise
	paddingGrain = 4096 // padding is spread over frames in pieces no smaller than this
)

// appendPadding appends size bytes, or one fewer: a length, then an SEI unit of unregistered user
// data. The noise has no zero byte, so nothing needs escaping.
func appendPadding(b []byte, size int, noise *rand.PCG) []byte {
	const framing = 4 + 1 + 1 + 1 + 1 // length, header, payload type, the size's last byte, stop bit
	room := size - framing
	payload := room - (room+1)/256 // the size takes another byte for each 255
	b = binary.BigEndian.AppendUint32(b, uint32(framing-4+payload/255+payload))
	b = append(b, headerSEI, 5)
	for range payload / 255 {
		b = append(b, 0xff)
	}
	b = append(append(b, byte(payload%255)), paddingUUID...)
	end := len(b) + payload - len(paddingUUID)
	for len(b) < end {
		b = binary.LittleEndian.AppendUint64(b, noise.Uint64()|0x0101010101010101)
	}
	return append(b[:end], 0x80)
}
