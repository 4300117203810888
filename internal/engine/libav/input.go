//go:build libav

package libav

// #include "libav.h"
import "C"

import (
	"io"
	"runtime/cgo"
	"strconv"
	"strings"
	"time"
	"unsafe"
)

// Formats are the containers that may be read. None refers to other files, as playlists do.
const Formats = "mov,matroska,mpegts,mpeg,avi,flv,asf,ogg,mxf"

const readSize = 128 << 10

// Input is a demuxer. It reads through Go, and can open nothing by name.
type Input struct {
	format *C.AVFormatContext
	io     *C.AVIOContext
	handle cgo.Handle
	flaws  int
}

// cursor is where a demuxer reads next.
type cursor struct {
	file         io.ReaderAt
	offset, size int64
}

// Open reads a container's header. With no format's name, the content decides.
func Open(file io.ReaderAt, size int64, format string, options Options) (*Input, error) {
	in := &Input{handle: cgo.NewHandle(&cursor{file: file, size: size})}
	in.io = C.wick_reader(C.uintptr_t(in.handle), readSize)
	context := C.avformat_alloc_context()
	context.pb = in.io
	C.wick_confine(context)
	d := options.dictionary()
	defer func() { C.av_dict_free(&d) }()
	C.av_dict_set(&d, text("format_whitelist"), text(Formats), C.AV_DICT_DONT_OVERWRITE)
	if err := check(C.avformat_open_input(&context, text(""), C.av_find_input_format(text(format)), &d)); err != nil {
		in.Close()
		return nil, err
	}
	in.format = context
	return in, nil
}

// Close frees the demuxer.
func (in *Input) Close() {
	format, reader := in.format, in.io
	C.avformat_close_input(&format)
	C.av_free(unsafe.Pointer(reader.buffer))
	C.avio_context_free(&reader)
	in.handle.Delete()
}

//export goRead
func goRead(handle C.uintptr_t, buffer *C.uint8_t, size C.int) C.int {
	c := cgo.Handle(handle).Value().(*cursor)
	if c.offset >= c.size {
		return C.WICK_EOF
	}
	p := unsafe.Slice((*byte)(buffer), min(int64(size), c.size-c.offset))
	if n, _ := c.file.ReadAt(p, c.offset); n < len(p) { // the file's owner knows the cause
		return C.WICK_IO
	}
	c.offset += int64(len(p))
	return C.int(len(p))
}

//export goSeek
func goSeek(handle C.uintptr_t, offset C.int64_t, whence C.int) C.int64_t {
	c := cgo.Handle(handle).Value().(*cursor)
	to := int64(offset)
	switch whence &^ C.AVSEEK_FORCE {
	case C.AVSEEK_SIZE:
		return C.int64_t(c.size)
	case io.SeekCurrent:
		to += c.offset
	case io.SeekEnd:
		to += c.size
	}
	if to < 0 {
		return C.WICK_IO
	}
	c.offset = to
	return C.int64_t(to)
}

// Examine reads and decodes the opening, to learn what the header does not say of the streams.
func (in *Input) Examine() error {
	options := make([]*C.AVDictionary, in.format.nb_streams+1)
	for i := range options {
		options[i] = Options{"max_pixels": strconv.Itoa(MaxPixels)}.dictionary()
	}
	err := check(C.avformat_find_stream_info(in.format, &options[0]))
	for _, d := range options {
		C.av_dict_free(&d)
	}
	return err
}

// Format is the container's name, such as mov or mpegts.
func (in *Input) Format() string {
	name, _, _ := strings.Cut(C.GoString(in.format.iformat.name), ",")
	return name
}

// Duration is how long the container says that it plays, or 0 if that is only a guess.
func (in *Input) Duration() time.Duration {
	const century = 100 * 365 * 24 * time.Hour
	if in.format.duration_estimation_method == C.AVFMT_DURATION_FROM_BITRATE {
		return 0
	}
	return min(max(0, time.Duration(in.format.duration)), century/time.Microsecond) * time.Microsecond
}

// Programs lists the streams of each programme of a transport stream.
func (in *Input) Programs() (programs [][]int) {
	for _, p := range unsafe.Slice(in.format.programs, in.format.nb_programs) {
		var streams []int
		for _, index := range unsafe.Slice(p.stream_index, p.nb_stream_indexes) {
			streams = append(streams, int(index))
		}
		programs = append(programs, streams)
	}
	return programs
}

// Read gives the next packet, or io.EOF.
func (in *Input) Read() (*Packet, error) {
	c := C.av_packet_alloc()
	var complaints C.int
	code := C.wick_read(in.format, c, &complaints)
	failed := code < 0 && code != C.WICK_EOF
	if complaints > 0 || failed || c.flags&C.AV_PKT_FLAG_CORRUPT != 0 {
		in.flaws++
	}
	if err := check(code); err != nil {
		C.av_packet_free(&c)
		return nil, err
	}
	s := in.stream(int(c.stream_index))
	C.av_packet_rescale_ts(c, s.time_base, nanoseconds)
	return &Packet{
		Stream: int(c.stream_index), PTS: time.Duration(c.pts), DTS: time.Duration(c.dts), Duration: max(0, time.Duration(c.duration)),
		Position: int64(c.pos), Key: c.flags&C.AV_PKT_FLAG_KEY != 0, Hidden: c.flags&C.AV_PKT_FLAG_DISCARD != 0, c: c,
	}, nil
}

// Flaws counts the reads that have met damage: by an error, a warning or a packet's flag.
func (in *Input) Flaws() int { return in.flaws }

// Discard says whether Read passes over a stream. Some containers then don't read its data at all.
func (in *Input) Discard(stream int, discard bool) {
	in.stream(stream).discard = C.AVDISCARD_DEFAULT
	if discard {
		in.stream(stream).discard = C.AVDISCARD_ALL
	}
}

// StartTime is when a stream's first sample is heard, after any that its header says to skip. It is 0 if unknown.
func (in *Input) StartTime(stream int) time.Duration {
	s := in.stream(stream)
	if time.Duration(s.start_time) == Never {
		return 0
	}
	return time.Duration(C.av_rescale_q(s.start_time, s.time_base, nanoseconds))
}

// RefineClock is for a format that has no times of its own, and must come before any read. By default libavformat
// adds up the lengths of frames in ticks of 90 kHz, so that AC-3 at 44.1 kHz gains 0.8 s an hour.
func (in *Input) RefineClock() {
	const coarse, fine = 90_000, 28_224_000 // which every usual sample rate divides
	for n := range in.Count() {
		if s := in.stream(n); s.time_base.den == coarse {
			s.time_base = C.AVRational{num: 1, den: fine}
		}
	}
}

// SeekTime goes to a stream's keyframe at or before a time, as well as the container knows it.
func (in *Input) SeekTime(stream int, to time.Duration) error {
	return check(C.av_seek_frame(in.format, C.int(stream), in.ticks(stream, to), C.AVSEEK_FLAG_BACKWARD))
}

// SeekByte goes to a position in the file.
func (in *Input) SeekByte(position int64) error {
	return check(C.av_seek_frame(in.format, -1, C.int64_t(position), C.AVSEEK_FLAG_BYTE))
}

// Entry is one line of a stream's index.
type Entry struct {
	At       time.Duration
	Position int64
	Size     int // 0 if unknown
	Key      bool
}

// Entries counts the lines of a stream's index, which some demuxers add to as they read.
func (in *Input) Entries(stream int) int {
	return int(C.avformat_index_get_entries_count(in.stream(stream)))
}

// Entry gives one line of a stream's index.
func (in *Input) Entry(stream, n int) Entry {
	s := in.stream(stream)
	e := C.avformat_index_get_entry(s, C.int(n))
	// Two bits of flags and thirty of size follow the time. cgo has no names for bit fields.
	bits := *(*uint32)(unsafe.Add(unsafe.Pointer(e), 16))
	return Entry{
		At:       time.Duration(C.av_rescale_q(e.timestamp, s.time_base, nanoseconds)),
		Position: int64(e.pos), Size: int(bits >> 2), Key: bits&C.AVINDEX_KEYFRAME != 0,
	}
}

// AddEntry puts a keyframe in a stream's index.
func (in *Input) AddEntry(stream int, at time.Duration, position int64) {
	C.av_add_index_entry(in.stream(stream), C.int64_t(position), in.ticks(stream, at), 0, 0, C.AVINDEX_KEYFRAME)
}

func (in *Input) ticks(stream int, d time.Duration) C.int64_t {
	return C.av_rescale_q(C.int64_t(d), nanoseconds, in.stream(stream).time_base)
}

func (in *Input) stream(n int) *C.AVStream {
	return unsafe.Slice(in.format.streams, in.format.nb_streams)[n]
}
