package pool_test

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"image"
	"image/jpeg"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/abema/go-mp4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/dash"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/serve/stills"
)

// withBreak imports 26 s with AC-3, an ad break at 13.013 s, and subtitles that end with some further text.
func withBreak(t *testing.T, e *pool.Encoder, further string) *media.Plan {
	source := videotest.Make(t, "a.mkv", h264+"-g 1 -c:a ac3", picture("160:90", "24000/1001", 625), audio(48000, 26)+",pan=5.1(side)|FL=c0")
	subtitles := "1\n00:00:01,000 --> 00:00:09,000\nLong\n\n2\n00:00:12,000 --> 00:00:15,000\nAcross\n\n" + further
	require.NoError(t, os.WriteFile(strings.TrimSuffix(source, "mkv")+"en.srt", []byte(subtitles), 0o600))
	plan, _ := probePrepared(t, e, source, recipe.Preparation{Cues: "13s"})
	return plan
}

func TestNoSubtitleShowsOverAnAdvertisement(t *testing.T) {
	t.Parallel()
	const header = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:90000,LOCAL:00:00:01.000\n\n"
	large := strings.Repeat("3\n00:00:24,000 --> 00:00:25,000\nThe end\n\n", 40_000) // so that the node keeps its cues, and writes the segments
	for _, further := range []string{"", large} {
		e := newEncoder(t)
		plan := withBreak(t, e, further)
		for index, want := range []string{
			"00:00:01.000 --> 00:00:09.000\nLong\n\n",
			"00:00:01.000 --> 00:00:09.000\nLong\n\n",
			"00:00:01.000 --> 00:00:09.000\nLong\n\n00:00:12.000 --> 00:00:13.013\nAcross\n\n",
			"00:00:13.013 --> 00:00:15.000\nAcross\n\n",
		} {
			assert.Equal(t, header+want, string(segment(t, e, plan, media.Key{Rendition: media.Subtitles.Track(0), Index: uint32(index)})))
		}
	}
}

// timesIn gives when a fragment starts, and how long it lasts.
func timesIn(t *testing.T, fragment []byte) (times [2]uint64) {
	box := func(name mp4.BoxType) mp4.IBox {
		found, err := mp4.ExtractBoxWithPayload(bytes.NewReader(fragment), nil, mp4.BoxPath{mp4.BoxTypeMoof(), mp4.BoxTypeTraf(), name})
		require.NoError(t, err)
		return found[0].Payload
	}
	times[0] = box(mp4.BoxTypeTfdt()).(*mp4.Tfdt).GetBaseMediaDecodeTime()
	for _, sample := range box(mp4.BoxTypeTrun()).(*mp4.Trun).Entries {
		times[1] += uint64(sample.SampleDuration)
	}
	return times
}

func TestAManifestsTimelinesAreThoseOfTheSegments(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := withBreak(t, e, "")
	tracks, err := offer.Of(&media.Title{Plan: *plan}, e, 0)
	require.NoError(t, err)
	var manifest struct {
		Tracks []struct {
			ID       string `xml:"id,attr"`
			Codecs   string `xml:"codecs,attr"`
			Channels struct {
				Scheme string `xml:"schemeIdUri,attr"`
				Value  string `xml:"value,attr"`
			} `xml:"AudioChannelConfiguration"`
			Template struct {
				Timescale uint32 `xml:"timescale,attr"`
				Runs      []struct {
					Start    uint64 `xml:"t,attr"`
					Duration uint64 `xml:"d,attr"`
					Repeats  int    `xml:"r,attr"`
				} `xml:"SegmentTimeline>S"`
			} `xml:"SegmentTemplate"`
		} `xml:"Period>AdaptationSet>Representation"`
	}
	require.NoError(t, xml.Unmarshal(dash.Manifest(tracks), &manifest))
	var described []string
	for _, track := range manifest.Tracks {
		rendition, err := media.ParseRendition(track.ID)
		require.NoError(t, err)
		var listed, made [][2]uint64
		at := track.Template.Runs[0].Start
		for _, run := range track.Template.Runs {
			for range run.Repeats + 1 {
				listed, at = append(listed, [2]uint64{at, run.Duration}), at+run.Duration
			}
		}
		for index := range plan.Segments() {
			fragment := segment(t, e, plan, media.Key{Rendition: rendition, Index: index})
			if rendition.Kind() == media.Subtitles {
				boxed, err := dash.BoxSubtitles(plan, index, fragment)
				require.NoError(t, err)
				fragment, _ = io.ReadAll(boxed)
			}
			made = append(made, timesIn(t, fragment))
		}
		assert.Equal(t, made, listed, track.ID)
		if rendition.Kind() != media.Video {
			described = append(described, fmt.Sprintln(track.Codecs, track.Template.Timescale, track.Channels))
		}
	}
	assert.Equal(t, `mp4a.40.2 48000 {urn:mpeg:dash:23003:3:audio_channel_configuration:2011 2}
mp4a.40.2 48000 {urn:mpeg:dash:23003:3:audio_channel_configuration:2011 6}
ac-3 48000 {urn:mpeg:mpegB:cicp:ChannelConfiguration 6}
wvtt 1000 { }
`, strings.Join(described, ""))
}

// stillsBy makes every still with one encoder.
type stillsBy struct{ *pool.Encoder }

func (s stillsBy) StillMakerOf(*media.Plan) (encode.StillMaker, error) { return s.Encoder, nil }

func lowestRungOf(t *testing.T, e *pool.Encoder, plan *media.Plan) (*stills.Maker, stills.Rung) {
	rung := stills.Rung{Track: &media.Title{ID: "film", Plan: *plan}, Rendition: plan.Ladder()[0].Rendition}
	var err error
	rung.Variant, err = e.Variant(plan, rung.Rendition)
	require.NoError(t, err)
	return stills.NewMaker(stillsBy{e}, 2), rung
}

func TestEachSheetOfThumbnailsShowsTheTimeOfItsEntry(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := withBreak(t, e, "")
	maker, rung := lowestRungOf(t, e, plan)
	tiles := rung.Tiles()
	var shown []int
	for _, entry := range tiles.Entries() {
		data, err := maker.Sheet(t.Context(), rung, entry.Sheet)
		require.NoError(t, err)
		sheet, err := jpeg.Decode(bytes.NewReader(data))
		require.NoError(t, err)
		shown = append(shown, videotest.ReadStill(sheet.(*image.YCbCr).SubImage(image.Rectangle{Max: tiles.Size})).Number)
	}
	const second, adBreak = 24, 312 // frames; a thumbnail shows the middle of its 2 s
	assert.InDeltaSlice(t, []int{second, 13 * second, adBreak + second, adBreak + 13*second - 1}, shown, 1)
}

func TestIFramesComeWithinATenthOfTheirDeclaredPeak(t *testing.T) {
	t.Parallel()
	const grainFrom20s = ",noise=alls=60:allf=t:enable='between(t,20,21)'" // where the import takes no sample
	for name, c := range map[string]struct {
		filter string
		cues   recipe.Times
	}{"even": {}, "with a hard scene": {filter: grainFrom20s}, "with a short entry": {cues: "7.1s"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, options := newEncoder(t), lowestRung
			options.Preparation.Cues = c.cues
			plan, _, err := e.ProbeWith(t.Context(), videotest.Make(t, "a.mp4", h264+"-g 10", "testsrc2=size=320x180:rate=10:duration=32.2"+c.filter), options)
			require.NoError(t, err)
			maker, rung := lowestRungOf(t, e, &plan)
			peak := stills.IFramePlan(&plan, rung.Variant).Peak(func(index uint32) int {
				fragment, err := maker.IFrame(t.Context(), rung, index)
				require.NoError(t, err)
				return len(fragment)
			})
			declared := stills.IFrameBandwidth(rung.Variant)
			t.Log(peak, "of", declared, "bit/s; the bound is", recipe.MostIFramePeak(rung.Variant.Bandwidth))
			assert.LessOrEqual(t, peak, declared)
			assert.Greater(t, peak, declared*9/10)
		})
	}
}
