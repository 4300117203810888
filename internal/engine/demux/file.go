//go:build libav

// Package demux reads packets from a container, starting at any time in it.
//
// A segment must get the same packets on any node, without reading the file from its start. But a container
// may have no index, its clock may wrap, and a seek may land late. So the work has two halves. At import,
// Examine scans the file, and what a later reader needs goes into a recipe.Container. For each segment, a
// File uses that to seek, and Approach tries earlier points whenever a seek lands too late.
//
// A leg is a range of a transport stream in which one PID carries a stream. See recipe.PIDRange.
package demux

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// Source is the bytes of a media file. Its methods may be called concurrently.
type Source interface {
	io.ReaderAt
	Size() int64
	// Prefetch says that some bytes will be read soon.
	Prefetch(offset, length int64)
}

// libavformat's names for the containers that need care.
const (
	mp4       = "mov"
	matroska  = "matroska"
	transport = "mpegts"
	program   = "mpeg"
	flash     = "flv"
	avi       = "avi"
	exchange  = "mxf"
	ogg       = "ogg"
)

// streamed reports whether a container can be entered at any byte. Its clock wraps, its streams
// may start at any point, and it has no index.
func streamed(format string) bool { return format == transport || format == program }

// Name identifies a stream in a recipe.
func Name(s libav.Stream) recipe.Stream {
	return recipe.Stream{Kind: int(s.Kind), Index: s.Index, ID: s.ID}
}

// File reads some of a source's streams.
type File struct {
	// Input changes with a Seek or a leg, and with it the numbers of streams. Take them from packets.
	*libav.Input

	source    Source
	container *recipe.Container
	keyframes []recipe.Keyframe
	streams   []recipe.Stream
	listed    map[recipe.Stream][]recipe.Run

	legs []recipe.PIDRange // of the first stream
	leg  int               // the one that is open

	opened []coding // of each of the streams, before anything was read

	fresh   bool          // nothing has been read or sought
	near    time.Duration // a time near that of the next packet
	from    int64         // packets before this byte are left out
	counter counter
	passed  *Scan // what it has read of the picture since it last sought, if the import may only have sampled that
}

// Open opens a source at its start. Of MP4 and Matroska it reads only the header, so it knows no
// more of a stream than the header says.
func Open(source Source, c *recipe.Container, streams ...recipe.Stream) (*File, error) {
	f := &File{source: source, container: c, keyframes: c.Index.Keyframes(), streams: streams, legs: legsOf(c, cmp.Or(streams...))}
	for _, r := range c.Opening {
		source.Prefetch(r.From, r.To-r.From)
	}
	if err := f.open(0, 0); err != nil {
		return nil, err
	}
	return f, nil
}

// open opens a leg anew. A fragmented MP4 is entered at the fragment that starts at from.
func (f *File) open(leg int, from int64) error {
	size := cmp.Or(f.legs[leg].To, f.source.Size()) - f.legs[leg].From
	var file io.ReaderAt = io.NewSectionReader(f.source, f.legs[leg].From, size)
	format, options := f.container.Format, allowAudio(options())
	if format == mp4 && len(f.keyframes) > 0 {
		options["fflags"] = "+ignidx" // or it would read every fragment's header first
		if from > 0 {
			file = skipping{f.source, f.keyframes[0].Position, from}
		}
	} else if format == mp4 {
		file = withoutOtherTracks(file, size, f.streams)
	}
	if f.container.Trimmed {
		options["advanced_editlist"] = "0"
	}
	in, err := libav.Open(file, size, format, options)
	if err != nil {
		return err
	}
	if isElementary(format) {
		in.RefineClock()
	}
	if format != mp4 && format != matroska {
		_ = in.Examine() // what it can't learn, it could not at import either
	}
	if f.Input != nil {
		f.Close()
	}
	f.Input, f.leg, f.fresh, f.near, f.from = in, leg, leg == 0 && from == 0, f.container.Start, from
	f.opened, f.counter, f.passed = f.codings(), counter{opening: true}, nil
	if format == mp4 {
		for n := range in.Count() {
			in.Discard(n, f.Which(n) < 0)
		}
	}
	takesMarks := format == matroska || format == flash || isElementary(format)
	if isVideo := f.find(f.container.Video); takesMarks && isVideo >= 0 {
		for _, m := range f.keyframes {
			in.AddEntry(isVideo, m.At, m.Position)
		}
	}
	return nil
}

// Close frees whichever demuxer the file has by then.
func (f *File) Close() { f.Input.Close() }

func options() libav.Options {
	// The wrap of a clock is undone here, since libavformat's guess depends on where it starts to read.
	return libav.Options{"correct_ts_overflow": "0", "skip_estimate_duration_from_pts": "1"}
}

// is reports whether the demuxer's nth stream is the given one.
func (f *File) is(n int, s recipe.Stream) bool {
	switch kind, id := f.Identity(n); {
	case streamed(f.container.Format):
		return f.carries(id, s)
	case f.container.Format == flash: // it has one of each kind, numbered as they are met
		return int(kind) == s.Kind
	}
	return n == s.Index
}

func (f *File) find(s recipe.Stream) int {
	for n := range f.Count() {
		if f.is(n, s) {
			return n
		}
	}
	return -1
}

// Which says which of the streams given to Open has a packet's number, or gives -1.
func (f *File) Which(n int) int {
	return slices.IndexFunc(f.streams, func(s recipe.Stream) bool { return f.is(n, s) })
}

// Next gives the next packet of the open streams, or io.EOF.
func (f *File) Next() (*libav.Packet, error) { return f.NextBefore(math.MaxInt64) }

// NextBefore is Next, but also gives io.EOF once the picture has reached limit. That bounds the
// search for a stream that has ended, or that has a gap.
func (f *File) NextBefore(limit time.Duration) (*libav.Packet, error) { return f.next(limit, true) }

// NextInLeg is Next, but gives io.EOF at the end of a leg, and so leaves Input as it is.
func (f *File) NextInLeg() (*libav.Packet, error) { return f.next(math.MaxInt64, false) }

func (f *File) next(limit time.Duration, onward bool) (*libav.Packet, error) {
	f.fresh = false
	for {
		p, err := read(f.Input)
		if errors.Is(err, io.EOF) && onward {
			err = f.NextLeg()
			if err == nil {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		wanted, isVideo := f.Which(p.Stream) >= 0, f.is(p.Stream, f.container.Video)
		f.inspect(p, wanted && isVideo)
		if b := f.container.Blocks; b != nil {
			p.PTS = f.container.Start + time.Duration((p.Position-b.First)/b.Bytes)*b.Length
			p.DTS = p.PTS
		}
		needsTime := wanted || isVideo
		if streamed(f.container.Format) && needsTime {
			shift := f.legs[f.leg].Shift
			p.PTS, p.DTS = shifted(p.PTS, shift), shifted(p.DTS, shift)
			unwrap(p, &f.near)
		}
		if isVideo {
			f.countBack(p)
		}
		if isVideo && f.container.Counted != 0 {
			wanted = f.count(p) && wanted
		}
		tooEarly := p.Position >= 0 && p.Position < f.from
		if wanted && !tooEarly {
			f.head(p)
			return p, nil
		}
		p.Free()
		if isVideo && p.Time() >= limit {
			return nil, io.EOF
		}
	}
}

// read goes on past damage, of which a demuxer reports each piece as an error.
func read(in *libav.Input) (*libav.Packet, error) {
	const patience = 1000
	for range patience {
		if p, err := in.Read(); err == nil || errors.Is(err, io.EOF) || errors.Is(err, libav.ErrMemory) {
			return p, err
		}
	}
	return nil, io.EOF
}

// unwrap moves a packet's times by whole turns of MPEG's 33-bit clock, to lie near the last packet's.
func unwrap(p *libav.Packet, near *time.Duration) {
	const turn = (1 << 33) * 100_000 / 9 * time.Nanosecond
	for _, t := range []*time.Duration{&p.PTS, &p.DTS} {
		if *t != libav.Never {
			*t += (*near - *t).Round(turn)
			*near = *t
		}
	}
}

// Rewind goes to the start of the file.
func (f *File) Rewind() error {
	if f.fresh {
		return nil
	}
	return f.open(0, 0)
}

// Seek goes to a point at or before a time, as well as the container knows, and reports whether
// that is the start of the file. It may land late: see Approach.
func (f *File) Seek(to time.Duration) (start bool, err error) {
	keyframe := sort.Search(len(f.keyframes), func(i int) bool { return f.keyframes[i].At > to }) - 1
	seeksByIndex := len(f.keyframes) > 0 || f.container.Counted != 0
	switch format := f.container.Format; {
	case to <= f.container.Start, seeksByIndex && keyframe <= 0:
		return true, f.Rewind()
	case f.container.Blocks != nil:
		b := f.container.Blocks
		f.fresh, err = false, f.seekByte(b.First+int64((to-f.container.Start)/b.Length)*b.Bytes)
	case len(f.keyframes) > 0 && format == mp4:
		return false, f.open(0, f.keyframes[keyframe].Position)
	case len(f.keyframes) > 0 && streamed(format):
		sought := f.keyframes[keyframe]
		if f.container.Counted != 0 {
			keyframe--
		}
		err = f.seekByte(f.keyframes[keyframe].Position)
		f.fresh, f.near, f.counter = false, sought.At, counter{from: sought.At - f.container.Start, mark: sought.Position}
	default:
		f.fresh, f.near, f.passed, err = false, to, nil, f.SeekTime(f.guide(), to)
	}
	if err != nil {
		return true, f.Rewind()
	}
	return false, nil
}

// guide is the stream to seek by. Only MP4 has an index of each.
func (f *File) guide() int {
	if f.container.Format == mp4 {
		return f.find(f.streams[0])
	}
	return f.find(f.container.Video)
}

// ErrLate says that a seek landed after what it sought.
var ErrLate = errors.New("the seek landed too late")

// Approach seeks to ever earlier points, from the given one on, and calls read at each until it stops
// failing with ErrLate. It tells read when it has come to the start, before which there is nothing.
func (f *File) Approach(point time.Duration, read func(point time.Duration, start bool) error) error {
	for step := time.Second / 2; ; point, step = point-step, step*3 {
		start, err := f.Seek(point)
		if err == nil {
			err = read(point, start)
		}
		if start || !errors.Is(err, ErrLate) {
			return err
		}
	}
}

// Expect has the source fetch, all at once, the bytes that lie between two times.
func (f *File) Expect(from, to time.Duration) {
	count, entry := len(f.keyframes), func(i int) libav.Entry {
		return libav.Entry{At: f.keyframes[i].At, Position: f.keyframes[i].Position, Key: true}
	}
	if guide := f.guide(); count == 0 && guide >= 0 {
		count, entry = f.Entries(guide), func(i int) libav.Entry { return f.Entry(guide, i) }
	}
	after := func(t time.Duration) int { return sort.Search(count, func(i int) bool { return entry(i).At > t }) }
	first, last := max(0, after(from)-1), after(to)
	if count == 0 {
		return
	}
	for first > 0 && !entry(first).Key {
		first--
	}
	begin, a := entry(first).Position, entry(max(0, last-1))
	end := a.Position + int64(a.Size)
	if last < count && a.Size == 0 && to > a.At { // only keyframes are listed
		b := entry(last)
		end += int64(float64(b.Position-a.Position) * float64(to-a.At) / float64(b.At-a.At))
	}
	if end > begin {
		const overshoot = 256 << 10 // a demuxer reads a buffer at a time
		f.source.Prefetch(begin, end-begin+overshoot)
	}
}
