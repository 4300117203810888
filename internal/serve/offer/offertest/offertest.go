// Package offertest has a title with every kind of track, for the tests of playlists.
package offertest

import (
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Encoder describes tracks with figures that tell them apart. The second track of sound is 5.1.
type Encoder struct{ Edition media.Edition }

// Variant implements offer.Encoder.
func (e Encoder) Variant(plan *media.Plan, r media.Rendition) (media.Variant, error) {
	switch {
	case r == media.Audio.Track(1):
		return media.Variant{Codecs: "mp4a.40.2", Bandwidth: 400, AverageBandwidth: 300, Timescale: 48000, Channels: 6}, nil
	case r.Kind() == media.Audio:
		return media.Variant{Codecs: "mp4a.40.2", Bandwidth: 200, AverageBandwidth: 100, Timescale: 48000, Channels: 2}, nil
	}
	v := media.Variant{Codecs: "avc1.640028", Width: 2 * r.Height(), Height: r.Height(), Bandwidth: 2000 * r.Height(), AverageBandwidth: 1000 * r.Height(), Edition: e.Edition}
	if r == media.R1080 {
		v.FrameRate, v.Timescale = 2*plan.FrameRate(), 2*plan.Timescale
	}
	return v, nil
}

// Film is a plan of 10.01 s with the given tracks, which are numbered in order, beside the ladder.
func Film(sound, subtitles []media.Track) *media.Plan {
	plan := &media.Plan{Timescale: 30000, FrameTicks: 1001, Frames: 300, SegmentFrames: 120}
	listed := append([]media.Track(nil), plan.Tracks()...)
	for i, tracks := range [][]media.Track{sound, subtitles} {
		for n, t := range tracks {
			t.Rendition, t.Price = (media.Audio + media.Kind(i)).Track(n), time.Millisecond
			listed = append(listed, t)
		}
	}
	plan.Listed = listed
	return plan
}

// Whole is a Film in two languages, with 5.1, a commentary, forced subtitles and captions.
func Whole() *media.Plan {
	return Film([]media.Track{
		{Language: "en", Name: "English", Default: true}, {Language: "en", Name: "English", Default: true},
		{Language: "fr", Name: "Français", Role: media.Dub}, {Language: "en", Name: "English", Role: media.Commentary},
	}, []media.Track{
		{Language: "en", Name: "English", Forced: true}, {Language: "en", Name: "English", Role: media.Captions},
		{Language: "pt-BR", Default: true},
	})
}
