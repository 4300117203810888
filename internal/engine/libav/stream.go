//go:build libav

package libav

// #include "libav.h"
import "C"

import (
	"strings"
	"time"
	"unsafe"
)

// Kind says what a stream carries.
type Kind int

// The kinds of stream that a title can use.
const (
	Video     Kind = C.AVMEDIA_TYPE_VIDEO
	Audio     Kind = C.AVMEDIA_TYPE_AUDIO
	Subtitles Kind = C.AVMEDIA_TYPE_SUBTITLE
)

// Disposition is a set of marks on a stream.
type Disposition int

// The marks.
const (
	Default         Disposition = C.AV_DISPOSITION_DEFAULT
	Dub             Disposition = C.AV_DISPOSITION_DUB
	Comment         Disposition = C.AV_DISPOSITION_COMMENT
	Forced          Disposition = C.AV_DISPOSITION_FORCED
	HearingImpaired Disposition = C.AV_DISPOSITION_HEARING_IMPAIRED
	VisualImpaired  Disposition = C.AV_DISPOSITION_VISUAL_IMPAIRED
	Captions        Disposition = C.AV_DISPOSITION_CAPTIONS
	Descriptions    Disposition = C.AV_DISPOSITION_DESCRIPTIONS
	Cover           Disposition = C.AV_DISPOSITION_ATTACHED_PIC | C.AV_DISPOSITION_TIMED_THUMBNAILS
)

// Has reports whether any of the given marks is set.
func (d Disposition) Has(marks Disposition) bool { return d&marks != 0 }

// Stream is what a demuxer knows of a stream so far.
type Stream struct {
	Index, ID   int // in the demuxer, and in the container
	Kind        Kind
	Codec       string // such as h264, or "none"
	Tag         string // the container's four letters for the codec
	Decodable   bool   // there is a decoder for the codec
	Encrypted   bool
	Disposition Disposition
	Metadata    map[string]string // with keys in lower case
	Extradata   []byte
	Tick        time.Duration // the precision of its times
	Stated      time.Duration // its number of frames, in ticks, which is how AVI states a length

	Width, Height int
	Format        PixelFormat
	PixelShape    Ratio // as the container has it
	FrameRate     Ratio
	Reordering    int // by how many pictures a decoder lags
	Colour        Colour
	Matrix        [4]int32 // a, b, c and d of the display matrix, or zeros
	DolbyOnly     bool     // Dolby Vision with no base layer that others can show
	BottomFirst   bool     // the bottom field is coded first
	Packing       Packing
	Spherical     bool // it is 360° or 180° video

	SampleRate, Channels int
	Layout               string // such as 5.1(side), or "6 channels" if they have no labels
}

// Count is the number of streams. In some containers it grows as packets are read.
func (in *Input) Count() int { return int(in.format.nb_streams) }

// Identity is the cheap part of Stream.
func (in *Input) Identity(n int) (Kind, int) {
	s := in.stream(n)
	return Kind(s.codecpar.codec_type), int(s.id)
}

// Stream describes the nth stream.
func (in *Input) Stream(n int) Stream {
	c := in.stream(n)
	p := c.codecpar
	var tag [C.AV_FOURCC_MAX_STRING_SIZE]C.char
	s := Stream{
		Index: n, ID: int(c.id), Kind: Kind(p.codec_type), Disposition: Disposition(c.disposition),
		Codec: C.GoString(C.avcodec_get_name(p.codec_id)), Tag: C.GoString(C.av_fourcc_make_string(&tag[0], p.codec_tag)),
		Decodable: C.avcodec_find_decoder(p.codec_id) != nil,
		Encrypted: C.wick_side_data(c, C.AV_PKT_DATA_ENCRYPTION_INIT_INFO) != nil,
		Metadata:  metadata(c.metadata), Extradata: C.GoBytes(unsafe.Pointer(p.extradata), p.extradata_size),
		Tick:   time.Duration(C.av_rescale_q(1, c.time_base, nanoseconds)),
		Stated: max(0, time.Duration(C.av_rescale_q(c.nb_frames, c.time_base, nanoseconds))),

		Width: int(p.width), Height: int(p.height), PixelShape: ratio(c.sample_aspect_ratio), FrameRate: ratio(c.r_frame_rate),
		Reordering: int(p.video_delay), Format: PixelFormat(p.format),
		Colour: Colour{int(p.color_space), int(p.color_primaries), int(p.color_trc), p.color_range == C.AVCOL_RANGE_JPEG},

		BottomFirst: p.field_order == C.AV_FIELD_BB || p.field_order == C.AV_FIELD_BT,
		Packing:     packingOf((*C.AVStereo3D)(unsafe.Pointer(C.wick_side_data(c, C.AV_PKT_DATA_STEREO3D)))),
		Spherical:   C.wick_side_data(c, C.AV_PKT_DATA_SPHERICAL) != nil,

		SampleRate: int(p.sample_rate), Channels: int(p.ch_layout.nb_channels), Layout: describe(&p.ch_layout),
	}
	s.Matrix = turningOf(unsafe.Pointer(C.wick_side_data(c, C.AV_PKT_DATA_DISPLAYMATRIX)))
	if d := (*C.AVDOVIDecoderConfigurationRecord)(unsafe.Pointer(C.wick_side_data(c, C.AV_PKT_DATA_DOVI_CONF))); d != nil {
		mayLackBase := d.dv_profile == 5 || d.dv_profile == 10
		s.DolbyOnly = mayLackBase && d.dv_bl_signal_compatibility_id == 0
	}
	return s
}

// Metadata is that of the whole file, with keys in lower case.
func (in *Input) Metadata() map[string]string { return metadata(in.format.metadata) }

func metadata(d *C.AVDictionary) map[string]string {
	all := map[string]string{}
	for e := (*C.AVDictionaryEntry)(nil); ; {
		e = C.av_dict_get(d, text(""), e, C.AV_DICT_IGNORE_SUFFIX)
		if e == nil {
			return all
		}
		all[strings.ToLower(C.GoString(e.key))] = C.GoString(e.value)
	}
}

func describe(layout *C.AVChannelLayout) string {
	var name [256]C.char
	C.av_channel_layout_describe(layout, &name[0], C.size_t(len(name)))
	return C.GoString(&name[0])
}
