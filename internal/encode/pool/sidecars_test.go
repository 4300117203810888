package pool_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/media"
)

func TestSidecarsInOtherPlacesAndNames(t *testing.T) {
	server := buckettest.Start(t)
	server.Setenv()
	film, e := contents(t, videotest.Make(t, "a.mp4", h264, decoder)), newEncoder(t)
	for name, c := range map[string]struct{ files, languages, leftOut string }{
		"among other films": {
			files: "Film-en.srt|Film - French.srt|film.it.srt|Film (de).srt|Subs/Film.es.srt|Subs/Film/2_Dutch.srt|subtitles/Film_pt_BR.srt|" +
				"Film - Part 2.mkv|Film - Part 2.ru.srt|Subs/Film - Part 2.ru.srt|Subs/Russian.srt|Film 3.ru.srt|Film - Returns.srt|._Film.srt|Film.usf|Film.idx|Film.sub",
			languages: "de fr en it es nl pt-BR", leftOut: "* - Returns.srt|* 3.ru.srt|*.idx|*.usf|Subs/Russian.srt",
		},
		"alone": {files: "English.srt|Other.srt|Subs/3_Danish.srt|Subs/02.ru.srt", languages: "en da", leftOut: "Other.srt|Subs/02.ru.srt"},
		"in folders of languages": {
			files: "Film.mp4.sv.srt|Film.xml|notes.txt|Film.da.txt|SubTitles/Turkish/Film.srt|SubTitles/el/Film.forced.srt|SubTitles/el/Other.srt", languages: "da sv tr el",
		},
		"an episode": {files: "Film._de.srt|Subs/Film.en.srt|Subs/French.srt", languages: "de en", leftOut: "Subs/French.srt"},
	} {
		folder := t.TempDir()
		for _, file := range strings.Split(c.files+"|Film.mp4", "|") {
			data := []byte(cmp.Or(map[string]string{"Film.mp4": string(film), "Film.usf": "<USFSubtitles/>"}[file], subRip))
			require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(folder, file)), 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(folder, file), data, 0o600))
			server.Put(name+"/"+file, data)
		}
		for _, location := range []string{folder + "/Film.mp4", "s3://masters/" + name + "/Film.mp4"} {
			plan, notes, err := e.Probe(t.Context(), location)
			require.NoError(t, err)
			var languages, leftOut []string
			for n, track := range labels(&plan, media.Subtitles) {
				languages = append(languages, track.Language)
				assert.Equal(t, cuesBySegment, cues(t, e, &plan, n), "track %d of %s", n, location)
			}
			for _, note := range notes {
				if strings.Contains(note, "left out") {
					leftOut = append(leftOut, strings.Split(note, `"`)[1])
				}
			}
			assert.Equal(t, c.languages, strings.Join(languages, " "), location)
			assert.ElementsMatch(t, strings.FieldsFunc(c.leftOut, func(r rune) bool { return r == '|' }), leftOut, location)
		}
	}
}

func TestSidecarsInOtherFormats(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan, notes, err := e.Probe(t.Context(), beside(t, map[string]string{
		".da.sub":  "{25}{225}Hi\n{9000}{9001}a\n{9002}{9003}b\n", // by the film's frames
		".de.sbv":  "0:00:01.000,0:00:09.000\nHi\n",
		".en.scc":  strings.ReplaceAll(scenarist, ":00\t", ";00\t"),
		".es.srt":  "1\n00:00:01,000 --> 00:00:09,000\nHi\n\n2\n00:00:1O,000 --> 00:00:11,000\nLost\n",
		".fr.dfxp": `<tt xml:lang="en"><body><p begin="1s" end="9s">Hi</p></body></tt>`,
		".smi":     "<SAMI><STYLE>.B { lang: ja-JP }</STYLE><SYNC Start=1000><P Class=KRCC>Hi<P Class=B>Hi<SYNC Start=9000><P Class=KRCC><P Class=B>",
	}))
	require.NoError(t, err)
	var languages []string
	for n, track := range labels(&plan, media.Subtitles) {
		languages = append(languages, track.Language)
		hi := cue.Cue{Start: time.Second, End: 9 * time.Second, Payload: "Hi"}
		if track.Language == "en" { // frames 35 and 270, at 29.97 a second
			hi.Start, hi.End = 1168*time.Millisecond, 9009*time.Millisecond
		}
		requireCues(t, e, &plan, n, []cue.Cue{hi})
	}
	assert.Equal(t, []string{"da", "de", "en", "es", "fr", "ko", "ja-JP"}, languages)
	assert.Contains(t, notes, `Subtitle file "*.es.srt" lacks 1 of its cues: the times on line 6 are not like 00:01:02,500 --> 00:01:04,000.`)
}

func TestTimecodesOfSidecars(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	hours := func(n string) string { return strings.ReplaceAll(scenarist, "\n00:", "\n"+n+":") }
	plan, notes, err := e.Probe(t.Context(), beside(t, map[string]string{".en.scc": scenarist, ".fr.scc": hours("01"), ".it.scc": hours("02")}))
	require.NoError(t, err)
	for track := range 2 { // it counts the film's 25 frames a second, and shows at the sixth pair of its line
		requireCues(t, e, &plan, track, []cue.Cue{{Start: 1200 * time.Millisecond, End: 9 * time.Second, Payload: "Hi"}})
	}
	assert.Contains(t, notes, `Subtitle file "*.fr.scc" is taken to count from a timecode of 01:00:00:00.`)
	assert.Contains(t, notes, `Subtitle file "*.it.scc" shows nothing in the first 13s: its times must count from the title's start.`)
}

func TestSidecarsFollowTheirMastersTimecode(t *testing.T) {
	t.Parallel()
	film := videotest.Make(t, "a.mxf", mpeg2+"-timecode 09:59:58:00", picture("96:54", "25", 200))
	for suffix, text := range map[string]string{
		".de.ttml": `<tt xmlns:ttp="p" ttp:timeBase="smpte" ttp:frameRate="25"><body><p begin="10:00:00:00" end="10:00:01:05">Hi</p></body></tt>`,
		".en.srt":  "1\n00:00:02,000 --> 00:00:03,200\nHi\n",
		".fr.srt":  "1\n10:00:00,000 --> 10:00:01,200\nHi\n",
		".it.stl":  fmt.Sprintf("%-1024s", "850STL25.01100") + "\x00\x00\x00\xff\x00\x0a\x00\x00\x00\x0a\x00\x01\x05\x16\x02\x00Hi" + strings.Repeat("\x8f", 110),
	} {
		require.NoError(t, os.WriteFile(strings.TrimSuffix(film, ".mxf")+suffix, []byte(text), 0o600))
	}
	e := newEncoder(t)
	plan, notes, err := e.Probe(t.Context(), film)
	require.NoError(t, err)
	for track := range 4 {
		requireCues(t, e, &plan, track, []cue.Cue{{Start: 2 * time.Second, End: 3200 * time.Millisecond, Payload: "Hi"}})
	}
	assert.Contains(t, notes, `Subtitle file "*.it.stl" is taken to count from the source's timecode, 09:59:58:00.`)
}

func TestASmallTimecodeShiftsNoSidecarThatFitsFromZero(t *testing.T) {
	t.Parallel()
	film := videotest.Make(t, "a.mxf", mpeg2+"-timecode 00:00:02:00", picture("96:54", "25", 200))
	for suffix, text := range map[string]string{
		".en.srt":  "1\n00:00:03,000 --> 00:00:04,000\nHi\n\n2\n00:00:07,000 --> 00:00:09,500\nHo\n",
		".de.ttml": `<tt xmlns:ttp="p" ttp:timeBase="smpte" ttp:frameRate="25"><body><p begin="00:00:03:00" end="00:00:04:00">Hi</p></body></tt>`,
	} {
		require.NoError(t, os.WriteFile(strings.TrimSuffix(film, ".mxf")+suffix, []byte(text), 0o600))
	}
	_, notes, err := newEncoder(t).Probe(t.Context(), film)
	require.NoError(t, err)
	assert.NotContains(t, strings.Join(notes, " "), "timecode")
}

func TestCuesInTimecodeFollowASmallOneIfAnyWouldBeLost(t *testing.T) {
	t.Parallel()
	film, cues := videotest.Make(t, "a.mxf", mpeg2+"-timecode 00:00:02:00", picture("96:54", "25", 200)), ""
	for second := 3; second <= 8; second++ {
		cues += fmt.Sprintf(`<p begin="00:00:0%d:05" end="00:00:0%[1]d:20">Hi</p>`, second)
	}
	text := `<tt xmlns:ttp="p" ttp:timeBase="smpte" ttp:frameRate="25"><body>` + cues + `</body></tt>`
	require.NoError(t, os.WriteFile(strings.TrimSuffix(film, ".mxf")+".en.ttml", []byte(text), 0o600))
	_, notes, err := newEncoder(t).Probe(t.Context(), film)
	require.NoError(t, err)
	assert.Contains(t, strings.Join(notes, " "), "the source's timecode")
}

func TestTwoCaptionsOnOneLineOfSCC(t *testing.T) {
	t.Parallel()
	line := "Scenarist_SCC V1.0\n\n00:00:01;00\t9420 94e0 c8e9 942f " + strings.Repeat("8080 ", 26) + "9420 94ae 94e0 c8ef 942f\n\n00:00:05;00\t942c\n"
	e := newEncoder(t)
	requireCues(t, e, probe(t, e, beside(t, map[string]string{".en.scc": line})), 0, []cue.Cue{
		{Start: 1101 * time.Millisecond, End: 2135 * time.Millisecond, Payload: "Hi"},
		{Start: 2135 * time.Millisecond, End: 5005 * time.Millisecond, Payload: "Ho"},
	})
}

func TestSidecarsPastTheLimitsAreNamedAndNotRead(t *testing.T) {
	t.Parallel()
	film := beside(t, map[string]string{".sv.srt": subRip})
	for n := range 65 {
		path := fmt.Sprintf("%s.%02d.srt", strings.TrimSuffix(film, ".mp4"), n)
		require.NoError(t, os.WriteFile(path, []byte(subRip), 0o600))
		require.NoError(t, os.Truncate(path, int64(15+n/64*2)<<20))
	}
	plan, notes, err := newEncoder(t).Probe(t.Context(), film)
	require.NoError(t, err)
	tracks, said := labels(&plan, media.Subtitles), strings.Join(notes, "\n")
	require.Len(t, tracks, 3)
	assert.Equal(t, "sv", tracks[2].Language)
	assert.Equal(t, 62, strings.Count(said, "is left out: a title's files of subtitles may come to 32 MiB in all."))
	assert.Contains(t, said, `"*.64.srt" is left out: it is larger than 16 MiB.`)
}

func TestLargeSidecarIsParsedOnce(t *testing.T) {
	t.Parallel()
	film, text := written(t, "words.mkv", contents(t, "testdata/words.mkv")), contents(t, "testdata/words.en.srt")
	path := strings.TrimSuffix(film, ".mkv") + ".en.srt"
	save := func(text []byte) { require.NoError(t, os.WriteFile(path, text, 0o600)) }
	save(text)
	plain := newEncoder(t)
	current := probe(t, plain, film)
	var titles map[string]*released
	require.NoError(t, json.Unmarshal(contents(t, "testdata/recipe2.json"), &titles))
	older := titles["testdata/words.mkv"].Plan.Relocated(current.Source)
	builds, err := plain.Builds(t.Context())
	require.NoError(t, err)
	older.Build = builds[0]

	for _, plan := range []*media.Plan{&older, current} {
		r, err := recipe.Of(plan)
		require.NoError(t, err)
		var keys []media.Key
		for index := range 4 * plan.Segments() {
			n := slices.IndexFunc(r.Subtitles, func(s recipe.Subtitles) bool { return s.Sidecar == ".en.srt" })
			keys = append(keys, media.Key{Rendition: media.Subtitles.Track(n), Index: index % plan.Segments()})
		}
		all := func(e *pool.Encoder) (bodies [][]byte) {
			for some := range slices.Chunk(keys, int(plan.Segments())) {
				bodies = append(bodies, videotest.Together(t, e, plan, videotest.Wide, some...)...)
			}
			return bodies
		}
		save(text)
		want := all(plain)

		// With more empty lines it has the same cues, so it is still the title's file.
		const size = 2 << 20
		padding := bytes.Repeat([]byte("\n"), size)
		save(slices.Concat(text, padding))
		time.Sleep(50 * time.Millisecond) // until its time of change tells it from the next
		tapped := filepath.Join(t.TempDir(), "wick-encoder")
		videotest.Script(t, tapped, fmt.Sprintf(`exec %q "$@" < <(exec tee -a "$0.jobs")`, program(t)))
		e := newEncoder(t, tapped)
		assert.Equal(t, want, all(e), "recipe %d", r.Version)
		assert.Equal(t, 1, len(contents(t, tapped+".jobs"))/size, "how often an encoder was sent the file")

		save(slices.Concat(text, []byte("changed"), padding))
		time.Sleep(50 * time.Millisecond)
		for _, key := range keys {
			_, err := tryPart(e, plan, key, 0)
			require.ErrorIs(t, err, encode.ErrSource)
			require.ErrorContains(t, err, "has changed")
		}
		assert.Equal(t, 2, len(contents(t, tapped+".jobs"))/size, "nor is a changed file parsed for each")
	}
}

func TestASidecarIsSoughtBesideEveryLocationOfItsMaster(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	var plans []media.Plan
	for _, sidecars := range []map[string]string{{".en.srt": subRip}, {".en.srt": strings.ReplaceAll(subRip, "a", "e")}, nil, nil} {
		plan, _, err := e.Probe(t.Context(), beside(t, sidecars))
		require.NoError(t, err)
		plans = append(plans, plan)
	}
	require.NoError(t, os.RemoveAll(filepath.Dir(plans[3].Source.Location)))
	plan := plans[0]
	for _, other := range plans[1:] {
		plan.Source = new(plan.Source.With(other.Source, true))
		assert.Equal(t, cuesBySegment, cues(t, e, &plan, 0), "with %d locations", len(plan.Source.Locations()))
	}
}
