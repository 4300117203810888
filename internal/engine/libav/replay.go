//go:build libav

package libav

// #include "libav.h"
import "C"

import (
	"fmt"
	"unsafe"
)

// Replay decodes packets that this program has encoded, and passes each picture to take, which must free it.
// The header is what a container would hold for the stream, if the decoder needs one.
func Replay(decoder string, header []byte, packets [][]byte, take func(*Frame)) error {
	codec := C.avcodec_find_decoder_by_name(text(decoder))
	if codec == nil {
		return fmt.Errorf("libavcodec was built without %s", decoder)
	}
	d := &Decoder{c: C.avcodec_alloc_context3(codec)}
	defer d.Close()
	d.c.thread_count = 1
	if len(header) > 0 {
		d.c.extradata = (*C.uint8_t)(C.av_mallocz(C.size_t(len(header) + C.AV_INPUT_BUFFER_PADDING_SIZE)))
		if d.c.extradata == nil {
			return ErrMemory
		}
		d.c.extradata_size = C.int(copy(unsafe.Slice((*byte)(d.c.extradata), len(header)), header))
	}
	if err := openCodec(d.c, codec, nil); err != nil {
		return err
	}
	for _, data := range packets {
		if err := d.decodeData(data, take); err != nil {
			return err
		}
	}
	return d.Decode(nil, take)
}

func (d *Decoder) decodeData(data []byte, take func(*Frame)) error {
	p := &Packet{PTS: Never, DTS: Never, c: C.av_packet_alloc()}
	defer p.Free()
	if err := check(C.av_new_packet(p.c, C.int(len(data)))); err != nil {
		return err
	}
	copy(p.Data(), data)
	return d.Decode(p, take)
}

// Copy is a picture with the same samples in memory of its own, and with no labels.
func (f *Frame) Copy() (*Frame, error) {
	out, err := NewPicture(f.Geometry())
	if err != nil {
		return nil, err
	}
	return out.or(check(C.av_frame_copy(out.c, f.c)))
}

// Rows is some rows of a picture of 4:2:0, whose memory it shares. The first must be even.
func (f *Frame) Rows(first, count int) (*Frame, error) {
	out := newFrame()
	err := check(C.av_frame_ref(out.c, f.c))
	if err == nil {
		out.c.crop_top, out.c.crop_bottom = C.size_t(first), C.size_t(int(f.c.height)-first-count)
		err = check(C.av_frame_apply_cropping(out.c, C.AV_FRAME_CROP_UNALIGNED))
	}
	return out.or(err)
}
