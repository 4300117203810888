//go:build libav

package subtitles

import (
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/cue"
)

// television is the frame rate of NTSC, for which SCC was made.
const television = 30_000.0 / 1001

// sccLine is a timecode, and the words of hexadecimal that are sent from then on.
type sccLine struct {
	start cue.Timecode
	words []string
}

// scenarist reads a file of SCC, and gives a track for each of its channels.
func scenarist(text string, film cue.Film, rule recipe.Cues) ([]cue.Track, error) {
	var lines []sccLine
	var unread, garbled []int
	for i, line := range strings.Split(text, "\n") {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		if start, ok := cue.ParseTimecode(words[0]); ok {
			lines = append(lines, sccLine{start, words[1:]})
			if slices.ContainsFunc(words[1:], func(word string) bool { return !isSoundWord(word) }) {
				garbled = append(garbled, i+1)
			}
		} else if slices.ContainsFunc(words, isSoundWord) {
			unread = append(unread, i+1)
		}
	}
	rate := television
	d := captionsUnder(rule)
	var notes []string
	if rule >= recipe.ComposedCues {
		rate = sccRate(lines, film.FrameRate)
		d.repeatWithin = repeatWindow(rate)
		if !sameRate(rate, television) || !sameRate(rate, film.FrameRate) {
			notes = []string{fmt.Sprintf("is taken to count %.5g frames a second", rate)}
		}
	}
	if len(garbled) > 0 {
		notes = append(notes, fmt.Sprintf("may be garbled: line %d has a word that is not two bytes of odd parity", garbled[0]))
	}
	pace := d.send(lines, rate)
	tracks, err := channels(d, pace)
	if len(tracks) > 0 {
		tracks[0].Notes = notes
		tracks[0].Unread, tracks[0].TimesLike = unread, "00:01:02;15"
	}
	return tracks, err
}

// isSoundWord reports whether a word is two bytes in hexadecimal, each with its parity.
func isSoundWord(word string) bool {
	two, err := hex.DecodeString(word)
	return err == nil && len(two) == 2 && two[0] == withParity(two[0]&0x7f) && two[1] == withParity(two[1]&0x7f)
}

// send times each pair of bytes. Each takes a frame, so a line's last comes well after its time.
// It also gives how long a second of the file's timecode lasts.
func (d *captions) send(lines []sccLine, rate float64) (pace float64) {
	pace = 1
	frame := cue.Timecode{Frames: 1}.At(rate)
	var free time.Duration // when the line before has been sent
	for _, line := range lines {
		if !line.start.Drops {
			pace = math.Round(rate) / rate
		}
		at := line.start.At(rate)
		if at < free && at > free-timeout {
			at = free
		}
		for _, word := range line.words {
			two, err := hex.DecodeString(word)
			if err != nil || len(two) != 2 {
				continue
			}
			hi, lo := two[0]&0x7f, two[1]&0x7f
			isTaken := d.whole || isSoundWord(word) // no noise gets into a file, but some programs write no parity
			if hi|lo != 0 && isTaken {
				d.pairs = append(d.pairs, pair{at: at, hi: hi, lo: lo})
			}
			at += frame
		}
		free = at
	}
	return pace
}

func sameRate(a, b float64) bool { return math.Abs(a-b) < 0.01 }

// sccRate finds the frame rate that a file's timecodes count, which SCC does not say. By its definition that is
// 29.97, but captioning programs write whatever timecode the master has, and 25 taken for 29.97 is 3.6 s late
// after an hour. So the film's rate wins, unless the file's frame numbers speak against it.
func sccRate(lines []sccLine, filmRate float64) float64 {
	highest, drops := 0, false
	seen := map[int]bool{}
	for _, line := range lines {
		highest = max(highest, line.start.Frames)
		drops = drops || line.start.Drops
		seen[line.start.Frames] = true
	}
	// Among this many lines, with nearly every lower number, the highest frame number is the last that there is.
	const manyLines = 200
	isSure := len(lines) >= manyLines && len(seen) >= highest*9/10
	endsAsFilmOrPAL := isSure && slices.Contains([]int{23, 24}, highest)

	own := television // of the film's own timecode, which seldom counts past 30
	for _, usual := range []float64{24_000.0 / 1001, 24, 25, 30} {
		if sameRate(filmRate, usual) || sameRate(filmRate/2, usual) {
			own = usual
		}
	}
	candidates := []float64{own, television, 25, 24_000.0 / 1001, 2 * own, 50, 2 * television}
	for _, rate := range candidates {
		frames := int(math.Round(rate))
		canDrop := frames%30 == 0 && !sameRate(rate, float64(frames))
		isPossible := highest < frames
		if drops {
			isPossible = isPossible && canDrop
		}
		if !isPossible {
			continue
		}
		if !endsAsFilmOrPAL || highest == frames-1 {
			return rate
		}
	}
	return television
}
