// Package hls writes a title's playlists and reads the paths that players ask for.
//
// A playlist is a pure function of a title's plan, which never changes, so it is complete from
// the first request. It holds only relative URLs, so it is the same under any host name or path
// prefix. The paths are those of DASH too.
package hls

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

const header = "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-INDEPENDENT-SEGMENTS\n"

// Timeline is all that a media playlist depends on. Titles with equal timelines share one
// playlist, as do a title's renditions of video and audio.
type Timeline struct {
	timescale, frameTicks, frames, segmentFrames uint32
	text                                         bool // its segments are WebVTT, which needs no init segment
	keyLines                                     string
	cues                                         string // four bytes for each
}

// TimelineOf gives the timeline of one of a plan's tracks.
func TimelineOf(p *media.Plan, r media.Rendition) Timeline {
	var cues []byte
	for _, cue := range p.Cues {
		cues = binary.BigEndian.AppendUint32(cues, cue)
	}
	return Timeline{p.Timescale, p.FrameTicks, p.Frames, p.SegmentFrames, r.Kind() == media.Subtitles, "", string(cues)}
}

// plan has only what fixes the segments' boundaries.
func (t Timeline) plan() *media.Plan {
	plan := &media.Plan{Timescale: t.timescale, FrameTicks: t.frameTicks, Frames: t.frames, SegmentFrames: t.segmentFrames}
	for cue := range slices.Chunk([]byte(t.cues), 4) {
		plan.Cues = append(plan.Cues, binary.BigEndian.Uint32(cue))
	}
	return plan
}

// breakLines mark a break of no length, which tells a stitcher to insert its advertisements and to replace nothing.
const breakLines = "#EXT-X-CUE-OUT:0\n#EXT-X-CUE-IN\n"

// AppendPlaylist writes a media playlist. The one that all viewers share has no folder and no query. A viewer's own has
// its files in another folder, and a query on each segment.
func (t Timeline) AppendPlaylist(out []byte, folder, query string) []byte {
	plan := t.plan()
	last := plan.Segments() - 1
	frames := longestSegment(plan) // that the entry stands for
	longest := plan.Time(frames)
	entry := entryFor(longest)

	out = appendHead(slices.Grow(out, 256+int(last+1)*(len(entry)+len(folder)+len(query)+len("99999.m4s\n"))), longest)
	out = append(out, t.keyLines...)
	if !t.text {
		out = fmt.Appendf(out, "#EXT-X-MAP:URI=%q\n", folder+initName)
	}
	var lines []byte // of one segment. Nine times in ten, only its number's last digit differs from those before.
	lastDigit := 0
	for index := range last + 1 {
		span := plan.Segment(index)
		isAlike := span.Count == frames
		if !isAlike {
			frames = span.Count
			entry = entryFor(plan.Time(frames))
		}
		if !isAlike || index%10 == 0 {
			lines = appendSegmentName(append(append(lines[:0], entry...), folder...), index, t.text)
			lastDigit = bytes.LastIndexByte(lines, '.') - 1
			lines = append(append(lines, query...), '\n')
		}
		if slices.Contains(plan.Cues, span.First) {
			out = append(out, breakLines...)
		}
		out = append(out, lines...)
		out[len(out)-len(lines)+lastDigit] = '0' + byte(index%10)
	}
	return append(out, "#EXT-X-ENDLIST\n"...)
}

// longestSegment is in frames.
func longestSegment(plan *media.Plan) (frames uint32) {
	for index := range plan.Segments() {
		frames = max(frames, plan.Segment(index).Count)
	}
	return frames
}

// entryFor gives a duration to the microsecond, so that rounding adds up to 11 ms at most in a day of video.
func entryFor(d time.Duration) string {
	return "#EXTINF:" + strconv.FormatFloat(d.Round(time.Microsecond).Seconds(), 'f', 6, 64) + ",\n"
}

// appendHead begins a media playlist.
func appendHead(out []byte, longest time.Duration) []byte {
	target := max(1, longest.Round(time.Second)/time.Second)
	return fmt.Appendf(out, "%s#EXT-X-TARGETDURATION:%d\n#EXT-X-MEDIA-SEQUENCE:0\n#EXT-X-PLAYLIST-TYPE:VOD\n", header, target)
}
