//go:build libav

package libav

// #include "libav.h"
import "C"

import (
	"bytes"
	"fmt"
	"io"
	"runtime/cgo"
)

// Decoder decodes the pictures or the audio of one stream.
type Decoder struct {
	c       *C.AVCodecContext
	watch   cgo.Handle
	started bool
	header  []byte // that it was last told of
}

// Watch says how to keep an eye on a decoder of pictures.
type Watch struct {
	// Hear gets its messages, in place of any listener. Its threads may call at any time until it is closed.
	Hear func(line string, grave bool)
	// Blank has each picture start grey, so that a gap in it shows nothing of an earlier one.
	Blank bool
	// Repeatable gives a decoder of one thread only known memory, so that even damage comes out the same each time.
	// It then tells of no gaps.
	Repeatable bool
}

// Decoder opens libavcodec's usual decoder for a stream. It may outlive the Input.
func (in *Input) Decoder(stream, threads int, options Options, watch *Watch) (*Decoder, error) {
	return in.NamedDecoder("", stream, threads, options, watch)
}

// NamedDecoder is Decoder, but opens the one with the given name, unless that is empty.
func (in *Input) NamedDecoder(name string, stream, threads int, options Options, watch *Watch) (*Decoder, error) {
	p := in.stream(stream).codecpar
	codec := C.avcodec_find_decoder(p.codec_id)
	if name != "" {
		codec = C.avcodec_find_decoder_by_name(text(name))
	}
	if codec == nil {
		return nil, fmt.Errorf("there is no decoder for %s", C.GoString(C.avcodec_get_name(p.codec_id)))
	}
	d := &Decoder{c: C.avcodec_alloc_context3(codec)}
	err := check(C.avcodec_parameters_to_context(d.c, p))
	if err == nil {
		d.c.pkt_timebase, d.c.thread_count, d.c.max_pixels, d.c.idct_algo = nanoseconds, C.int(threads), MaxPixels, C.FF_IDCT_SIMPLE
		d.c.flags |= C.AV_CODEC_FLAG_BITEXACT | C.AV_CODEC_FLAG_UNALIGNED
	}
	if err == nil && watch != nil {
		d.watch = cgo.NewHandle(*watch)
		err = check(C.wick_watch(d.c, C.uintptr_t(d.watch), bit(watch.Blank), bit(watch.Repeatable)))
	}
	if err == nil {
		err = openCodec(d.c, codec, options)
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func openCodec(c *C.AVCodecContext, codec *C.AVCodec, options Options) error {
	d := options.dictionary()
	err := check(C.wick_open(c, codec, &d))
	C.av_dict_free(&d)
	return err
}

func freeCodec(c *C.AVCodecContext) { C.wick_close(c) }

// Close frees the decoder.
func (d *Decoder) Close() {
	freeCodec(d.c)
	if d.watch != 0 {
		d.watch.Delete()
	}
}

// Send takes a packet, which stays the caller's, or nil at the end. Receive must have asked for it.
func (d *Decoder) Send(p *Packet) error {
	if p == nil {
		return check(C.wick_send(d.c, nil))
	}
	if p.c.size == 0 { // it would pass for the end
		return nil
	}
	if p.Header != nil && d.needsHeaderOf(p) {
		if err := p.tell(); err != nil {
			return err
		}
		d.header = p.Header
	}
	if !d.started && len(p.Lead) > 0 {
		if err := p.lead(); err != nil {
			return err
		}
	}
	d.started = true
	p.c.pts, p.c.dts, p.c.duration = C.int64_t(p.PTS), C.int64_t(p.DTS), C.int64_t(p.Duration)
	return check(C.wick_send(d.c, p.c))
}

// Receive gives the next frame, ErrAgain or io.EOF. Any other error is that of one packet.
func (d *Decoder) Receive() (*Frame, error) {
	f := newFrame()
	return f.or(check(C.wick_receive(d.c, f.c)))
}

// Decode sends a packet, or nil at the end, and passes each frame that is ready to take, which must free it.
func (d *Decoder) Decode(p *Packet, take func(*Frame)) error {
	err := d.Send(p)
	for err == nil {
		var f *Frame
		f, err = d.Receive()
		if err == nil {
			take(f)
		}
	}
	if err == ErrAgain || err == io.EOF { //nolint:errorlint // neither is wrapped
		return nil
	}
	return err
}

// Hurry says whether to pass over the pictures that no other refers to.
func (d *Decoder) Hurry(hurry bool) {
	d.c.skip_frame = C.AVDISCARD_DEFAULT
	if hurry {
		d.c.skip_frame = C.AVDISCARD_NONREF
	}
}

// Reordering is by how many pictures the decoder lags. It may learn of more as it goes.
func (d *Decoder) Reordering() int { return int(d.c.has_b_frames) }

// SetReordering tells the decoders of a stream beforehand, so that they lose no picture in learning it.
func (in *Input) SetReordering(stream, pictures int) {
	in.stream(stream).codecpar.video_delay = C.int(pictures)
}

// needsHeaderOf reports whether a packet's codec header must be passed to the decoder along with it.
func (d *Decoder) needsHeaderOf(p *Packet) bool {
	return !bytes.Equal(p.Header, d.header) || len(p.NewHeader()) > 0
}
