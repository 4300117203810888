//go:build libav

package libav

// #include "libav.h"
import "C"

import (
	"errors"
	"unsafe"
)

// NewAudio allocates so many samples of each channel of a layout, such as stereo, as planes of floats.
func NewAudio(layout string, rate, samples int) (*Frame, error) {
	f := newFrame()
	f.c.format, f.c.sample_rate, f.c.nb_samples = C.AV_SAMPLE_FMT_FLTP, C.int(rate), C.int(samples)
	err := check(C.av_channel_layout_from_string(&f.c.ch_layout, text(layout)))
	if err == nil {
		err = check(C.av_frame_get_buffer(f.c, 0))
	}
	return f.or(err)
}

// Samples counts the samples of each channel.
func (f *Frame) Samples() int { return int(f.c.nb_samples) }

// SampleRate is the samples in a second.
func (f *Frame) SampleRate() int { return int(f.c.sample_rate) }

// SampleFormat is a name such as fltp or s16.
func (f *Frame) SampleFormat() string { return C.GoString(C.av_get_sample_fmt_name(int32(f.c.format))) }

// Channels counts the channels.
func (f *Frame) Channels() int { return int(f.c.ch_layout.nb_channels) }

// Layout names the channels, as Stream.Layout does.
func (f *Frame) Layout() string { return describe(&f.c.ch_layout) }

// Channel is one channel's samples. The format must be fltp.
func (f *Frame) Channel(n int) []float32 {
	planes := unsafe.Slice(f.c.extended_data, f.Channels())
	return unsafe.Slice((*float32)(unsafe.Pointer(planes[n])), f.Samples())
}

// Prime has a decoder learn what it can from a packet's data, whose audio is dropped.
func (d *Decoder) Prime(data []byte) error {
	if err := d.decodeData(data, (*Frame).Free); errors.Is(err, ErrMemory) {
		return err
	}
	return nil
}

// Aside marks sound that is not the whole programme for all listeners, but has no role of its own.
const Aside Disposition = C.AV_DISPOSITION_CLEAN_EFFECTS | C.AV_DISPOSITION_KARAOKE | C.AV_DISPOSITION_DEPENDENT | HearingImpaired

// Disabled marks a track that is not to be played unasked. libavformat has no mark for that.
const Disabled Disposition = 1 << 30

// Service is what the last frame of audio said of its purpose, as those of AC-3 do.
func (d *Decoder) Service() Disposition {
	switch d.c.audio_service_type {
	case C.AV_AUDIO_SERVICE_TYPE_MAIN:
		return 0
	case C.AV_AUDIO_SERVICE_TYPE_VISUALLY_IMPAIRED:
		return VisualImpaired
	case C.AV_AUDIO_SERVICE_TYPE_COMMENTARY:
		return Comment
	}
	return Aside
}

// AudioEncoder compresses frames from NewAudio.
type AudioEncoder struct{ c *C.AVCodecContext }

// NewAudioEncoder opens an encoder by name. Its frames' times count samples.
func NewAudioEncoder(name, layout string, rate int, options Options) (*AudioEncoder, error) {
	codec := C.avcodec_find_encoder_by_name(text(name))
	e := &AudioEncoder{C.avcodec_alloc_context3(codec)}
	e.c.sample_fmt, e.c.sample_rate, e.c.time_base = C.AV_SAMPLE_FMT_FLTP, C.int(rate), C.AVRational{1, C.int(rate)}
	e.c.flags |= C.AV_CODEC_FLAG_BITEXACT | C.AV_CODEC_FLAG_GLOBAL_HEADER
	err := check(C.av_channel_layout_from_string(&e.c.ch_layout, text(layout)))
	if err == nil {
		err = openCodec(e.c, codec, options)
	}
	if err != nil {
		e.Close()
		return nil, err
	}
	return e, nil
}

// Encode takes a frame, or nil at the end, and gives the packets that are ready.
func (e *AudioEncoder) Encode(f *Frame) (packets [][]byte, err error) {
	if f == nil {
		f = &Frame{}
	}
	if err := check(C.avcodec_send_frame(e.c, f.c)); err != nil {
		return nil, err
	}
	p := C.av_packet_alloc()
	defer func() { C.av_packet_free(&p) }()
	for {
		switch code := C.avcodec_receive_packet(e.c, p); {
		case code == C.WICK_AGAIN || code == C.WICK_EOF:
			return packets, nil
		case code < 0:
			return nil, check(code)
		}
		packets = append(packets, C.GoBytes(unsafe.Pointer(p.data), p.size))
	}
}

// Close frees the encoder.
func (e *AudioEncoder) Close() { freeCodec(e.c) }
