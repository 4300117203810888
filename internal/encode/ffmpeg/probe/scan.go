package probe

import (
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode/ffmpeg/child"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/tool"
)

const (
	// wholeScanBytes is the largest indexed file that is read through. Larger ones are sampled.
	wholeScanBytes = 256 << 20
	edge           = 30 * time.Second // read at each end of a sampled file
	samples        = 12               // stretches read between the ends
	maxPictures    = 12_000_000
	never          = time.Duration(math.MinInt64)
)

// packet is one line of ffprobe's list.
type packet struct {
	stream         int
	pts, dts       time.Duration // or never
	length         time.Duration
	key, discarded bool
}

func parsePacket(line string) (packet, bool) {
	fields := strings.Split(line, ",")
	if len(fields) < 5 {
		return packet{}, false
	}
	stream, err := strconv.Atoi(fields[0])
	parse := func(field string) time.Duration {
		s, err := strconv.ParseFloat(field, 64)
		if err != nil || math.IsNaN(s) {
			return never
		}
		return seconds(s)
	}
	return packet{
		stream: stream, pts: parse(fields[1]), dts: parse(fields[2]), length: max(0, parse(fields[3])),
		key: strings.Contains(fields[4], "K"), discarded: strings.Contains(fields[4], "D"),
	}, err == nil
}

// extent is the time that some packets cover.
type extent struct {
	start, end time.Duration
	last       time.Duration // when the latest packet starts
	any        bool
}

func (e *extent) cover(at, length time.Duration) {
	if !e.any {
		*e = extent{start: at, last: at, any: true}
	}
	e.start = min(e.start, at)
	// Only the latest packet's length counts: with B-frames, that of a still can land on another picture.
	if at >= e.last {
		e.last, e.end = at, at+length
	}
}

// scan is what a file's packets tell.
type scan struct {
	video, audio         int // stream numbers
	picture, sound       extent
	end                  time.Duration   // of all streams
	shown, decoded       []time.Duration // the pictures' times
	lastKey, longestGOP  time.Duration
	longestStep, maxBack time.Duration // between pictures in decode order
	cutShort             bool
}

var cutShort = regexp.MustCompile(`partial file|ended prematurely`)

// readPackets lists the packets of the whole file, or of enough of a large one.
func readPackets(t tool.Tool, h *header, video, audio *stream, size int64) (*scan, error) {
	length := h.length(video)
	if h.indexed() && size > wholeScanBytes && length > 4*edge {
		s, err := readIntervals(t, video, audio, sampling(length))
		// Sound that stops before the last stretch ends at a time that only a whole scan can tell.
		if err == nil && (audio == nil || s.sound.end > length-edge) {
			return s, nil
		}
	}
	return readIntervals(t, video, audio, "%")
}

func sampling(length time.Duration) string {
	intervals := []string{"%+" + tool.Seconds(edge)}
	for i := range time.Duration(samples) {
		at := edge + (length-2*edge)/samples*i
		intervals = append(intervals, tool.Seconds(at)+"%+3")
	}
	return strings.Join(append(intervals, tool.Seconds(length-edge)+"%"), ",")
}

func readIntervals(t tool.Tool, video, audio *stream, intervals string) (*scan, error) {
	s := &scan{video: video.Index, audio: -1, lastKey: never}
	if audio != nil {
		s.audio = audio.Index
	}
	err := t.FFprobe(child.Command{
		Args: []string{
			"-of", "csv=p=0", "-read_intervals", intervals,
			"-show_entries", "packet=stream_index,pts_time,dts_time,duration_time,flags",
		},
		Stdout:    s.read,
		Complaint: func(line string) { s.cutShort = s.cutShort || cutShort.MatchString(line) },
	})
	return s, err
}

func (s *scan) read(r io.Reader) error {
	return child.Lines(r, func(line string) error {
		if p, ok := parsePacket(line); ok && !p.discarded {
			s.add(p)
		}
		if max(len(s.shown), len(s.decoded)) > maxPictures {
			return tool.Fault("it has more than %d pictures", maxPictures)
		}
		return nil
	})
}

func (s *scan) add(p packet) {
	at := p.pts
	if at == never {
		at = p.dts
	}
	if at == never {
		return
	}
	s.end = max(s.end, at+p.length)
	switch p.stream {
	case s.audio:
		s.sound.cover(at, p.length)
	case s.video:
		s.picture.cover(at, p.length)
		s.addPicture(p, at)
	}
}

func (s *scan) addPicture(p packet, at time.Duration) {
	if p.pts != never {
		s.shown = append(s.shown, p.pts)
	}
	if p.dts != never {
		if n := len(s.decoded); n > 0 {
			step := p.dts - s.decoded[n-1]
			s.longestStep, s.maxBack = max(s.longestStep, step), max(s.maxBack, -step)
		}
		s.decoded = append(s.decoded, p.dts)
	}
	if s.lastKey != never {
		s.longestGOP = max(s.longestGOP, at-s.lastKey)
	}
	if p.key {
		s.lastKey = at
	}
}

// times lists when pictures are shown, in order, given the first that decodes. Where the container
// keeps only decode times, as AVI does, a decoder shows each picture a fixed time after its own.
func (s *scan) times(first time.Duration) []time.Duration {
	times, shift := slices.Clone(s.shown), time.Duration(0)
	if len(s.shown) < len(s.decoded) {
		times, shift = slices.Clone(s.decoded), min(max(0, first-s.decoded[0]), time.Second)
	}
	for i := range times {
		times[i] += shift
	}
	times = append(times, first)
	slices.Sort(times)
	return slices.Compact(times[slices.Index(times, first):])
}

// whole says why the file is not one complete recording.
func (s *scan) whole(h *header, video *stream) error {
	promised, found := h.length(video), s.end-min(0, s.picture.start, s.sound.start)
	switch {
	case !s.picture.any:
		return tool.Fault("truncated: it has a header but no pictures")
	case h.indexed() && (s.cutShort || found < promised-max(time.Second, promised/50)):
		return tool.Fault("truncated: its data ends at %s%s", found.Round(100*time.Millisecond), of(promised))
	case !h.indexed() && (s.maxBack > time.Second || s.longestStep > time.Minute):
		return tool.Fault("its clock jumps, as in recordings that were joined: remux it with ffmpeg -i FILE -c copy NEW.mkv")
	}
	return nil
}

func of(promised time.Duration) string {
	if promised == 0 {
		return ""
	}
	return fmt.Sprintf(" of %s", promised.Round(100*time.Millisecond))
}
