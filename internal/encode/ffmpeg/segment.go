package ffmpeg

import (
	"fmt"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/picture"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/recipe"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/sound"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/tool"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/media"
)

// output is the result of a part, on its way to Join.
type output struct {
	Version        int
	First          uint32 // the part's first frame
	Picture, Sound []fmp4.Sample
}

func (e *Encoder) encodePart(group *child.Group, p encode.Part, s *source.Source) ([]byte, error) {
	r, err := recipe.Of(p.Plan)
	if err != nil {
		return nil, err
	}
	url, stop, err := s.Lend()
	if err != nil {
		return nil, err
	}
	defer stop()
	span := p.Plan.Part(p.Key, p.Number)
	out := output{Version: recipe.Version, First: span.First}
	err = e.with(group, p.Plan.Build, func(t tool.Tool) error {
		t.URL = url
		var soundErr, pictureErr error
		var sounding sync.WaitGroup
		// The first part takes the sound, since the second often has further to decode from a keyframe.
		if r.Sound != nil && p.Number == 0 {
			first, count := sound.Frames(p.Plan, p.Key.Index)
			sounding.Go(func() { out.Sound, soundErr = sound.Encode(t, r, first, count) })
		}
		out.Picture, pictureErr = picture.Encode(t, picture.Job{Plan: p.Plan, Recipe: r, Rendition: p.Key.Rendition, Span: span})
		sounding.Wait()
		if pictureErr != nil {
			return pictureErr
		}
		return soundErr
	})
	if err != nil {
		return nil, err
	}
	return cbor.Marshal(out)
}

// Join implements encode.Encoder. A segment is one fragment that holds picture and sound.
func (e *Encoder) Join(plan *media.Plan, key media.Key, parts [][]byte) ([]byte, error) {
	r, err := recipe.Of(plan)
	if err != nil {
		return nil, err
	}
	if len(parts) != plan.Parts(key) {
		return nil, fmt.Errorf("%s has %d parts, not %d", key, plan.Parts(key), len(parts))
	}
	video := fmp4.Run{Track: fmp4.VideoTrack, Start: uint64(plan.Segment(key.Index).First) * uint64(plan.FrameTicks)}
	audio := fmp4.Run{Track: fmp4.AudioTrack, Start: sound.Start(plan, key.Index)}
	for i, part := range parts {
		var out output
		if err := codec.Unmarshal(part, &out); err != nil {
			return nil, fmt.Errorf("read part %d of %s: %w", i, key, err)
		}
		if out.Version != recipe.Version || plan.Part(key, i) != (media.Span{First: out.First, Count: uint32(len(out.Picture))}) {
			return nil, fmt.Errorf("part %d of %s holds other frames", i, key)
		}
		video.Samples, audio.Samples = append(video.Samples, out.Picture...), append(audio.Samples, out.Sound...)
	}
	if r.Sound == nil {
		return fmp4.Fragment(key.Index+1, video), nil
	}
	if _, count := sound.Frames(plan, key.Index); int64(len(audio.Samples)) != count {
		return nil, fmt.Errorf("%s lacks some of its sound", key)
	}
	return fmp4.Fragment(key.Index+1, video, audio), nil
}

// Init implements encode.Encoder.
func (e *Encoder) Init(plan *media.Plan, r media.Rendition) ([]byte, error) {
	video, audio, err := tracks(plan, r)
	if err != nil {
		return nil, err
	}
	return fmp4.Init(video, audio), nil
}

// Variant implements encode.Encoder.
func (e *Encoder) Variant(plan *media.Plan, r media.Rendition) (media.Variant, error) {
	const boxBitrate = 16_000 // the sample tables, at 60 frames a second with sound
	video, audio, err := tracks(plan, r)
	if err != nil {
		return media.Variant{}, err
	}
	v := media.Variant{
		Width: video.Width, Height: video.Height, Codecs: video.Codec(), Timescale: plan.Timescale, FrameRate: plan.FrameRate(),
		Bandwidth: picture.PeakBitrate(plan, r) + boxBitrate, AverageBandwidth: picture.Bitrate(plan, r),
	}
	if audio != nil {
		v.Codecs += "," + audio.Codec()
		v.Bandwidth += sound.Bitrate * 5 / 4
		v.AverageBandwidth += sound.Bitrate
	}
	return v, nil
}

func tracks(plan *media.Plan, rendition media.Rendition) (video fmp4.Video, audio *fmp4.Audio, _ error) {
	r, err := recipe.Of(plan)
	if err != nil {
		return video, nil, err
	}
	if r.Sound != nil {
		audio = &sound.Track
	}
	rung := r.Rungs[rendition]
	return fmp4.Video{
		Width: rung.Width, Height: rung.Height, SPS: rung.SPS, PPS: rung.PPS,
		Timescale: plan.Timescale,
	}, audio, nil
}
