//go:build libav

package demux

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

const (
	maxPictures = 12_000_000
	maxStreams  = 1000
)

// Scan is what an import learns from a source's header and packets.
type Scan struct {
	Source    Source
	Container recipe.Container
	Tracks    []*Track // all streams, by their index
	Video     *Track   // the film
	// Beside lists the other streams of the film's programme.
	Beside []*Track

	Timecode   string // of the first picture, if the file has one
	Loads      []Load
	Crop       recipe.Crop
	PixelShape libav.Ratio // as the container has it, if it does

	// Declared is the film as the container's header has it, before a decoder has had its say.
	Declared    libav.Stream
	DeclaresRGB bool     // by the kind of its description in MXF
	Remarks     []string // on what the file is meant to play besides, and a title does not

	format    string
	near      time.Duration // the time of the file's first packet
	taken     int64         // the bytes of all packets so far
	reached   int64         // where the last of them in the file ends
	audioOnly bool          // it has no video
	listsAll  bool          // it is an MP4 with one index of all packets
	breaks    breaks        // only of an AVI
	voids     []box         // only of Matroska, and nil until they are needed
}

// Track is a stream, and what its packets tell.
type Track struct {
	libav.Stream
	Packets    int
	Start, End time.Duration
	Longest    time.Duration // of its packets
	Dolby      Dolby         // only if IsDolby
	AAC        AAC           // only of AAC

	// The rest is only of video.
	Pictures []Picture // in the order of decoding
	Encodes  []Encode
	Matrices []int  // of H.273, as its encodes and its description in MP4 state them
	AVC      AVC    // only of H.264
	Opening  []byte // the first keyframe
	Keys     []recipe.Keyframe
	GOP      time.Duration // the longest time between keyframes

	Holes []recipe.TimeRange // where the file has zeros in place of pictures

	Interlaced []recipe.TimeRange // where pictures of MPEG-2 are marked so
	Captioned  bool               // its packets carry closed captions

	latest, near, lastKey time.Duration
	lastPosition          int64
	guessed               int   // the first pictures of a program stream that was cut, which share its first packet
	runs                  []run // only of a transport stream
	previous              time.Duration
	heading               heading
	inspected             passage
	setBack               time.Duration // by which its clock first goes back, if it does
	sharesPackets         bool          // some picture of a program stream begins in the same packet as the one before
	furthest              time.Duration // the latest end of any packet
}

// Picture is a packet of video.
type Picture struct {
	PTS, DTS time.Duration // or libav.Never
	Size     int
	Key      bool
	IDR      bool // in H.264, nothing after it refers to anything before it
	// Disposable says that no other picture needs it.
	Disposable bool
	showing    showing
	SliceBytes int32 // in H.264, its size without filler and other asides
}

// Examine reads every packet of a source, picks its film, and makes an index if the container has none.
func Examine(source Source, follow Follow) (*Scan, error) {
	shared := newWindow(source)
	defer shared.close()
	scanner := shared.reader().join()
	in, err := identify(scanner, options())
	if err != nil {
		return nil, err
	}
	defer in.Close()
	var declared []libav.Stream
	for n := range in.Count() {
		declared = append(declared, in.Stream(n))
	}
	_ = in.Examine() // a stream that it could not make out may yet be decoded, or be of no use
	s := &Scan{Source: shared.reader(), format: in.Format(), near: libav.Never}
	var layout mp4Layout
	if s.format == mp4 {
		layout = readMP4(s.Source)
		s.listsAll = len(layout.fragments) == 0
	}
	if len(layout.fragments) > 0 { // a follower would read every fragment's header before it could start
		follow = Alone
	}
	if err := s.readWith(in, scanner, follow); err != nil {
		return nil, err
	}
	shared.close()
	s.Source = source
	if err := s.choose(in); err != nil {
		return nil, err
	}
	if s.Video.Index < len(declared) {
		s.Declared = declared[s.Video.Index]
	}
	s.countBack()
	s.count()
	s.Container.Format, s.Container.Video, s.Container.Start = s.format, Name(s.Video.Stream), s.Video.Start
	s.Container.Scanned = true
	if err := s.complete(in, layout); err != nil {
		return nil, err
	}
	if err := s.listHeaders(); err != nil {
		return nil, err
	}
	if err := s.checkEditions(); err != nil {
		return nil, err
	}
	s.index(in, layout)
	s.Container.Opening = s.opening()
	s.frame(layout)
	s.label(in, layout)
	s.weigh()
	return s, nil
}

// identify opens a source of an unknown format.
func identify(source Source, o libav.Options) (*libav.Input, error) {
	var said string
	defer libav.Listen(func(line string, grave bool) {
		if grave {
			said += line + "; "
		}
	})()
	in, err := libav.Open(source, source.Size(), "", o)
	switch {
	case err == nil:
		return in, nil
	case listsPackage(source):
		return nil, encode.Fault("it lists an IMF package or a DCP: make one file of that, for IMF with ffmpeg -f imf -i CPL.xml -map 0 -c copy NEW.mov")
	case strings.Contains(said, "moov atom not found"):
		return nil, encode.Fault("truncated: the MP4's index (its moov box) is missing")
	case said == "" || strings.Contains(said, "not on whitelist"):
		return nil, ErrUnknownFormat
	}
	return nil, encode.Fault("not a video file (%.300s%w)", said, err)
}

// read adds every packet to its track. It calls begun, if that is set, with the first time that a packet has.
func (s *Scan) read(in *libav.Input, begun func(time.Duration)) error {
	for {
		p, err := read(in)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		s.grow(in)
		t := s.Tracks[p.Stream]
		encodes := len(t.Encodes)
		s.add(in, t, p)
		if len(t.Encodes) > encodes {
			if matrix, stated := in.SyntaxElement(p, "matrix_coefficients"); stated {
				t.Matrices = append(t.Matrices, matrix)
			}
		}
		p.Free()
		if begun != nil && t.Packets > 0 {
			begun(t.Start)
			begun = nil
		}
		if len(t.Pictures) > maxPictures || len(s.Tracks) > maxStreams {
			return encode.Fault("it has more than %d pictures or %d streams", maxPictures, maxStreams)
		}
	}
}

// grow adds the streams that the demuxer has met since the last call.
func (s *Scan) grow(in *libav.Input) {
	for n := len(s.Tracks); n < in.Count(); n++ {
		s.Tracks = append(s.Tracks, &Track{Stream: in.Stream(n), near: libav.Never, lastKey: libav.Never})
	}
}

func (s *Scan) add(in *libav.Input, t *Track, p *libav.Packet) {
	var isIDR bool
	var sliceBytes int32
	if t.Codec == "h264" {
		isIDR, sliceBytes = t.noteAVC(in, p)
	}
	if t.Codec == "aac" {
		t.noteAAC(p)
	}
	t.Encrypted = t.Encrypted || p.Encrypted()
	t.lastPosition = max(t.lastPosition, p.Position)
	if t.Kind == libav.Video || t.Kind == libav.Audio {
		t.follow(p)
	}
	if t.Kind == libav.Video && t.Opening == nil && p.Key {
		t.Opening = bytes.Clone(p.Data())
	}
	if s.format == avi {
		s.followChunks(p)
	}
	size := int64(len(p.Data()))
	s.taken, s.reached = s.taken+size, max(s.reached, p.Position+size)
	// What comes before a stream's first time is only the end of a picture, where the file was cut.
	if s.format == program && t.Kind == libav.Video && p.Time() == libav.Never && t.Packets > 0 {
		t.Pictures = append(t.Pictures, Picture{PTS: libav.Never, DTS: libav.Never, Size: int(size), Key: p.Key, showing: showingOf(t.Codec, p.Data())})
	}
	if p.Time() == libav.Never || p.Hidden {
		return
	}
	if streamed(s.format) {
		if s.near == libav.Never {
			s.near = p.Time()
		}
		if t.near == libav.Never {
			t.near = s.near
		}
		unwrap(p, &t.near)
	}
	at := p.Time()
	if s.format == transport {
		defer t.extend(at, p.Duration)
	}
	t.Packets++
	if t.Packets == 1 {
		t.Start, t.latest = at, at
	}
	t.Start, t.Longest, t.furthest = min(t.Start, at), max(t.Longest, p.Duration), max(t.furthest, at+p.Duration)
	// Only the latest packet's length counts: with B-frames, that of a still can land on another picture.
	if at >= t.latest {
		t.latest, t.End = at, at+p.Duration
	}
	if t.IsDolby() {
		t.noteDolby(p)
	}
	if s.audioOnly && t.Kind == libav.Audio {
		s.noteAudio(t, p)
	}
	if t.Kind != libav.Video {
		return
	}
	s.inspect(t, p)
	t.sharesPackets = t.sharesPackets || p.Position < 0
	t.noteFields(p)
	if !t.Captioned {
		_, t.Captioned = Captions(p)
	}
	opensWithoutKeyframe := t.guessed == 0 && !p.Key
	continuesUnplaced := t.guessed > 0 && p.Position < 0
	timeIsGuessed := opensWithoutKeyframe || continuesUnplaced
	if s.format == program && t.guessed == len(t.Pictures) && timeIsGuessed {
		t.guessed++
	}
	t.Pictures = append(t.Pictures, Picture{p.PTS, p.DTS, len(p.Data()), p.Key, isIDR, Disposable(t.Codec, p.Data()), showingOf(t.Codec, p.Data()), sliceBytes})
	if t.lastKey != libav.Never {
		t.GOP = max(t.GOP, at-t.lastKey)
	}
	if p.Key {
		t.noteEncode(p)
		t.lastKey, t.Keys = at, append(t.Keys, recipe.Keyframe{At: at, Position: t.lastPosition})
	}
}

// noteFields reads the flag by which a picture of MPEG-2 says that it is progressive.
func (t *Track) noteFields(p *libav.Packet) {
	const extension, ofPicture, progressive = "\x00\x00\x01\xb5", 8, 0x80
	for rest, found := p.Data(), t.Codec == "mpeg2video"; found; {
		_, rest, found = bytes.Cut(rest, []byte(extension))
		if len(rest) < 5 || rest[0]>>4 != ofPicture {
			continue
		}
		if rest[4]&progressive != 0 {
			return
		}
		at, last := max(p.DTS, p.Time()-time.Second), len(t.Interlaced)-1
		if last >= 0 && (at-t.Interlaced[last].To).Abs() < time.Second {
			t.Interlaced[last].To = max(t.Interlaced[last].To, at)
		} else {
			t.Interlaced = append(t.Interlaced, recipe.TimeRange{From: at, To: at})
		}
		return
	}
}
