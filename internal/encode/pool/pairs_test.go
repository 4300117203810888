package pool_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

// Most faults of media lie where two features meet. So titles are drawn until any two values of these have met in one.
var features = [][]string{
	{"mp4", "mkv", "ts"},
	{"no-b-frames", "b-frames", "open-gops", "interlaced"},
	{"level", "leading-audio"},
	{"whole", "cut-at-gop", "cut-in-gop"},
	{"no-cue", "cue"},
	{"standard", "capped", "source", "lite"},
	{"no-dub", "dub", "dub-of-its-audio"},
	{"as-loud", "loudness"},
	{"clear", string(cenc.CBCS), string(cenc.CENC)},
}

// drawn has one value of each feature.
type drawn []string

func (d drawn) has(value string) bool { return slices.Contains(d, value) }

func (d drawn) newPairs(met map[[2]string]bool) (pairs [][2]string) {
	for i, first := range d {
		for _, second := range d[i+1:] {
			if pair := [2]string{first, second}; !met[pair] {
				pairs = append(pairs, pair)
			}
		}
	}
	return pairs
}

func drawPairs(seed uint64) (titles []drawn) {
	random, met := rand.New(rand.NewPCG(seed, 0)), map[[2]string]bool{}
	for {
		candidates := make([]drawn, 1000)
		for i := range candidates {
			for _, values := range features {
				candidates[i] = append(candidates[i], values[random.IntN(len(values))])
			}
		}
		best := slices.MaxFunc(candidates, func(a, b drawn) int { return len(a.newPairs(met)) - len(b.newPairs(met)) })
		if len(best.newPairs(met)) == 0 {
			return titles
		}
		for _, pair := range best.newPairs(met) {
			met[pair] = true
		}
		titles = append(titles, best)
	}
}

const drawnRate = 24

// seconds leaves the ten that a cue needs after it.
func (d drawn) seconds() int { return map[bool]int{false: 7, true: 15}[d.has("cue")] }

// lead and start are in frames.
func (d drawn) lead() int { return map[bool]int{true: 12}[d.has("leading-audio")] }

func (d drawn) start() int {
	switch {
	case d.has("cut-at-gop"):
		return d.lead() + 48
	case d.has("cut-in-gop"):
		return d.lead() + 31
	}
	return 0
}

// deliver writes the master, with any dub beside it.
func (d drawn) deliver(t *testing.T) string {
	size := map[bool]string{false: "192:144", true: "1920:1080"}[d.has("lite")] // only a large title gets that rung
	graph, options := picture(size, "24", drawnRate*d.seconds()), fixedGOPs+"-preset superfast "
	switch {
	case d.has("no-b-frames"):
		options += "-bf 0"
	case d.has("open-gops"):
		options += "-x264-params open-gop=1"
	case d.has("interlaced"):
		graph, options = graph+",setfield=tff", options+fields
	}
	lead := float64(d.lead()) / drawnRate
	sound := videotest.Make(t, "own.wav", "", fmt.Sprintf("%s,adelay=%g", audio(48_000, float64(d.seconds())), 1000*lead))
	master := filepath.Join(t.TempDir(), "Film."+d[0])
	videotest.FFmpeg(t, "-itsoffset", fmt.Sprint(lead), "-i", videotest.Make(t, "v.mp4", options, graph), "-i", sound,
		"-c:v", "copy", "-c:a", "aac", "-ac", "2", "-metadata:s:a", "language=eng", master)
	if d.has("dub") {
		sound = videotest.Make(t, "dub.wav", "", audio(48_000, float64(d.seconds())))
	}
	if !d.has("no-dub") {
		dub := filepath.Join(filepath.Dir(master), "Film.de.wav")
		if d.has("dub") || d.lead() == 0 {
			require.NoError(t, os.Rename(sound, dub))
		} else {
			videotest.FFmpeg(t, "-i", master, "-vn", dub)
		}
	}
	return master
}

func (d drawn) options() (options recipe.Options) {
	options.Preparation.Start = time.Duration(d.start()) * time.Second / drawnRate
	if d.has("cue") {
		options.Preparation.Cues = "4.75s"
	}
	if d.has("loudness") {
		options.Preparation.Loudness = -23
	}
	switch {
	case d.has("capped"):
		options.Profile = profile.Profile{Rungs: "144p:100k,360p:300k", StereoBitrate: 64_000}
	case d.has("source"):
		options.Profile.Rungs = "144p,source"
	case d.has("lite"):
		options.Profile.Rungs = "144p,1080p"
	}
	return options
}

func TestAnyTwoFeaturesOfAMasterAndItsOptionsWorkTogether(t *testing.T) {
	t.Parallel()
	seed, err := strconv.ParseUint(cmp.Or(os.Getenv("PAIRS_SEED"), "1"), 10, 64)
	require.NoError(t, err)
	// To be copied, a master needs more than two things at once.
	copied := []drawn{
		strings.Fields("mp4 b-frames leading-audio cut-at-gop no-cue source dub as-loud cenc"),
		strings.Fields("ts no-b-frames level whole no-cue source no-dub loudness cbcs"),
	}
	for _, d := range append(copied, drawPairs(seed)...) {
		t.Run(strings.Join(d, " "), func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan, notes, err := e.ProbeWith(t.Context(), d.deliver(t), d.options())
			require.NoError(t, err)
			require.NoError(t, plan.CheckTracks())
			t.Log(notes)
			firstPicture := d.checkRungs(t, e, &plan)
			var languages []string
			for _, listed := range plan.Tracks()[len(plan.Rungs()):] {
				d.checkAudio(t, d.served(t, e, plan.OfFile(listed.File), listed.Rendition), firstPicture)
				assert.Equal(t, listed.Language == "en", listed.Default)
				languages = append(languages, listed.Language)
			}
			assert.Equal(t, map[bool]string{true: "en", false: "en de"}[d.has("no-dub")], strings.Join(languages, " "))
		})
	}
}

// served saves a track, which keeps to its declared peak. If it is protected, another program must get the same back.
func (d drawn) served(t *testing.T, e *pool.Encoder, plan *media.Plan, r media.Rendition) string {
	path, _ := track(t, e, plan, r, 0)
	if d.has("clear") {
		return path
	}
	head, err := e.Init(plan, r)
	require.NoError(t, err)
	key, index := cenc.Key{ID: cenc.KeyID{1}, Secret: cenc.Secret{2}}, plan.Segments()-1
	encrypter, err := cenc.New(cenc.Scheme(d[len(d)-1]), key, r.String(), head, nil)
	require.NoError(t, err)
	body := segment(t, e, plan, media.Key{Rendition: r, Index: index})
	prepared, err := encrypter.Read(body, index)
	require.NoError(t, err)
	encrypted := make([]byte, prepared.Size())
	prepared.Encrypt(encrypted)
	stream := map[media.Kind]string{media.Video: "video", media.Audio: "audio"}[r.Kind()]
	decrypted := videotest.Decrypt(t, slices.Concat(encrypter.Init(), encrypted), stream, fmt.Sprintf("%x:%x", key.ID[:], key.Secret[:]))
	samples := func(file []byte) string {
		return string(videotest.FFmpeg(t, "-i", written(t, "a.mp4", file), "-c", "copy", "-f", "md5", "-"))
	}
	assert.Equal(t, samples(slices.Concat(head, body)), samples(decrypted), r)
	return path
}

// checkRungs looks at every frame of the lower rungs, the lite one and a copied one.
// It says when in the title the master's first picture is due.
func (d drawn) checkRungs(t *testing.T, e *pool.Encoder, plan *media.Plan) (seconds float64) {
	last := drawnRate*d.seconds() - 1
	var skipped int
	require.Equal(t, d.has("lite"), plan.Track(media.RLite) != nil)
	for n, rung := range plan.Rungs() {
		if slices.Contains([]media.Rendition{media.R720, media.R1080}, rung.Rendition) { // they would take most of the test's time
			continue
		}
		frames := inShownOrder(videotest.Watch(t, d.served(t, e, plan, rung.Rendition)).Frames)
		if n == 0 { // in some containers, leading audio begins a frame earlier, with its encoder's delay
			skipped = frames[drawnRate].Number - drawnRate
			require.InDelta(t, d.start()-d.lead(), skipped, float64(min(1, d.lead())))
		}
		isLite := rung.Rendition == media.RLite
		for i, frame := range frames {
			place := int(math.Round(frame.At * drawnRate))
			require.True(t, isLite || place == i, "%s lacks frame %d", rung.Rendition, i)
			judder := map[bool]float64{true: 3}[isLite]
			require.InDelta(t, min(max(0, place+skipped), last), frame.Number, judder, "%s at %g s", rung.Rendition, frame.At)
			require.GreaterOrEqual(t, frame.Number, skipped, "%s shows what was trimmed off", rung.Rendition)
			require.InDeltaSlice(t, videotest.Colour[:], frame.Colour[:], 8, "%s at %g s", rung.Rendition, frame.At)
		}
		if !isLite {
			require.Equal(t, last, frames[len(frames)-1].Number, rung.Rendition)
		}
	}
	return -float64(skipped) / drawnRate
}

// inShownOrder sorts the times of frames, which are those of the packets in their order of decoding.
func inShownOrder(frames []videotest.Frame) []videotest.Frame {
	byTime := slices.SortedFunc(slices.Values(frames), func(a, b videotest.Frame) int { return cmp.Compare(a.At, b.At) })
	for i := range frames {
		frames[i].At = byTime[i].At
	}
	return frames
}

func (d drawn) checkAudio(t *testing.T, path string, firstPicture float64) {
	heard := listenTo(t, path)
	for second := 2; second < d.seconds(); second++ {
		due := firstPicture + float64(second) + 0.5
		assert.InDelta(t, due, heard.Beep(due-0.3, due+0.3), 0.005)
	}
	if !d.has("loudness") {
		return
	}
	report, err := exec.CommandContext(t.Context(), "ffmpeg", "-i", path, "-af", "ebur128=peak=sample", "-f", "null", "-").CombinedOutput()
	require.NoError(t, err)
	lufs, err := strconv.ParseFloat(loudnessSummary.FindStringSubmatch(string(report))[1], 64)
	require.NoError(t, err)
	assert.InDelta(t, -23, lufs, 0.5)
}
