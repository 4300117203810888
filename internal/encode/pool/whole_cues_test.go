package pool_test

import (
	"fmt"
	"math/bits"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	sccHeader = "Scenarist_SCC V1.0\n\n"
	sccYes    = sccHeader + "00:00:01;00\t9420 9470 d9e5 73ae 942f 942f\n"
)

func TestASidecarLosesNoTextInSilence(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	film := probe(t, e, beside(t, nil))
	const sami = "<SAMI><SYNC Start=1000><P>one\n<SYNC Start=%s><P>two<SYNC Start=7000><P>&nbsp;"
	for name, c := range map[string]struct{ text, shows, note string }{
		"brackets.sbv": {"0:00:01.000,0:00:02.000\n[MUSIC]\n\n0:00:02.000,0:00:03.000\n[Jo] Go\nnow\n", `\[MUSIC\].*\[Jo\] Go\nnow`, ""},
		"brackets.sub": {"[INFORMATION]\n[SUBTITLE]\n00:00:01.00,00:00:02.50\n[bang] Down![br]Now\n\n[COLF]&HFF\n", `02\.500\n\[bang\] Down!\nNow\s*$`, ""},
		"stray.ttml":   {imsc(`<p begin="1s" end="2s"><span>a</span></span></br>b</p>` + sign), `a\nb.*BRIDGE`, ""},
		"crossed.ttml": {imsc(`<p begin="1s" end="2s"><i><b>a</i></b></p>` + sign), `BRIDGE`, ""},
		"two.ttml":     {imsc(sign) + "\n" + imsc(sign), `BRIDGE`, "from line 2"},
		"left.scc":     {sccHeader + "00:00:01;00\t9420 9470 9470 d9e5 73ae 947a 947a ceef ae80 942f", `Yes\. No\.`, ""},
		"right.scc":    {sccHeader + "00:00:01;00\t9420 947a ceef ae80 9470 d9e5 73ae 942f", `Yes\. No\.`, ""},
		"long.scc":     {sccYes + "00:00:30;00\t942c", `--> 00:00:30`, ""},
		"flip.scc":     {sccYes + "00:00:03;00\t942f 942f", `--> 00:00:03`, ""},
		"time.scc":     {sccYes + "00:00:03;0\t942c", `Yes`, "line 4"},
		"parity.scc":   {sccHeader + "00:00:01;00\t9420 9470 5965 732e 942f", `Yes\.`, "line 3"},
		"time.ass":     {"[Events]\nDialogue: 0,0:00:0O.00,0:00:07.00,,,0,0,0,,two\nDialogue: 0,0:00:01.00,0:00:02.00,,,0,0,0,,one", `^[^w]*one[^w]*$`, "line 2"},
		"point.smi":    {fmt.Sprintf(sami, "5000.0"), `05\.000 --> 00:00:07\.000\ntwo`, ""},
		"time.smi":     {fmt.Sprintf(sami, "5O00"), `^[^w]*one[^w]*$`, "line 2"},
		"time.vtt":     {"WEBVTT\n\n00:01.000 --> 00:02.000\none\n\n00:0O.000 --> 00:07.000\ntwo\n", `one`, "line 6"},
		"counter.srt":  {"1\n00:00:01,000 --> 00:00:02,000\none\n\n2 00:00:05,000 --> 00:00:07,000\ntwo\n", `07\.000\ntwo`, ""},
		"time.sub":     {"{25}{50}one\n{51}{60}a\n{61}{70}b\n{12O}{175}two\n", `one`, "line 4"},
	} {
		plan, notes, err := e.ProbeTracks(t.Context(), film, written(t, name, []byte(c.text)))
		require.NoError(t, err, name)
		assert.Regexp(t, "(?s)"+c.shows, strings.Join(cues(t, e, &plan, 0), ""), name)
		assert.Contains(t, fmt.Sprint(notes), c.note, name)
	}
}

func TestAPaintedRowKeepsARightHalfThatCameFirst(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for _, codes := range []string{"9429 947a ceef ae80 9470 d9e5 73ae", "9429 947a ceef ae80 9429 9470 d9e5 73ae", "9429 9470 d9e5 73ae 9429 947a ceef ae80"} {
		plan := probe(t, e, beside(t, map[string]string{".scc": sccHeader + "00:00:01;00\t" + codes}))
		assert.Contains(t, strings.Join(cues(t, e, plan, 0), ""), "Yes. No.", codes)
	}
}

func TestASyncOfSAMIMayCloseItself(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probe(t, e, beside(t, map[string]string{".smi": "<SAMI><BODY><SYNC Start=500><P>One<SYNC Start=1000/><P>Two<SYNC Start=2000/><P>&nbsp;"}))
	assert.Contains(t, strings.Join(cues(t, e, plan, 0), ""), "00:00:01.000 --> 00:00:02.000\nTwo")
}

func slowFilm(t *testing.T, seconds int) string {
	return videotest.Make(t, "film.mp4", "-c:v libx264 -preset ultrafast -g 8", fmt.Sprint("testsrc2=size=64x36:rate=1:duration=", seconds))
}

func TestAForcedSidecarIsShiftedLikeAnyOther(t *testing.T) {
	t.Parallel()
	e, film := newEncoder(t), slowFilm(t, 3700)
	offsetWith := func(suffix, minute string) time.Duration {
		text := fmt.Sprintf("1\n%s:10,000 --> %[1]s:12,000\nHi\n", minute)
		require.NoError(t, os.WriteFile(strings.TrimSuffix(film, ".mp4")+suffix, []byte(text), 0o600))
		r, err := recipe.Of(probeAllRungs(t, e, film))
		require.NoError(t, err)
		require.Equal(t, ".en.forced.srt", r.Subtitles[0].Sidecar)
		return r.Subtitles[0].Offset
	}
	assert.Equal(t, time.Hour, offsetWith(".en.forced.srt", "01:30"), "it lies past the end")
	assert.Zero(t, offsetWith(".en.forced.srt", "01:00"), "it fits as it is")
	assert.Equal(t, time.Hour, offsetWith(".en.srt", "01:30"), "the full file is shifted")
}

func TestRollUpCaptionsGoOnLongAfterTheirModeWasSet(t *testing.T) {
	t.Parallel()
	text := []byte(sccHeader + "00:00:00;10\t9425 9425\n\n")
	for second := 1; second < 595; second += 2 {
		text = fmt.Appendf(text, "00:%02d:%02d;02\t94ad 94ad 9470 9470", second/60, second%60)
		for i, b := range fmt.Appendf(nil, "Somebody is talking, at %04d", second) {
			text = fmt.Appendf(text, "%s%02x", " "[i%2:], b|byte(1-bits.OnesCount8(b)%2)<<7)
		}
		text = append(text, "\n\n"...)
	}
	e := newEncoder(t)
	plan := probeAllRungs(t, e, muxed(t, "a.mov", "", slowFilm(t, 600), written(t, "a.scc", text)))
	key := media.Key{Rendition: media.Subtitles.Track(0), Index: plan.Segments() - 3}
	assert.Contains(t, string(segment(t, e, plan, key)), "talking, at 058")
}

// FuzzSCC goes through an encoder's process, since FFmpeg draws the captions.
func FuzzSCC(f *testing.F) {
	f.Add("00:00:01;00", []byte("\x94\x20\x94\x7aNo\x94\x70\x97\xa1Hi\x94\x2f"), "00:00:03;00\t942f")
	f.Add("00:00:01:24", []byte("\x94\x25\x94\xad\x91\x37\x91\x37Hi"), "99:99:99:99 1c29 c8e9\n00:0 zz 942c")
	e := newEncoder(f)
	film := probeAllRungs(f, e, written(f, "film.mkv", contents(f, "testdata/words.mkv")))
	f.Fuzz(func(t *testing.T, start string, codes []byte, rest string) {
		text := []byte(sccHeader + start)
		for ; len(codes) >= 2; codes = codes[2:] {
			text = fmt.Appendf(text, " %x", codes[:2])
		}
		plan, _, err := e.ProbeTracks(t.Context(), film, written(t, "a.scc", append(text, "\n"+rest...)))
		if err != nil {
			require.ErrorIs(t, err, encode.ErrSource)
			require.Regexp(t, "no cues|UTF-8|the times on line", err.Error())
			return
		}
		assert.Contains(t, string(segment(t, e, &plan, media.Key{Rendition: media.Subtitles.Track(0)})), "WEBVTT")
	})
}
