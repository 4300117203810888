package cue_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/engine/cue"
)

const (
	header = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:0,LOCAL:00:00:00.000\n\n"
	clean  = "1\n00:00:01,500 --> 00:00:03,000\nÇa va, <i>Zoë</i>?\nOui.\n\n2\n00:00:03,500 --> 00:00:05,250\n1984\n\n3\n01:00:00,000 --> 01:00:01,000\nEnd\n"
	want   = header + "00:00:01.500 --> 00:00:03.000\nÇa va, <i>Zoë</i>?\nOui.\n\n00:00:03.500 --> 00:00:05.250\n1984\n\n01:00:00.000 --> 01:00:01.000\nEnd\n\n"
	script = `[Script Info]
ScriptType: v4.00+

[V4+ Styles]
Format: Name, Fontname, Bold, Italic, Underline, Alignment
Style: Default,Arial,-1,0,0,2
Style: Thought,Arial,0,-1,0,8

[Events]
Format: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text
Comment: 0,0:00:00.00,0:00:09.00,Default,,0,0,0,,not shown
Dialogue: 0,1:00:00.00,1:00:01.00,Default,,0,0,0,,End
Dialogue: 0,0:00:01.50,0:00:03.00,Default,,0,0,0,,{\blur2\bord1}Ça va, {\i1}Zoë{\i0}?\NOui.{a translator's note}
Dialogue: 0,0:00:03.50,0:00:05.25,Default,,0,0,0,,1984
Dialogue: 1,0:00:03.50,0:00:05.25,Default,,0,0,0,,{\c&HFF&}1984
Dialogue: 0,0:00:03.50,0:00:05.25,Default,,0,0,0,,{\p1}m 0 0 l 9 9{\p0}
`
)

func parse(file string) ([]cue.Track, error) {
	text, err := cue.Text([]byte(file))
	if err != nil {
		return nil, err
	}
	return cue.Parse(text)
}

func cuesOf(t *testing.T, file string) []cue.Cue {
	tracks, err := parse(file)
	require.NoError(t, err)
	require.Len(t, tracks, 1)
	return tracks[0].Cues
}

func converted(t *testing.T, file string) string {
	return string(cue.Segment(cuesOf(t, file), cue.Window{From: 0, To: 2 * time.Hour}))
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	swap := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(clean) }
	files := map[string]string{
		"clean":               clean,
		"stops for commas":    swap(",500", ".500", ",000", ".000", ",250", ".250"),
		"short times":         swap("00:00:0", "0:0:", ",500", ",5", ",000", ""),
		"no counters":         swap("1\n0", "0", "2\n0", "0", "3\n0", "0"),
		"no empty lines":      swap("\n\n", "\n"),
		"many empty lines":    "\n\n" + swap("\n", "\n\n"),
		"spaces at the ends":  swap("\n", " \t\n "),
		"no last line end":    strings.TrimSpace(clean),
		"a tight arrow":       swap(" --> ", "->"),
		"coordinates":         swap("03,000", "03,000  X1:100 X2:200 Y1:10 Y2:20"),
		"fonts and capitals":  swap("<i>", `<font color="#ff0"><I>`, "</i>", "</I></font>"),
		"files joined":        swap("\n\n3", "\n\n\uFEFF1"),
		"a DOS ending":        clean + "\x1a",
		"ASS":                 script,
		"ASS after a comment": "; made by a tool\n" + script,
		"spaces in times":     swap("00:00:0", "00 : 00: 0", ",500", ", 500"),
		"entities":            swap("Ç", "&#199;", "ë", "&euml;"),
		"SAMI": `<SAMI><HEAD><TITLE>A film</TITLE><STYLE><!-- P { color: white } --></STYLE></HEAD><BODY>
<SYNC Start=1500><P Class=FRCC>&Ccedil;a
va, <I>Zoë</I>?<BR>
<font color=red>Oui.</font>
<SYNC Start=3000><P Class=FRCC>&nbsp;
<sync start="3500"><p class="frcc">1984</p></sync><sync start="5250"><p class="frcc"></p></sync>
<SYNC Start=3600000>End<SYNC Start=3601000>&nbsp;</BODY></SAMI>`,
		"TTML": `<?xml version="1.0" encoding="UTF-16"?>
<tt:tt xmlns:tt="http://www.w3.org/ns/ttml" xmlns:tts="s" xmlns:ttp="p" ttp:frameRate="24" ttp:tickRate="10000000">
<tt:head><tt:styling><tt:style xml:id="a" tts:fontStyle="italic"/><tt:style xml:id="b" style="a"/></tt:styling></tt:head>
<tt:body><tt:div><tt:p begin="00:00:01:12" dur="1500ms">Ça
  va, <tt:span style="b">Z<tt:span>o</tt:span>ë</tt:span>?<tt:br/>Oui.<tt:metadata>not shown</tt:metadata></tt:p>
<tt:div begin="3s"><tt:p begin="5000000t" end="54f">1984</tt:p></tt:div>
<tt:p><tt:span begin="1h" end="01:00:01.000">End</tt:span></tt:p></tt:div></tt:body></tt:tt>`,
		"WebVTT": "WEBVTT - a title\n\nSTYLE\n::cue { color: red }\n\nfirst\n00:01.500 --> 00:03.000 region:a\n<v Ann>&Ccedil;a va, <i.loud>Zoë</i>?\n<00:02.000>Oui.\n\n" +
			"NOTE not shown\n\n2\n00:03.500 --> 00:05.250\n<c.red>1984</c>\n\n01:00:00.000 --> 01:00:01.000\nEnd",
	}
	for name, file := range files {
		for _, end := range []string{"\n", "\r\n", "\r", "\r\r\n"} {
			saved := strings.ReplaceAll(file, "\n", end)
			assert.Equal(t, want, converted(t, saved), "%s with %q", name, end)
			assert.Equal(t, want, converted(t, "\uFEFF"+saved), "%s with a mark", name)
			for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
				wide, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(saved)
				require.NoError(t, err)
				assert.Equal(t, want, converted(t, wide), "%s in UTF-16", name)
			}
		}
	}
}

func TestWhatCannotBeReadSaysWhy(t *testing.T) {
	for file, cause := range map[string]string{
		strings.Replace(clean, "Ç", "\xc7", 1): "save it as UTF-8",
		"<tt>\n<p begin='soon'>a</p></tt>":     `line 2: "soon" is no time`,
		"<tt><p begin='1s'>cut":                "EOF",
	} {
		_, err := parse(file)
		assert.ErrorContains(t, err, cause)
	}
	for _, times := range []string{"5,250", "", "00:0O:05,250"} {
		tracks, err := parse(strings.Replace(clean, "00:00:05,250", times, 1))
		require.NoError(t, err)
		assert.Equal(t, []int{7}, tracks[0].Unread)
		assert.Equal(t, slices.Delete(cuesOf(t, clean), 1, 2), tracks[0].Cues, "only that cue is lost")
	}
}

func TestWhatAGoodPlayerShows(t *testing.T) {
	const srt, vtt, times = "1\n00:00:01,000 --> 00:00:02,000\n", "WEBVTT\n\n00:01.000 --> 00:02.000\n", "00:00:01.000 --> 00:00:02.000\n"
	const ruby = "<ruby>漢<rt>かん</rt>字<rt>じ</rt></ruby>だ"
	for file, shown := range map[string]string{
		vtt + " \none\n \ntwo\n\nNOTE no": times + "one\ntwo",
		vtt + ruby:                        times + "漢(かん)字(じ)だ",
		srt + ruby:                        times + "漢(かん)字(じ)だ",
		vtt + "<i><ruby>漢<rp>(</rp><rt>かん<rp>)</ruby></i> <rt>a":   times + "<i>漢(かん)</i> (a)",
		srt + `It&#39;s R&D&copy &lt;i&gt;\N<em>so</em>{\1c&HFF&}`: times + "It's R&amp;D&amp;copy &lt;i&gt;\n<i>so</i>",
		srt + "10:30 -> 11:00, then 2.5 --> 3\n10:30 -> 11:00":     times + "10:30 -&gt; 11:00, then 2.5 --&gt; 3\n10:30 -&gt; 11:00",
		"1\n-00:00:01,000 --> 00:00:02,000\na":                     "00:00:00.000 --> 00:00:02.000\na",
		"1\n00:00:-1,-500 --> 00:00:02,000\na":                     "00:00:00.000 --> 00:00:02.000\na",
		"1\n-00:00:03,000 --> -00:00:02,000\ngone\n\n" + srt + "a": times + "a",
		`<tt><head><region xml:id="r" origin="10% 5%" extent="80% 20%"/></head><p region="r" begin="1s" end="2s"><span ruby="container">
		<span ruby="base">漢</span> <span ruby="text">かん</span></span></p></tt>`: "00:00:01.000 --> 00:00:02.000 line:0\n漢(かん)",
		`<tt timeBase="smpte" frameRate="24" frameRateMultiplier="1000 1001"><p begin="01:00:00:00" end="01:00:01:06">a</p></tt>`: "01:00:03.600 --> 01:00:04.851\na",
	} {
		assert.Equal(t, header+shown+"\n\n", converted(t, file), file)
	}
}

func TestKaraokeBecomesLines(t *testing.T) {
	sung := func(more string, syllables ...string) string {
		file := "[Script Info]\nPlayResX: 1280\nPlayResY: 720\n[Events]\n" + more
		for i, text := range slices.Backward(syllables) { // each waits, is sung, and fades, with a shadow
			for _, times := range []string{"01.00,0:00:02.%d0", "02.%d0,0:00:05.00", "01.00,0:00:02.%d0"} {
				file += fmt.Sprintf("Dialogue: 0,0:00:"+times+`,Song,,0,0,0,fx,{\an5\pos(%d,40)}%s`+"\n", i, 300+100*i, text)
			}
		}
		return strings.TrimPrefix(converted(t, file+"Comment: the end"), header)
	}
	const times = "00:00:01.000 --> 00:00:05.000 line:0\n"
	assert.Equal(t, times+"kimi no na\n\n", sung(`Comment: 0,0:00:01.00,0:00:05.00,Song,,0,0,0,karaoke,{\k9}ki{\k9}mi {\k9}no {\k9}na`+"\n", "ki", "mi", "no", "na"))
	assert.Equal(t, times+"kimi no na\n\n", sung("", "ki", "mi ", "no", " na"))
	assert.Equal(t, times+"la la la\n\n", sung("", "la", "la", "la"))
	assert.Equal(t, times+"君の名\n\n", sung("", "君", "の", "名"))

	const line = "Dialogue: 0,0:00:0%d.00,0:00:0%d.00,Song,,0,0,0,,%s\n"
	assert.Equal(t, header+"00:00:01.000 --> 00:00:03.000\nkimi\n\n", converted(t, "[Events]\n"+fmt.Sprintf(line+line, 1, 2, `{\c&HFF&}ki{\r}mi`, 2, 3, `ki{\c&HFF&}mi`)))
	assert.Equal(t, header+"00:00:01.000 --> 00:00:02.000\nki\n\n00:00:02.000 --> 00:00:03.000\nki mi\n\n",
		converted(t, "[Events]\n"+fmt.Sprintf(line+line, 1, 3, `{\pos(10,280)}ki`, 2, 3, `{\move(30,280,30,0)}mi`)))
}

func TestKaraokeThatFliesInAndOutKeepsItsLine(t *testing.T) {
	for _, way := range [][2]string{
		{`\move(%[1]d,0,%[1]d,30,0,200)`, `\move(%[1]d,30,%[1]d,60)`},
		{`\move(500,%[1]d,%[1]d,30)\fad(200,0)`, `\move(%[1]d,30,0,%[1]d,0,200)\fad(0,200)`},
	} {
		file := "[Events]\n"
		for i, text := range []string{"ki", "mi ", "no"} {
			for n, tags := range []string{way[0], `\pos(%d,30)`, way[1]} {
				times := []int{1, 2 + i, 3 + i, 6}
				file += fmt.Sprintf("Dialogue: 0,0:00:0%d.00,0:00:0%d.00,Song,,0,0,0,,{%s}%s\n", times[n], times[n+1], fmt.Sprintf(tags, 100+50*i), text)
			}
		}
		assert.Equal(t, header+"00:00:01.000 --> 00:00:06.000 line:0\nkimi no\n\n", converted(t, file), way)
	}
}

func TestSpacesInTimesAndTags(t *testing.T) {
	for _, arrow := range []string{" - -> ", " - - > ", " -- > ", "\u00a0-->\u00a0", "\u3000-->\t", " → "} {
		assert.Equal(t, header+"00:00:07.000 --> 00:00:08.000\n<i>a</i> b\n\n", converted(t, "1\n00:00:07,000"+arrow+"00:00:08,000\n< i >a</ i > {y:b}b\n"), arrow)
	}
}

func TestKaraokeThatGrowsWithoutBoundIsRefused(t *testing.T) {
	var file strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&file, "Dialogue: 0,0:%02d:%02d.00,9:00:00.00,Song,,0,0,0,,{\\pos(%d,9)}sixteen-letters-\n", i/60, i%60, 9*i)
	}
	_, err := parse("[Events]\n" + file.String())
	assert.ErrorContains(t, err, "more than 16 MiB")
}

func TestEachLanguageOfSAMIIsATrack(t *testing.T) {
	tracks, err := parse(`<SAMI><STYLE><!-- .KRCC { Name: Korean; lang: ko-KR; } .ENCC { lang:en-US } --></STYLE>
		<SYNC Start=1000><P Class=KRCC>안녕<P Class=ENCC>Hi<SYNC Start=2000><P Class=KRCC>&nbsp;<SYNC Start=3000><P Class=ENCC>Bye`)
	require.NoError(t, err)
	const s = time.Second
	assert.Equal(t, []cue.Track{
		{Part: "krcc", Language: "ko-KR", Cues: []cue.Cue{{Start: s, End: 2 * s, Payload: "안녕"}}},
		{Part: "encc", Language: "en-US", Cues: []cue.Cue{{Start: s, End: 3 * s, Payload: "Hi"}, {Start: 3 * s, End: 13 * s, Payload: "Bye"}}},
	}, tracks)
}

func TestTextStaysText(t *testing.T) {
	const text = `<script>alert("x")</script> I <3 you --> {sighs} R&D &amp; <img src=x>`
	const escaped = `&lt;script&gt;alert("x")&lt;/script&gt; I &lt;3 you --&gt; {sighs} R&amp;D &amp;amp; &lt;img src=x&gt;`
	assert.Equal(t, escaped, cue.SubRip(strings.Replace(text, "&amp;", "&amp;amp;", 1)).Payload)
	assert.Equal(t, escaped, cue.WebVTT(escaped, "").Payload)
	assert.Equal(t, escaped, cue.TimedText(append([]byte{0, byte(len(text))}, text...)).Payload)
	assert.Equal(t, escaped, cue.ScriptIn("").Packet("0,0,Default,,0,0,0,,"+strings.NewReplacer("{", `\{`, "}", `\}`).Replace(text)).Payload)
	assert.Equal(t, "a\nb", cue.WebVTT("a&#10;&#10;b", "").Payload)
}

func TestStyleAndPlace(t *testing.T) {
	assert.Equal(t, cue.Cue{Settings: "line:0", Payload: "<b>a</b> <b><i>b</i></b> <i>c</i>"}, cue.SubRip(`{\an8}<b>a <i>b</b> c`))
	assert.Equal(t, cue.Cue{Settings: "line:0", Payload: "<i>a,</i> b <i>c</i>"}, cue.ScriptIn(script).Packet(`3,0,Thought,,0,0,0,,a, {\i0}b {\r}c`).Cue)
	assert.Equal(t, cue.Cue{Settings: "line:10% align:end", Payload: "a"}, cue.WebVTT("a", "line:10% x:--> align:end"))
	assert.Equal(t, "é <i>b</i>", cue.TimedText([]byte("\x00\x04é b\x00\x00\x00\x16styl\x00\x01\x00\x02\x00\x03\x00\x01\x02\x10\xff\xff\xff\xff")).Payload)
}

func TestWebVTTInMP4(t *testing.T) {
	sample := fmp4.CuesSample(1, []fmp4.Cue{{Settings: "line:0", Payload: "<c.red>a</c>"}, {Payload: "b &amp; c"}})
	assert.Equal(t, []cue.Cue{{Settings: "line:0", Payload: "a"}, {Payload: "b &amp; c"}}, cue.Boxed(sample.Data))
	assert.Empty(t, cue.Boxed(fmp4.CuesSample(1, nil).Data))
}

func TestSegmentRepeatsACueWhole(t *testing.T) {
	cues := cuesOf(t, clean)
	assert.Equal(t, header+"00:00:03.500 --> 00:00:05.250\n1984\n\n", string(cue.Segment(cues, cue.Window{From: 4 * time.Second, To: 8 * time.Second})))
	assert.Equal(t, header, string(cue.Segment(cues, cue.Window{From: 3 * time.Second, To: 3500 * time.Millisecond})))
}

func FuzzOutputIsPlainWebVTT(f *testing.F) {
	for _, seed := range []string{clean, script, want, "<sami><sync start=1><p class=a>b", "<tt><p end='1s' style='a'>b</p></tt>", "\x00\x01a\x00\x00\x00\x00styl\x00\x01"} {
		f.Add(seed)
	}
	untagged := strings.NewReplacer("<b>", "", "</b>", "", "<i>", "", "</i>", "", "<u>", "", "</u>", "")
	f.Fuzz(func(t *testing.T, input string) {
		tracks, _ := parse(input)
		cues := cue.Boxed([]byte(input))
		for _, track := range tracks {
			cues = append(cues, track.Cues...)
		}
		cue.Packed(input).Segment(cue.Window{From: 0, To: time.Hour})
		for _, c := range append(cues, cue.SubRip(input), cue.WebVTT(input, input), cue.TimedText([]byte(input)), cue.ScriptIn(input).Packet(input).Cue) {
			require.True(t, utf8.ValidString(c.Payload))
			require.NotRegexp(t, `[<>\r\x00]|\n\n|^\n|\n$`, untagged.Replace(c.Payload))
			require.NotRegexp(t, `[>\r\n]`, c.Settings)
		}
	})
}
