//go:build libav

package audio

import (
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

const (
	// brief is the longest hole that a container's loose times may explain, and the most damage that is bridged.
	brief = 100 * time.Millisecond
	// tick is how far a container may round a time.
	tick = 2 * time.Millisecond

	forever = time.Duration(math.MaxInt64)

	minRate, maxRate = 1000, 384_000
	maxChannels      = 64
)

// streamDecoder decodes a stream, and notes when it had sound. An import and a segment use the same code,
// so what one finds missing can be held against the other's.
type streamDecoder struct {
	decoder *libav.Decoder
	leg     int           // that the decoder is for
	at      time.Duration // of the last packet that had a time, or libav.Never
	until   time.Duration // the end of the last frame, or libav.Never
	failing int           // for how many more packets the time that passes counts as failed

	offered timeSet // packets lay here
	failed  timeSet // the demuxer or the decoder met damage here
	heard   timeSet
}

func newEar() streamDecoder { return streamDecoder{at: libav.Never, until: libav.Never} }

// packetReader reads a file's open streams, and tells their streamDecoders of the damage that the demuxer passes over.
type packetReader struct {
	*demux.File
	limit time.Duration // as for NextBefore. Damage lifts it, since only a packet tells how far that reaches.
	ears  []*streamDecoder
}

func (c *packetReader) next() (*libav.Packet, error) {
	damaged := false
	defer libav.ListenHere(func(_ string, grave bool) { damaged = damaged || grave })()
	p, err := c.NextBefore(c.limit)
	if !damaged {
		return p, err
	}
	for _, e := range c.ears {
		e.fail()
	}
	c.limit = forever
	if errors.Is(err, io.EOF) {
		return c.Next()
	}
	return p, err
}

// fail notes damage. It may lie after the next packet, since a parser holds one back.
func (e *streamDecoder) fail() { e.failing = 2 }

// meet notes a packet's time.
func (e *streamDecoder) meet(p *libav.Packet) {
	if p.Time() == libav.Never {
		return
	}
	if e.failing > 0 && e.at != libav.Never {
		e.failed.add(e.at, p.Time(), 0)
	}
	e.at, p.PTS, e.failing = p.Time(), p.Time(), max(0, e.failing-1)
	if !p.Hidden {
		e.offered.add(e.at, e.at, brief)
	}
}

// open sees that the streamDecoder has a decoder for a packet's leg. A new one has seen the last primer before
// the packet, and keep gets what the old one held.
func (e *streamDecoder) open(f *demux.File, p *libav.Packet, primers []recipe.Primer, keep func(*libav.Frame)) (err error) {
	if e.decoder != nil && e.leg == f.Leg() {
		return nil
	}
	e.close(keep)
	e.leg = f.Leg()
	e.decoder, err = f.Decoder(p.Stream, 1, nil, nil)
	if err != nil {
		return encode.Fault("its sound does not decode: %w", err)
	}
	for _, primer := range slices.Backward(primers) {
		if primer.At < e.at {
			return e.decoder.Prime(primer.Packet)
		}
	}
	return nil
}

// decode passes keep the frames of a packet, or at nil the last ones. They are valid during the call.
func (e *streamDecoder) decode(p *libav.Packet, keep func(*libav.Frame)) (failed bool, _ error) {
	err := e.decoder.Decode(p, func(f *libav.Frame) {
		defer f.Free()
		if f.Samples() <= 0 || f.SampleRate() < minRate || f.SampleRate() > maxRate || f.Channels() > maxChannels {
			return
		}
		if f.PTS() != libav.Never {
			e.until = f.PTS()
		}
		if from := e.until; from != libav.Never {
			e.until += duration(int64(f.Samples()), int64(f.SampleRate()))
			e.heard.add(from, e.until, tick)
		}
		keep(f)
	})
	if errors.Is(err, libav.ErrMemory) {
		return true, err
	}
	if err != nil {
		e.fail()
	}
	return err != nil, nil
}

// close frees the decoder, and passes keep what that still held.
func (e *streamDecoder) close(keep func(*libav.Frame)) {
	if e.decoder != nil {
		_, _ = e.decode(nil, keep) // what it has given out is good
		e.decoder.Close()
		e.decoder = nil
	}
}

// missed gives the times without audio at which there was damage, or a packet, or sound was expected.
func (e *streamDecoder) missed(expected ...recipe.TimeRange) timeSet {
	heard := e.heard.joined(tick)
	due := append(timeSet(expected), e.offered...).joined(0)
	return append(due.without(heard, brief), e.failed.joined(0).without(heard, tick)...).joined(0)
}
