// Package hls writes a title's playlists and reads the paths that players ask for.
//
// A playlist is a pure function of a title's plan, which never changes, so it is complete from
// the first request. It holds only relative URLs, so it is the same under any host name or path
// prefix. The paths are those of DASH too.
package hls

import (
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

// Playlist writes the media playlist that all viewers share.
func (t Timeline) Playlist() []byte { return t.ViewersPlaylist("", "") }

// ViewersPlaylist writes a media playlist whose files are in another folder, and whose segments have a query.
func (t Timeline) ViewersPlaylist(folder, query string) []byte {
	plan := t.plan()
	last := plan.Segments() - 1
	var frames uint32 // that the entry stands for
	for index := range last + 1 {
		frames = max(frames, plan.Segment(index).Count)
	}
	longest := plan.Time(frames)
	entry := entryFor(longest)

	out := appendHead(make([]byte, 0, 256+int(last+1)*(len(entry)+len(folder)+len(query)+len("99999.m4s\n"))), longest)
	out = append(out, t.keyLines...)
	if !t.text {
		out = fmt.Appendf(out, "#EXT-X-MAP:URI=%q\n", folder+initName)
	}
	for index := range last + 1 {
		if plan.Segment(index).Count != frames {
			frames = plan.Segment(index).Count
			entry = entryFor(plan.Time(frames))
		}
		if plan.HasCue(index) {
			out = append(out, breakLines...)
		}
		out = append(out, entry...)
		out = append(out, folder...)
		out = appendSegmentName(out, index, t.text)
		out = append(out, query...)
		out = append(out, '\n')
	}
	return append(out, "#EXT-X-ENDLIST\n"...)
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
