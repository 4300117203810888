package dash

import (
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/media"
)

// DASH players take segmented subtitles only in MP4. A title's are saved once, as WebVTT text, and
// boxed here for each request. The boxed bytes are cached for good too, so they must never change.

// cueTimescale is that of WebVTT, which counts milliseconds.
const cueTimescale = 1000

// SubtitlesInit is the initialization segment of every track of subtitles.
func SubtitlesInit() []byte { return fmp4.CuesInit(cueTimescale) }

type timedCue struct {
	box        []byte
	start, end int64
}

// BoxSubtitles turns a saved segment of WebVTT into samples that cover its time with no gap or overlap.
func BoxSubtitles(plan *media.Plan, index uint32, saved []byte) (*io.SectionReader, error) {
	cues, err := readCues(string(saved))
	if err != nil {
		return nil, err
	}
	span := plan.Segment(index)
	first, last := plan.Time(span.First).Milliseconds(), plan.Time(span.First+span.Count).Milliseconds()
	cuts := []int64{first, last}
	for _, c := range cues {
		cuts = append(cuts, min(max(c.start, first), last), min(max(c.end, first), last))
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)

	b := &boxed{cues: cues, cuts: cuts}
	room := len(noCues)
	for _, c := range cues {
		room += len(c.box)
	}
	blank, size := make([]byte, room), int64(0)
	samples := make([]fmp4.Sample, len(cuts)-1)
	for i := range samples {
		length := 0
		for box := range b.boxes(i) {
			length += len(box)
		}
		samples[i] = fmp4.Sample{Data: blank[:length], Duration: uint32(cuts[i+1] - cuts[i]), Sync: true}
		size += int64(length)
		b.ends = append(b.ends, size)
	}
	b.head = fmp4.Head(index+1, fmp4.Run{Track: fmp4.CuesTrack, Start: uint64(first), Samples: samples})
	return io.NewSectionReader(b, 0, int64(len(b.head))+size), nil
}

// boxed is a fragment whose samples are put together as they are read. Each repeats every cue that
// shows in it, so together they can be thousands of times the size of their text.
type boxed struct {
	head []byte
	cues []timedCue
	cuts []int64 // the times between samples
	ends []int64 // of each sample, in bytes after the head
}

var noCues = fmp4.CuesSample(0, nil).Data

// boxes yields the parts of a sample.
func (b *boxed) boxes(sample int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		from, empty := b.cuts[sample], true
		for i := range b.cues {
			if c := &b.cues[i]; c.start <= from && from < c.end {
				empty = false
				if !yield(c.box) {
					return
				}
			}
		}
		if empty {
			yield(noCues)
		}
	}
}

// ReadAt is asked only for bytes that the fragment has.
func (b *boxed) ReadAt(p []byte, offset int64) (n int, _ error) {
	if offset < int64(len(b.head)) {
		n = copy(p, b.head[offset:])
	}
	skip := max(0, offset-int64(len(b.head)))
	sample, _ := slices.BinarySearch(b.ends, skip+1)
	if sample > 0 {
		skip -= b.ends[sample-1]
	}
	for ; n < len(p); sample++ {
		for box := range b.boxes(sample) {
			passed := min(skip, int64(len(box)))
			skip -= passed
			n += copy(p[n:], box[passed:])
			if n == len(p) {
				break
			}
		}
	}
	return n, nil
}

// readCues reads WebVTT as wick saves it: a header, and then cues with no identifiers.
func readCues(text string) (cues []timedCue, err error) {
	for _, block := range strings.Split(text, "\n\n")[1:] {
		if block == "" {
			continue
		}
		timing, payload, _ := strings.Cut(block, "\n")
		start, rest, _ := strings.Cut(timing, " --> ")
		end, settings, _ := strings.Cut(rest, " ")
		c := timedCue{box: fmp4.CuesSample(0, []fmp4.Cue{{Settings: settings, Payload: payload}}).Data}
		c.start, err = millis(start)
		if err == nil {
			c.end, err = millis(end)
		}
		if err != nil {
			return nil, fmt.Errorf("read the cue at %.40q: %w", timing, err)
		}
		cues = append(cues, c)
	}
	return cues, nil
}

func millis(stamp string) (int64, error) {
	d, err := time.ParseDuration(strings.Replace(strings.Replace(stamp, ":", "h", 1), ":", "m", 1) + "s")
	return d.Milliseconds(), err
}
