// Package stl reads EBU STL, the binary format of subtitles that European broadcasters exchange (EBU Tech 3264).
//
// A file has a header of 1,024 bytes, and then blocks of 128. A subtitle takes one block, or several if its text is long.
//
// Titles keep the cues that this package gave them, so its output may change only for a new version of the recipe.
package stl

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/engine/cue"
)

const (
	headerSize = 1024
	blockSize  = 128
)

// Is reports whether a file is EBU STL. Other formats have the same extension.
func Is(data []byte) bool {
	return len(data) >= headerSize && string(data[3:6]) == "STL" && data[8] == '.'
}

// header is the General Subtitle Information block, whose fields are text.
type header []byte

func (h header) number(from, to int) int {
	n, _ := strconv.Atoi(strings.TrimSpace(string(h[from:to]))) // an empty field counts as 0
	return n
}

func (h header) frames() int         { return h.number(6, 8) }
func (h header) isTeletext() bool    { return h[11] == '1' || h[11] == '2' }
func (h header) characterTable() int { return h.number(12, 14) }
func (h header) language() string    { return languages[strings.ToUpper(string(h[14:16]))] }
func (h header) mostRows() int       { return h.number(253, 255) }

func (h header) startOfProgramme() [4]int {
	return [4]int{h.number(256, 258), h.number(258, 260), h.number(260, 262), h.number(262, 264)}
}

// block is a Text and Timing Information block.
type block []byte

// The values of a block's extension number that are not counts.
const (
	firstReserved = 0xf0
	lastBlock     = 0xff
)

func (b block) extension() byte  { return b[3] }
func (b block) timeIn() [4]int   { return [4]int{int(b[5]), int(b[6]), int(b[7]), int(b[8])} }
func (b block) timeOut() [4]int  { return [4]int{int(b[9]), int(b[10]), int(b[11]), int(b[12])} }
func (b block) row() int         { return int(b[13]) }
func (b block) isComment() bool  { return b[15] == 1 }
func (b block) isUserData() bool { return b.extension() >= firstReserved && b.extension() != lastBlock }

func (b block) text() []byte {
	text, _, _ := bytes.Cut(b[16:], []byte{unused})
	return text
}

// Parse reads a file for which Is is true.
func Parse(data []byte, film cue.Film) (cue.Track, error) {
	h := header(data[:headerSize])
	if h.frames() == 0 {
		return cue.Track{}, fmt.Errorf("its header has %q in place of a frame rate, such as STL25.01", h[3:11])
	}
	if h.characterTable() < 0 || h.characterTable() >= len(characterTables) {
		return cue.Track{}, fmt.Errorf("it has the character table %q, and EBU STL has only 00 to 04", h[12:14])
	}
	clock := newClock(h.frames(), film)
	track := cue.Track{Language: h.language(), Pace: clock.pace(), Origin: clock.time(h.startOfProgramme()), Notes: clock.notes()}

	var placed []cue.Block
	var text []byte
	for b := range slices.Chunk(data[headerSize:], blockSize) {
		b := block(b)
		if len(b) < blockSize {
			if len(bytes.Trim(b, "\x00\x1a\r\n")) > 0 {
				track.Notes = append(track.Notes, "is cut short, within a subtitle")
			}
			break
		}
		if b.isComment() || b.isUserData() {
			continue
		}
		text = append(text, b.text()...)
		if b.extension() != lastBlock {
			continue
		}
		subtitle := place(h, b, cue.Payload(spans(text, characterTables[h.characterTable()])))
		subtitle.Start, subtitle.End = clock.time(b.timeIn()), clock.time(b.timeOut())
		placed = append(placed, subtitle)
		text = nil
	}
	var err error
	track.Cues, err = cue.Compose(placed)
	return track, err
}

// place puts a subtitle at its row. Rows of teletext count to 23, and others to what the header says.
// Its justification is not kept: left is how many broadcasters align the rows of a subtitle that is in the middle.
func place(h header, b block, payload string) cue.Block {
	rows := 23
	if !h.isTeletext() {
		rows = cmp.Or(h.mostRows(), rows)
	}
	top := 100 * float64(b.row()) / float64(max(1, rows+1))
	// Some programs give the rows that a subtitle may have, in place of those of the screen.
	const fewestRows = 8
	if rows < fewestRows {
		top = 90
	}
	height := float64(cue.RowHeight * (1 + strings.Count(payload, "\n")))
	return cue.Block{Payload: payload, Row: top, Box: cue.Box{Right: 100, Top: top, Bottom: top + height}}
}

// clock turns a file's timecodes into times.
type clock struct {
	frames int     // in each second of a timecode
	rate   float64 // in each true second
	drops  bool
}

// newClock takes the rate that a header names. It has only a whole number, so the film decides between 24 and
// 23.976, and between 30 and 29.97. At 29.97, a timecode in STL drops frames.
func newClock(frames int, film cue.Film) clock {
	isWhole := func(rate int) bool { return math.Abs(film.FrameRate-float64(rate)) < 0.01 }
	isSlow := func(rate int) bool { return math.Abs(film.FrameRate-float64(rate)/1.001) < 0.01 }
	switch {
	case frames == 23, frames == 24 && isSlow(24):
		return clock{frames: 24, rate: 24 / 1.001}
	case frames == 29, frames == 30 && !isWhole(30) && !isWhole(60):
		return clock{frames: 30, rate: 30 / 1.001, drops: true}
	}
	return clock{frames: frames, rate: float64(frames)}
}

func (c clock) time(code [4]int) time.Duration {
	return cue.Timecode{Seconds: 3600*code[0] + 60*code[1] + code[2], Frames: code[3], Drops: c.drops}.At(c.rate).Round(time.Millisecond)
}

func (c clock) pace() float64 {
	if c.drops {
		return 1
	}
	return float64(c.frames) / c.rate
}

func (c clock) notes() []string {
	if c.drops {
		return []string{"is taken to count 29.97 frames a second, in drop-frame timecode"}
	}
	return nil
}
