package ttml

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/engine/cue"
)

// forever is the end of what has none. It is past the end of any title, on any source's clock.
const forever = 100 * time.Hour

// interval includes its start, and not its end.
type interval struct{ start, end time.Duration }

func (i interval) contains(t time.Duration) bool { return i.start <= t && t < i.end }
func (i interval) isEmpty() bool                 { return i.end <= i.start }

func (i interval) within(other interval) interval {
	return interval{max(i.start, other.start), min(i.end, other.end)}
}

// clock turns a document's time expressions into times.
type clock struct {
	frames    float64 // counted in each second of a timecode
	frameRate float64 // in each true second
	subFrames float64
	tickRate  float64

	isTimecode bool
	dropMode   string
	// areLabels says that times name frames of the film, and so never count from a parent's start.
	areLabels bool
	sawOffset bool // some time makes no sense as a label

	// Some tools write milliseconds where frames belong, as in 00:00:01:500.
	hasMilliseconds bool

	rateIsAssumed bool
	usedFrames    bool
}

func newClock(root *node, film cue.Film) *clock {
	a := root.attributes
	c := &clock{frames: positive(a["frameRate"]), subFrames: cmp.Or(positive(a["subFrameRate"]), 1), dropMode: a["dropMode"]}
	c.isTimecode = a["timeBase"] == "smpte"
	c.areLabels = c.isTimecode && a["markerMode"] != "continuous"
	c.tickRate = 1

	// The specification leaves a missing rate to the application, and falls back on 30.
	c.rateIsAssumed = c.frames == 0
	c.frameRate = cmp.Or(c.frames, film.FrameRate, 30)
	c.frames = max(1, math.Round(c.frameRate))
	if ratio := strings.Fields(a["frameRateMultiplier"]); len(ratio) == 2 && positive(ratio[0])*positive(ratio[1]) > 0 {
		c.frameRate = c.frames * positive(ratio[0]) / positive(ratio[1])
	} else if c.isTimecode && strings.HasPrefix(c.dropMode, "drop") { // numbers are dropped only at NTSC's rates
		c.frameRate = c.frames * 1000 / 1001
	}
	if !c.rateIsAssumed {
		c.tickRate = c.frameRate * c.subFrames
	}
	c.tickRate = cmp.Or(positive(a["tickRate"]), c.tickRate)
	return c
}

// positive gives 0 for text that is no sensible rate or size.
func positive(text string) float64 {
	n, err := strconv.ParseFloat(text, 64)
	if err == nil && n >= 1e-3 && n <= 1e12 {
		return n
	}
	return 0
}

// pace is how long a second of the document's timecodes lasts, or 0 if it has plain times.
func (c *clock) pace() float64 {
	switch {
	case !c.isTimecode:
		return 0
	case strings.HasPrefix(c.dropMode, "drop"):
		return 1
	}
	return c.frames / c.frameRate
}

func (c *clock) notes() []string {
	if c.hasMilliseconds {
		return []string{"has numbers that are too high for frames, and is taken to count milliseconds after its seconds"}
	}
	if c.rateIsAssumed && c.usedFrames {
		return []string{fmt.Sprintf("gives no frame rate, and is taken to count %.5g frames a second", c.frameRate)}
	}
	return nil
}

func (c *clock) startOfProgramme(d *document) time.Duration {
	start, _ := c.parse(d.programmeStart) // 0 if it is missing
	return start.Round(time.Millisecond)
}

var (
	// People also write a comma before the fraction, a semicolon before the frames, and seconds with no unit.
	clockTime  = regexp.MustCompile(`^(\d{1,4}):(\d\d?):(\d\d?(?:[.,]\d+)?)(?:[:;](\d{1,4})(?:\.(\d{1,9}))?)?$`)
	offsetTime = regexp.MustCompile(`^(\d{1,18}(?:\.\d+)?)(h|m|s|ms|f|t|)$`)
)

// parse reads a time expression. A tool that shifts a cue to before the start writes a negative one, which counts as 0.
func (c *clock) parse(text string) (_ time.Duration, ok bool) {
	text, isNegative := strings.CutPrefix(text, "-")
	var seconds float64
	if m := clockTime.FindStringSubmatch(text); m != nil && c.hasMilliseconds {
		seconds = c.clockSeconds(60*number(m[1])+number(m[2]), number(m[3])+number(m[4])/1000, 0)
	} else if m != nil {
		seconds = c.clockSeconds(60*number(m[1])+number(m[2]), number(m[3]), number(m[4])+number(m[5])/c.subFrames)
	} else if m := offsetTime.FindStringSubmatch(text); m != nil {
		seconds = number(m[1]) * c.unit(m[2])
	} else {
		return 0, false
	}
	if isNegative {
		return 0, true
	}
	return time.Duration(math.Round(min(seconds, forever.Seconds()) * float64(time.Second))), true
}

// number gives 0 for a part of a time that is missing.
func number(digits string) float64 {
	n, _ := strconv.ParseFloat(strings.Replace(digits, ",", ".", 1), 64)
	return n
}

func (c *clock) clockSeconds(minutes, seconds, frames float64) float64 {
	c.usedFrames = c.usedFrames || frames > 0
	if !c.isTimecode {
		return 60*minutes + seconds + frames/c.frameRate
	}
	count := (60*minutes+seconds)*c.frames + frames
	switch skipped := math.Round(c.frames / 15); c.dropMode {
	case "dropNTSC": // in each minute but every tenth
		count -= skipped * (minutes - math.Floor(minutes/10))
	case "dropPAL": // twice as many, in each even minute but every twentieth
		count -= 2 * skipped * (math.Floor(minutes/2) - math.Floor(minutes/20))
	}
	return count / c.frameRate
}

func (c *clock) unit(metric string) (seconds float64) {
	switch metric {
	case "h":
		return 3600
	case "m":
		return 60
	case "ms":
		return 1e-3
	case "f":
		c.usedFrames = true
		return 1 / c.frameRate
	case "t":
		return 1 / c.tickRate
	}
	return 1
}

// schedule gives every element of a document its interval.
func (c *clock) schedule(d *document) error {
	c.hasMilliseconds = c.exceedsFrames(d.root)
	if err := c.placeAll(d); err != nil || !c.sawOffset {
		return err
	}
	// Timecodes are labels unless the document says otherwise, but many that mean otherwise don't say so.
	c.areLabels = false
	return c.placeAll(d)
}

// exceedsFrames reports whether some time in an element has three digits after its seconds that can't be a frame's.
func (c *clock) exceedsFrames(n *node) bool {
	for _, key := range []string{"begin", "end", "dur"} {
		m := clockTime.FindStringSubmatch(n.attributes[key])
		if m != nil && len(m[4]) == 3 && number(m[4]) > c.frames {
			return true
		}
	}
	return slices.ContainsFunc(n.children, c.exceedsFrames)
}

func (c *clock) placeAll(d *document) error {
	for _, n := range append([]*node{d.root}, d.regions...) {
		if err := c.place(n, 0, false); err != nil {
			return err
		}
		clip(n, interval{0, forever})
	}
	return nil
}

// place times an element whose times count from base: its parent's start, or in a sequence its predecessor's end.
func (c *clock) place(n *node, base time.Duration, inSequence bool) error {
	given := map[string]time.Duration{}
	for _, key := range []string{"begin", "end", "dur"} {
		text := n.attributes[key]
		if text == "" {
			continue
		}
		t, ok := c.parse(text)
		if !ok {
			return unreadable(n.line, fmt.Errorf("%.40q is no time", text))
		}
		if key != "dur" && !c.areLabels {
			t += base
		}
		given[key] = min(t, forever)
	}
	start, hasBegin := given["begin"]
	if !hasBegin {
		start = base
	}
	if c.areLabels && start < base {
		c.sawOffset = true
	}
	end, err := c.placeChildren(n, start)
	if err != nil {
		return err
	}
	// Text, and whatever else has no content to end it, lasts as long as its parent, or in a sequence no time at all.
	isLeaf := n.name == "" || n.name == "br" || n.name == "set" || n.name == "region"
	if isLeaf && !inSequence {
		end = forever
	}
	stated, hasEnd := given["end"]
	duration, hasDuration := given["dur"]
	switch {
	case hasEnd && hasDuration:
		end = min(stated, start+duration)
	case hasEnd:
		end = stated
	case hasDuration:
		end = start + duration
	}
	n.active = interval{start, min(max(start, end), forever)}
	return nil
}

// placeChildren gives the time at which the last of them ends.
func (c *clock) placeChildren(n *node, start time.Duration) (end time.Duration, _ error) {
	end = start
	isSequence := n.attributes["timeContainer"] == "seq"
	for _, children := range [][]*node{n.sets, n.children} {
		for _, child := range children {
			base := start
			if isSequence {
				base = end
			}
			if err := c.place(child, base, isSequence); err != nil {
				return 0, err
			}
			end = max(end, child.active.end)
		}
	}
	if n.hasInlineRegion() {
		return end, c.place(n.region, start, false)
	}
	return end, nil
}

// clip keeps each element within its parent's interval, and rounds it as WebVTT will.
func clip(n *node, parent interval) {
	rounded := interval{n.active.start.Round(time.Millisecond), n.active.end.Round(time.Millisecond)}
	n.active = rounded.within(parent)
	for _, children := range [][]*node{n.sets, n.children} {
		for _, child := range children {
			clip(child, n.active)
		}
	}
	if n.hasInlineRegion() {
		clip(n.region, n.active)
	}
}

// firstUntimely gives the first line with text whose interval is empty, or 0. That is usual where a tool has
// given a span or a paragraph the film's own times, though its parent has a start too.
func firstUntimely(n *node) int {
	if n.active.isEmpty() && strings.TrimSpace(n.text) != "" {
		return n.line
	}
	for _, child := range n.children {
		if line := firstUntimely(child); line > 0 {
			return line
		}
	}
	return 0
}
