//go:build libav

package audio

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/label"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

const copyPrice = 10 * time.Millisecond

// PassDolby adds a track after each 5.1 that was made of AC-3 or E-AC-3: that stream's own frames. It takes and
// gives the tracks of the recipe's sounds.
func PassDolby(scan *demux.Scan, r *recipe.Recipe, tracks []media.Track) (_ []media.Track, notes []string) {
	for n := len(tracks) - 1; n >= 0 && len(tracks) < media.MaxTracks; n-- {
		surround := r.AudioTracks[n]
		at := slices.IndexFunc(scan.Tracks, func(t *demux.Track) bool { return demux.Name(t.Stream) == surround.Feeds[0].Stream })
		if !surround.Surround || len(surround.Feeds) > 1 || at < 0 || !scan.Tracks[at].IsDolby() {
			continue
		}
		dolby, err := describeDolby(scan.Tracks[at].Dolby, r)
		if err != nil {
			notes = append(notes, fmt.Sprintf("Sound %s is offered only as AAC: %v.", label.Mention(&scan.Tracks[at].Stream), err))
			continue
		}
		copied := tracks[n]
		copied.Copied, copied.Price = true, copyPrice
		tracks = slices.Insert(tracks, n+1, copied)
		r.AudioTracks = slices.Insert(r.AudioTracks, n+1, recipe.Audio{Feeds: []recipe.Feed{{Stream: surround.Feeds[0].Stream}}, Surround: true, Dolby: dolby})
	}
	for n := range tracks {
		tracks[n].Rendition = media.Audio.Track(n)
	}
	return tracks, notes
}

func describeDolby(found demux.Dolby, r *recipe.Recipe) (*recipe.Dolby, error) {
	const cutEnds = 2 // a recording may begin and end within a frame
	switch {
	case r.Options.Preparation.Loudness != 0:
		return nil, errors.New("its loudness is to be changed")
	case r.Options.Layout != "":
		return nil, errors.New("the title has a layout of its own")
	case found.Bytes == 0:
		return nil, errors.New("wick passes through only 5.0 and 5.1 at 48 kHz, in frames of 32 ms")
	case found.Odd > cutEnds:
		return nil, errors.New("its channels, its bitrate or its timing change")
	}
	dolby := &recipe.Dolby{Enhanced: found.Enhanced, Config: []byte(found.Config), Channels: 5, Objects: found.Objects, Crowded: found.Crowded}
	layout := "5.0(side)"
	if found.HasLFE {
		dolby.Channels, layout = 6, "5.1(side)"
	}
	offset := ((found.First-r.Origin)%demux.DolbyFrameTime + demux.DolbyFrameTime) % demux.DolbyFrameTime
	dolby.Phase = int64(offset * recipe.AudioRate / time.Second)

	codec := "ac3"
	if found.Enhanced {
		codec = "eac3"
	}
	options := libav.Options{"b": strconv.Itoa(found.Bitrate()), "threads": "1"}
	frames, err := compressWith(codec, layout, recipe.DolbyFrame, options, silence(dolby.Channels, recipe.DolbyFrame))
	if err != nil || len(frames[0]) != found.Bytes {
		return nil, errors.New("FFmpeg can't make silence at its bitrate, to fill any gaps")
	}
	dolby.Silence = frames[0]
	return dolby, nil
}
