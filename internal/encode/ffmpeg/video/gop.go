package video

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/wick-cluster/wick/internal/encode/ffmpeg/flv"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
)

var errOverBudget = errors.New("over the peak bitrate")

// GOP is an encoded part.
type GOP struct {
	Samples  []fmp4.Sample
	SPS, PPS []byte

	job  Job
	size int // of the samples, in bytes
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
	g.size += len(data)
	if g.size > g.job.budget() {
		return errOverBudget
	}
	g.Samples = append(g.Samples, fmp4.Sample{Data: data, Duration: g.job.Plan.FrameTicks, Sync: packet.Key})
	if len(g.Samples) > int(g.job.Span.Count) {
		return g.check()
	}
	return nil
}

// check fails unless the GOP opens with a keyframe and has the job's number of frames.
func (g *GOP) check() error {
	if count := int(g.job.Span.Count); len(g.Samples) != count || !g.Samples[0].Sync {
		return fmt.Errorf("ffmpeg wrote %d frames in place of a GOP of %d", len(g.Samples), count)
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
