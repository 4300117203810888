package pool_test

import (
	"fmt"
	"math/bits"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/engine/cue"
)

// sccCodes has the names that sccLine knows. The last three move to a column of the lowest row.
var sccCodes = map[string]string{
	"load": "9420", "back": "94a1", "cut": "94a4", "roll": "9425", "paint": "9429", "erase": "942c", "return": "94ad", "flip": "942f",
	"italics": "91ae", "{": "2080 1329", "}": "2080 132a", "tab": "97a2", "above": "94d0", "at0": "9470", "at4": "94f2", "at20": "947a",
}

// sccLine sends codes, each twice, and any other word as text, in which _ is a space.
func sccLine(words string) (line string) {
	for word := range strings.FieldsSeq(words) {
		if code, ok := sccCodes[word]; ok {
			line += " " + code + " " + code[len(code)-4:]
			continue
		}
		for i, b := range []byte(strings.ReplaceAll(word, "_", " ") + "\x00"[:len(word)%2]) {
			line += fmt.Sprintf("%s%02x", " "[i%2:], b|byte(1-bits.OnesCount8(b)%2)<<7)
		}
	}
	return line
}

func TestCaptionsEndAsATelevisionShowsThem(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	film := probe(t, e, beside(t, nil))
	for sent, want := range map[string]string{
		"paint at20 No. at0 Ye paint s.":                   "Yes. No.",
		"paint at0 One at20 Three at4 Tw paint o":          "One Two Three",
		"paint at20 No. above Well at0 Ye paint s.":        "Well\nYes. No.",
		"paint at0 Ye paint s. at20 No.":                   "Yes. No.",
		"paint at0 The_cat_sat at4 dog":                    "The dog sat",
		"paint at0 The_cat_sat at4 tab r":                  "The car sat",
		"paint at0 The_cat_sat at4 cut end":                "The end",
		"paint at0 The_cat_sat erase at0 Go":               "Go",
		"paint at20 No. at0 Yep back s.":                   "Yes. No.",
		"roll return at0 Helpp back back lo":               "Hello",
		"roll return at0 One return Two return Three back": "Two\nThre",
		"roll return at0 The_cat_sat at0 Go":               "Go",
		"load at0 Yep back s. at20 No. flip":               "Yes. No.",
		"load at0 { Sigh } flip":                           "{Sigh}",
		"load at0 Hello at0 tab Go flip":                   "HeGoo",
		"load at0 Hello load at0 tab Go flip":              "Go",
		"load at0 Told_ at4 italics never flip":            "Told <i>never</i>",
		"load above Advert flip roll at0 News":             "News",
		"roll above One roll at0 Two":                      "One\nTwo",
		// Many files never erase the hidden memory.
		"load at0 The_cat_sat flip load at0 Two flip load at0 Go flip": "Go",
	} {
		plan, _, err := e.ProbeTracks(t.Context(), film, written(t, "a.scc", []byte(sccHeader+"00:00:01;00"+sccLine(sent))))
		require.NoError(t, err, sent)
		_, shown, _ := strings.Cut(cues(t, e, &plan, 0)[1], "\n")
		assert.Equal(t, want, strings.TrimSpace(shown), sent)
	}
}

func TestACaptionIsTheSameInEachSegmentUntilItLeavesTheScreen(t *testing.T) {
	t.Parallel()
	const load, flip, erase, paint, rollUp, newRow, above, bottom = "\x14\x20", "\x14\x2f", "\x14\x2c", "\x14\x29", "\x14\x25", "\x14\x2d", "\x14\x40", "\x14\x60"
	during := func(from, to time.Duration, text string) cue.Cue { // in frames
		return cue.Cue{Start: from * time.Second / 25, End: to * time.Second / 25, Payload: text}
	}
	check := func(t *testing.T, l line21, want ...cue.Cue) {
		t.Parallel()
		l.send(0, 450, erase)
		e := newEncoder(t)
		requireCues(t, e, probe(t, e, muxed(t, "a.mp4", h264+"-g 12", l.captioned(t, 500))), 0, want)
	}
	t.Run("painted beside a loaded one", func(t *testing.T) {
		l := line21{}
		l.send(0, 2, load, above, "Well", flip)
		l.send(0, 75, paint, bottom, "No")
		check(t, l, during(8, 79, "Well"), during(79, 450, "Well\nNo"))
	})
	t.Run("painted by many commands", func(t *testing.T) {
		l := line21{}
		var want []cue.Cue
		for i := range 10 {
			l.send(0, 48+40*i, paint, "ha")
			from := time.Duration(50 + 40*i)
			want = append(want, during(from, from+40, strings.Repeat("ha", i+1)))
		}
		check(t, l, want...)
	})
	t.Run("rolled off", func(t *testing.T) {
		l := line21{}
		l.send(0, 2, rollUp, newRow, bottom, "Hi")
		l.send(0, 75, rollUp, newRow, bottom)
		l.send(0, 150, rollUp, newRow, bottom)
		check(t, l, during(8, 152, "Hi"))
	})
}

func TestARowThatAFlipBringsBackIsInEachSegment(t *testing.T) {
	t.Parallel()
	const load, flip, above, bottom = "\x14\x20", "\x14\x2f", "\x14\x40", "\x14\x60"
	e, l := newEncoder(t), line21{}
	l.send(0, 2, load, above, "One", flip)
	l.send(0, 75, load, bottom, "Two", flip)
	l.send(0, 175, load, bottom, "Three", flip)
	segments := cues(t, e, probe(t, e, muxed(t, "a.mp4", h264+"-g 12", l.captioned(t, 500))), 0)
	for _, segment := range segments[1:] {
		assert.Contains(t, segment, "One\nThree")
	}
}

func TestACaptionSurvivesACorrectionOrAMove(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	film := probe(t, e, beside(t, nil))
	for sent, want := range map[string]string{
		"load at0 The_cat_sat at4 r flip":      "The rat sat",
		"roll return at0 One return above Two": "One\nTwo",
		"roll return at0 One above return Two": "One\nTwo",
		"roll return above One at0 return Two": "One\nTwo",
		"roll return at0 The_cat_sat at4 r":    "The rat sat",
		"load at0 the_cat_sat at0 T flip":      "The cat sat",
	} {
		plan, _, err := e.ProbeTracks(t.Context(), film, written(t, "a.scc", []byte(sccHeader+"00:00:01;00"+sccLine(sent))))
		require.NoError(t, err, sent)
		_, shown, _ := strings.Cut(cues(t, e, &plan, 0)[1], "\n")
		assert.Equal(t, want, strings.TrimSpace(shown), sent)
	}
}
