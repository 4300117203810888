package pool_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

// No x264 at hand makes the old mistake in 4:4:4, so a sound stream only claims to. A decoder that believes the claim
// gets other pictures.
func TestAnOldX264IsAllowedForAfterASeek(t *testing.T) {
	t.Parallel()
	afterSeek := func(build string) string {
		plan := probe(t, newEncoder(t), claimingX264(t, build))
		path, _ := track(t, newEncoder(t), plan, media.R360, 1)
		return string(videotest.FFmpeg(t, "-i", path, "-vf", "scale=8:4", "-fps_mode", "passthrough", "-pix_fmt", "gray", "-f", "rawvideo", "-"))
	}
	old, current := afterSeek("142"), afterSeek("160")
	worst := 0
	for i := range len(current) {
		worst = max(worst, int(old[i])-int(current[i]), int(current[i])-int(old[i]))
	}
	assert.Greater(t, worst, 20)
}

func claimingX264(t *testing.T, build string) string {
	sound := contents(t, videotest.Make(t, "a.mp4", fixedGOPs+"-pix_fmt yuv444p", "testsrc2=size=320x180:rate=24:duration=8"))
	_, number, _ := bytes.Cut(sound, []byte("x264 - core "))
	copy(number, build)
	return written(t, "a.mp4", sound)
}

func TestAnOldTitleIsNamedForAFaultThatOnlyItsSourceShows(t *testing.T) {
	t.Parallel()
	plan := probe(t, newEncoder(t), claimingX264(t, "142"))
	r := recipeOf(t, plan)
	r.Version, r.Video.OldX264 = 7, 0 // as that recipe stored it
	var err error
	plan.Source.Recipe, err = r.Encode()
	require.NoError(t, err)
	known.Bug(t, "Should NOT be empty", func(t require.TestingT) { assert.NotEmpty(t, recipe.Faults(plan)) })
}

func TestTinyPicturesOfFilmAndVideoInOneProgramStreamAreInPlace(t *testing.T) {
	t.Parallel()
	const pictures, field = 480, 1001.0 / 60_000
	isFilm := func(n int) bool { return n/120%2 == 0 }
	for _, bFrames := range []string{"0", "2"} {
		video := contents(t, videotest.Make(t, "a.m2v", "-c:v mpeg2video -threads 1 -q:v 25 -g 15 -bf "+bFrames, picture("160:96", "30000/1001", pictures)))
		var decoded, beforeGOP, shown int
		for at := range len(video) - 8 {
			switch code, body := string(video[at:at+4]), video[at+4:]; {
			case code == "\x00\x00\x01\xb8":
				beforeGOP = decoded
			case code == "\x00\x00\x01\x00":
				decoded, shown = decoded+1, beforeGOP+int(body[0])<<2+int(body[1]>>6)
			case code == "\x00\x00\x01\xb5" && body[0]>>4 == 1:
				body[1] &^= 8 // not progressive
			case code == "\x00\x00\x01\xb5" && body[0]>>4 == 8 && isFilm(shown):
				body[3] = body[3]&0x7d | []byte{0x82, 0, 2, 0x80}[shown%4]
			}
		}
		due := []float64{0}
		for n := range pictures {
			due = append(due, due[n]+2*field)
			if isFilm(n) && n%2 == 0 {
				due[n+1] += field
			}
		}
		e, source := newEncoder(t), filepath.Join(t.TempDir(), "a.vob")
		videotest.FFmpeg(t, "-v", "fatal", "-fflags", "+genpts", "-i", written(t, "a.m2v", video), "-c", "copy", "-f", "vob", source)
		path, _ := track(t, e, probe(t, e, source), media.R360, 0)
		var numbers []int
		for _, f := range videotest.Watch(t, path).Frames {
			require.InDelta(t, (due[f.Number]+due[f.Number+1])/2, f.At, 3*field, "picture %d, with %s B-frames", f.Number, bFrames)
			numbers = append(numbers, f.Number)
		}
		assert.Equal(t, pictures, len(slices.Compact(numbers)))
	}
}

func TestSixMonoLanguagesAreNotMixed(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	const apart = "B..... .B.... ..B... ...B.. ....B. .....B"
	for _, word := range []string{"Language ", "Audio Language "} {
		assertTracks(t, e, probe(t, e, titled(t, 1, strings.ReplaceAll("*A|*B|*C|*D|*E|*F", "*", word))), apart)
	}
}

func TestChannelsThatMayBeLanguagesAreNotMixedUnasked(t *testing.T) {
	t.Parallel()
	const pcm, fullFourth = mpeg2 + "-c:a pcm_s24le ", "aeval=0.04*sin(2*PI*810*t)"
	monos := func(count int) []string { return slices.Repeat([]string{"FC"}, count) }
	for name, c := range map[string]struct {
		source        func(*testing.T) string
		layout        string
		one, several  string
		tracksOfCells [2]int
	}{
		"six mono streams": {mix("a.mxf", pcm+"-filter:a:3 "+fullFourth, monos(6)...), "", "5.1", "mono mono mono mono mono mono", [2]int{2, 6}},
		"one stream of six": {
			mix("a.mxf", pcm+"-filter:a aeval=val(0)|val(1)|val(2)|0.04*sin(2*PI*810*t)|val(4)|val(5)", "6 channels"),
			"", "5.1", "mono mono mono mono mono mono", [2]int{2, 6},
		},
		"three mono streams":        {mix("a.mxf", pcm, monos(3)...), "", "3.0", "mono mono mono", [2]int{1, 3}},
		"three pairs, one lopsided": {mix("a.mov", pcm+"-filter:a:1 aeval=val(0)|0", "FL+FR", "FL+FR", "FL+FR"), "", "5.1", "stereo stereo stereo", [2]int{2, 3}},
		"after a labelled mix": {
			mix("a.mov", pcm+"-metadata:s:a:0 language=deu -metadata:s:a:1 language=fra", append([]string{"FL+FR"}, monos(3)...)...),
			"", "stereo 3.0", "stereo mono mono mono", [2]int{2, 4},
		},
		"after a stated mix": {mix("a.mxf", pcm, monos(5)...), "stereo", "3.0", "mono mono mono", [2]int{2, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, path, options := newEncoder(t), c.source(t), lowestRung
			options.Layout = c.layout
			_, _, err := e.ProbeWith(t.Context(), path, options)
			require.ErrorIs(t, err, encode.ErrSource)
			require.ErrorContains(t, err, fmt.Sprintf(`add %q to the column "layout" for one mix, or %q for several`, c.one, c.several))
			for i, cell := range []string{c.one, c.several} {
				options.Layout = c.layout + " " + cell
				plan, _, err := e.ProbeWith(t.Context(), path, options)
				require.NoError(t, err)
				assert.Len(t, labels(&plan, media.Audio), c.tracksOfCells[i], cell)
			}
		})
	}
}

// damagedLate overwrites some bytes within the tenth picture from a file's end.
func damagedLate(t *testing.T, path string) string {
	data, at := contents(t, path), positions(t, path)
	from, to := at[len(at)-10], at[len(at)-9]
	const header = 12
	require.Greater(t, to-from, 2*header)
	copy(data[from+header:to], bytes.Repeat([]byte{0xff}, to-from))
	return written(t, "a.mp4", data)
}

func TestAMasterWithDamageBetweenItsGlimpsesIsNoRung(t *testing.T) {
	t.Parallel()
	source := damagedLate(t, videotest.Make(t, "a.mp4", fixedGOPs+"-bf 0", "testsrc2=size=320x180:rate=24:duration=24"))
	plan, notes := probePrepared(t, newEncoder(t), source, recipe.Preparation{})
	assert.Nil(t, plan.Track(media.RSource))
	assert.Contains(t, notes, "it is damaged")
}

func TestALongMasterWithLateDamageIsNoRung(t *testing.T) {
	t.Parallel()
	gop := videotest.Make(t, "gop.mp4", fixedGOPs+"-bf 0", "testsrc2=size=1920x1080:rate=24:duration=2")
	long := filepath.Join(t.TempDir(), "long.mp4")
	videotest.FFmpeg(t, "-stream_loop", "11", "-i", gop, "-c", "copy", long)
	isCopied := func(path string) bool {
		return slices.ContainsFunc(probeAllRungs(t, newEncoder(t), path).Rungs(), func(rung media.Track) bool { return rung.Copied })
	}
	require.True(t, isCopied(long))
	assert.False(t, isCopied(damagedLate(t, long)), "the damage is served")
}

func TestAMasterWithADamagedKeyframeIsNoRung(t *testing.T) {
	t.Parallel()
	const bare = "-bsf:v filter_units=remove_types=6" // so that the first packet too is only a slice
	e, sound := newEncoder(t), videotest.Make(t, "a.mp4", fixedGOPs+"-bf 0 "+bare, "testsrc2=size=320x180:rate=24:duration=12")
	at := positions(t, sound)
	const header = 5 // a unit's length and kind
	for name, flip := range map[string]struct {
		at   int
		bits byte
	}{
		"the first is kept as a reference for ever": {at[0] + header + 1, 0x01},
		"a later one is not of intra blocks":        {at[96] + header, 0x77},
	} {
		data := slices.Clone(contents(t, sound))
		data[flip.at] ^= flip.bits
		plan, notes := probePrepared(t, e, written(t, "a.mp4", data), recipe.Preparation{})
		assert.Nil(t, plan.Track(media.RSource), name)
		assert.Contains(t, notes, "it is damaged", name)
	}
}

func TestTheWordLanguageSplitsNoMixOf5point1(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for _, title := range []string{"Original Language ", "English Lang_", "Language "} {
		titles := title + strings.Join(strings.Fields("1 2 3 4 5 6"), "|"+title)
		assertTracks(t, e, probe(t, e, titled(t, 1, titles)), "LRBBLR 012345")
	}
}

func TestLanguagesWithOneNumberAreToldApartByTheirOtherWords(t *testing.T) {
	t.Parallel()
	plan := probe(t, newEncoder(t), titled(t, 2, "Translation 1 French|Translation 1 German|Translation 1 Polish"))
	assert.Len(t, labels(plan, media.Audio), 3)
}

// numberedLanguages makes a master of mono streams, each titled "Language" and one of the counts. Each has a tone,
// unless its kind is s, for silent. Kinds L and R are labelled as those sides, and = has the first stream's tone.
func numberedLanguages(t *testing.T, counts, kinds string) string {
	path := filepath.Join(t.TempDir(), "a.mov")
	inputs, options := []string{"-f", "lavfi", "-i", picture("96:54", "5", 22)}, strings.Fields("-c:v mpeg2video -map 0 -c:a pcm_s24le")
	for n, kind := range kinds {
		tone := n
		if n >= 3 { // the fourth pitch is an LFE's
			tone++
		}
		if kind == '=' {
			tone = 0
		}
		sound := chord(tone, 1, map[rune]string{'L': "FL", 'R': "FR", 'p': "FC", 's': "FC", '=': "FC"}[kind])
		if kind == 's' {
			sound += ",volume=0"
		}
		inputs = append(inputs, "-f", "lavfi", "-i", sound)
		options = append(options, "-map", fmt.Sprint(n+1), fmt.Sprint("-metadata:s:a:", n), "title=Language "+counts[n:n+1])
	}
	videotest.FFmpeg(t, slices.Concat(inputs, options, []string{path})...)
	return path
}

func TestANumberCountsLanguagesUnlessItMayCountChannels(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ counts, kinds, want string }{
		"six languages":           {"123456", "pppppp", "B...... .B..... ..B.... ....B.. .....B. ......B"},
		"5.1 with only its front": {"123456", "pppsss", "LRB 012"},
		"two of six are used":     {"123456", "ppssss", "B. .B .. .. .. .."},
		"two of eight are used":   {"12345678", "ppssssss", "B. .B .. .. .. .. .. .."},
		"stereo and mono":         {"112", "LRp", "LR. ..B"},
		"the same with letters":   {"AAB", "LRp", "LR. ..B"},
		"three channels":          {"123", "LRp", "LRB"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			assertTracks(t, e, probe(t, e, numberedLanguages(t, c.counts, c.kinds)), c.want)
		})
	}
}

func TestTwoNumberedChannelsThatSoundLikeStereoStayOneMix(t *testing.T) {
	t.Parallel()
	_, notes := probePrepared(t, newEncoder(t), numberedLanguages(t, "123456", "p=ssss"), recipe.Preparation{})
	assert.Contains(t, notes, "are taken for one mix")
}

func TestEightNumberedLanguagesThatMayHoldAMixNeedALayout(t *testing.T) {
	t.Parallel()
	_, _, err := newEncoder(t).ProbeWith(t.Context(), numberedLanguages(t, "12345678", "ppppsppp"), lowestRung)
	assert.ErrorContains(t, err, `give them in the column "layout"`)
}

func TestAMasterThatLacksAReferenceSoonAfterItsKeyframeIsNoRung(t *testing.T) {
	t.Parallel()
	sound := videotest.Make(t, "a.mp4", fixedGOPs+"-threads 1", "testsrc2=size=320x180:rate=24:duration=12")
	data := slices.Clone(contents(t, sound))
	data[positions(t, sound)[1]+6] ^= 0x20 // in the header of the second picture's slice
	plan, notes := probePrepared(t, newEncoder(t), written(t, "a.mp4", data), recipe.Preparation{})
	assert.Nil(t, plan.Track(media.RSource))
	assert.Contains(t, notes, "it is damaged")
}
