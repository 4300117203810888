//go:build libav

package libav

// #include "libav.h"
//
// static const char *event_of(const AVSubtitle *s) { return s->num_rects ? s->rects[s->num_rects - 1]->ass : NULL; }
import "C"

import (
	"errors"
	"strings"
	"unsafe"
)

// CueSettings is where a packet of WebVTT is to be shown, as WebM holds that.
func (p *Packet) CueSettings() string { return p.side(C.AV_PKT_DATA_WEBVTT_SETTINGS) }

// Addition is what Matroska holds beside a block.
func (p *Packet) Addition() string {
	const idSize = 8
	data := p.side(C.AV_PKT_DATA_MATROSKA_BLOCKADDITIONAL)
	return data[min(idSize, len(data)):]
}

func (p *Packet) side(kind C.enum_AVPacketSideDataType) string {
	var size C.size_t
	data := C.av_packet_get_side_data(p.c, kind, &size)
	return string(unsafe.Slice((*byte)(data), size))
}

// TextDecoder turns subtitles of text into events of ASS.
type TextDecoder struct{ c *C.AVCodecContext }

// NewTextDecoder opens the decoder of a codec, by the name that a Stream gives it.
func NewTextDecoder(name string, options Options) (*TextDecoder, error) {
	var codec *C.AVCodec
	if about := C.avcodec_descriptor_get_by_name(text(name)); about != nil {
		codec = C.avcodec_find_decoder(about.id)
	}
	if codec == nil {
		return nil, errors.New("FFmpeg has no decoder for " + name)
	}
	d := &TextDecoder{C.avcodec_alloc_context3(codec)}
	d.c.pkt_timebase = C.AVRational{1, 1000}
	if err := openCodec(d.c, codec, options); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// Close frees the decoder.
func (d *TextDecoder) Close() { freeCodec(d.c) }

// Decode gives the last event that some data leads to, as Matroska would hold it, if there is one.
func (d *TextDecoder) Decode(data []byte) (event string, ok bool) {
	p := C.av_packet_alloc()
	defer C.av_packet_free(&p)
	if len(data) == 0 || C.av_new_packet(p, C.int(len(data))) < 0 {
		return "", false
	}
	copy(unsafe.Slice((*byte)(p.data), p.size), data)
	p.pts = 0
	var s C.AVSubtitle
	var got C.int
	if C.avcodec_decode_subtitle2(d.c, &s, &got, p) < 0 || got == 0 {
		return "", false
	}
	defer C.avsubtitle_free(&s)
	return C.GoString(C.event_of(&s)), true
}

// textFormats are the subtitle files that FFmpeg reads for wick. None refers to other files.
const textFormats = "scc,mcc,microdvd,subviewer,subviewer1,mpl2,stl"

// OpenText opens a subtitle file. Its content decides its format.
func OpenText(file string, options Options) (*Input, error) {
	options["format_whitelist"] = textFormats
	return Open(strings.NewReader(file), int64(len(file)), "", options)
}
