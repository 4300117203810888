//go:build libav

package demux

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// A dub may be a file with no video. Its first stream of audio then stands in for the picture: it is the Scan's
// Picture and the Container's, and seeks go by it.

var (
	// audioContainers can each seek to an exact time by themselves, but see blocks.
	audioContainers = strings.Fields("wav w64 aiff caf flac")
	// elementary formats are only a row of frames, which are timed by their count. They need an index of the import's.
	elementary = strings.Fields("mp3 aac loas ac3 eac3 dts dtshd truehd")
)

func isElementary(format string) bool { return slices.Contains(elementary, format) }

// allowAudio lets a demuxer open the formats that hold only audio. A film is never taken for one of them.
func allowAudio(o libav.Options) libav.Options {
	o["format_whitelist"] = strings.Join(slices.Concat([]string{libav.Formats}, audioContainers, elementary), ",")
	return o
}

// ErrUnknownFormat says that no demuxer knows a file.
var ErrUnknownFormat = encode.Fault("not a video file: wick reads MP4, QuickTime, Matroska, WebM, MPEG-TS, MPEG-PS, AVI, FLV, ASF, Ogg and MXF")

// ExamineAudio is Examine for a file of which only the audio is wanted. It need have no video.
// The origin is the time in it at which its programme starts.
func ExamineAudio(source Source) (s *Scan, origin time.Duration, _ error) {
	in, err := identify(source, allowAudio(options()))
	if err != nil {
		return nil, 0, err
	}
	defer in.Close()
	s = &Scan{Source: source, format: in.Format(), near: libav.Never, audioOnly: true}
	if isElementary(s.format) {
		in.RefineClock()
	}
	_ = in.Examine() // as for a film
	s.grow(in)
	if slices.ContainsFunc(s.Tracks, (*Track).isFilm) {
		s, err = Examine(source, Alone)
		if err != nil {
			return nil, 0, err
		}
		return s, s.Video.Start, nil
	}
	if err := s.readAudio(in); err != nil {
		return nil, 0, err
	}
	switch { // in any other container, a late start is meant
	case streamed(s.format):
		origin = s.Video.Start
	case isElementary(s.format):
		origin = in.StartTime(s.Video.Index)
	}
	return s, origin, nil
}

func (s *Scan) readAudio(in *libav.Input) error {
	var layout mp4Layout
	if s.format == mp4 {
		layout = readMP4(s.Source)
	}
	if err := s.read(in, nil); err != nil {
		return err
	}
	s.refresh(in)
	first := slices.IndexFunc(s.Tracks, func(t *Track) bool { return t.Kind == libav.Audio && t.Packets > 0 })
	if first < 0 {
		return encode.Fault("it has no audio")
	}
	s.Video = s.Tracks[first]
	s.Beside = slices.Delete(slices.Clone(s.Tracks), first, first+1)
	s.Container = recipe.Container{Format: s.format, Video: Name(s.Video.Stream), Start: s.Video.Start, Scanned: true}
	if err := s.completeAudio(in, layout); err != nil {
		return err
	}
	if err := s.listHeaders(); err != nil {
		return err
	}
	s.Beside = s.Tracks
	if isElementary(s.format) {
		s.indexFrames()
	} else {
		s.index(in, layout)
		s.Container.Blocks = s.blocks()
	}
	s.Container.Opening = s.opening()
	s.label(in, layout)
	return nil
}

func (t *Track) isFilm() bool { return t.Kind == libav.Video && !t.Disposition.Has(libav.Cover) }

// noteAudio lists a packet of a file with no video as a place to seek to.
func (s *Scan) noteAudio(t *Track, p *libav.Packet) {
	if p.Key && p.Position >= 0 {
		t.Keys = append(t.Keys, recipe.Keyframe{At: p.Time(), Position: p.Position})
	}
	// A parser passes over zeros by making them part of a frame. No frame has as many of its own.
	const mostPadding = 4096
	if isElementary(s.format) && len(p.Data()) > mostPadding && bytes.Contains(p.Data(), make([]byte, mostPadding)) {
		t.Holes = append(t.Holes, recipe.TimeRange{From: p.Time(), To: p.Time() + p.Duration})
	}
}

// completeAudio says why a file with no video is not one whole recording.
func (s *Scan) completeAudio(in *libav.Input, layout mp4Layout) error {
	t := s.Video
	if len(t.Holes) > 0 && t.Holes[0].To < t.End {
		return encode.Fault("it holds zeros in place of audio at %s, which would put the rest out of step: copy it again",
			(t.Holes[0].From - t.Start).Round(100*time.Millisecond))
	}
	t.Holes = nil
	return s.complete(in, layout)
}

// indexFrames marks frames whose time is a whole millisecond. An index keeps no finer times, and after a seek
// the demuxer counts on from the mark's.
func (s *Scan) indexFrames() {
	exact := slices.DeleteFunc(s.Video.Keys, func(m recipe.Keyframe) bool { return m.At%time.Millisecond != 0 })
	s.Container.Index = recipe.NewIndex(exact)
}

// blocks describes the packets of ADPCM in a WAV, and is nil for any other file. The demuxer seeks by the bitrate
// in the header, which for ADPCM is rounded at best, and in FFmpeg's own files is made up.
func (s *Scan) blocks() *recipe.Blocks {
	packets, isWAV := s.Video.Keys, s.format == "wav" || s.format == "w64"
	if !isWAV || !strings.HasPrefix(s.Video.Codec, "adpcm_") || len(packets) < 2 || packets[1].At <= packets[0].At {
		return nil
	}
	first, last := packets[0], len(packets)-1
	return &recipe.Blocks{First: first.Position, Bytes: packets[1].Position - first.Position, Length: (packets[last].At - first.At) / time.Duration(last)}
}
