package ttml_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/engine/ttml"
)

var film = cue.Film{FrameRate: 25, Width: 1280, Height: 720}

// document has a root with some attributes, a head and a body.
type document struct{ root, head, body string }

func (d document) String() string {
	return `<tt xmlns="http://www.w3.org/ns/ttml" xmlns:tts="http://www.w3.org/ns/ttml#styling" xmlns:x="urn:other" ` +
		`xmlns:ttp="http://www.w3.org/ns/ttml#parameter" xmlns:itts="http://www.w3.org/ns/ttml/profile/imsc1#styling" ` +
		d.root + "><head>" + d.head + "</head><body>" + d.body + "</body></tt>"
}

func (d document) tracks(t *testing.T) []cue.Track {
	t.Helper()
	tracks, err := ttml.Parse(d.String(), film)
	require.NoError(t, err)
	require.NotEmpty(t, tracks, d)
	return tracks
}

// brief writes cues as "1-2 line:0 first row/second row", with a semicolon between them.
func brief(cues []cue.Cue) string {
	var lines []string
	for _, c := range cues {
		times := strings.TrimSpace(fmt.Sprintf("%.10g-%.10g %s", c.Start.Seconds(), c.End.Seconds(), c.Settings))
		lines = append(lines, times+" "+strings.ReplaceAll(c.Payload, "\n", "/"))
	}
	return strings.Join(lines, "; ")
}

func check(t *testing.T, cases map[string]document) {
	t.Helper()
	for want, d := range cases {
		assert.Equal(t, want, brief(d.tracks(t)[0].Cues), d)
	}
}

func TestTimeExpressions(t *testing.T) {
	const ntsc = `ttp:frameRate="30" ttp:frameRateMultiplier="1000 1001"`
	for _, c := range []struct {
		root, expression string
		milliseconds     time.Duration
	}{
		{"", "1.5h", 5_400_000}, {"", "2m", 120_000}, {"", "1.25s", 1250}, {"", "70ms", 70}, {"", "3", 3000},
		{"", "01:02:03.4", 3_723_400}, {"", "0:0:3,5", 3500}, {"", "-2s", 0}, {"", "7t", 7000},
		{"", "00:00:01:05", 1200}, // at the film's rate
		{`ttp:frameRate="24"`, "36f", 1500}, {`ttp:frameRate="24"`, "36t", 1500},
		{`ttp:frameRate="25" ttp:subFrameRate="4"`, "00:00:01:05.2", 1220},
		{`ttp:tickRate="10000000"`, "12345000t", 1235},
		{ntsc, "01:00:00:15", 3_600_501},
		{ntsc + ` ttp:timeBase="smpte"`, "01:00:00:15", 3_604_101},
		{ntsc + ` ttp:timeBase="smpte" ttp:dropMode="dropNTSC"`, "00:01:00:02", 60_060},
		{ntsc + ` ttp:timeBase="smpte" ttp:dropMode="dropNTSC"`, "01:00:00;00", 3_599_996},
		{ntsc + ` ttp:timeBase="smpte" ttp:dropMode="dropPAL"`, "00:02:00:04", 120_120},
	} {
		cues := document{root: c.root, body: `<p begin="` + c.expression + `">a</p>`}.tracks(t)[0].Cues
		assert.Equal(t, c.milliseconds*time.Millisecond, cues[0].Start, c)
	}
}

func TestIntervals(t *testing.T) {
	const timecode = `ttp:timeBase="smpte" ttp:frameRate="25"`
	check(t, map[string]document{
		"1-7 Who?; 7-10 Who?/The gardener.": {body: `<p><span begin="1s" end="10s">Who?</span><br/><span begin="7s" end="10s">The gardener.</span></p>`},
		"11-12 a; 12-14 a b":                {body: `<div begin="10s" end="14s"><p begin="1s" end="9s">a <span begin="1s">b</span></p></div>`},
		"1-3 the earlier end":               {body: `<p begin="1s" dur="2s" end="9s">the earlier end</p>`},
		"0-2 a; 3-4 b; 4-6 c":               {body: `<div timeContainer="seq"><p dur="2s">a</p> <p begin="1s" dur="1s">b</p><p end="2s">c</p></div>`},
		"1-2 a; 2-4 b":                      {body: `<p begin="1s" timeContainer="seq">never<span dur="1s">a</span> <span dur="2s">b</span></p>`},
		"0-3 a; 3-4 after the longest":      {body: `<div timeContainer="seq"><div><p end="3s">a</p><p end="1s"/></div><p dur="1s">after the longest</p></div>`},
		"2-3 in its region's time":          {head: `<region xml:id="r" begin="2s" dur="1s"/>`, body: `<p region="r" end="9s">in its region's time</p>`},
		"1-2 not mine":                      {body: `<p begin="1s" end="2s" x:begin="soon">not mine</p>`},
		"60-61 a; 61-62 a label":            {root: timecode, body: `<p begin="00:01:00:00" end="00:01:02:00">a <span begin="00:01:01:00">label</span></p>`},
		"60-61 an; 61-62 an offset":         {root: timecode, body: `<p begin="00:01:00:00" end="00:01:02:00">an <span begin="00:00:01:00">offset</span></p>`},
		"3-4 continuous": {
			root: timecode + ` ttp:markerMode="continuous"`, body: `<div begin="00:00:01:00"><p begin="00:00:02:00" end="00:00:03:00">continuous</p></div>`,
		},
	})
}

func TestStyles(t *testing.T) {
	check(t, map[string]document{
		"0-1 <b><i>later and in a ring</i></b>": {
			head: `<styling><style xml:id="a" style="b" tts:fontWeight="bold"/><style xml:id="b" style="a" tts:fontStyle="italic"/></styling>`,
			body: `<p end="1s" style="a">later and in a ring</p>`,
		},
		"0-1 <i>from its region</i> or not": {
			head: `<layout><region xml:id="r"><style tts:fontStyle="oblique"/></region></layout>`,
			body: `<div region="r"><p end="1s">from its region <span tts:fontStyle="normal">or not</span></p></div>`,
		},
		"0-1 <b>initial</b>": {head: `<styling><initial tts:fontWeight="bold"/></styling>`, body: `<p end="1s">initial</p>`},
		"0-1 <u>a b</u> c": {
			body: `<p end="1s" tts:textDecoration="underline">a <span tts:textDecoration="lineThrough">b</span> <span tts:textDecoration="noUnderline">c</span></p>`,
		},
		"0-1 a; 1-2 <i>a</i>; 2-3 a": {body: `<p end="3s"><set begin="1s" dur="1s" tts:fontStyle="italic"/>a</p>`},
		"2-3 revealed":               {body: `<p end="3s" tts:display="none"><set begin="2s" tts:display="auto"/>revealed</p>`},
		"0-1 a c":                    {body: `<p end="1s">a<span tts:visibility="hidden">b<span tts:visibility="visible">c</span></span></p>`},
		"0-1 a b/c":                  {body: "<p end='1s'> a\n b <span xml:space='preserve'>\nc</span></p>"},
		"0-1 R&amp;D é/next":         {body: `<p end="1s">R&D &eacute;<br>next<metadata>no</metadata><x:note>no</x:note></p>`},
		"0-1 東南(とうなん)(たつみ)の": {body: `<p end="1s"><span tts:ruby="container"> <span tts:ruby="baseContainer"><span tts:ruby="base">東南</span></span>
			<span tts:ruby="textContainer"><span tts:ruby="delimiter">[</span><span tts:ruby="text">とうなん</span></span>
			<span tts:ruby="textContainer"><span tts:ruby="text">たつみ</span></span> </span>の</p>`},
	})
}

func TestEveryWayToPlaceARegion(t *testing.T) {
	const top, middle, bottom = "line:0", "line:50%", ""
	for _, c := range []struct{ root, region, want string }{
		{"", ``, bottom},
		{"", `tts:origin="10% 5%" tts:extent="80% 20%"`, top},
		{"", `tts:origin="10% 10%" tts:extent="80% 80%" tts:displayAlign="after"`, bottom},
		{"", `tts:origin="10% 10%" tts:extent="80% 80%" tts:displayAlign="center"`, middle},
		{"", `tts:displayAlign="before"`, top},
		{`tts:extent="640px 480px"`, `tts:origin="64px 400px" tts:extent="512px 60px"`, bottom},
		{`tts:extent="1920px 1080px"`, `tts:origin="192px 300px" tts:extent="1536px 60px"`, top},
		{"", `tts:origin="128px 340px" tts:extent="1024px 60px"`, middle}, // in the film's pixels
		{"", `tts:origin="4c 1c" tts:extent="24c 2c"`, top},
		{`ttp:cellResolution="40 24"`, `tts:origin="4c 12c" tts:extent="32c 2c"`, middle},
		{"", `tts:origin="10rw 5rh" tts:extent="80rw 20rh"`, top},
		{"", `tts:position="center top" tts:extent="80% 20%"`, top},
		{"", `tts:position="bottom 10% center" tts:extent="80% 20%"`, bottom},
		{"", `tts:position="center" tts:extent="80% 10%"`, middle},
		{"", `tts:position="right 5rw top 5rh" tts:extent="20% 20%"`, top + " align:right"},
		{"", `tts:position="0% 100%" tts:extent="20% 10%"`, "align:left"},
		{"", `tts:origin="10% 80%" tts:extent="80% 20%" tts:textAlign="end"`, "align:right"},
		{"", `tts:origin="10% 80%" tts:extent="80% 20%" tts:textAlign="end" tts:writingMode="rltb"`, "align:left"},
		{"", `tts:origin="10% 10%" tts:extent="80% 80%" tts:writingMode="tbrl"`, top + " align:right"},
	} {
		d := document{c.root, `<layout><region xml:id="r" ` + c.region + `/></layout>`, `<p region="r" end="1s">Hello</p>`}
		assert.Equal(t, c.want, d.tracks(t)[0].Cues[0].Settings, c)
	}
	const whole = `<region xml:id="r" tts:origin="10% 10%" tts:extent="80% 80%" tts:displayAlign="after"/>`
	check(t, map[string]document{
		"0-1 line:0 lifted by empty rows": {head: whole, body: `<p region="r" end="1s">lifted by empty rows` + strings.Repeat("<br/>", 14) + `</p>`},
		"0-1 line:0 moved by itself":      {head: whole, body: `<p region="r" end="1s" tts:displayAlign="before">moved by itself</p>`},
		"0-1 line:0 inline":               {head: whole, body: `<div region="r"><p end="1s"><region tts:origin="0% 0%"/>inline</p></div>`},
		"0-1 a; 1-2 line:0 a": {
			head: `<region xml:id="r" tts:origin="0% 80%"><set begin="1s" tts:origin="0% 5%"/></region>`, body: `<p region="r" end="2s">a</p>`,
		},
	})
}

func TestRowsThatShowTogetherAreOneCueFromTheTop(t *testing.T) {
	var rows string
	for _, top := range []int{5, 62, 68, 79, 85} {
		rows += fmt.Sprintf(`<region xml:id="r%d" tts:origin="20%% %[1]d%%" tts:extent="60%% 6%%"/>`, top)
	}
	p := func(region, text string) string { return `<p end="2s" region="` + region + `">` + text + `</p>` }
	check(t, map[string]document{
		"0-2 one/two":                  {head: rows, body: p("r85", "two") + p("r79", "one")},
		"0-2 in/one/region":            {head: rows, body: p("r79", "in<br/>one") + p("r79", "region")},
		"0-2 across/a border":          {head: rows, body: p("r62", "across") + p("r68", "a border")},
		"0-2 line:0 sign; 0-2 talk":    {head: rows, body: p("r85", "talk") + p("r5", "sign")},
		"0-2 line:0 up; 0-2 down":      {head: rows, body: `<p end="2s"><span region="r85">down</span><span region="r5">up</span></p>`},
		"0-1 first; 1-2 first/second":  {body: `<p end="2s">first</p><p begin="1s" end="2s">second</p>`},
		"0-2 line:0 b; 0-1 a; 1-2 a/c": {head: rows, body: p("r79", "a") + p("r5", "b") + `<p region="r85" begin="1s" end="2s">c</p>`},
		"0-2 no region is used":        {head: rows, body: `<p end="2s">no region is used</p>`},
	})
}

func TestForcedTextIsAlsoATrackOfItsOwn(t *testing.T) {
	tracks := document{
		head: `<style xml:id="f" itts:forcedDisplay="true"/>`,
		body: `<p end="1s">Drive on.</p><div style="f"><p begin="2s" end="3s">CLOSED</p><p begin="3s" end="4s" itts:forcedDisplay="false">Oh.</p></div>` +
			`<p begin="5s" end="6s">It says<br/><span style="f">STOP</span></p>`,
	}.tracks(t)
	require.Len(t, tracks, 2)
	assert.Equal(t, "0-1 Drive on.; 2-3 CLOSED; 3-4 Oh.; 5-6 It says/STOP", brief(tracks[0].Cues))
	assert.Equal(t, cue.ForcedPart, tracks[1].Part)
	assert.Equal(t, "2-3 CLOSED; 5-6 STOP", brief(tracks[1].Cues))
}

func TestWhatADocumentSaysOfItself(t *testing.T) {
	track := document{
		root: `xml:lang="de" ttp:timeBase="smpte"`,
		head: `<metadata><x:documentStartOfProgramme>10:00:00:00</x:documentStartOfProgramme></metadata><region xml:id="r"/>`,
		body: `<p region="r" end="10:00:01:01">Guten Tag</p><div xml:lang="en" region="r"><p end="1s">Hi</p></div>` +
			"\n<p>lost</p>" + `<div x:backgroundImage="a.png"/>`,
	}.tracks(t)[0]
	assert.Equal(t, "de", track.Language)
	assert.Equal(t, 10*time.Hour, track.Origin)
	assert.Equal(t, []string{
		"gives no frame rate, and is taken to count 25 frames a second", "lacks 1 of its cues: they are pictures",
		"has text in no region, which TTML does not show, first on line 2",
	}, track.Notes)
}

func TestHabitsOfToolsLoseNoText(t *testing.T) {
	check(t, map[string]document{
		"0-1 in a draft":          {body: `<div xmlns="http://www.w3.org/2006/10/ttaf1"><p end="1s">in a draft</p></div>`},
		"0-1 an important word":   {body: `<p end="1s">an <i xmlns="http://www.w3.org/1999/xhtml">important</i> word</p>`},
		"0-1 at the bottom":       {head: `<style xml:id="s" tts:extent="320px 40px"/>`, body: `<p end="1s" style="s">at the bottom</p>`},
		"1.012-2.5 milliseconds":  {body: `<p begin="00:00:01:012" end="00:00:02:500">milliseconds</p>`},
		"1.48-2.96 padded frames": {body: `<p begin="00:00:01:012" end="00:00:02:024">padded frames</p>`},
	})
}

func TestTextThatShowsOtherwiseThanMeantIsNamed(t *testing.T) {
	const first = `<p end="1s">Good morning</p>` + "\n"
	for rest, note := range map[string]string{
		`<p begin="2s" end="3s"><span begin="2s" end="3s">a</span></p>`: "its times never show, first on line 2",
		`<div begin="2s" end="3s"><p begin="2s" end="3s">a</p></div>`:   "its times never show, first on line 2",
		`<p begin="3s" end="2s">a</p>`:                                  "its times never show, first on line 2",
		`<div xml:lang="de"><p end="1s">Guten Tag</p></div>`:            `much text in "de" beside that in "en"`,
		`<div><span begin="2s" end="3s">a</span></div>`:                 "outside any <p>, which is left out, first on line 2",
		`<div begin="2s" end="3s">a</div>`:                              "outside any <p>, which is left out, first on line 2",
		`<div><p begin="2s" end="3s">a</p> b</div>`:                     "outside any <p>, which is left out, first on line 2",
		`a`:                           "outside any <p>, which is left out, first on line 1",
		`<p end="00:00:01:500">a</p>`: "milliseconds",
	} {
		notes := document{root: `xml:lang="en"`, body: first + rest}.tracks(t)[0].Notes
		require.Len(t, notes, 1, rest)
		assert.Contains(t, notes[0], note)
	}
	assert.Empty(t, document{body: first + `<p begin="2s" end="2s"> </p>`}.tracks(t)[0].Notes)
}

func TestWhatCannotBeReadSaysWhy(t *testing.T) {
	var piles, flickers strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&piles, `<p begin="%ds">with no end</p>`, i)
		fmt.Fprintf(&flickers, `<span begin="%ds" dur="1ms">a</span> <span begin="%[1]d.5s" dur="1ms">b</span>`, i)
	}
	for body, cause := range map[string]string{
		"\n<p begin='soon'>a</p>":          `line 2: "soon" is no time`,
		"<p>cut<!--":                       "EOF",
		strings.Repeat("<div>", 200):       "nests too deeply",
		`<div x:backgroundImage="a.png"/>`: "it is pictures",
		piles.String():                     "give each an end",
		"<p>" + flickers.String() + "</p>": "changes too often",
	} {
		_, err := ttml.Parse(document{body: body}.String(), film)
		assert.ErrorContains(t, err, cause)
	}
}

func TestADeclaredEncodingIsFollowed(t *testing.T) {
	const start = `<?xml version="1.0" encoding="ISO-8859-1"?><tt>`
	assert.Equal(t, start+"é", string(ttml.InUTF8([]byte(start+"\xe9"))))
	assert.Equal(t, start+"é", string(ttml.InUTF8([]byte(start+"é"))), "an editor has converted it")
	assert.Equal(t, "<tt>\xe9", string(ttml.InUTF8([]byte("<tt>\xe9"))))
}

func FuzzCuesArePlainAndNeverShareAPlace(f *testing.F) {
	for _, d := range []document{
		{`ttp:timeBase="smpte" ttp:frameRate="30" ttp:dropMode="dropNTSC"`, "", `<p begin="00:01:00:02.1" dur="3f">a<br/><span begin="1t">b</span></p>`},
		{`tts:extent="9px 9px"`, `<initial tts:origin="1c 2px"/><style xml:id="s" style="s" itts:forcedDisplay="true"/>` +
			`<region xml:id="r" tts:position="top 1rh left" tts:extent="5% 1em"><set end="1s" tts:writingMode="tb"/><style tts:opacity="1"/></region>`,
			`<div region="r" timeContainer="seq"><p dur="2s" style="s" xml:space="preserve">a&lt;</p><p><region/><span tts:ruby="text">b</span></p></div>`},
	} {
		f.Add(d.String())
	}
	untagged := strings.NewReplacer("<b>", "", "</b>", "", "<i>", "", "</i>", "", "<u>", "", "</u>", "")
	f.Fuzz(func(t *testing.T, input string) {
		tracks, _ := ttml.Parse(input, film)
		again, _ := ttml.Parse(input, film)
		require.Equal(t, tracks, again)
		for _, track := range tracks {
			free := map[string]time.Duration{} // when each line of the screen is
			for _, c := range track.Cues {
				line, _, _ := strings.Cut(c.Settings, "align")
				line = strings.TrimSpace(line)
				require.LessOrEqual(t, free[line], c.Start)
				require.Less(t, c.Start, c.End)
				free[line] = c.End
				require.True(t, utf8.ValidString(c.Payload))
				require.NotRegexp(t, `[<>\r\x00]|\n\n|^\n|\n$|^$`, untagged.Replace(c.Payload))
			}
		}
	})
}
