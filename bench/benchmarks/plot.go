//go:build linux

package main

import (
	"fmt"
	"html"
	"math"
	"strings"
)

// The plot's frame, in pixels, and the range of its logarithmic axis, in milliseconds.
const (
	width, height            = 720, 420
	left, right, top, bottom = 84, 620, 50, 360
	fastest, slowest         = 1, 10_000
)

var series = [...]struct{ name, colour string }{{"cold p50", "#e69f00"}, {"cold p99", "#d55e00"}, {"warm p99", "#0072b2"}}

// plot draws start times against offered load as SVG.
func plot(title string, points []point) string {
	first, last := math.Floor(points[0].load*10-0.2), math.Ceil(points[len(points)-1].load*10+0.2) // tenths
	x := func(load float64) float64 { return left + (load*10-first)/(last-first)*(right-left) }
	y := func(ms float64) float64 {
		return bottom - math.Log(min(max(ms, fastest), slowest)/fastest)/math.Log(slowest/fastest)*(bottom-top)
	}
	var b strings.Builder
	draw := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	label := func(x, y float64, anchor, colour, text string) {
		draw(`<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`, x, y, anchor, colour, html.EscapeString(text))
	}
	draw(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`, width, height)
	draw(`<rect width="%d" height="%d" fill="white"/>`, width, height)
	label(left, 28, "start", "black", title)
	for _, ms := range []float64{1, 3, 10, 30, 100, 300, 1000, 3000, 10_000} {
		draw(`<path d="M%d %.1fH%d" stroke="#ddd"/>`, left, y(ms), right)
		label(left-8, y(ms)+4, "end", "#555", fmt.Sprintf("%.0f ms", ms))
	}
	for tenth := first; tenth <= last; tenth++ {
		label(x(tenth/10), bottom+20, "middle", "#555", fmt.Sprintf("%.0f%%", tenth*10))
	}
	label((left+right)/2, bottom+44, "middle", "#555", "offered load; at a hollow point some viewers were turned away, and times are of the rest")
	for i, s := range series {
		var line []string
		for _, p := range points {
			line = append(line, fmt.Sprintf("%.1f,%.1f", x(p.load), y(p.millis[i])))
		}
		draw(`<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`, strings.Join(line, " "), s.colour)
		for _, p := range points {
			fill := s.colour
			if p.turnedAway {
				fill = "white"
			}
			draw(`<circle cx="%.1f" cy="%.1f" r="4" fill="%s" stroke="%s" stroke-width="2"/>`, x(p.load), y(p.millis[i]), fill, s.colour)
		}
		label(right+12, y(points[len(points)-1].millis[i])+4, "start", s.colour, s.name)
	}
	draw(`</svg>`)
	return b.String()
}
