package picture

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/wick-cluster/wick/internal/encode/ffmpeg/flv"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
)

var errOverBudget = errors.New("over the peak bitrate")

// GOP is an encoded part.
type GOP struct {
	Samples  []fmp4.Sample
	SPS, PPS []byte

	job   Job
	crf   int
	size  int           // of the samples, in bytes
	start time.Duration // the first sample's time in the stream
}

// SafeCRF is the best quality at which parts like this one would have a third of their peak bitrate to spare.
func (g *GOP) SafeCRF() int {
	return min(worstCRF, g.crf+steps(1.5*float64(g.size)/float64(g.job.budget())))
}

// read takes the GOP from x264's output, and gives up as soon as it is too large.
func (g *GOP) read(r io.Reader) error {
	for packet, err := range flv.Packets(r) {
		switch {
		case err != nil:
		case packet.Config:
			g.SPS, g.PPS, err = flv.ParameterSets(packet.Data)
		default:
			err = g.add(packet)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *GOP) add(packet flv.Packet) error {
	data, err := onlySlices(packet.Data)
	if err != nil {
		return err
	}
	if g.size += len(data); g.size > g.job.budget() {
		return errOverBudget
	}
	if len(g.Samples) == 0 {
		g.start = packet.Shown
	}
	plan := g.job.Plan
	frame := plan.Time(1)
	offset := int((packet.Shown-g.start+frame/2)/frame) - len(g.Samples) + Delay
	if offset < 0 || len(g.Samples) == int(g.job.Span.Count) {
		return errors.New("x264 wrote a frame out of turn")
	}
	g.Samples = append(g.Samples, fmp4.Sample{
		Data: data, Duration: plan.FrameTicks, Offset: uint32(offset) * plan.FrameTicks, Sync: packet.Key,
	})
	return nil
}

// check fails unless the GOP opens with a keyframe and shows each of the job's frames once.
func (g *GOP) check() error {
	count := int(g.job.Span.Count)
	if len(g.Samples) != count || !g.Samples[0].Sync {
		return fmt.Errorf("ffmpeg wrote %d frames in place of a GOP of %d", len(g.Samples), count)
	}
	shown := make([]bool, count)
	for i, s := range g.Samples {
		at := i + int(s.Offset/s.Duration) - Delay
		if at < 0 || at >= count || shown[at] {
			return errors.New("ffmpeg wrote frames at the wrong times")
		}
		shown[at] = true
	}
	return nil
}

// onlySlices drops, in place, a picture's other NAL units, such as the one where x264 lists its options.
func onlySlices(picture []byte) ([]byte, error) {
	const slice, idrSlice = 1, 5
	kept := picture[:0]
	for len(picture) > 0 {
		if len(picture) < 5 {
			return nil, io.ErrUnexpectedEOF
		}
		size := 4 + int(binary.BigEndian.Uint32(picture))
		if size < 5 || size > len(picture) {
			return nil, io.ErrUnexpectedEOF
		}
		if kind := picture[4] & 0x1f; kind == slice || kind == idrSlice {
			kept = append(kept, picture[:size]...)
		}
		picture = picture[size:]
	}
	return kept, nil
}
