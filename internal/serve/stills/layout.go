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
	plan *media.Plan
	// Size is that of one thumbnail, and Interval the time that it stands for.
	Size     image.Point
	Interval time.Duration
}

// TilesOf lays out the thumbnails that are made from a rung.
func TilesOf(plan *media.Plan, rung media.Variant) Tiles {
	t := Tiles{plan: plan, Interval: 10 * time.Second}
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

// Sheets counts the images that hold them.
func (t Tiles) Sheets() uint32 { return uint32((t.Count() + PerSheet - 1) / PerSheet) }

// SheetSize is the same for all sheets. The last may be partly black.
func (t Tiles) SheetSize() image.Point { return image.Pt(Columns*t.Size.X, Rows*t.Size.Y) }

// SheetTime is the time that a sheet stands for.
func (t Tiles) SheetTime(sheet uint32) time.Duration {
	whole := PerSheet * t.Interval
	return min(whole, t.plan.Length()-time.Duration(sheet)*whole)
}

// Bandwidth is nominal, at two bits a pixel.
func (t Tiles) Bandwidth() int { return 2*t.Size.X*t.Size.Y/int(t.Interval/time.Second) + 1 }

// place is where the nth thumbnail lies in its sheet.
func (t Tiles) place(n int) image.Rectangle {
	corner := image.Pt(n%Columns*t.Size.X, n%PerSheet/Columns*t.Size.Y)
	return image.Rectangle{corner, corner.Add(t.Size)}
}

// frames gives the middle frame of each of a sheet's intervals.
func (t Tiles) frames(sheet uint32) (frames []uint32) {
	first := int(sheet) * PerSheet
	for n := first; n < min(first+PerSheet, t.Count()); n++ {
		frames = append(frames, FrameAt(t.plan, time.Duration(n)*t.Interval+t.Interval/2))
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

// IFramePlan is a title's timeline with one I-frame, in a file of its own, for each segment.
func IFramePlan(plan *media.Plan) *media.Plan {
	return &media.Plan{Timescale: plan.Timescale, FrameTicks: plan.FrameTicks, Frames: plan.Frames, SegmentFrames: plan.PartFrames}
}

// IFrameBandwidth is the peak that a rung's I-frames keep to.
func IFrameBandwidth(rung media.Variant) int { return rung.Bandwidth / 4 }
