//go:build libav

package libav

// #include "libav.h"
import "C"

import "unsafe"

// ChannelNames gives each channel's label, such as FL or LFE. It is empty for a channel with none.
func (f *Frame) ChannelNames() []string {
	names := make([]string, f.Channels())
	for n := range names {
		if id := C.av_channel_layout_channel_from_index(&f.c.ch_layout, C.uint(n)); id >= 0 && id < C.AV_CHAN_UNUSED {
			var name [32]C.char
			C.av_channel_name(&name[0], C.size_t(len(name)), id)
			names[n] = C.GoString(&name[0])
		}
	}
	return names
}

// Floats copies one channel's samples, whatever their format, to a scale of -1 to 1.
func (f *Frame) Floats(channel int, to []float32) {
	planes, first, step := unsafe.Slice(f.c.extended_data, f.Channels()), channel, f.Channels()
	data := unsafe.Pointer(planes[0])
	if C.av_sample_fmt_is_planar(int32(f.c.format)) != 0 {
		data, first, step = unsafe.Pointer(planes[channel]), 0, 1
	}
	switch C.av_get_packed_sample_fmt(int32(f.c.format)) {
	case C.AV_SAMPLE_FMT_U8:
		toFloats[uint8](to, data, first, step, 1<<7, 1<<7)
	case C.AV_SAMPLE_FMT_S16:
		toFloats[int16](to, data, first, step, 0, 1<<15)
	case C.AV_SAMPLE_FMT_S32:
		toFloats[int32](to, data, first, step, 0, 1<<31)
	case C.AV_SAMPLE_FMT_S64:
		toFloats[int64](to, data, first, step, 0, 1<<63)
	case C.AV_SAMPLE_FMT_FLT:
		toFloats[float32](to, data, first, step, 0, 1)
	case C.AV_SAMPLE_FMT_DBL:
		toFloats[float64](to, data, first, step, 0, 1)
	}
}

func toFloats[T uint8 | int16 | int32 | int64 | float32 | float64](to []float32, data unsafe.Pointer, first, step int, zero, full float32) {
	const loudest = 16 // damaged data can decode to anything, and an encoder refuses what is no number
	from := unsafe.Slice((*T)(data), len(to)*step)
	for i := range to {
		to[i] = (float32(from[first+i*step]) - zero) / full
		if !(to[i] > -loudest && to[i] < loudest) {
			to[i] = 0
		}
	}
}
