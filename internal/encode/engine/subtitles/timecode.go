//go:build libav

package subtitles

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode/engine/cue"
	"github.com/wick-cluster/wick/internal/encode/engine/demux"
)

// timecode counts whole frames in each second, though a rate such as 29.97 has fewer. One that drops
// numbers makes up for that.
type timecode struct {
	seconds, frames int
	drops           bool
}

var timecodeForm = regexp.MustCompile(`^(\d\d?):(\d\d):(\d\d)([:;.,])(\d\d)$`)

func parseTimecode(text string) (c timecode, ok bool) {
	m := timecodeForm.FindStringSubmatch(text)
	if m == nil {
		return c, false
	}
	number := func(i int) int { n, _ := strconv.Atoi(m[i]); return n } // they are digits
	return timecode{3600*number(1) + 60*number(2) + number(3), number(5), m[4] != ":"}, true
}

// at is the time from 00:00:00:00 at a frame rate.
func (c timecode) at(rate float64) time.Duration {
	whole := int(math.Round(rate))
	count := c.seconds*whole + c.frames
	if minutes := c.seconds / 60; c.drops {
		count -= whole / 15 * (minutes - minutes/10)
	}
	return time.Duration(float64(count) / rate * float64(time.Second)).Round(time.Microsecond)
}

const television = 30_000.0 / 1001

// scenarist reads a file of SCC. Each pair of bytes takes a frame, so a line's last comes well after its
// time. It also gives how long a second of the file's timecode lasts.
func scenarist(text string) (d *captions, pace float64) {
	d, pace = &captions{}, 1
	var free time.Duration // when the line before has been sent
	for line := range strings.Lines(text) {
		words := append(strings.Fields(line), "")
		start, ok := parseTimecode(words[0])
		if !ok {
			continue
		}
		if !start.drops {
			pace = 30 / television
		}
		at := start.at(television)
		if at < free && at > free-timeout {
			at = free
		}
		for _, word := range words[1:] {
			if two, err := hex.DecodeString(word); err == nil && len(two) == 2 {
				if hi, lo := two[0]&0x7f, two[1]&0x7f; hi|lo != 0 && two[0] == withParity(hi) && two[1] == withParity(lo) {
					d.pairs = append(d.pairs, pair{at: at, hi: hi, lo: lo})
				}
				at += timecode{frames: 1}.at(television)
			}
		}
		free = at
	}
	return d, pace
}

// offsetOf finds the time in a file at which the title starts. That is the source's timecode, or the hour or ten
// at which masters start, if more of the cues then fall within the film. A note says so.
func offsetOf(t cue.Track, scan *demux.Scan, forced bool) (offset time.Duration, note []string) {
	film := scan.Picture
	shown := func(from time.Duration) (count int) {
		for _, c := range t.Cues {
			if min(c.End, from+film.End-film.Start) > max(c.Start, from) {
				count++
			}
		}
		return count
	}
	timeOf := func(c timecode) time.Duration {
		seconds := float64(c.seconds) + float64(c.frames)/cmp.Or(math.Round(film.FrameRate.Value()), 25)
		return time.Duration(seconds * cmp.Or(t.Pace, 1) * float64(time.Second)).Round(time.Millisecond)
	}
	own, known := parseTimecode(scan.Timecode)
	stated := timeOf(own)
	// Many files count from zero whatever the timecode, so they must fit worse without it.
	late, gains := opensLate(t.Cues, scan, 0), shown(stated) > shown(0)
	fits := gains || late && shown(stated) > 0 && shown(stated) == shown(0)
	if t.Pace == 0 { // plain times seldom follow a timecode
		fits = gains && (late || 4*shown(0) < 3*shown(stated)) &&
			!slices.ContainsFunc(t.Cues, func(c cue.Cue) bool { return c.End > time.Second/2 && c.End < stated })
	}
	if known && stated > 0 && fits {
		return stated, []string{"is taken to count from the source's timecode, " + scan.Timecode}
	}
	if !forced && opensLate(t.Cues, scan, 0) {
		for _, hours := range []int{1, 10} {
			if usual := timeOf(timecode{seconds: 3600 * hours}); shown(usual) > shown(0) {
				return usual, []string{fmt.Sprintf("is taken to count from a timecode of %02d:00:00:00", hours)}
			}
		}
	}
	return 0, nil
}
