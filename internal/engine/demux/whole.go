//go:build libav

package demux

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// complete says why the file is not one whole recording.
func (s *Scan) complete(in *libav.Input, layout mp4Layout) error {
	promised := in.Duration()
	if s.format == avi { // libavformat shortens the duration of a truncated one to match
		promised = s.Video.Stated
	}
	start, end := time.Duration(0), s.Video.End
	for _, t := range s.Tracks {
		// Damage can pass for a packet with any time, which says nothing of where the data ends.
		if wild := promised + time.Hour; t.Packets > 0 && t.End < s.Video.End+wild && t.Start > s.Video.Start-wild {
			start, end = min(start, t.Start), max(end, t.End)
		}
		if t.Kind == libav.Subtitles { // a cue may outlast all that follow it
			end = max(end, t.furthest)
		}
	}
	short := end-start < promised-max(time.Second, promised/50)
	var cut bool
	switch s.format {
	case transport:
		return cmp.Or(s.reused(in), s.continuous(), s.finished(false))
	case program:
		return cmp.Or(s.continuous(), s.finished(false))
	case mp4:
		short, cut = false, layout.cut || slices.ContainsFunc(s.Tracks, func(t *Track) bool { return s.overruns(in, t) })
	case matroska:
		cut = segmentOf(s.Source).end > s.Source.Size()
	}
	switch {
	case s.Video.setBack > 0:
		return s.rejoin(s.Video.setBack)
	case cut || short:
		return encode.Fault("truncated: its data ends at %s, before the end that it states", (end - start).Round(100*time.Millisecond))
	}
	return cmp.Or(s.finished(promised > 0 && s.format != ogg), s.inStep())
}

func (t *Track) isVideoOrAudio() bool { return t.Kind == libav.Video || t.Kind == libav.Audio }

// overruns reports whether a stream's index lists data past the end of the file.
func (s *Scan) overruns(in *libav.Input, t *Track) bool {
	if in.Entries(t.Index) == 0 || !t.isVideoOrAudio() {
		return false
	}
	last := in.Entry(t.Index, in.Entries(t.Index)-1)
	return last.Position+int64(last.Size) > s.Source.Size()
}

func jumps(from, to time.Duration) bool { return to < from-time.Second || to > from+time.Minute }

// continuous says why the film of a file with no index is not on one clock.
func (s *Scan) continuous() error {
	last := libav.Never
	for _, p := range s.Video.Pictures {
		if p.DTS == libav.Never {
			continue
		}
		if last != libav.Never && jumps(last, p.DTS) {
			return s.rejoin(last - p.DTS)
		}
		last = p.DTS
	}
	return nil
}

// rejoin refuses a file whose clock jumps, and says how to mend it.
func (s *Scan) rejoin(by time.Duration) error {
	const cause = "its clock jumps, as in recordings that were joined: "
	if !streamed(s.format) && s.format != flash { // ffmpeg would close no jump in it
		return encode.Fault(cause + "import them apart, or join them with ffmpeg's concat demuxer")
	}
	command := s.Remux(false)
	if by.Abs() < 12*time.Second { // ffmpeg takes up to 10 s for a gap
		command = strings.Replace(command, " -i", " -dts_delta_threshold 1 -i", 1)
	}
	return encode.Fault(cause+"remux it with %s", command)
}

// Remux is a command that copies the file's picture and all of its audio to a new one, on one clock.
func (s *Scan) Remux(convertAudio bool) string {
	if s.format == flash && !convertAudio {
		return "ffmpeg -f live_flv -i FILE -c copy NEW.flv"
	}
	maps, codecs := "-map 0:v", "-c copy"
	for _, t := range s.Tracks {
		if t.Kind == libav.Audio {
			maps = "-map 0:v -map 0:a"
			convertAudio = convertAudio || slices.Contains([]string{"pcm_dvd", "pcm_bluray", "s302m", "aac_latm"}, t.Codec) // Matroska has no place for them
		}
	}
	if convertAudio {
		codecs = "-c:v copy -c:a flac"
	}
	if s.format == matroska {
		maps, codecs = "-map 0", "-c copy -c:a flac"
	}
	return "ffmpeg -fflags +genpts -i FILE " + maps + " " + codecs + " NEW.mkv"
}

// A copy that reserves its room first leaves zeros where it has not come to. An index then leads to blank
// packets, and a demuxer without one passes over them in silence.

// finished says if the file's end was never written. Zeros after a length that it has stated, and kept to, are padding.
func (s *Scan) finished(stated bool) error {
	p, size := s.Video, s.Source.Size()
	if s.format == avi {
		size = s.endOfRIFF()
	}
	end, blank := p.End, false
	if n := len(p.Holes); n > 0 && p.Holes[n-1].To >= p.latest && p.End-p.Holes[n-1].From >= time.Second {
		end, blank = p.Holes[n-1].From, true
	}
	if !stated {
		longTail := size-s.reached > max(32<<10, size/200)
		if !blank && longTail {
			blank = s.blank(s.reached, size)
		}
	}
	if blank {
		return encode.Fault("it is unfinished: from %s on it holds only zeros", (end - p.Start).Round(100*time.Millisecond))
	}
	return nil
}

// blank reports whether the bytes between two positions are mostly zeros, going by a few of them.
func (s *Scan) blank(from, to int64) bool {
	const points, size = 8, 512
	found, piece := 0, make([]byte, size)
	for i := range int64(points) {
		n, _ := s.Source.ReadAt(piece, from+(to-from)*(2*i+1)/(2*points)) // the source's owner knows of a failure
		found += one(n == size && zeros(piece))
	}
	return 2*found > points
}

func zeros(data []byte) bool { return len(bytes.TrimLeft(data, "\x00")) == 0 }

// uncompressed lists the codecs in which zeros are a picture.
var uncompressed = []string{"rawvideo", "v210", "v410", "v308", "v408", "r210", "r10k", "avrp", "yuv4", "y41p", "012v", "bitpacked"}

// inspect notes what a packet of video says of the clock, and of holes in the film.
func (s *Scan) inspect(t *Track, p *libav.Packet) {
	const pause = time.Second / 2
	at, last := p.Time(), t.inspected
	t.inspected = passage{max(at, last.at), p.Position, s.taken, true}
	if !last.valid {
		t.inspected.at = at
	}
	hole, skipped := recipe.TimeRange{From: at, To: at + p.Duration}, p.Position-last.position
	leapt := func() bool {
		isSparse := last.valid && last.position >= 0 && skipped > 2*(s.taken-last.taken)
		return isSparse && s.blank(last.position, p.Position) && !s.isVoid(last.position, p.Position)
	}
	switch {
	case last.valid && p.Key && at < last.at-time.Second:
		t.setBack = cmp.Or(t.setBack, last.at-at)
		return
	case len(p.Data()) > 8 && zeros(p.Data()) && !slices.Contains(uncompressed, t.Codec):
	case at > last.at+pause && s.canLosePackets() && leapt():
		hole.From, hole.To = last.at, at-1
	default:
		return
	}
	if n := len(t.Holes); n > 0 && hole.From <= t.Holes[n-1].To+pause {
		t.Holes[n-1] = recipe.TimeRange{From: min(hole.From, t.Holes[n-1].From), To: max(hole.To, t.Holes[n-1].To)}
	} else {
		t.Holes = append(t.Holes, hole)
	}
}

// canLosePackets reports whether zeros between two packets can account for a pause between them. They can't in an
// MP4 whose index leads to every packet, blank or not, nor in an AVI, where a pause is dropped frames.
func (s *Scan) canLosePackets() bool { return s.format != avi && !s.listsAll }

// isVoid reports whether most of the bytes between two positions are the padding that Matroska puts between clusters.
func (s *Scan) isVoid(from, to int64) bool {
	if s.format != matroska {
		return false
	}
	if s.voids == nil {
		s.voids = []box{}
		for b := range elements(s.Source, segmentOf(s.Source)) {
			if b.name == idVoid {
				s.voids = append(s.voids, b)
			}
		}
	}
	var padding int64
	for _, void := range s.voids {
		padding += max(0, min(to, void.end)-max(from, void.start))
	}
	return 2*padding > to-from
}

// passage is how far a scan had come at a stream's last packet.
type passage struct {
	at              time.Duration // the latest so far
	position, taken int64
	valid           bool // there has been no seek since
}

// sampledBytes is the size above which releases up to 0.4 read only samples of a file that has an index.
const sampledBytes = 256 << 20

// inspect looks for holes as a scan does, in a file that an earlier release may only have sampled.
func (f *File) inspect(p *libav.Packet, picture bool) {
	if f.passed == nil {
		sampled := !f.container.Scanned && !streamed(f.container.Format) && f.source.Size() > sampledBytes
		if !picture || !sampled {
			return
		}
		f.passed = &Scan{Source: f.source, format: f.container.Format, listsAll: f.container.Format == mp4, Video: &Track{Stream: f.Stream(p.Stream)}}
	}
	f.passed.taken += int64(len(p.Data()))
	if !picture || p.Time() == libav.Never || p.Hidden {
		return
	}
	f.passed.inspect(f.passed.Video, p)
}

// Holes lists those that the file has read through since it last sought.
func (f *File) Holes() []recipe.TimeRange {
	if f.passed == nil {
		return nil
	}
	return f.passed.Video.Holes
}
