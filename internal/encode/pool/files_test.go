package pool_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/media"
)

// added plans a file for a film whose own source has gone, since that must not be read.
func added(t *testing.T, e *pool.Encoder, film *media.Plan, location string) (*media.Plan, string) {
	gone := movedTo(film, "/gone/Film.mp4")
	plan, notes, err := e.ProbeTracks(t.Context(), &gone.Plan, location)
	require.NoError(t, err)
	require.Equal(t, film.Segments(), plan.Segments())
	return &plan, fmt.Sprint(notes)
}

func muteFilm(t *testing.T, seconds int) string {
	return videotest.Make(t, "Film.mp4", h264, fmt.Sprint("color=size=32x18:rate=25:duration=", seconds))
}

func TestAudioOfAnyFormatIsInStepAndTheSameFromAnyPoint(t *testing.T) {
	t.Parallel()
	const seconds = 36 // too long for an import to make it all, and long enough for marks at 44.1 kHz
	film := probe(t, newEncoder(t), muteFilm(t, seconds))
	// late is the encoder's own delay, in formats that can't state it.
	for name, c := range map[string]struct {
		options string
		rate    int
		late    float64
	}{
		"a.wav": {"-c:a pcm_s24le", 48_000, 0}, "a.w64": {"", 44_100, 0}, "a.aiff": {"", 44_100, 0}, "a.caf": {"", 48_000, 0},
		"a.flac": {"", 44_100, 0}, "a.mp3": {"-q:a 4", 44_100, 0}, "a.m4a": {"", 44_100, 0}, "a.mka": {"-c:a flac", 48_000, 0},
		"a.opus": {"", 48_000, 0}, "a.ogg": {"", 44_100, 0}, "a.thd": {"-strict -2", 48_000, 0},
		"a.aac": {"", 44_100, 1024}, "a.ac3": {"", 44_100, 256}, "a.eac3": {"", 48_000, 256}, "a.dts": {"-strict -2", 48_000, 512},
		"b.dts": {"-strict -2", 44_100, 512}, "b.thd": {"-strict -2", 44_100, 0},
		"ima.wav": {"-c:a adpcm_ima_wav", 48_000, 0}, "ms.wav": {"-c:a adpcm_ms", 44_100, 0}, "ima.aiff": {"-c:a adpcm_ima_qt", 44_100, 0},
		"a.ts": {"-c:a ac3", 48_000, 256}, "b.m4a": {"-movflags frag_keyframe+delay_moov -frag_duration 2000000", 48_000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan, notes := added(t, e, film, videotest.Make(t, name, c.options+" -ac 2", audio(c.rate, seconds)))
			assert.Equal(t, "[]", notes)
			heard := hear(t, e, plan, 0)[0]
			for _, beep := range []float64{0.5, 4.5, 15.5, 35.5} {
				assert.InDelta(t, beep+c.late/float64(c.rate), heard.Beep(beep-0.4, beep+0.4), 0.002)
			}
			cold := newEncoder(t)
			for _, index := range []uint32{7, 3} {
				key := media.Key{Rendition: media.Audio.Track(0), Index: index}
				assert.Equal(t, media.Sum(segment(t, e, plan, key)), media.Sum(segment(t, cold, plan, key)), key)
			}
		})
	}
}

func TestAudioOfAnotherLengthIsCutOrFilledAndNamed(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	film := probe(t, e, muteFilm(t, 12))
	for _, seconds := range []float64{3, 20} {
		plan, notes := added(t, e, film, videotest.Make(t, "Film.de.commentary.ac3", "-ac 6", audio(48_000, seconds)))
		assert.Contains(t, notes, fmt.Sprintf("lasts %gs, and the film 12s", seconds))
		commentary := media.Track{Language: "de", Name: "commentary", Role: media.Commentary}
		assert.Equal(t, []media.Track{commentary, commentary}, labels(plan, media.Audio), "stereo and 5.1")
		segment(t, e, plan, media.Key{Rendition: media.Audio.Track(1), Index: 2})
	}
}

func TestAnotherCopyOfTheFilmGivesItsAudio(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	dubbed := videotest.Make(t, "It.ts", h264+aac+"-metadata:s:a language=fra", picture("96:54", "25", 300), audio(48_000, 12))
	plan, _ := added(t, e, probeAllRungs(t, e, muteFilm(t, 12)), dubbed)
	require.Len(t, plan.Tracks(), 1)
	assert.InDelta(t, 9.5, hear(t, e, plan, 0)[0].Beep(9.1, 9.9), 0.002)
}

func TestSubtitlesInsideADubAreNamed(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	text := written(t, "text.srt", []byte("1\n00:00:01,000 --> 00:00:02,000\nHallo\n"))
	dub := videotest.Make(t, "Film.de.mka", "-i "+text+" -c:a flac -c:s srt", audio(48_000, 12))
	_, notes := added(t, e, probe(t, e, muteFilm(t, 12)), dub)
	assert.Contains(t, notes, "Left out the subtitles in stream 1 (subrip)")
}

func TestAFileOfSubtitlesIsASourceOfItsOwn(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	film := probe(t, e, videotest.Make(t, "a.mxf", mpeg2+"-timecode 09:59:58:00", picture("96:54", "25", 200)))
	plan, notes := added(t, e, film, written(t, "It.de.srt", []byte("1\n10:00:00,000 --> 10:00:01,000\nHi\n")))
	assert.Contains(t, notes, "the source's timecode")
	assert.Equal(t, []media.Track{{Language: "de", Name: "Deutsch"}}, labels(plan, media.Subtitles))
	requireCues(t, e, plan, 0, []cue.Cue{{Start: 2 * time.Second, End: 3 * time.Second, Payload: "Hi"}})

	large := imsc(driving + "<!--" + strings.Repeat(" ", 1<<20) + "-->")
	plan, _ = added(t, e, film, written(t, "no extension", []byte(large)))
	require.Equal(t, []media.Track{english, forcedEnglish}, labels(plan, media.Subtitles))
	requireCues(t, e, plan, 0, drivingCues)
	requireCues(t, e, plan, 1, signCues)
}

func TestAFileThatGivesNoTrackSaysWhy(t *testing.T) {
	t.Parallel()
	e, video := newEncoder(t), muteFilm(t, 12)
	film := probe(t, e, video)
	holed := contents(t, videotest.Make(t, "a.ac3", "", audio(48_000, 12)))
	clear(holed[len(holed)/2:][:len(holed)/10])
	for location, cause := range map[string]string{
		video:                                    "it has no audio",
		written(t, "a.ac3", holed):               "zeros in place of audio at 6s",
		written(t, "a.srt", []byte("Hello")):     "it has no cues",
		written(t, "a.sup", []byte("PG\x00")):    "it is pictures",
		written(t, "a.wav", []byte("\x00\x01z")): "neither subtitles nor audio",
	} {
		_, _, err := e.ProbeTracks(t.Context(), film, location)
		assert.ErrorIs(t, err, encode.ErrSource)
		assert.ErrorContains(t, err, cause)
	}
}

// withAudio puts files of so many seconds of audio beside a film, and plans it.
func withAudio(t *testing.T, e *pool.Encoder, film string, seconds map[string]float64) (*media.Plan, string) {
	for name, length := range seconds {
		path := filepath.Join(filepath.Dir(film), name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.Rename(videotest.Make(t, "a"+filepath.Ext(name), "", audio(48_000, length)), path))
	}
	plan, notes, err := e.Probe(t.Context(), film)
	require.NoError(t, err)
	return &plan, strings.Join(notes, "\n")
}

func TestDubsBesideAFilmAreTakenOrNamed(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	film := videotest.Make(t, "Film.mp4", h264+aac+"-metadata:s:a language=eng", picture("96:54", "25", 150), audio(48_000, 6))
	leftOut := map[string]string{
		"Film.es.wav": "another version", "Film.wav": "no language", "Film.Lt.wav": "one channel", "Film.Rt.wav": "one channel",
		"Film.it DELAY -120ms.ac3": "a delay", "Film 2.nl.ac3": "another film's",
	}
	files := map[string]float64{"Film.de.ac3": 6, "Audio/French/Film.flac": 6}
	for name := range leftOut {
		files[name] = 6
	}
	files["Film.es.wav"] = 9
	plan, notes := withAudio(t, e, film, files)
	for name, cause := range leftOut {
		assert.Regexp(t, `Audio file "\*`+strings.TrimPrefix(name, "Film")+`" is left out: .*`+cause, notes)
	}
	var heard []string
	for _, track := range plan.Tracks() {
		if track.Rendition.Kind() == media.Audio {
			heard = append(heard, fmt.Sprint(track.Language, " ", track.Default))
			segment(t, e, plan.OfFile(track.File), media.Key{Rendition: track.Rendition, Index: 1})
		}
	}
	assert.Equal(t, []string{"en true", "de false", "fr false"}, heard)
}

func TestADubThatHoldsTextIsLeftOutAsNoAudio(t *testing.T) {
	t.Parallel()
	film := muteFilm(t, 1)
	dub := strings.TrimSuffix(film, filepath.Ext(film)) + ".de.ac3"
	require.NoError(t, os.WriteFile(dub, []byte("<html>Not found</html>"), 0o600))
	_, notes := withAudio(t, newEncoder(t), film, nil)
	assert.Contains(t, notes, `Audio file "*.de.ac3" is left out`)
	assert.NotContains(t, notes, "no cues")
}

func TestAMuteFilmTakesTheAudioBesideItAsItsDefault(t *testing.T) {
	t.Parallel()
	plan, notes := withAudio(t, newEncoder(t), muteFilm(t, 6), map[string]float64{"Film.wav": 6})
	assert.Contains(t, notes, `Took the audio file "*.wav".`)
	assert.NotContains(t, notes, "no sound")
	assert.True(t, plan.Track(media.Audio.Track(0)).Default)
}
