package pool_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/abema/go-mp4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

func TestEachMixOfAMasterIsATrackOfItsOwn(t *testing.T) {
	t.Parallel()
	const pcm = mpeg2 + "-c:a pcm_s24le "
	const treble = "0.04*sin(2*PI*810*t)" // without which the fourth channel would be an LFE
	monos := func(count int) []string { return slices.Repeat([]string{"FC"}, count) }
	for name, s := range map[string]struct {
		source func(*testing.T) string
		tracks string // as assertTracks has them
	}{
		"two pairs":             {mix("a.mxf", pcm+"-filter:a:3 aeval=val(0)+"+treble, monos(4)...), "LR.. ..LR"},
		"two pairs in a stream": {mix("a.mxf", pcm+"-filter:a aeval=val(0)|val(1)|val(2)|val(3)+"+treble, "4 channels"), "LR.. ..LR"},
		"5.1 and stereo":        {mix("a.mxf", pcm, monos(8)...), "LRBBLR.. 012345.. ......LR"},
		"stereo and 5.1":        {remuxed(mix("a.mxf", pcm, monos(8)...), "", "b.mxf", "-map 0:0 -map 0:5 -map 0:6 -map 0:1 -map 0:2 -map 0:3 -map 0:4 -map 0:7 -map 0:8"), "....LR.. LRBB..LR 0123..45"},
		"a stream of twelve":    {mix("a.mkv", pcm, "12 channels"), "LRBBLR...... 012345...... ......LR.... ........LR.. ..........LR"},
		"sixteen with no label in MXF": {
			mix("a.mxf", pcm, "16 channels"), "LRBBLR.......... 012345.......... ......LR........ ........LR...... ..........LR.... ............LR.. ..............LR",
		},
		"3.0 and stereo": {mix("a.mxf", pcm+"-filter:a:3 volume=0 -filter:a:4 volume=0 -filter:a:5 volume=0", monos(8)...), "LRB..... 012..... ......LR"},
		"titled pairs, one on its left": {
			mix("a.mkv", pcm+"-filter:a:1 pan=stereo|c0=c0 -metadata:s:a:0 title=Original -metadata:s:a:1 title=Interpreter", "FL+FR", "FL+FR", "FL+FR"), "LR.... ..L... ....LR",
		},
		"5.1 with its Lt and Rt": {mix("a.mov", pcm, "FL+FR+FC+LFE+BL+BR+DL+DR"), "......LR 012345.."},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			assertTracks(t, e, probe(t, e, s.source(t)), s.tracks)
		})
	}
}

func TestMasterKeepsItsDialogueWhateverItsSubwoofersChannelHolds(t *testing.T) {
	t.Parallel()
	sine := func(gain float64, pitch int) string { return fmt.Sprintf("%g*sin(2*PI*%d*t)", gain*quiet, pitch) }
	// master has six mono streams with this as the fourth, and then a pair in one stream or in two.
	master := func(fourth string, pair ...string) string {
		graphs, options := []string{picture("96:54", "25", 112)}, mpeg2+"-c:a pcm_s24le"
		for c := range 6 {
			graphs = append(graphs, chord(c, 1, "FC"))
		}
		graphs[4] = fmt.Sprintf("aevalsrc='%s':s=48000:d=4.5", fourth)
		graphs = append(graphs, pair...)
		for i := range graphs {
			options += fmt.Sprint(" -map ", i)
		}
		return videotest.Make(t, "a.mxf", options, graphs...)
	}
	monos, stereo := []string{chord(6, 1, "FC"), chord(7, 1, "FC")}, chord(6, 2, "stereo")
	e := newEncoder(t)
	for name, path := range map[string]string{
		"hiss":                     master("0.001*(2*random(0)-1)", monos...),
		"bass that is not cut off": master(sine(0.4, 50)+"+"+sine(0.1, 800), monos...),
	} {
		plan := probeAllRungs(t, e, path)
		assert.Len(t, labels(plan, media.Audio), 3, name)
		assert.Greater(t, strength(hear(t, e, plan, 0)[0], pitch(2))/quiet, 0.5, name)
	}
	_, _, err := e.Probe(t.Context(), master(sine(1, 800), monos...))
	assert.ErrorContains(t, err, "would lose the dialogue", "nothing tells this from four pairs")
	_, _, err = e.Probe(t.Context(), master(sine(1, 800), stereo))
	assert.ErrorContains(t, err, "one mix or several languages", "nor this from six languages and a pair")
}

func TestTitlesOutweighEveryGuessAtAMix(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for titles, s := range map[string]struct{ width, tracks int }{
		"Original Interpreter Floor":               {2, 3},
		"Mix_L/R Mix_C/LFE Mix_LsRs":               {2, 2},
		"Anna Ben Carl Dora Emil Fay":              {1, 6},
		"Main1 Main2 Dub1 Dub2 Floor1 Floor2":      {1, 3},
		"A001 A002 A003 A004 A005 A006":            {1, 2},
		"L_Front R_Front Center Sub L_Rear R_Rear": {1, 2},
	} {
		graphs, options := []string{picture("96:54", "25", 112)}, mpeg2+"-c:a pcm_s24le -map 0"
		for n, title := range strings.Fields(titles) {
			channels := make([]string, s.width)
			for c := range channels {
				channels[c] = fmt.Sprintf("0.1*sin(2*PI*%d*t)", 400+100*n)
				if n*s.width+c == 3 {
					channels[c] = "0.001*sin(2*PI*50*t)" // an LFE, or the hum of the mains
				}
			}
			graphs = append(graphs, fmt.Sprintf("aevalsrc='%s':s=48000:d=4.5", strings.Join(channels, "|")))
			options += fmt.Sprintf(" -map %d -metadata:s:a:%d title=%s", n+1, n, title)
		}
		assert.Len(t, labels(probe(t, e, videotest.Make(t, "a.mkv", options, graphs...)), media.Audio), s.tracks, titles)
	}
}

// titled is a master whose streams have these titles, and as many channels each.
func titled(t *testing.T, width int, titles string) string {
	return titledIn(t, "pcm_s24le", width, titles)
}

func titledIn(t *testing.T, codec string, width int, titles string) string {
	path := filepath.Join(t.TempDir(), "a.mov")
	inputs, options := []string{"-f", "lavfi", "-i", picture("96:54", "5", 22)}, strings.Fields("-c:v mpeg2video -map 0 -c:a "+codec)
	for n, title := range strings.Split(titles, "|") {
		inputs = append(inputs, "-f", "lavfi", "-i", chord(n*width, width, []string{"FC", "stereo"}[width-1]))
		options = append(options, "-map", fmt.Sprint(n+1), fmt.Sprint("-metadata:s:a:", n), "title="+title)
	}
	videotest.FFmpeg(t, slices.Concat(inputs, options, []string{path})...)
	return path
}

func TestAMixKeepsWhatItsChannelsTitlesSayOfIt(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for titles, want := range map[string][]string{
		"M&E L|M&E R|Full Mix L|Full Mix R":                         {"Full Mix", "M&E"},
		"Audio Description (L)|Audio Description (R)|Main_L|Main_R": {"Main", "Audio Description"},
		"Front Left|Front Right|A3 L|A4 R":                          {"", ""},
	} {
		var names []string
		plan := probe(t, e, titled(t, 1, titles))
		for _, track := range labels(plan, media.Audio) {
			names = append(names, track.Name)
		}
		assert.Equal(t, want, names, titles)
		if want[0] != "" {
			assert.Greater(t, strength(hear(t, e, plan, 0)[0], pitch(2))/quiet, 0.5, titles)
		}
	}
}

// A decoder calls any mono stream a centre.
func TestAMonoTrackIsNoCentreOfTheStereoBesideIt(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	// Each has a letter for each stream: the default track has it on the left, on both sides, or not on the left. An LFE has none.
	for titles, want := range map[string]string{
		"English L|English R|Spanish mono":          "L..",
		"L|R|":                                      "L..",
		"Music only|Left|Right":                     ".L.",
		"English L|English R|English C":             "L.B",
		"L|R|Ls|Rs|LFE|Dialogue":                    "L.L. B",
		"Links|Rechts|Mitte":                        "L.B",
		"Left|Right|Center (dialogue)":              "L.B",
		"Left|Right|Commentary from Comedy Central": "L..",
		"Left|Right|Spanish (Central America)":      "L..",
		"Left|Right|Ctr":                            "L.B",
	} {
		left := hear(t, e, probe(t, e, titledIn(t, "alac", 1, titles)), 0)[0]
		for c, place := range want {
			gain := strength(left, pitch(c)) / quiet
			rightlySilent := place == '.' && gain < 0.05
			rightlyHeard := place != '.' && gain > 0.3
			assert.True(t, place == ' ' || rightlySilent || rightlyHeard, "%s: stream %d is at %.2f", titles, c, gain)
		}
	}
}

func TestAnImportSaysThatAMonoTrackMayBeACentre(t *testing.T) {
	t.Parallel()
	_, notes, err := newEncoder(t).Probe(t.Context(), titledIn(t, "alac", 1, "L|R|Dialogue"))
	require.NoError(t, err)
	assert.Contains(t, fmt.Sprint(notes), "If it is the centre")
}

func TestADubForBrazilIsNoBackChannel(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probe(t, e, titled(t, 1, "L|R|C|LFE|Ls|Rs|pt-BR"))
	require.Len(t, labels(plan, media.Audio), 3)
	assert.Less(t, strength(hear(t, e, plan, 0)[1], pitch(6))/quiet, 0.05)
	assert.Len(t, labels(probe(t, e, titledIn(t, "alac", 1, "L|R|pt-BR")), media.Audio), 2)
}

func TestEightTitledStreamsAreOneMixOf7point1(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for _, titles := range []string{
		"FL|FR|FC|LFE|BL|BR|SL|SR",
		"Front Left|Front Right|Center|LFE|Side Left|Side Right|Back Left|Back Right",
		"L|R|C|LFE|Lss|Rss|Lrs|Rrs",
		"Left|Right|Center|LFE|Left Surround|Right Surround|Left Rear Surround|Right Rear Surround",
	} {
		plan := probe(t, e, titled(t, 1, titles))
		require.Len(t, labels(plan, media.Audio), 2, titles)
		surround := hear(t, e, plan, 1)
		for c := 4; c < 8; c++ {
			assert.Greater(t, strength(surround[4+c%2], pitch(c))/quiet, 0.5, "%s: stream %d", titles, c)
		}
	}
}

func TestAnUnknownNameOfAChannelCostsNoSpeech(t *testing.T) {
	t.Parallel()
	for titles, width := range map[string]int{
		"LF|RF|C|LFE|LB|RB": 1,
		"L|R|Cen|LFE|Ls|Rs": 1,
		"Left|Right|Center|LFE Screen|Left Surround|Right Surround":                        1,
		"Left Front|Right Front|Center|Low Frequency Effects|Left Surround|Right Surround": 1,
		"Track A|Track B|Track C|Track D|Track E|Track F":                                  1,
		"Left and Right|Center and LFE|Surrounds":                                          2,
	} {
		t.Run(titles[:12], func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan := probe(t, e, titled(t, width, titles))
			require.Len(t, labels(plan, media.Audio), 2)
			assert.Greater(t, strength(hear(t, e, plan, 0)[0], pitch(2))/quiet, 0.5)
			for c, heard := range hear(t, e, plan, 1) {
				assert.InDelta(t, 1, strength(heard, pitch(c))/quiet, 0.15, "channel %d", c)
			}
		})
	}
	assert.Len(t, labels(probe(t, newEncoder(t), titled(t, 1, "L|R|C|Interpreter|Floor|Timecode")), media.Audio), 4, "nothing says 5.1")
}

func TestDataInPlaceOfSamplesIsLeftOut(t *testing.T) {
	t.Parallel()
	bursts, path := videotest.Make(t, "bursts", "-ac 2 -c:a ac3 -f spdif", tone), filepath.Join(t.TempDir(), "a.mxf")
	videotest.FFmpeg(t, slices.Concat(
		[]string{"-f", "lavfi", "-i", picture("320:180", "25", 112), "-f", "s16le", "-ar", "48000", "-ac", "2", "-i", bursts, "-f", "lavfi", "-i", chord(0, 2, "stereo")},
		strings.Fields("-filter_complex [1]channelsplit[a][b];[2]channelsplit[c][d] -map 0 -map [a] -map [b] -map [c] -map [d] -c:a pcm_s24le "+mpeg2), []string{path})...)
	e := newEncoder(t)
	plan, notes, err := e.Probe(t.Context(), path)
	require.NoError(t, err)
	assert.Equal(t, 2, strings.Count(fmt.Sprint(notes), "is left out: it holds data"), notes)
	require.Len(t, labels(&plan, media.Audio), 1)
	for side, heard := range hear(t, e, &plan, 0) {
		assert.InDelta(t, 1, strength(heard, pitch(side))/quiet, 0.1)
		assert.Less(t, slices.Max(heard.Audio), 1.5*quiet)
	}
}

func TestHandlerNamesOneOfSeveralTracksOfSound(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	assert.Equal(t, []media.Track{{Default: true}, {Name: "Commentary", Role: media.Commentary}},
		labels(probe(t, e, mix("a.mp4", h264+aac+"-metadata:s:a:1 handler_name=Commentary", "FL+FR", "FL+FR")(t)), media.Audio))
	assert.Equal(t, []media.Track{{Default: true}}, labels(probe(t, e, mix("a.mp4", h264+aac+"-metadata:s:a handler_name=Camera", "FL+FR")(t)), media.Audio))
}

// dash.js stops at the manifest's end. If the media goes on, the page never hears that it has ended.
func TestSoundEndsWithThePicture(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for _, frames := range []int{100, 112} {
		plan := probe(t, e, videotest.Make(t, "a.mp4", h264+aac, picture("96:54", "25", frames), audio(48_000, float64(frames)/25)))
		path, _ := track(t, e, plan, media.Audio.Track(0), 0)
		runs, err := mp4.ExtractBoxWithPayload(strings.NewReader(string(contents(t, path))), nil, mp4.BoxPath{mp4.BoxTypeMoof(), mp4.BoxTypeTraf(), mp4.BoxTypeTrun()})
		require.NoError(t, err)
		samples := 0
		for _, run := range runs {
			for _, frame := range run.Payload.(*mp4.Trun).Entries {
				samples += int(frame.SampleDuration)
			}
		}
		assert.Equal(t, frames*48_000/25, samples)
	}
}
