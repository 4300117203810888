package ffmpeg

import (
	"fmt"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/audio"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/recipe"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/tool"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/video"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// output is the result of a part, on its way to Join.
type output struct {
	Version        int
	First          uint32 // the part's first frame
	Picture, Audio []fmp4.Sample
}

func (e *Encoder) encodePart(group *child.Group, p encode.Part, s *source.Source) ([]byte, error) {
	r, err := recipe.Of(p.Plan)
	if err != nil {
		return nil, err
	}
	s.Remake(p.Key)
	url, stop, err := s.Lend()
	if err != nil {
		return nil, err
	}
	defer stop()
	span := p.Plan.Part(p.Key, p.Number)
	out := output{Version: recipe.Version, First: span.First}
	err = e.with(group, p.Plan.Build, func(t tool.Tool) error {
		t.URL = url
		var audioErr, videoErr error
		var encodingAudio sync.WaitGroup
		// The first part takes the audio, since the second often has further to decode from a keyframe.
		if r.Audio != nil && p.Number == 0 {
			first, count := audio.Frames(p.Plan, p.Key.Index)
			encodingAudio.Go(func() { out.Audio, audioErr = audio.Encode(t, r, first, count) })
		}
		out.Picture, videoErr = video.Encode(t, video.Job{Plan: p.Plan, Recipe: r, Rendition: p.Key.Rendition, Span: span})
		encodingAudio.Wait()
		if videoErr != nil {
			return videoErr
		}
		return audioErr
	})
	if err != nil {
		return nil, err
	}
	return cbor.Marshal(out)
}

// Join implements encode.Encoder. A segment is one fragment that holds video and audio.
func (e *Encoder) Join(plan *media.Plan, key media.Key, parts [][]byte) ([]byte, error) {
	r, err := recipe.Of(plan)
	if err != nil {
		return nil, err
	}
	if len(parts) != plan.Parts(key) {
		return nil, fmt.Errorf("%s has %d parts, not %d", key, plan.Parts(key), len(parts))
	}
	videoData := fmp4.Run{Track: fmp4.VideoTrack, Start: uint64(plan.Segment(key.Index).First) * uint64(plan.FrameTicks)}
	audioData := fmp4.Run{Track: fmp4.AudioTrack, Start: audio.Start(plan, key.Index)}
	for i, part := range parts {
		var out output
		if err := codec.Unmarshal(part, &out); err != nil {
			return nil, fmt.Errorf("read part %d of %s: %w", i, key, err)
		}
		if out.Version != recipe.Version || plan.Part(key, i) != (media.Span{First: out.First, Count: uint32(len(out.Picture))}) {
			return nil, fmt.Errorf("part %d of %s holds other frames", i, key)
		}
		videoData.Samples, audioData.Samples = append(videoData.Samples, out.Picture...), append(audioData.Samples, out.Audio...)
	}
	if r.Audio == nil {
		return fmp4.Fragment(key.Index+1, videoData), nil
	}
	if _, count := audio.Frames(plan, key.Index); int64(len(audioData.Samples)) != count {
		return nil, fmt.Errorf("%s lacks some of its sound", key)
	}
	return fmp4.Fragment(key.Index+1, videoData, audioData), nil
}

// Init implements encode.Encoder.
func (e *Encoder) Init(plan *media.Plan, r media.Rendition) ([]byte, error) {
	videoData, audioData, err := tracks(plan, r)
	if err != nil {
		return nil, err
	}
	return fmp4.Init(videoData, audioData), nil
}

// Variant implements encode.Encoder.
func (e *Encoder) Variant(plan *media.Plan, r media.Rendition) (media.Variant, error) {
	const boxBitrate = 16_000 // the sample tables, at 60 frames a second with audio
	videoData, audioData, err := tracks(plan, r)
	if err != nil {
		return media.Variant{}, err
	}
	v := media.Variant{
		Width: videoData.Width, Height: videoData.Height, Codecs: videoData.Codec(), Timescale: plan.Timescale, FrameRate: plan.FrameRate(),
		Bandwidth: video.PeakBitrate(plan, r) + boxBitrate, AverageBandwidth: video.Bitrate(plan, r),
	}
	if audioData != nil {
		v.Codecs += "," + audioData.Codec()
		v.Bandwidth += audio.Bitrate * 5 / 4
		v.AverageBandwidth += audio.Bitrate
	}
	return v, nil
}

func tracks(plan *media.Plan, rendition media.Rendition) (videoData fmp4.Video, audioData *fmp4.Audio, _ error) {
	r, err := recipe.Of(plan)
	if err != nil {
		return videoData, nil, err
	}
	if r.Audio != nil {
		audioData = &audio.Track
	}
	rung := r.Rungs[rendition]
	return fmp4.Video{
		Width: rung.Width, Height: rung.Height, SPS: rung.SPS, PPS: rung.PPS,
		Timescale: plan.Timescale,
	}, audioData, nil
}
