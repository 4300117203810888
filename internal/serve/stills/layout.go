// Package stills makes what players show while a viewer scrubs: sheets of thumbnails, posters and I-frames.
//
// A still takes a few keyframes' decoding, which is less than it would take to schedule, copy and record it. So stills
// are not saved. The node that is asked makes each from the source, and keeps it in memory. Every node makes the same
// bytes, so caches may keep them as they do segments.
package stills

import (
	"fmt"
	"image"
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// A sheet has few thumbnails, since a viewer waits for all of them. Roku allows its sides 1,080 pixels.
const (
	Columns  = 3
	Rows     = 2
	PerSheet = Columns * Rows
)

// thumbnailBox bounds a thumbnail.
var thumbnailBox = image.Pt(320, 180)

// Tiles is how a title is divided into thumbnails.
type Tiles struct {
	plan   *media.Plan
	breaks []uint32
	// Size is that of one thumbnail, and Interval the time that it stands for.
	Size     image.Point
	Interval time.Duration
}

// TilesOf lays out the thumbnails that are made from a rung.
func TilesOf(plan *media.Plan, rung media.Variant) Tiles {
	t := Tiles{plan: plan, breaks: breaksOf(plan, rung), Interval: 10 * time.Second}
	switch {
	case plan.Length() <= 2*time.Minute:
		t.Interval = 2 * time.Second
	case plan.Length() <= 10*time.Minute:
		t.Interval = 5 * time.Second
	}
	width := min(rung.Width, thumbnailBox.X, thumbnailBox.Y*rung.Width/rung.Height)
	height := min(rung.Height, thumbnailBox.Y, thumbnailBox.X*rung.Height/rung.Width)
	t.Size = image.Pt(even(width), even(height))
	return t
}

func even(n int) int { return max(2, n+n%2) }

// Count is that of the title's thumbnails.
func (t Tiles) Count() int { return int((t.plan.Length() + t.Interval - 1) / t.Interval) }

// evenSheets counts the images that hold them.
func (t Tiles) evenSheets() uint32 { return uint32((t.Count() + PerSheet - 1) / PerSheet) }

// SheetSize is the same for all sheets. The last may be partly black.
func (t Tiles) SheetSize() image.Point { return image.Pt(Columns*t.Size.X, Rows*t.Size.Y) }

// Entry is a sheet's place in an HLS playlist.
type Entry struct {
	Sheet         uint32
	Start, Length time.Duration
	AfterBreak    bool
}

// Entries lists the sheets for HLS, where a stitcher can put an advertisement only between two. DASH and WebVTT need
// evenly spaced thumbnails. So from the first ad break on HLS has sheets of its own, which are numbered after those.
func (t Tiles) Entries() (entries []Entry) {
	var from, sheet uint32
	for n, to := range append(slices.Clip(t.breaks), t.plan.Frames) {
		first, end := t.plan.Time(from), t.plan.Time(to)
		if from > 0 {
			sheet = max(sheet, t.evenSheets())
		}
		for at := first; at < end; at += PerSheet * t.Interval {
			entries = append(entries, Entry{sheet, at, min(PerSheet*t.Interval, end-at), n > 0 && at == first})
			sheet++
		}
		from = to
	}
	return entries
}

// Has reports whether any list names a sheet.
func (t Tiles) Has(sheet uint32) bool { return len(t.frames(sheet)) > 0 }

// Bandwidth is nominal, at two bits a pixel.
func (t Tiles) Bandwidth() int { return 2*t.Size.X*t.Size.Y/int(t.Interval/time.Second) + 1 }

// place is where the nth thumbnail lies in its sheet.
func (t Tiles) place(n int) image.Rectangle {
	corner := image.Pt(n%Columns*t.Size.X, n%PerSheet/Columns*t.Size.Y)
	return image.Rectangle{corner, corner.Add(t.Size)}
}

// frames gives the middle frame of each of a sheet's intervals.
func (t Tiles) frames(sheet uint32) (frames []uint32) {
	start, end := time.Duration(sheet)*PerSheet*t.Interval, t.plan.Length()
	if sheet >= t.evenSheets() {
		entries := t.Entries()
		i := slices.IndexFunc(entries, func(e Entry) bool { return e.Sheet == sheet })
		if i < 0 {
			return nil
		}
		start, end = entries[i].Start, entries[i].Start+entries[i].Length
	}
	for at := start; at < end && len(frames) < PerSheet; at += t.Interval {
		frames = append(frames, FrameAt(t.plan, at+t.Interval/2))
	}
	return frames
}

// FrameAt is the frame that shows at a time, or the title's last.
func FrameAt(plan *media.Plan, at time.Duration) uint32 {
	ticks := uint64(math.Round(at.Seconds() * float64(plan.Timescale)))
	return uint32(min(ticks/uint64(plan.FrameTicks), uint64(plan.Frames-1)))
}

// WebVTT writes the cues by which web players find each thumbnail.
func (t Tiles) WebVTT(urlOf func(sheet uint32) string) []byte {
	out := []byte("WEBVTT\n")
	for n := range t.Count() {
		start, corner := time.Duration(n)*t.Interval, t.place(n).Min
		end := max(start+time.Millisecond, min(start+t.Interval, t.plan.Length()))
		out = fmt.Appendf(out, "\n%s --> %s\n%s#xywh=%d,%d,%d,%d\n",
			timestamp(start), timestamp(end), urlOf(uint32(n/PerSheet)), corner.X, corner.Y, t.Size.X, t.Size.Y)
	}
	return out
}

func timestamp(d time.Duration) string {
	return fmt.Sprintf("%02d:%02d:%02d.%03d", d/time.Hour, d/time.Minute%60, d/time.Second%60, d/time.Millisecond%1000)
}
