//go:build libav

package libav

// #include "libav.h"
import "C"

import (
	"slices"
	"time"
	"unsafe"
)

// Packet is a piece of a stream. A decoder takes its times from the fields, so they may be changed.
type Packet struct {
	Stream   int
	PTS, DTS time.Duration // or Never
	Duration time.Duration
	Position int64 // in the file, or negative
	Key      bool
	Hidden   bool // an edit list has it decoded but not shown
	// Header, if set, is the stream's at this packet, whatever the demuxer has said of that.
	Header []byte
	// Lead is parameter sets that go before the packet, if it is a decoder's first.
	Lead []byte

	c *C.AVPacket
}

// Data is valid until Free.
func (p *Packet) Data() []byte { return unsafe.Slice((*byte)(p.c.data), p.c.size) }

// Time is when the packet is shown, or else when it is decoded, or else Never.
func (p *Packet) Time() time.Duration {
	if p.PTS != Never {
		return p.PTS
	}
	return p.DTS
}

// Encrypted reports whether the packet needs a key.
func (p *Packet) Encrypted() bool {
	return C.av_packet_get_side_data(p.c, C.AV_PKT_DATA_ENCRYPTION_INFO, nil) != nil
}

// NewHeader is the header that the demuxer gives the stream from this packet on, or else empty.
func (p *Packet) NewHeader() []byte { return []byte(p.side(C.AV_PKT_DATA_NEW_EXTRADATA)) }

// tell has the packet give its Header to a decoder.
func (p *Packet) tell() error {
	side := C.av_packet_new_side_data(p.c, C.AV_PKT_DATA_NEW_EXTRADATA, C.size_t(len(p.Header)))
	if side == nil {
		return ErrMemory
	}
	copy(unsafe.Slice((*byte)(side), len(p.Header)), p.Header)
	return nil
}

// lead puts the packet's Lead before its data.
func (p *Packet) lead() error {
	whole := slices.Concat(p.Lead, p.Data())
	if C.av_packet_make_writable(p.c) < 0 || C.av_grow_packet(p.c, C.int(len(p.Lead))) < 0 {
		return ErrMemory
	}
	copy(p.Data(), whole)
	return nil
}

// Free releases the packet.
func (p *Packet) Free() {
	c := p.c
	C.av_packet_free(&c)
	p.c = nil
}

// Colour is the labels of a picture, as the numbers of ITU-T H.273.
type Colour struct {
	Matrix, Primaries, Transfer int
	FullRange                   bool
}

// PixelFormat is a layout of samples.
type PixelFormat int

// The layouts that wick works in.
const (
	YUV420     PixelFormat = C.AV_PIX_FMT_YUV420P
	YUV420Deep PixelFormat = C.AV_PIX_FMT_YUV420P10LE
)

// RGB reports whether the samples are red, green and blue, or come from a palette.
func (f PixelFormat) RGB() bool {
	return C.av_pix_fmt_desc_get(int32(f)).flags&(C.AV_PIX_FMT_FLAG_RGB|C.AV_PIX_FMT_FLAG_PAL) != 0
}

// Paletted reports whether the samples are numbers of colours.
func (f PixelFormat) Paletted() bool { return f == C.AV_PIX_FMT_PAL8 }

// XYZ reports whether the samples are those of a cinema package.
func (f PixelFormat) XYZ() bool { return f == C.AV_PIX_FMT_XYZ12LE || f == C.AV_PIX_FMT_XYZ12BE }

// Geometry is the size and layout of a picture.
type Geometry struct {
	Width, Height int
	Format        PixelFormat
}

// Bytes is the size of such a picture's samples.
func (g Geometry) Bytes() int {
	return int(C.av_image_get_buffer_size(int32(g.Format), C.int(g.Width), C.int(g.Height), 1))
}

// Frame is a picture, or a run of audio.
type Frame struct{ c *C.AVFrame }

func newFrame() *Frame { return &Frame{C.av_frame_alloc()} }

// NewPicture allocates a picture, whose samples are left as they were found.
func NewPicture(g Geometry) (*Frame, error) {
	f := newFrame()
	f.c.width, f.c.height, f.c.format = C.int(g.Width), C.int(g.Height), C.int(g.Format)
	return f.or(check(C.av_frame_get_buffer(f.c, 64)))
}

// or gives the frame, or else frees it and gives the error.
func (f *Frame) or(err error) (*Frame, error) {
	if err != nil {
		f.Free()
		return nil, err
	}
	return f, nil
}

// Clone is another reference to the same samples.
func (f *Frame) Clone() *Frame { return &Frame{C.av_frame_clone(f.c)} }

// Free releases the frame, which may be nil.
func (f *Frame) Free() {
	if f != nil {
		c := f.c
		C.av_frame_free(&c)
		f.c = nil
	}
}

// PTS is the time of the frame's own packet, or Never.
func (f *Frame) PTS() time.Duration { return time.Duration(f.c.pts) }

// SetPTS sets the frame's time.
func (f *Frame) SetPTS(at time.Duration) { f.c.pts = C.int64_t(at) }

// DTS is the decode time of the packet at which the decoder gave the frame out, or Never.
func (f *Frame) DTS() time.Duration { return time.Duration(f.c.pkt_dts) }

// Geometry is a picture's size and layout.
func (f *Frame) Geometry() Geometry {
	return Geometry{int(f.c.width), int(f.c.height), PixelFormat(f.c.format)}
}

// PixelShape is a pixel's width over its height, as the codec has it.
func (f *Frame) PixelShape() Ratio { return ratio(f.c.sample_aspect_ratio) }

// Colour is a picture's labels.
func (f *Frame) Colour() Colour {
	return Colour{int(f.c.colorspace), int(f.c.color_primaries), int(f.c.color_trc), f.c.color_range == C.AVCOL_RANGE_JPEG}
}

// Key reports whether a decoder can start at a picture.
func (f *Frame) Key() bool { return C.wick_flags(f.c)&C.WICK_KEY != 0 }

// Intra reports whether a picture depends on no other.
func (f *Frame) Intra() bool {
	return f.Key() || f.c.pict_type == C.AV_PICTURE_TYPE_I
}

// Unrecovered reports whether the decoder has yet to see all that a picture refers to.
func (f *Frame) Unrecovered() bool { return f.c.flags&C.AV_FRAME_FLAG_CORRUPT != 0 }

// Flawed reports whether the decoder met damage in the picture, and hid it or left a gap.
func (f *Frame) Flawed() bool { return f.c.decode_error_flags != 0 }

// Fields says whether a picture is marked as interlaced, and which field comes first.
func (f *Frame) Fields() (interlaced, topFirst bool) {
	flags := C.wick_flags(f.c)
	return flags&C.WICK_INTERLACED != 0, flags&C.WICK_TOP_FIRST != 0
}

// SetFields marks a picture.
func (f *Frame) SetFields(interlaced, topFirst bool) {
	C.wick_set_fields(f.c, bit(interlaced), bit(topFirst))
}

// Crop hides a picture's edges.
func (f *Frame) Crop(left, top, right, bottom int) error {
	f.c.crop_left, f.c.crop_top, f.c.crop_right, f.c.crop_bottom = C.size_t(left), C.size_t(top), C.size_t(right), C.size_t(bottom)
	return check(C.av_frame_apply_cropping(f.c, C.AV_FRAME_CROP_UNALIGNED))
}

// Pixels copies a picture's planes, with no padding.
func (f *Frame) Pixels() []byte {
	all := make([]byte, f.Geometry().Bytes())
	C.av_image_copy_to_buffer((*C.uint8_t)(unsafe.SliceData(all)), C.int(len(all)), &f.c.data[0], &f.c.linesize[0], int32(f.c.format), f.c.width, f.c.height, 1)
	return all
}

// Row is one line of a plane of a picture from NewPicture, with its padding.
func (f *Frame) Row(plane, y int) []byte {
	stride := int(f.c.linesize[plane])
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(f.c.data[plane]), y*stride)), stride)
}

// DeepRow is Row for samples of more than 8 bits.
func (f *Frame) DeepRow(plane, y int) []uint16 {
	row := f.Row(plane, y)
	return unsafe.Slice((*uint16)(unsafe.Pointer(&row[0])), len(row)/2)
}
