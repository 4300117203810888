package pool_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

func TestADubStartsWithTheFirstPictureOfAMasterWhoseAudioLeads(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	// The recording begins within its first GOP, so the first picture that decodes is that of 1 s.
	whole := contents(t, videotest.Make(t, "a.ts", "-c:v mpeg2video -g 25 -sc_threshold 1000000000 -c:a mp2", picture("96:54", "25", 100), audio(48_000, 4)))
	const packet = 188
	master := written(t, "Film.ts", whole[len(whole)/packet/12*packet:])
	film := probe(t, e, master)
	beepOf := func(plan *media.Plan) float64 { return hear(t, e, plan, 0)[0].Beep(1.8, 2.7) }
	itsOwnAudio := filepath.Join(t.TempDir(), "own.wav") // which has the lead too, as its length shows
	videotest.FFmpeg(t, "-v", "fatal", "-i", master, "-vn", itsOwnAudio)
	remade, _ := added(t, e, film, itsOwnAudio)
	assert.InDelta(t, beepOf(film), beepOf(remade), 0.005)
	for _, file := range []string{videotest.Make(t, "dub.wav", "", audio(48_000, 3)), master} {
		dub, _ := added(t, e, film, file)
		assert.InDelta(t, beepOf(film), beepOf(dub), 0.005, file)
	}
}

func TestTheDefaultAudioIsTheProgrammeWhereverThatLies(t *testing.T) {
	t.Parallel()
	const silence = "anullsrc=r=48000:d=1"
	for name, c := range map[string]struct {
		own, title string
		dubs       []string
		want       string
	}{
		"a commentary":           {dubs: []string{"Film.en.commentary.wav", "Film.en.wav"}, want: "Film.en.wav"},
		"a description":          {dubs: []string{"Film.en.AD.wav", "Film.en.wav"}, want: "Film.en.wav"},
		"music and effects":      {dubs: []string{"Film.M&E.wav", "Film.en.wav"}, want: "Film.en.wav"},
		"no language":            {dubs: []string{"Film.de.wav", "Film.wav"}, want: "Film.wav"},
		"the word default":       {dubs: []string{"Film.de.wav", "Film.en.default.wav", "Film.wav"}, want: "Film.en.default.wav"},
		"a silent master":        {own: silence, dubs: []string{"Film.wav"}, want: "Film.wav"},
		"a described master":     {own: audio(48_000, 1), title: "English(AD)", dubs: []string{"Film.en.wav"}, want: "Film.en.wav"},
		"AD in a film's name":    {own: audio(48_000, 1), title: "Dracula.AD.1972", dubs: []string{"Film.fr.wav"}, want: "Film.mkv"},
		"a name in capitals":     {own: audio(48_000, 1), title: "AD.ASTRA", dubs: []string{"Film.fr.wav"}, want: "Film.mkv"},
		"AD among capitals":      {own: audio(48_000, 1), title: "ENGLISH.AD.STEREO", dubs: []string{"Film.en.wav"}, want: "Film.en.wav"},
		"AD before a language":   {own: audio(48_000, 1), title: "AD.ENGLISH", dubs: []string{"Film.en.wav"}, want: "Film.en.wav"},
		"no description":         {own: audio(48_000, 1), title: "English(non-AD)", dubs: []string{"Film.fr.wav"}, want: "Film.mkv"},
		"a master with the same": {own: audio(48_000, 1), dubs: []string{"Film.en.wav"}, want: "Film.mkv"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			graphs, options := []string{picture("96:54", "25", 25)}, h264
			if c.own != "" {
				graphs, options = append(graphs, c.own), h264+"-c:a flac -metadata:s:a title="+c.title
			}
			seconds := map[string]float64{}
			for _, dub := range c.dubs {
				seconds[dub] = 1
			}
			plan, notes := withAudio(t, newEncoder(t), videotest.Make(t, "Film.mkv", options, graphs...), seconds)
			var defaults []string
			for _, track := range plan.Tracks() {
				if track.Default {
					defaults = append(defaults, filepath.Base(plan.OfFile(track.File).Source.Location))
				}
			}
			assert.Equal(t, []string{c.want}, defaults, notes)
		})
	}
}

// requireSurroundAsAdvised requires that a dub is refused, and that the refusal's command makes 5.1 of it.
func requireSurroundAsAdvised(t *testing.T, e *pool.Encoder, film *media.Plan, dub string) {
	_, _, err := e.ProbeTracks(t.Context(), film, dub)
	require.Error(t, err)
	advice := regexp.MustCompile(`ffmpeg -i FILE (\S+) "(.*)" (NEW\.\w+)`).FindStringSubmatch(err.Error())
	require.NotNil(t, advice, err)
	labelled := filepath.Join(t.TempDir(), advice[3])
	videotest.FFmpeg(t, "-i", dub, advice[1], advice[2], labelled)
	plan, _ := added(t, e, film, labelled)
	assert.Len(t, plan.Tracks(), 2, "stereo and 5.1")
}

func TestTheAdviceForADubInFilmOrderWorks(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	film := probe(t, e, muteFilm(t, 4))
	const channels = "aevalsrc='0.1*sin(3000*t)|0.1*sin(4000*t)|0.1*sin(5000*t)|0.1*sin(6000*t)|0.1*sin(7000*t)|0.1*sin(300*t)':s=48000:d=4"
	dub := videotest.Make(t, "dub.wav", "", channels)
	const channelMask = 40 // where the header says what the channels are
	unlabelled := slices.Clone(contents(t, dub))
	binary.LittleEndian.PutUint32(unlabelled[channelMask:], 0)
	require.NoError(t, os.WriteFile(dub, unlabelled, 0o600))

	requireSurroundAsAdvised(t, e, film, dub)
}

func TestADubThatIsCutToLeadingAudioWhichEndsEarlyIsInStep(t *testing.T) {
	t.Parallel()
	e, master, copied := newEncoder(t), filepath.Join(t.TempDir(), "a.mkv"), filepath.Join(t.TempDir(), "a.mka")
	videotest.FFmpeg(t, "-itsoffset", "1", "-i", muteFilm(t, 4), "-f", "lavfi", "-i", audio(48_000, 4.6), "-c:v", "copy", "-c:a", "flac", master)
	videotest.FFmpeg(t, "-i", master, "-vn", "-c", "copy", copied)
	film := probe(t, e, master)
	dub, _ := added(t, e, film, copied)
	assert.True(t, slices.Equal(hear(t, e, film, 0)[0].Audio, hear(t, e, dub, 0)[0].Audio))
}

func TestALoudnessThatADubCanNotMeetRefusesTheImport(t *testing.T) {
	t.Parallel()
	const clicks = "aevalsrc='0.9*exp(-200*mod(t,0.5))*(2*random(0)-1)':s=48000:d=4"
	film, options := muteFilm(t, 4), lowestRung
	require.NoError(t, os.Rename(videotest.Make(t, "a.wav", "", clicks), filepath.Join(filepath.Dir(film), "Film.fr.wav")))
	options.Preparation.Loudness = -5
	_, _, err := newEncoder(t).ProbeWith(t.Context(), film, options)
	require.ErrorIs(t, err, encode.ErrSource)
	assert.Regexp(t, `fr\.wav.*ask for`, err.Error())
}

// toneWithin is audio of some length that is silent except between two times.
func toneWithin(from, to, length float64) string {
	return fmt.Sprintf("sine=r=48000:d=%g,adelay=%g,apad=whole_dur=%g", to-from, 1000*from, length)
}

// ledBy imports a master whose picture lasts for 4 s, after 1 s of its audio.
func ledBy(t *testing.T, own string) *media.Plan {
	master := filepath.Join(t.TempDir(), "a.mkv")
	videotest.FFmpeg(t, "-itsoffset", "1", "-i", muteFilm(t, 4), "-f", "lavfi", "-i", own, "-c:v", "copy", "-c:a", "flac", master)
	return probe(t, newEncoder(t), master)
}

// firstSoundOf adds a dub to a film, and says at which second it is first heard.
func firstSoundOf(t *testing.T, film *media.Plan, sound string) (second float64, notes string) {
	return firstSoundIn(t, film, videotest.Make(t, "dub.wav", "", sound))
}

func firstSoundIn(t *testing.T, film *media.Plan, path string) (second float64, notes string) {
	e := newEncoder(t)
	dub, notes := added(t, e, film, path)
	first := slices.IndexFunc(hear(t, e, dub, 0)[0].Audio, func(sample float64) bool { return sample > 0.03 })
	return float64(first) / 48_000, notes
}

// secondsAsAdvised requires that a dub is refused, and says when it is first heard after each of the refusal's commands.
func secondsAsAdvised(t *testing.T, film *media.Plan, sound string) (seconds []float64) {
	dub := videotest.Make(t, "dub.wav", "", sound)
	_, _, err := newEncoder(t).ProbeTracks(t.Context(), film, dub)
	require.ErrorIs(t, err, encode.ErrSource)
	commands := regexp.MustCompile(`for the (?:picture|audio), ffmpeg -i FILE (.*?) (NEW\.\w+)`).FindAllStringSubmatch(err.Error(), -1)
	require.Len(t, commands, 2, err)
	for _, command := range commands {
		made := filepath.Join(t.TempDir(), command[2])
		videotest.FFmpeg(t, slices.Concat([]string{"-i", dub}, strings.Fields(command[1]), []string{made})...)
		second, _ := firstSoundIn(t, film, made)
		seconds = append(seconds, second)
	}
	return seconds
}

func TestADubStartsWithLeadingAudioIfItsSoundFitsOnlyThere(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ own, dub string }{
		"as silent as the master":      {toneWithin(0, 4, 5), toneWithin(0, 4, 5)},
		"it would outlast the picture": {toneWithin(1, 4.5, 5), toneWithin(0, 4.3, 5)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			second, notes := firstSoundOf(t, ledBy(t, c.own), c.dub)
			assert.InDelta(t, 0, second, 0.02)
			assert.Contains(t, notes, "cut it to its first 4s")
		})
	}
}

func TestATitleThatNotedNoSoundAsksHowADubIsTimed(t *testing.T) {
	t.Parallel()
	film := ledBy(t, toneWithin(0, 4, 5))
	r := recipeOf(t, film)
	r.Master.Sound = recipe.TimeRange{} // as in recipes up to 7
	var err error
	film.Source.Recipe, err = r.Encode()
	require.NoError(t, err)
	assert.InDeltaSlice(t, []float64{2.5, 1.5}, secondsAsAdvised(t, film, toneWithin(1.5, 4, 5)), 0.02)
}

func TestAPaddedDubStartsWithThePictureIfBothEndsOfItsSoundShowIt(t *testing.T) {
	t.Parallel()
	second, notes := firstSoundOf(t, ledBy(t, toneWithin(1.5, 4.5, 5)), toneWithin(0.5, 3.5, 5))
	assert.InDelta(t, 1.5, second, 0.02)
	assert.Contains(t, notes, "cut off its first 1s")
}

// Each of these dubs could have been timed to the picture, or to the master's audio.
func TestSilenceAtTheEndOfADubDoesNotMoveIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ own, dub string }{
		"padded":                     {toneWithin(0, 5, 5), toneWithin(0, 4, 5)},
		"to audio that ends early":   {toneWithin(0, 4.6, 4.6), toneWithin(0, 4, 4.6)},
		"after a silent ending":      {toneWithin(0, 3, 5), toneWithin(0, 2, 5)},
		"after an ending of its own": {toneWithin(1, 3, 5), toneWithin(0, 3.5, 5)},
		"beyond the master's sound":  {toneWithin(0, 3, 5), toneWithin(0, 4, 5)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const opening = ",asetnsamples=48,volume=0.1:enable='lt(t,1.5)'" // it is sound, but too quiet to count as heard
			assert.InDeltaSlice(t, []float64{2.5, 1.5}, secondsAsAdvised(t, ledBy(t, c.own), c.dub+opening), 0.03)
		})
	}
}

func TestADubOfUncertainTimingRefusesTheImport(t *testing.T) {
	t.Parallel()
	master := filepath.Join(t.TempDir(), "Film.mkv")
	videotest.FFmpeg(t, "-itsoffset", "1", "-i", muteFilm(t, 4), "-f", "lavfi", "-i", toneWithin(0, 5, 5), "-c:v", "copy", "-c:a", "flac", master)
	videotest.FFmpeg(t, "-f", "lavfi", "-i", toneWithin(0, 4, 5), strings.TrimSuffix(master, "mkv")+"fr.wav")
	_, _, err := newEncoder(t).ProbeWith(t.Context(), master, lowestRung)
	require.ErrorIs(t, err, encode.ErrSource)
	assert.Regexp(t, `fr\.wav.*begins 1s before its picture`, err.Error())
}

func TestTheAdviceForADubThatMayBeSeveralLanguagesWorks(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	film := probe(t, e, muteFilm(t, 4))
	tones := make([]string, 6)
	for i := range tones {
		tones[i] = fmt.Sprintf("sine=%d:r=48000:d=4", 500+170*i)
	}
	dub := videotest.Make(t, "dub.mov", "-map 0 -map 1 -map 2 -map 3 -map 4 -map 5 -c:a pcm_s16le", tones...)
	requireSurroundAsAdvised(t, e, film, dub)
}
