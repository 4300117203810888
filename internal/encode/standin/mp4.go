package standin

import (
	"encoding/binary"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/wick-cluster/wick/internal/media"
)

const trackID = 1

func initSegment(plan *media.Plan, f *format) ([]byte, error) {
	track := &fmp4.InitTrack{ID: trackID, TimeScale: plan.Timescale, Codec: &codecs.H264{SPS: f.sps(plan), PPS: pps()}}
	var out seekablebuffer.Buffer
	if err := (fmp4.Init{Tracks: []*fmp4.InitTrack{track}}).Marshal(&out); err != nil {
		return nil, fmt.Errorf("write init segment: %w", err)
	}
	return out.Bytes(), nil
}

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

// fragment collects samples.
type fragment struct {
	bytes []byte
	ends  []int
}

func fragmentOverhead(samples int) int { return 96 + 12*samples }

func newFragment(samples, size int) *fragment {
	return &fragment{bytes: make([]byte, 0, size+32), ends: make([]int, 0, samples)}
}

func (f *fragment) endSample() { f.ends = append(f.ends, len(f.bytes)) }

func (f *fragment) finish(plan *media.Plan, sequence, firstFrame uint32) ([]byte, error) {
	track := &fmp4.PartTrack{ID: trackID, BaseTime: uint64(firstFrame) * uint64(plan.FrameTicks)}
	start := 0
	for i, end := range f.ends {
		track.Samples = append(track.Samples, &fmp4.Sample{Duration: plan.FrameTicks, IsNonSyncSample: i > 0, Payload: f.bytes[start:end]})
		start = end
	}
	var out seekablebuffer.Buffer
	out.Grow(len(f.bytes) + fragmentOverhead(len(f.ends)))
	err := fmp4.Part{SequenceNumber: sequence, Tracks: []*fmp4.PartTrack{track}}.Marshal(&out)
	return out.Bytes(), err
}
