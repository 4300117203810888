package pool_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

const mpeg2 = "-c:v mpeg2video -q:v 3 -bf 2 "

// decoder is the picture of 13 s, which has three joins.
var decoder = picture("320:180", "25", 325)

// hear decodes the nth audio track, and gives each of its channels.
func hear(t *testing.T, e *pool.Encoder, plan *media.Plan, n int) (channels []videotest.Viewing) {
	t.Helper()
	path, _ := track(t, e, plan, media.Audio.Track(n), 0)
	variant, err := e.Variant(plan, media.Audio.Track(n))
	require.NoError(t, err)
	raw := videotest.FFmpeg(t, "-xerror", "-i", path, "-f", "f32le", "-")
	channels = make([]videotest.Viewing, variant.Channels)
	for i := range len(raw) / 4 {
		c := &channels[i%len(channels)]
		c.Audio = append(c.Audio, float64(math.Float32frombits(binary.LittleEndian.Uint32(raw[4*i:]))))
	}
	require.InDelta(t, plan.Length().Seconds(), float64(len(channels[0].Audio))/videotest.Rate, 0.045)
	return channels
}

// strength is the amplitude of a frequency, a whole number, in the second second of a channel.
func strength(channel videotest.Viewing, frequency int) float64 {
	var a, b float64
	for i, x := range channel.Audio[videotest.Rate:][:videotest.Rate] {
		s, c := math.Sincos(2 * math.Pi * float64(frequency*i) / videotest.Rate)
		a, b = a+x*s, b+x*c
	}
	return 2 * math.Hypot(a, b) / videotest.Rate
}

// requireTone requires videotest.Sound between two times, unbroken and in step.
func requireTone(t *testing.T, v videotest.Viewing, from, to float64) {
	t.Helper()
	const span = 0.04
	for at := from + 0.1; at < to-0.1-span; at += span / 2 {
		if beep := math.Floor(at) + 0.5; at > beep-0.1-span && at < beep+0.15 {
			continue
		}
		amplitude, worst := v.Tone(at, at+span)
		require.Greater(t, amplitude, 0.1, "the tone at %.2f s", at)
		require.Less(t, worst, amplitude/8, "a break near %.2f s", at)
	}
	for beep := math.Ceil(from) + 0.5; beep < to-0.4; beep++ {
		require.InDelta(t, beep, v.Beep(beep-0.4, beep+0.4), 0.045, "sound against picture")
	}
}

func requireSilence(t *testing.T, v videotest.Viewing, from, to float64) {
	t.Helper()
	from, to = from+0.1, to-0.1
	if from < to {
		require.Less(t, slices.Max(v.Audio[int(from*videotest.Rate):int(to*videotest.Rate)]), 0.005, "between %.1f and %.1f s", from, to)
	}
}

// requireSameBytes makes a track in order in one process, and each of its segments in a new one.
func requireSameBytes(t *testing.T, e *pool.Encoder, plan *media.Plan, r media.Rendition) {
	t.Helper()
	for index := range plan.Segments() {
		key, fresh := media.Key{Rendition: r, Index: index}, pool.New(pool.Config{Programs: []string{program(t)}})
		alone := segment(t, fresh, plan, key)
		require.NoError(t, fresh.Close())
		require.True(t, bytes.Equal(alone, segment(t, e, plan, key)), "segment %d differs", index)
	}
}

// drifting is the audio as a recorder makes it whose clock runs at a rate, with true times.
func drifting(rate int) string {
	return fmt.Sprintf("%s,aresample=%d,asetrate=48000,asetnsamples=1024,asetpts=N/%[2]d/TB", audio(48_000, 13), rate)
}

func TestSoundIsUnbrokenAndTheSameEverywhere(t *testing.T) {
	t.Parallel()
	usual, cd := audio(48_000, 13), audio(44_100, 13)
	for name, source := range map[string]func(*testing.T) string{
		"AC-3 on a DVD":                        file("a.vob", mpeg2+"-ac 2 -c:a ac3 -f dvd", decoder, usual),
		"PCM on a DVD":                         file("a.vob", mpeg2+"-ac 2 -c:a pcm_dvd -sample_fmt s16 -f dvd", decoder, usual),
		"DTS on a DVD":                         file("a.vob", mpeg2+"-ac 2 -c:a dca -strict -2 -b:a 768k -f dvd", decoder, usual),
		"MP2 in a program stream":              file("a.mpg", mpeg2+"-c:a mp2", decoder, cd),
		"a slow clock":                         file("a.mkv", h264+aac, decoder, drifting(47_904)),
		"a fast clock":                         file("a.mkv", h264+aac, decoder, drifting(48_120)),
		"a slow clock in MP4":                  file("a.mp4", h264+aac, decoder, drifting(47_904)),
		"a slow clock in TS":                   file("a.ts", h264+"-c:a mp2", decoder, drifting(47_950)),
		"times that jitter":                    file("a.mkv", h264+"-c:a pcm_s16le", decoder, usual+",asetnsamples=1024,asetpts=PTS+(random(0)-0.5)*0.016/TB"),
		"AAC in TS":                            file("a.ts", h264+aac, decoder, cd),
		"AAC whose first frame has its layout": file("a.ts", h264+aac, decoder, usual+",pan=5.1(side)|FR=c0"),
		"LATM in TS":                           file("a.ts", h264+aac+"-mpegts_flags latm", decoder, usual),
		"E-AC-3 in TS":                         file("a.ts", h264+"-c:a eac3", decoder, usual),
		"TS whose clock wraps":                 file("a.ts", h264+"-c:a ac3 -output_ts_offset 95437", decoder, usual),
		"Vorbis in Matroska":                   file("a.mkv", h264+"-c:a libvorbis -q:a 6", decoder, cd),
		"Opus in Matroska":                     file("a.mkv", h264+"-c:a libopus -b:a 128k", decoder, usual),
		"FLAC at 96 kHz":                       file("a.mkv", h264+"-c:a flac", decoder, audio(96_000, 13)),
		"TrueHD":                               file("a.mkv", h264+"-ac 2 -c:a truehd -strict -2", decoder, usual),
		"Matroska with no index":               file("a.mkv", h264+aac+"-live 1", decoder, cd),
		"fragmented MP4":                       file("a.mp4", h264+aac+"-movflags frag_keyframe+delay_moov", decoder, cd),
		"ALAC":                                 file("a.mov", h264+"-c:a alac", decoder, cd),
		"MP3 in FLV":                           file("a.flv", "-c:v flv -q:v 3 -c:a libmp3lame -b:a 128k", decoder, cd),
		"MP3 in AVI":                           file("a.avi", "-c:v mpeg4 -q:v 3 -c:a libmp3lame -q:a 2", decoder, cd),
		"ADPCM in AVI":                         file("a.avi", "-c:v mpeg4 -q:v 3 -c:a adpcm_ms", decoder, audio(22_050, 13)),
		"WMA":                                  file("a.wmv", "-c:v wmv2 -q:v 3 -c:a wmav2 -b:a 160k", decoder, cd),
		"Vorbis in Ogg":                        file("a.ogv", "-c:v libtheora -q:v 7 -c:a libvorbis -q:a 6", decoder, cd),
		"PCM in MXF at 29.97":                  file("a.mxf", mpeg2+"-c:a pcm_s24le", picture("320:180", "30000/1001", 389), usual),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan, notes, err := e.Probe(t.Context(), source(t))
			require.NoError(t, err)
			require.NotContains(t, fmt.Sprint(notes), "gaps")
			requireTone(t, hear(t, e, &plan, 0)[1], 0.1, 12.9)
			requireSameBytes(t, e, &plan, media.Audio.Track(0))
		})
	}
}

func TestSoundThatDecodesOnlyFromItsStartIsRefused(t *testing.T) {
	t.Parallel()
	for cause, source := range map[string]func(*testing.T) string{
		"its packets split its samples": file("a.vob", mpeg2+"-ac 2 -c:a pcm_dvd -sample_fmt s32 -f dvd", small, tone),
		"its timestamps lag":            file("a.mkv", h264+"-c:a pcm_s16le -bsf:a setts=ts=TS/4", small, tone),
	} {
		_, _, err := newEncoder(t).Probe(t.Context(), source(t))
		require.ErrorContains(t, err, cause)
	}
}

func TestSoundThatComesAndGoes(t *testing.T) {
	t.Parallel()
	late := func(from float64) string { return fmt.Sprintf("%s,atrim=start=%g", audio(48_000, 13), from) }
	broken := audio(48_000, 13) + ",asetnsamples=1536,aselect='not(between(t,3,9))'"
	for name, s := range map[string]struct {
		source    func(*testing.T) string
		stretches [][2]float64
	}{
		"late in TS":       {file("a.ts", h264+"-c:a ac3 -copyts", decoder, late(9.6)), [][2]float64{{9.6, 13}}},
		"late on a DVD":    {file("a.vob", mpeg2+"-c:a ac3 -copyts -f dvd", decoder, late(9.6)), [][2]float64{{9.6, 13}}},
		"late in FLV":      {file("a.flv", h264+aac+"-copyts", decoder, late(9.6)), [][2]float64{{9.6, 13}}},
		"late in Matroska": {file("a.mkv", h264+aac+"-copyts", decoder, late(9.6)), [][2]float64{{9.6, 13}}},
		"late in MP4":      {file("a.mp4", h264+aac+"-copyts", decoder, late(9.6)), [][2]float64{{9.6, 13}}},
		"late, at a join":  {file("a.ts", h264+"-c:a mp2 -copyts", decoder, late(8)), [][2]float64{{8, 13}}},
		"a gap in TS":      {file("a.ts", h264+"-c:a ac3", decoder, broken), [][2]float64{{0, 3}, {9.05, 13}}},
		"a gap in Matroska": {
			file("a.mkv", h264+"-c:a ac3", decoder, broken), [][2]float64{{0, 3}, {9.05, 13}},
		},
		"a short stretch in a file that the import only samples": {
			file("a.mkv", "-c:v rawvideo -c:a flac -copyts", picture("720:400", "10", 700), audio(48_000, 15.8)+",atrim=start=13"), [][2]float64{{13, 15.8}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan := probe(t, e, s.source(t))
			require.NotNil(t, plan.Track(media.Audio.Track(0)), "the title is mute")
			heard, last := hear(t, e, plan, 0)[0], 0.0
			for _, stretch := range s.stretches {
				requireSilence(t, heard, last, stretch[0])
				requireTone(t, heard, stretch[0], stretch[1])
				last = stretch[1]
			}
			requireSilence(t, heard, last, plan.Length().Seconds())
		})
	}
}

// Each channel of a mix has a pitch of its own. The fourth, where the bass lies, has one that it can carry.
const quiet = 0.04

func pitch(channel int) int {
	if channel == 3 {
		return 70
	}
	return 300 + 170*channel
}

// chord is a stream with so many of the mix's channels from first on, in a layout.
func chord(first, count int, layout string) string {
	var channels []string
	for c := range count {
		channels = append(channels, fmt.Sprintf("%g*sin(2*PI*%d*t)", quiet, pitch(first+c)))
	}
	layout = ":c=" + layout
	if strings.HasSuffix(layout, " channels") {
		layout = ""
	}
	return fmt.Sprintf("aevalsrc='%s':s=48000:d=4.5%s", strings.Join(channels, "|"), layout)
}

// mix is a file with a stream for each layout, which has as many channels as its name says.
func mix(name, options string, layouts ...string) func(*testing.T) string {
	graphs, first := []string{picture("320:180", "25", 112)}, 0
	options += " -map 0"
	for i, layout := range layouts {
		count := strings.Count(layout, "+") + 1
		_, _ = fmt.Sscanf(layout, "%d channels", &count) // channels that have no labels
		graphs, options, first = append(graphs, chord(first, count, layout)), fmt.Sprint(options, " -map ", i+1), first+count
	}
	return file(name, options, graphs...)
}

func TestNoChannelIsLostOrMisplaced(t *testing.T) {
	t.Parallel()
	const pcm, fiveOne = mpeg2 + "-c:a pcm_s24le", "FL+FR+FC+LFE+SL+SR"
	monos := func(count int) []string { return slices.Repeat([]string{"FC"}, count) }
	for name, s := range map[string]struct {
		source func(*testing.T) string
		// stereo has a letter for each channel: it is heard on the left, on the right, on both, or need not be.
		stereo string
		// surround has the place of each in 5.1, if there is such a track.
		surround string
	}{
		"mono":                         {mix("a.mp4", h264+aac, "FC"), "B", ""},
		"two tracks in MXF":            {mix("a.mxf", pcm, monos(2)...), "LR", ""},
		"six tracks in MXF":            {mix("a.mxf", pcm, monos(6)...), "LRB-LR", "012345"},
		"two tracks in QuickTime":      {mix("a.mov", pcm, monos(2)...), "LR", ""},
		"labelled tracks":              {mix("a.mov", pcm, "FL", "FR", "FC", "LFE", "BL", "BR"), "LRB-LR", "012345"},
		"labelled tracks, film order":  {mix("a.mov", pcm, "FL", "FC", "FR", "LFE", "BL", "BR"), "LBR-LR", "021345"},
		"labelled pairs":               {mix("a.mov", pcm, "FL+FR", "FC+LFE", "BL+BR"), "LRB-LR", "012345"},
		"labelled pairs and singles":   {mix("a.mov", pcm, "FL+FR", "FC", "LFE", "BL+BR"), "LRB-LR", "012345"},
		"5.1 in E-AC-3":                {mix("a.mp4", h264+"-c:a eac3", fiveOne), "LRB-LR", "012345"},
		"5.1 in AAC":                   {mix("a.mp4", h264+aac, "FL+FR+FC+LFE+BL+BR"), "LRB-LR", "012345"},
		"5.1 in Opus":                  {mix("a.mkv", h264+"-c:a libopus", "FL+FR+FC+LFE+BL+BR"), "LRB-LR", "012345"},
		"5.1(side) in AAC in TS":       {mix("a.ts", h264+aac, fiveOne), "LRB-LR", "012345"},
		"5.1(side) in AAC in MP4":      {mix("a.mp4", h264+aac, fiveOne), "LRB-LR", "012345"},
		"2/2 in AC-3":                  {mix("a.mkv", h264+"-c:a ac3", "FL+FR+SL+SR"), "LRLR", "0145"},
		"2/2 in AAC":                   {mix("a.ts", h264+aac, "FL+FR+SL+SR"), "LRLR", "0145"},
		"quad in AAC":                  {mix("a.ts", h264+aac, "FL+FR+BL+BR"), "LRLR", "0145"},
		"7.1 in AAC":                   {mix("a.ts", h264+aac, "FL+FR+FC+LFE+BL+BR+SL+SR"), "LRB-LRLR", "01234545"},
		"2.1 in AAC":                   {mix("a.ts", h264+aac, "FL+FR+LFE"), "LR-", ""},
		"six tracks in Matroska":       {mix("a.mkv", pcm, monos(6)...), "LRB-LR", "012345"},
		"titled tracks in Matroska":    {mix("a.mkv", pcm+" -metadata:s:1 title=Right -metadata:s:2 title=Left", monos(2)...), "RL", ""},
		"numbered tracks in QuickTime": {mix("a.mov", pcm+" -metadata:s:1 title=A1 -metadata:s:2 title=A2", monos(2)...), "LR", ""},
		"7.1":                          {mix("a.mkv", h264+"-c:a flac", "FL+FR+FC+LFE+BL+BR+SL+SR"), "LRB-LRLR", "01234545"},
		"three in front":               {mix("a.mkv", h264+"-c:a flac", "FL+FR+FC"), "LRB", ""},
		"7.1 with no label":            {mix("a.mkv", pcm, "8 channels"), "LRB-LRLR", "01234545"},
		"three pairs with no label":    {mix("a.mov", pcm, "FL+FR", "FL+FR", "FL+FR"), "LRB-LR", "012345"},
		"six channels with no label":   {mix("a.mkv", pcm, "6 channels"), "LRB-LR", "012345"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan := probe(t, e, s.source(t))
			stereo := hear(t, e, plan, 0)
			require.Equal(t, 2, len(stereo))
			for c, side := range s.stereo {
				for i, letters := range []string{"LB", "RB"} {
					if gain := strength(stereo[i], pitch(c)) / quiet; strings.ContainsRune(letters, side) {
						assert.InDelta(t, 0.8, gain, 0.3, "channel %d in side %d", c, i)
					} else if side != '-' {
						assert.Less(t, gain, 0.05, "channel %d in side %d", c, i)
					}
				}
			}
			tracks := 1
			if s.surround != "" {
				surround := hear(t, e, plan, tracks)
				require.Equal(t, 6, len(surround))
				for c, place := range s.surround {
					assert.InDelta(t, 1, strength(surround[place-'0'], pitch(c))/quiet, 0.15, "channel %d", c)
				}
				tracks++
			}
			assert.Nil(t, plan.Track(media.Audio.Track(tracks)), "a further track")
		})
	}
}

func TestLoudMixDoesNotClip(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for _, layout := range []string{"stereo", "5.1", "7.1"} {
		loud := fmt.Sprintf("aevalsrc=0.9*sin(2*PI*%g*t):c=%s:s=48000:d=8.5", videotest.Tone, layout)
		plan := probe(t, e, videotest.Make(t, "a.mkv", h264+"-c:a flac", picture("320:180", "25", 212), loud))
		for n := range labels(plan, media.Audio) {
			for c, channel := range hear(t, e, plan, n) {
				assert.Less(t, slices.Max(channel.Audio[videotest.Rate/5:8*videotest.Rate]), 1.0, "%s in channel %d of track %d", layout, c, n)
				if amplitude, worst := channel.Tone(0.2, 8.3); c != 3 { // the bass has no room for the tone
					assert.Greater(t, amplitude, 0.3)
					assert.Less(t, worst, amplitude/8, "%s is bent in channel %d of track %d", layout, c, n)
				}
			}
		}
	}
}

func TestNoiseKeepsToThePeakInASegmentOfAnyLength(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for _, frames := range []int{2, 55, 160} {
		bursts := fmt.Sprintf("aevalsrc='%s':c=5.1:s=48000:d=%g", strings.Repeat("|(random(0)-0.5)*lt(mod(t,0.1),0.06)", 6)[1:], float64(frames)/25)
		plan := probe(t, e, videotest.Make(t, "a.mkv", h264+"-c:a flac", picture("320:180", "25", frames), bursts))
		for n := range 2 {
			assert.Greater(t, slices.Max(hear(t, e, plan, n)[0].Audio), 0.1)
		}
	}
}

// renamed is a file with one name changed to another of the same length, where it first stands.
func renamed(original func(*testing.T) string, name, from, to string) func(*testing.T) string {
	return func(t *testing.T) string {
		data := contents(t, original(t))
		require.True(t, bytes.Contains(data, []byte(from)))
		return written(t, name, bytes.Replace(data, []byte(from), []byte(to), 1))
	}
}

func TestTheRightSoundPlaysUnasked(t *testing.T) {
	t.Parallel()
	const stereo, right = "FL+FR", 2 // the second stream is the right one
	twice := func(name, options string) func(*testing.T) string { return mix(name, h264+options, stereo, stereo) }
	programmes := func(programs string) func(*testing.T) string {
		return file("a.ts", h264+"-c:a mp2 -map 0 -map 1 -map 2 -map 3 "+programs,
			picture("160:90", "25", 112), chord(0, 2, stereo), picture("320:180", "25", 112), chord(right, 2, stereo))
	}
	for name, s := range map[string]struct {
		source func(*testing.T) string
		tracks int
		note   string
	}{
		"two programmes":            {programmes("-program st=0:st=1 -program st=2:st=3"), 1, ""},
		"two programmes, in turn":   {programmes("-program st=2:st=3 -program st=1:st=0"), 1, ""},
		"no decoder for the first":  {renamed(twice("a.mkv", "-c:a:0 ac3 -c:a:1 aac"), "b.mkv", "A_AC3", "A_AC4"), 1, "no decoder"},
		"the same in MP4":           {renamed(renamed(twice("a.mp4", "-c:a:0 ac3 -c:a:1 aac -movflags faststart"), "b.mp4", "ac-3", "ac-4"), "c.mp4", "dac3", "dac4"), 1, "left out"},
		"the first does not decode": {renamed(twice("a.mkv", "-c:a:0 ac3 -c:a:1 aac"), "b.mkv", "A_AC3", "A_DTS"), 1, "does not decode"},
		"the second is the default": {twice("a.mkv", aac+"-disposition:a:0 0 -disposition:a:1 default"), 2, ""},
		"the first is a commentary": {twice("a.mkv", aac+"-disposition:a:0 default+comment -disposition:a:1 0"), 2, ""},
		"the first is disabled":     {renamed(twice("a.mkv", aac+"-metadata:s:a:0 title=QQ -write_crc32 0"), "b.mkv", "\x53\x6e\x82QQ", "\xb9\x83\x00\x00\x00"), 2, ""},
		"the first is narrated":     {twice("a.ts", aac+"-metadata:s:a:0 language=nar -metadata:s:a:1 language=eng"), 2, ""},
		"the same in French":        {twice("a.mkv", aac+"-metadata:s:a:0 language=qad -metadata:s:a:1 language=fre"), 2, ""},
		"its frames say so":         {twice("a.mkv", "-c:a ac3 -audio_service_type:a:0 vi"), 2, ""},
		"the first has no speech":   {twice("a.ts", aac+"-metadata:s:a language=eng -disposition:a:0 clean_effects"), 2, ""},
		"its title says so":         {twice("a.mov", aac+"-metadata:s:a:0 title=M&E"), 2, ""},
		"the first is described":    {twice("a.ts", aac+"-metadata:s:a language=eng -disposition:a:0 visual_impaired"), 2, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan, notes, err := e.Probe(t.Context(), s.source(t))
			require.NoError(t, err)
			assert.Contains(t, strings.Join(notes, "\n"), s.note)
			assert.Len(t, plan.Tracks(), len(media.Ladder)+s.tracks)
			assert.True(t, plan.Track(media.Audio.Track(0)).Default)
			assert.InDelta(t, 1, strength(hear(t, e, &plan, 0)[0], pitch(right))/quiet, 0.1)
		})
	}
}

func TestImportWarnsOfPairsThatMayBeOneMix(t *testing.T) {
	t.Parallel()
	const pcm, stereo = mpeg2 + "-c:a pcm_s24le ", "FL+FR"
	for name, s := range map[string]struct {
		source func(*testing.T) string
		warns  bool
	}{
		"three with no label": {mix("a.mkv", h264+"-c:a flac -filter:a:1 pan=stereo|c0=c0|c1=c0", "2 channels", "2 channels", "2 channels"), true},
		"four called stereo":  {mix("a.mov", pcm+"-metadata:s:a:0 language=eng -filter:a:1 pan=stereo|c0=c0|c1=c0", stereo, stereo, stereo, stereo), true},
		"three languages":     {mix("a.mov", pcm+"-metadata:s:a:0 language=eng -metadata:s:a:1 language=fra -metadata:s:a:2 language=ita", stereo, stereo, stereo), false},
		"labelled pairs":      {mix("a.mov", pcm, stereo, "FC+LFE", "BL+BR"), false},
	} {
		_, notes, err := newEncoder(t).Probe(t.Context(), s.source(t))
		require.NoError(t, err)
		assert.Equal(t, s.warns, strings.Contains(strings.Join(notes, " "), "lacks its speech"), "%s: %s", name, notes)
	}
}

// labels gives what a viewer chooses the tracks of a kind by.
func labels(plan *media.Plan, kind media.Kind) (tracks []media.Track) {
	for _, t := range plan.Tracks() {
		if t.Rendition.Kind() == kind {
			t.Rendition, t.Price, t.Inputs = 0, 0, ""
			tracks = append(tracks, t)
		}
	}
	return tracks
}

func TestEachTrackOfSoundHasItsLanguageNameAndRole(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probe(t, e, mix("a.mkv", h264+`-c:a flac -default_mode passthrough -disposition:a:0 default
		-metadata:s:a:0 language=eng -metadata:s:a:1 language=ger -disposition:a:1 dub
		-metadata:s:a:2 language=eng -metadata:s:a:2 title="Ann's"<b>commentary -metadata:s:a:3 language=fre -disposition:a:3 visual_impaired
		-metadata:s:a:4 language=und`, "FL+FR+FC+LFE+SL+SR", "FC", "FC", "FL+FR", "FC")(t))
	assert.Equal(t, []media.Track{
		{Language: "en", Name: "English", Default: true},
		{Language: "en", Name: "English", Default: true}, // in 5.1
		{Language: "de", Name: "Deutsch", Role: media.Dub},
		{Language: "en", Name: `"Ann's"<b>commentary`, Role: media.Commentary},
		{Language: "fr", Name: "français (audio description)", Role: media.Description},
		{},
	}, labels(plan, media.Audio))
	for n, channel := range []int{0, 0, 6, 7, 8, 10} {
		assert.Greater(t, strength(hear(t, e, plan, n)[0], pitch(channel))/quiet, 0.5, "track %d", n)
	}
}
