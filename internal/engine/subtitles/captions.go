//go:build libav

package subtitles

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// CEA-608 is a stream of commands that draw on a screen, two bytes at a time. A captionScreen follows them,
// or FFmpeg does for older recipes. This file parts the four channels, makes a cue of each state of the screen,
// and notes from which command on a decoder must have listened to come to that state.

const (
	// glance is the least time that a state of the screen is worth. Live captions come letter by letter.
	glance = 250 * time.Millisecond
	// timeout clears a caption that nothing else does, as television sets do.
	timeout = 16 * time.Second
	// mostRows and mostPairs are how far back a screen's decoder starts.
	mostRows, mostPairs = 5, 4096
)

// The commands, which follow a first byte of 0x14 or 0x15.
const (
	load, rollUp2, rollUp4, paint, textRestart, textResume, erase, flip = 0x20, 0x25, 0x27, 0x29, 0x2a, 0x2b, 0x2c, 0x2f

	backspace, deleteToEnd, carriageReturn, eraseHidden = 0x21, 0x24, 0x2d, 0x2e
)

type pair struct {
	at            time.Duration
	first, last   int64 // the places of the packets that it needs
	field, hi, lo byte  // without their parity
	afterPadding  bool  // in its own packet
}

func (p pair) is(hi, lo byte) bool { return p.hi == hi && p.lo == lo }

func (p pair) command() byte {
	if p.hi&^9 == 0x14 && p.lo >= load && p.lo <= flip {
		return p.lo
	}
	return 0
}

// captions decodes CEA-608.
type captions struct {
	inVideo bool
	pairs   []pair
	held    []pair        // of a picture whose time is not yet known
	counted time.Duration // the step between pictures, if they are timed by their count
	// repeatWithin is how soon a sign must follow itself to be only a repeat. If it is 0, any that follows itself is.
	repeatWithin time.Duration
	others       bool // there are captions of another kind
	whole        bool // it follows recipe.WholeCues
	ownScreen    bool // and recipe.PaintedCues
	corrects     bool // and recipe.CorrectedCues
	modes        []recipe.CaptionMode
}

func captionsUnder(rule recipe.Cues) *captions {
	return &captions{whole: rule >= recipe.WholeCues, ownScreen: rule >= recipe.PaintedCues, corrects: rule >= recipe.CorrectedCues}
}

func (d *captions) add(p *libav.Packet, place int64) {
	triplets := p.Data()
	if d.inVideo {
		var some bool
		triplets, some = demux.Captions(p)
		if some && len(triplets) == 0 {
			d.others = true
		}
	}
	pts, dts := d.timesOf(p)
	// MPEG-PS may not say when a picture is shown that others refer to. It is when the next such is decoded.
	if pts != dts {
		for _, held := range d.held {
			held.at, held.last = dts, place
			d.pairs = append(d.pairs, held)
		}
		d.held = nil
	}
	pairs := &d.pairs
	if pts == libav.Never {
		pairs = &d.held
	}
	var padded [2]bool // by field
	for t := range slices.Chunk(triplets[:len(triplets)/3*3], 3) {
		const valid, digital = 4, 2
		switch hi, lo := t[1]&0x7f, t[2]&0x7f; {
		case t[0]&valid == 0:
		case hi|lo == 0:
			if t[0]&digital == 0 {
				padded[t[0]&1] = true
			}
		case t[0]&digital != 0:
			d.others = true
		case t[1] == withParity(hi) && t[2] == withParity(lo):
			*pairs = append(*pairs, pair{pts, place, place, t[0] & 1, hi, lo, padded[t[0]&1]})
			padded[t[0]&1] = false
		}
	}
}

// timesOf gives a packet's own times, unless its pictures are timed by their count. That gives no PTS, and a DTS
// that is a step ahead. A B-picture of MPEG-2 is shown as it is decoded.
func (d *captions) timesOf(p *libav.Packet) (pts, dts time.Duration) {
	if d.counted == 0 {
		return p.PTS, p.DTS
	}
	const pictureHeader, bidirectional = "\x00\x00\x01\x00", 3
	dts = p.DTS - d.counted
	_, header, _ := bytes.Cut(p.Data(), []byte(pictureHeader))
	if len(header) >= 2 && header[1]>>3&7 == bidirectional {
		return dts, dts
	}
	return libav.Never, dts
}

func withParity(b byte) byte { return b | byte(1-bits.OnesCount8(b)%2)<<7 }

func (d *captions) size() int { return 32 * (len(d.pairs) + len(d.held)) }

func (d *captions) parts() []string {
	return slices.DeleteFunc([]string{"CC1", "CC2", "CC3", "CC4"}, func(part string) bool { return len(d.channel(part)) == 0 })
}

// channel gives one channel's pairs in the order that they are shown, as if it were the first. A field's
// pairs belong to the channel of its last code, unless they are a service of text or of data.
func (d *captions) channel(part string) (pairs []pair) {
	slices.SortStableFunc(d.pairs, func(a, b pair) int { return cmp.Compare(a.at, b.at) })
	number := part[len(part)-1] - '1'
	own, text := false, false
	for _, p := range d.pairs {
		if p.field != number/2 {
			continue
		}
		if p.hi > 0 && p.hi < 0x20 {
			own = p.hi >= 0x10 && p.hi>>3&1 == number%2
			p.hi &^= 8
		}
		c := p.command()
		setsOtherMode := c >= rollUp2 && c <= textResume && c != rollUp4+1
		setsMode := c == load || setsOtherMode
		if own && setsMode {
			text = c >= textRestart
		}
		if own && !text {
			pairs = append(pairs, p)
		}
	}
	return pairs
}

// The idle code means nothing. It keeps the code after it from passing for a repeat of the one before.
const idleHi, idleLo = 0x17, 0x2d

// repeatWindow is how soon after a code its repeat comes: in the next frame, at a rate of 30 at most.
func repeatWindow(frameRate float64) time.Duration {
	const frames = 1.5
	return time.Duration(frames * float64(time.Second) / min(max(frameRate, 1), 30))
}

// keepMeantSigns makes a sign such as ♪, or a backspace, count as often as it is meant to. A code may be sent twice
// for safety, so a decoder ignores one repeat, in the very next frame. FFmpeg ignores any number, however late.
func (d *captions) keepMeantSigns(pairs []pair) (kept []pair) {
	wasRepeat := false
	for i, p := range pairs {
		isSign := p.hi == 0x11 && p.lo >= 0x30 && p.lo <= 0x3f
		isBackspace := d.ownScreen && p.command() == backspace
		mayRecur := isSign || isBackspace
		followsItself := mayRecur && i > 0 && pairs[i-1].is(p.hi, p.lo)
		isRepeat := followsItself && !wasRepeat && !p.afterPadding && p.at-pairs[i-1].at <= d.repeatWithin
		if followsItself && !isRepeat {
			idle := p
			idle.hi, idle.lo = idleHi, idleLo
			kept = append(kept, idle)
		}
		kept = append(kept, p)
		wasRepeat = isRepeat
	}
	return kept
}

// screen is what shows from one pair on. To draw it takes the pairs from needs to there.
type screen struct {
	cue.Cue
	needs, last int
}

func (d *captions) cues(part string, _ bool, take func(found)) error {
	pairs := d.channel(part)
	if d.repeatWithin > 0 {
		pairs = d.keepMeantSigns(pairs)
	}
	mode, draw := d.firstMode(pairs), drawWithFFmpeg
	if d.corrects && mode == load {
		pairs = fromFirstCaption(pairs)
	}
	if d.ownScreen {
		draw = d.drawOnOwnScreen
	} else if d.whole {
		pairs = shareRows(pairs, mode)
	}
	if d.whole {
		pairs = keepLateCommands(pairs)
	}
	screens, err := draw(pairs, mode)
	for i, s := range screens {
		s.End = s.Start + timeout
		last := s.last
		if i+1 < len(screens) {
			if next := screens[i+1]; d.whole || next.Start < s.End {
				s.End, last = next.Start, next.last
			}
		}
		if s.Payload == "" {
			continue
		}
		f := found{[]cue.Cue{s.Cue}, pairs[last].first, pairs[last].last}
		for _, p := range pairs[s.needs:last] {
			f.first, f.last = min(f.first, p.first), max(f.last, p.last)
		}
		take(f)
	}
	return err
}

// fromFirstCaption drops the end of a caption whose beginning a decoder has missed. It would pass for a loaded one,
// which a later flip could show. Before a flip it was indeed loaded, so only a row with no place is dropped.
func fromFirstCaption(pairs []pair) []pair {
	first := slices.IndexFunc(pairs, func(p pair) bool { return p.mode() != 0 || p.command() == flip })
	if first > 0 && pairs[first].command() == flip {
		first = slices.IndexFunc(pairs, func(p pair) bool { return p.isPreamble() || p.command() == flip })
	}
	return pairs[max(0, first):]
}

func (d *captions) drawOnOwnScreen(pairs []pair, mode byte) ([]screen, error) {
	television := newCaptionScreen(d.corrects)
	var ages []int // of what shows after each pair
	screens := screensOf(pairs, mode, func(hi, lo byte) (string, bool) {
		event, changed := television.send(hi, lo)
		ages = append(ages, television.age())
		return event, changed
	})
	ages = ages[len(ages)-len(pairs):] // screensOf begins with pairs of its own
	// Painting adds to whatever shows, so a painted screen also needs the pairs that drew the one before it.
	var before screen
	for i := range screens {
		s, isKept := &screens[i], before.Payload != ""
		s.needs = min(s.needs, s.last-min(ages[s.last], s.last, mostPairs))
		for _, p := range pairs[before.last : s.last+1] {
			mode = cmp.Or(p.mode(), mode)
			isKept = isKept && p.command() != erase
		}
		if isKept && mode == paint {
			s.needs = max(min(s.needs, before.needs), s.last-mostPairs)
		}
		before = *s
	}
	return screens, nil
}

func drawWithFFmpeg(pairs []pair, mode byte) ([]screen, error) {
	decoder, err := libav.NewTextDecoder(closedCaptions, libav.Options{"real_time": "1", "real_time_latency_msec": "0", "data_field": "first"})
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	send := func(hi, lo byte) (string, bool) { return decoder.Decode([]byte{0xfc, withParity(hi), withParity(lo)}) }
	return screensOf(pairs, mode, send), nil
}

// screensOf sends pairs to a decoder, and gives the last state of the screen in each glance.
func screensOf(pairs []pair, mode byte, send func(hi, lo byte) (event string, changed bool)) (screens []screen) {
	send(0x14, mode) // FFmpeg starts in roll-up, where what is loaded would show at once
	send(idleHi, idleLo)

	loading, rows := -1, []int(nil) // the pairs at which the hidden caption and the rows that show were begun
	var hidden, shown int           // and those at which the captions in the two memories were
	for i, p := range pairs {
		needs := i
		switch c := p.command(); {
		case i > 0 && c != 0 && c == pairs[i-1].command(): // each is sent twice
		case c == flip:
			if loading >= 0 {
				needs = loading
			}
			if i > 0 && pairs[i-1].is(idleHi, idleLo) { // nothing was loaded, so the caption before comes back
				needs = hidden
			}
			hidden, shown = shown, needs
			loading, rows = -1, nil
		case c == erase:
			rows = rows[max(0, len(rows)-1):]
		case c >= rollUp2 && c <= rollUp4, c == paint:
			loading, rows = -1, append(rows[max(0, len(rows)-mostRows+1):], i)
		case loading < 0:
			loading = i
		}
		if len(rows) > 0 {
			needs = rows[0]
		}
		same := len(screens) > 0 && screens[len(screens)-1].Start.Truncate(glance) == p.at.Truncate(glance)
		if event, changed := send(p.hi, p.lo); changed {
			if same {
				screens = screens[:len(screens)-1]
			}
			screens = append(screens, screen{captionOf(event, p.at), max(needs, i-mostPairs), i})
		} else if same {
			screens[len(screens)-1].last = i
		}
	}
	return screens
}

// captionOf reads FFmpeg's event, which has the place of each row, and spaces that indent it.
func captionOf(event string, at time.Duration) cue.Cue {
	c := plainScript.Packet(strings.ReplaceAll(event, `\h`, " ")).Cue
	c.Start, c.Settings = at, ""
	if _, place, ok := strings.Cut(event, `\pos(`); ok {
		const middle = 120
		var x, y int
		if _, err := fmt.Sscanf(place, "%d,%d", &x, &y); err == nil && y < middle {
			c.Settings = "line:0"
		}
	}
	return c
}

var plainScript = cue.ScriptIn("")

// SelfTest writes what FFmpeg draws of fixed captions.
func SelfTest(w io.Writer) error {
	var pairs []pair
	const sent = "\x14\x20\x11\x4eHi\x11\x37\x14\x2f\x14\x25\x14\x2d\x14\x70a*\x14\x2d\x14\x2c"
	for i := range len(sent) / 2 {
		pairs = append(pairs, pair{at: time.Duration(i) * glance, hi: sent[2*i], lo: sent[2*i+1]})
	}
	screens, err := drawWithFFmpeg(pairs, load)
	for _, s := range screens {
		fmt.Fprintf(w, "%d %q %q\n", s.Start, s.Settings, s.Payload)
	}
	return err
}
