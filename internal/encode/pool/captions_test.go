package pool_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	sign    = `<p begin="5s" end="7s" itts:forcedDisplay="true">BRIDGE CLOSED</p>`
	driving = `<p begin="1s" end="3s">Drive on.</p>` + sign
)

var (
	signCues    = []cue.Cue{{Start: 5 * time.Second, End: 7 * time.Second, Payload: "BRIDGE CLOSED"}}
	drivingCues = append([]cue.Cue{{Start: time.Second, End: 3 * time.Second, Payload: "Drive on."}}, signCues...)

	english       = media.Track{Language: "en", Name: "English"}
	forcedEnglish = media.Track{Language: "en", Name: "English (forced)", Forced: true}
)

func imsc(body string) string {
	return `<tt xmlns="http://www.w3.org/ns/ttml" xmlns:itts="http://www.w3.org/ns/ttml/profile/imsc1#styling" xml:lang="en"><body><div>` +
		body + `</div></body></tt>`
}

func TestForcedCuesOfAFileBecomeOneForcedTrack(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		files  map[string]string
		labels []media.Track
		cues   [][]cue.Cue
	}{
		"among others": {map[string]string{".ttml": imsc(driving)}, []media.Track{english, forcedEnglish}, [][]cue.Cue{drivingCues, signCues}},
		"alone":        {map[string]string{".ttml": imsc(sign)}, []media.Track{forcedEnglish}, [][]cue.Cue{signCues}},
		"in a file that is named as forced": {
			map[string]string{".forced.ttml": imsc(driving)}, []media.Track{forcedEnglish}, [][]cue.Cue{drivingCues},
		},
		"also in a file of their own": {
			map[string]string{".en.forced.ttml": imsc(sign), ".en.ttml": imsc(driving)},
			[]media.Track{forcedEnglish, english}, [][]cue.Cue{signCues, drivingCues},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan := probe(t, e, beside(t, c.files))
			require.Equal(t, c.labels, labels(plan, media.Subtitles))
			for n, want := range c.cues {
				requireCues(t, e, plan, n, want)
			}
		})
	}
}

func TestForcedCuesOfAStreamBecomeAForcedTrack(t *testing.T) {
	t.Parallel()
	film := videotest.Make(t, "a.mp4", h264, decoder)
	// FFmpeg writes no such marks, so each takes the place of something as long.
	replaced := func(data []byte, old, mark string) []byte {
		require.Contains(t, string(data), old)
		require.Len(t, mark, len(old))
		return bytes.Replace(data, []byte(old), []byte(mark), 1)
	}
	const markedSpan = `<span forcedDisplay="true">BRIDGE CLOSED</span>`
	placeholder := strings.Repeat("x", len(markedSpan))
	with := func(options, text string) []byte {
		cues := saved(t, []cue.Cue{drivingCues[0], {Start: signCues[0].Start, End: signCues[0].End, Payload: text}})
		return contents(t, muxed(t, "a.mp4", options+" -metadata:s:s language=eng -disposition:s 0", film, cues))
	}
	timedText := replaced(with("-c:s mov_text", "BRIDGE CLOSED12345678"), "\x00\x15BRIDGE CLOSED12345678", "\x00\x0dBRIDGE CLOSED\x00\x00\x00\x08frcd")
	timedText[bytes.LastIndex(timedText, []byte("tx3g"))+12] |= 0x40 // which says that some samples are forced
	for name, data := range map[string][]byte{
		"TTML":       replaced(with("-c:s ttml -time_base:s 1:1000", placeholder), placeholder, markedSpan),
		"timed text": timedText,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan := probe(t, e, written(t, "b.mp4", data))
			got := labels(plan, media.Subtitles)
			require.Len(t, got, 2)
			assert.Equal(t, forcedEnglish, got[1])
			requireCues(t, e, plan, 0, drivingCues)
			requireCues(t, e, plan, 1, signCues)
		})
	}
}

func TestSCCIsCountedAtTheRateThatFitsItAndItsFilm(t *testing.T) {
	t.Parallel()
	// Blank captions use every frame number up to the highest.
	numbered := func(highest int) (lines string) {
		for n := range 250 {
			lines += fmt.Sprintf("00:%02d:%02d:%02d\t942c\n\n", 10+n/60, n%60, n%(highest+1))
		}
		return lines
	}
	const ntsc = 30 / 1.001
	for name, c := range map[string]struct {
		film, separator, more string
		frames, rate          float64
		note                  string
	}{
		"PAL":                        {"25", ":", "", 25, 25, "25"},
		"PAL's fields":               {"50", ":", "", 25, 25, "25"},
		"film":                       {"24", ":", "", 24, 24, "24"},
		"film for NTSC":              {"24000/1001", ":", "", 24, 24 / 1.001, "23.976"},
		"NTSC":                       {"30000/1001", ":", "", 30, ntsc, ""},
		"frames that PAL lacks":      {"25", ":", "00:10:00:29\t942c\n", 30, ntsc, "29.97"},
		"dropped frames beside PAL":  {"25", ";", "", 30, ntsc, "29.97"},
		"PAL's frames beside NTSC":   {"30000/1001", ":", numbered(24), 25, 25, "25"},
		"NTSC's frames, and as many": {"30000/1001", ":", numbered(29), 30, ntsc, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			film := videotest.Make(t, "a.mp4", h264, "color=size=32x18:duration=12:rate="+c.film)
			text := fmt.Sprintf("Scenarist_SCC V1.0\n\n00:00:01%[1]s00\t9420 94e0 c8e9\n\n00:00:08%[1]s22\t942f\n\n00:00:10%[1]s00\t942c\n\n", c.separator)
			require.NoError(t, os.WriteFile(strings.TrimSuffix(film, "mp4")+"scc", []byte(text+c.more), 0o600))
			e := newEncoder(t)
			plan, notes, err := e.Probe(t.Context(), film)
			require.NoError(t, err)
			at := func(frame float64) time.Duration { return time.Duration(frame / c.rate * float64(time.Second)) }
			requireCues(t, e, &plan, 0, []cue.Cue{{Start: at(8*c.frames + 22), End: at(10 * c.frames), Payload: "Hi"}})
			if c.note == "" {
				assert.NotContains(t, strings.Join(notes, " "), "is taken to count")
			} else {
				assert.Contains(t, notes, `Subtitle file "*.scc" is taken to count `+c.note+" frames a second.")
			}
		})
	}
}

func TestASignShowsAsOftenAsItIsMeant(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for sent, shown := range map[string]string{
		"9137 9137": "♪", "9137 9137 9137 9137": "♪♪", "9137 8080 9137": "♪♪", "9137 9137 9137 9137 9137 9137": "♪♪♪",
	} {
		text := "Scenarist_SCC V1.0\n\n00:00:01;00\t9420 9420 94e0 94e0 " + sent + "\n\n00:00:02;00\t942f 942f\n\n00:00:03;00\t942c 942c\n"
		plan := probe(t, e, beside(t, map[string]string{".scc": text}))
		requireCues(t, e, plan, 0, []cue.Cue{{Start: 2002 * time.Millisecond, End: 3003 * time.Millisecond, Payload: shown}})
	}

	l := line21{}
	l.send(0, 2, "\x14\x20", "\x14\x60", "\x11\x37", "\x11\x37")
	l.send(0, 25, "\x14\x2f")
	l.send(0, 50, "\x14\x2c")
	plan := probe(t, e, muxed(t, "a.ts", h264, l.captioned(t, 100)))
	requireCues(t, e, plan, 0, []cue.Cue{{Start: time.Second, End: 2 * time.Second, Payload: "♪♪"}})
}

func TestXMLWithOnlyTheFilmsNameIsTakenIfItIsTTML(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probeAllRungs(t, e, beside(t, map[string]string{".xml": "\uFEFF<?xml version='1.0'?>\n" + imsc(sign)}))
	requireCues(t, e, plan, 0, signCues)

	described, notes, err := e.Probe(t.Context(), beside(t, map[string]string{".xml": "<movie><title>A film</title></movie>"}))
	require.NoError(t, err)
	assert.Empty(t, labels(&described, media.Subtitles))
	assert.NotContains(t, fmt.Sprint(notes), "xml")
}
