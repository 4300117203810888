package cue

import (
	"math"
	"regexp"
	"strconv"
	"time"
)

// Timecode counts whole frames in each second, though a rate such as 29.97 has fewer. One that drops
// numbers makes up for that.
type Timecode struct {
	Seconds, Frames int
	Drops           bool
}

var timecodeForm = regexp.MustCompile(`^(\d\d?):(\d\d):(\d\d)([:;.,])(\d\d)$`)

// ParseTimecode reads one such as 01:00:00:00. It drops frames unless its last separator is a colon.
func ParseTimecode(text string) (c Timecode, ok bool) {
	m := timecodeForm.FindStringSubmatch(text)
	if m == nil {
		return c, false
	}
	number := func(i int) int { n, _ := strconv.Atoi(m[i]); return n } // they are digits
	return Timecode{3600*number(1) + 60*number(2) + number(3), number(5), m[4] != ":"}, true
}

// At is the time from 00:00:00:00 at a frame rate.
func (c Timecode) At(rate float64) time.Duration {
	whole := int(math.Round(rate))
	count := c.Seconds*whole + c.Frames
	if minutes := c.Seconds / 60; c.Drops {
		count -= whole / 15 * (minutes - minutes/10)
	}
	return time.Duration(float64(count) / rate * float64(time.Second)).Round(time.Microsecond)
}
