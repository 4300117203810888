package offer_test

import (
	"fmt"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/dash"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/serve/offer/offertest"
)

func wholeOffer(t *testing.T) offer.Offer {
	o, err := offer.Of(&media.Title{Plan: *offertest.Whole()}, offertest.Encoder{Edition: media.ByChannels}, 0)
	require.NoError(t, err)
	av1 := o.Video[0]
	av1.Rendition = av1.Rendition.In(media.AV1)
	o.Video = append(o.Video, av1)
	return o
}

func filtered(t *testing.T, query string) (offer.Offer, error) {
	values, _ := url.ParseQuery(query) // a request's bad pairs are dropped too
	filter, err := offer.ParseFilter(values)
	if err != nil {
		return offer.Offer{}, err
	}
	o := wholeOffer(t)
	return o, filter.Apply(&o)
}

// names lists tracks, with a star after the default.
func names(tracks []offer.Track) string {
	var listed []string
	for _, t := range tracks {
		listed = append(listed, t.Rendition.String()+map[bool]string{true: "*"}[t.Default])
	}
	return fmt.Sprint(listed)
}

// The film's 1080p has 59.94 frames a second. Its audio is English, the same in 5.1, a French dub, and an English commentary.
func TestAFilterRemovesAndReorders(t *testing.T) {
	const video, sound, subtitles = "[360p 480p 720p 1080p 360p-av1]", "[audio1* audio2 audio3 audio4]", "[subtitles1 subtitles2 subtitles3*]"
	for query, want := range map[string][3]string{
		"max_fps=60&audio=surround&codec=h264,av1&lang=ja&t=5": {video, sound, subtitles},

		"max_fps=29.97":         {"[360p 480p 720p 360p-av1]", sound, subtitles},
		"audio=stereo":          {video, "[audio1* audio3 audio4]", subtitles},
		"lang=fr-CA":            {video, "[audio3* audio1 audio2 audio4]", subtitles},
		"lang=fra&audio=stereo": {video, "[audio3* audio1 audio4]", subtitles},
		"lang=pt,en":            {video, "[audio1* audio2 audio4 audio3]", "[subtitles3* subtitles1 subtitles2]"},
	} {
		o, err := filtered(t, query)
		require.NoError(t, err, query)
		require.Equal(t, want, [3]string{names(o.Video), names(o.Sound), names(o.Subtitles)}, query)
	}
}

func TestAFilterThatIsWrongOrLeavesNothingIsRefused(t *testing.T) {
	for _, query := range []string{"max_fps=fast", "max_fps=NaN", "max_fps=0", "audio=mono", "images=", "codec=av1", "lang=", "lang=de&lang=fr", "lang=<b>"} {
		_, err := filtered(t, query)
		require.ErrorContains(t, err, " once, with ", query)
	}
	_, err := filtered(t, "max_fps=25")
	require.ErrorIs(t, err, offer.ErrTooFast)
	require.ErrorContains(t, err, "the slowest has 29.97,")
	require.ErrorContains(t, err, "Ask for max_fps=30,")
}

func FuzzAFilterAddsNothing(f *testing.F) {
	f.Add("max_fps=30&audio=stereo&lang=de&images=no")
	f.Add("lang=und,fr,x-own&codec=h264")
	f.Fuzz(func(t *testing.T, query string) {
		o, err := filtered(t, query)
		if err != nil {
			return
		}
		whole, defaults := wholeOffer(t), 0
		all := slices.Concat(whole.Video, whole.Sound, whole.Subtitles)
		for _, track := range slices.Concat(o.Video, o.Sound, o.Subtitles) {
			require.True(t, slices.ContainsFunc(all, func(other offer.Track) bool { return other.Rendition == track.Rendition }))
			if track.Default && track.Rendition.Kind() == media.Audio {
				defaults++
			}
		}
		require.Equal(t, 1, defaults)
		require.NotEmpty(t, hls.Master(o))
		require.NotEmpty(t, dash.Manifest(o))
	})
}
