package fmp4

import "fmt"

// Track is a track's id.
type Track uint32

// The tracks of a presentation.
const (
	VideoTrack Track = 1
	AudioTrack Track = 2
)

// Video describes an 8-bit 4:2:0 H.264 track with square pixels.
type Video struct {
	Width, Height int
	Timescale     uint32
	SPS, PPS      []byte // NAL units, without start codes; the SPS has at least four bytes
	// Delay is the ticks by which every picture's time is late. An edit list takes them away.
	Delay uint32
}

// Codec is the track's RFC 6381 name.
func (v Video) Codec() string { return fmt.Sprintf("avc1.%x", v.SPS[1:4]) }

// Audio describes an AAC-LC track. Its timescale is its sample rate.
type Audio struct {
	Rate     uint16
	Channels uint16
	Config   []byte // the AudioSpecificConfig
}

// Codec is the track's RFC 6381 name.
func (Audio) Codec() string { return "mp4a.40.2" }

const one = 1 << 16 // in 16.16 fixed point

var identityMatrix = []uint32{one, 0, 0, 0, one, 0, 0, 0, 1 << 30}

// Init is the initialization segment. Audio may be nil.
func Init(video Video, audio *Audio) []byte {
	tracks := []track{video.track()}
	if audio != nil {
		tracks = append(tracks, audio.track())
	}
	return initOf(tracks...)
}

func initOf(tracks ...track) []byte {
	return header("iso5\x00\x00\x00\x00iso5iso6mp41", tracks...)
}

func header(brands string, tracks ...track) []byte {
	var w writer
	w.box("ftyp", func() { w.text(brands) })
	w.box("moov", func() {
		w.full("mvhd", 0, func() {
			w.u32(0, 0, 1000, 0, one, 1<<24, 0, 0) // times, timescale, duration, rate, volume, reserved
			w.u32(identityMatrix...)
			w.zeros(24)
			w.u32(uint32(len(tracks) + 1))
		})
		for _, t := range tracks {
			t.write(&w)
		}
		w.box("mvex", func() {
			for _, t := range tracks {
				w.words("trex", 0, uint32(t.id), 1, 0, 0, 0)
			}
		})
	})
	return w.buf
}

// track is what differs between the trak boxes of video and audio.
type track struct {
	id            Track
	handler       string
	timescale     uint32
	width, height uint32
	volume        uint16
	delay         uint32
	header, entry func(*writer)
}

func (t track) write(w *writer) {
	const enabledInMovie, selfContained, undetermined = 3, 1, 0x55c4
	w.box("trak", func() {
		w.full("tkhd", enabledInMovie, func() {
			w.u32(0, 0, uint32(t.id), 0, 0, 0, 0, 0)
			w.u16(t.volume, 0)
			w.u32(identityMatrix...)
			w.u32(t.width*one, t.height*one)
		})
		if t.delay > 0 { // one edit, of no stated length, from that time on and at the usual speed
			w.box("edts", func() { w.words("elst", 0, 1, 0, t.delay, one) })
		}
		w.box("mdia", func() {
			w.words("mdhd", 0, 0, 0, t.timescale, 0, undetermined<<16)
			w.full("hdlr", 0, func() {
				w.u32(0)
				w.text(t.handler)
				w.zeros(12 + 1) // reserved, and an empty name
			})
			w.box("minf", func() {
				t.header(w)
				w.box("dinf", func() {
					w.full("dref", 0, func() {
						w.u32(1)
						w.words("url ", selfContained)
					})
				})
				w.box("stbl", func() {
					w.full("stsd", 0, func() {
						w.u32(1)
						t.entry(w)
					})
					w.words("stts", 0, 0)
					w.words("stsc", 0, 0)
					w.words("stsz", 0, 0, 0)
					w.words("stco", 0, 0)
				})
			})
		})
	})
}

// visualTrack is a track of video, whose sample entry is of some kind and holds some boxes.
func visualTrack(width, height int, timescale uint32, kind string, boxes func(*writer)) track {
	return track{
		id: VideoTrack, handler: "vide", timescale: timescale,
		width: uint32(width), height: uint32(height),
		header: func(w *writer) { w.words("vmhd", 1, 0, 0) },
		entry: func(w *writer) {
			w.box(kind, func() {
				w.u32(0, 1, 0, 0, 0, 0) // data reference 1, amid reserved fields
				w.u16(uint16(width), uint16(height))
				w.u32(72*one, 72*one, 0) // dots an inch
				w.u16(1)                 // frames a sample
				w.zeros(32)              // compressor name
				w.u16(24, 0xffff)        // colour depth, no palette
				boxes(w)
			})
		},
	}
}

func (v Video) track() track {
	t := visualTrack(v.Width, v.Height, v.Timescale, "avc1", func(w *writer) {
		w.box("avcC", func() { w.bytes(v.Configuration()...) })
	})
	t.delay = v.Delay
	return t
}

// Configuration is the content of an avcC box.
func (v Video) Configuration() []byte {
	const highProfile = 100
	var w writer
	w.bytes(1, v.SPS[1], v.SPS[2], v.SPS[3], 0xff, 0xe1) // 4-byte NAL lengths, one SPS
	w.u16(uint16(len(v.SPS)))
	w.bytes(v.SPS...)
	w.bytes(1)
	w.u16(uint16(len(v.PPS)))
	w.bytes(v.PPS...)
	if v.SPS[1] >= highProfile {
		w.bytes(0xfd, 0xf8, 0xf8, 0) // 4:2:0, 8 bits, no SPS extension
	}
	return w.buf
}

func (a Audio) track() track {
	return track{
		id: AudioTrack, handler: "soun", timescale: uint32(a.Rate), volume: 1 << 8,
		header: func(w *writer) { w.words("smhd", 0, 0) },
		entry:  a.entry,
	}
}

func (a Audio) entry(w *writer) {
	w.box("mp4a", func() {
		w.u32(0, 1, 0, 0)
		w.u16(a.Channels, 16, 0, 0, a.Rate, 0)
		w.full("esds", 0, func() {
			n := byte(len(a.Config))
			w.bytes(3, 23+n, 0, byte(AudioTrack), 0) // ES descriptor
			w.bytes(4, 15+n, 0x40, 0x15)             // decoder configuration: MPEG-4 audio
			w.zeros(11)                              // buffer size and bitrates, unknown
			w.bytes(5, n)
			w.bytes(a.Config...)
			w.bytes(6, 1, 2) // the sync layer that MP4 prescribes
		})
	})
}
