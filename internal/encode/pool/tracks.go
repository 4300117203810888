package pool

import (
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// processMemory is what a process holds before it has any pictures.
const processMemory = 32 << 20

// track is how one of a title's tracks is declared and packed.
type track interface {
	variant() media.Variant
	init() []byte
	// cost is that of a part, but for its price.
	cost(media.Span) encode.Cost
	// join checks that the parts are whole, and packs them.
	join(key media.Key, parts []wire.Output) ([]byte, error)
}

func trackOf(plan *media.Plan, rendition media.Rendition) (track, error) {
	r, err := recipe.Of(plan)
	if err != nil {
		return nil, err
	}
	return trackIn(plan, r, rendition)
}

func trackIn(plan *media.Plan, r *recipe.Recipe, rendition media.Rendition) (track, error) {
	listed := plan.Track(rendition)
	if listed == nil || listed.File != 0 {
		return nil, fmt.Errorf("the title has no track %s", rendition)
	}
	switch n := listed.InRecipe().Number(); rendition.Kind() {
	case media.Video:
		return video{plan, &r.Picture, &r.Rungs[n]}, nil
	case media.Sound:
		return sound{plan, &r.Sounds[n], r.Rules().Ending}, nil
	default:
		return subtitles{&r.Subtitles[n]}, nil
	}
}

// Variant implements encode.Encoder.
func (e *Encoder) Variant(plan *media.Plan, rendition media.Rendition) (media.Variant, error) {
	r, err := recipe.Of(plan)
	if err != nil {
		return media.Variant{}, err
	}
	t, err := trackIn(plan, r, rendition)
	if err != nil {
		return media.Variant{}, err
	}
	v := t.variant()
	v.Edition = r.Edition
	return v, nil
}

// Init implements encode.Encoder.
func (e *Encoder) Init(plan *media.Plan, r media.Rendition) ([]byte, error) {
	t, err := trackOf(plan, r)
	if err != nil {
		return nil, err
	}
	return t.init(), nil
}

// Cost implements encode.Encoder. The price is that of a part whose decoder is at hand.
func (e *Encoder) Cost(p encode.Part) (c encode.Cost) {
	span := p.Plan.Part(p.Key, p.Number)
	if t, err := trackOf(p.Plan, p.Key.Rendition); err == nil { // or else the part fails at once
		c = t.cost(span)
	}
	c.Price = p.Plan.Price(p.Key.Rendition, span)
	return c
}

// Join implements encode.Encoder.
func (e *Encoder) Join(plan *media.Plan, key media.Key, parts [][]byte) ([]byte, error) {
	t, err := trackOf(plan, key.Rendition)
	if err != nil {
		return nil, err
	}
	if len(parts) != plan.Parts(key) {
		return nil, fmt.Errorf("%s has %d parts, not %d", key, plan.Parts(key), len(parts))
	}
	outputs := make([]wire.Output, len(parts))
	for i, part := range parts {
		if err := codec.Unmarshal(part, &outputs[i]); err != nil {
			return nil, fmt.Errorf("read part %d of %s: %w", i, key, err)
		}
		if outputs[i].Rendition != plan.Track(key.Rendition).InRecipe() || outputs[i].First != plan.Part(key, i).First {
			return nil, fmt.Errorf("part %d of %s holds other frames", i, key)
		}
	}
	return t.join(key, outputs)
}

// video is a rung of the ladder.
type video struct {
	plan    *media.Plan
	picture *recipe.Picture
	rung    *recipe.Rung
}

func (v video) header() fmp4.Video {
	return fmp4.Video{Width: v.rung.Width, Height: v.rung.Height, SPS: v.rung.SPS, PPS: v.rung.PPS, Timescale: v.plan.Timescale}
}

func (v video) init() []byte { return v.header().CMAF() }

func (v video) variant() media.Variant {
	return media.Variant{
		Codecs: v.header().Codec(), Bandwidth: v.rung.Peak, AverageBandwidth: v.rung.Average, Timescale: v.plan.Timescale,
		Width: v.rung.Width, Height: v.rung.Height, FrameRate: v.plan.FrameRate(),
	}
}

func (v video) cost(s media.Span) encode.Cost {
	// A decoder holds about so many pictures, and x264 so many bytes for each pixel, with the threads of one slot.
	const pictures, x264 = 20, 40
	// The keyframe may be a whole GOP away, but about half of the pictures on the way are passed over.
	leadIn := time.Duration(min(v.plan.Time(s.First), v.picture.GOP).Seconds() / 2 * float64(v.picture.Decode))
	return encode.Cost{LeadIn: leadIn, Serial: 0.1, Memory: int64(processMemory + pictures*v.picture.Bytes + x264*v.rung.Width*v.rung.Height)}
}

func (v video) join(key media.Key, parts []wire.Output) ([]byte, error) {
	run := fmp4.Run{Track: fmp4.SoleTrack, Start: uint64(v.plan.Segment(key.Index).First) * uint64(v.plan.FrameTicks)}
	for i, part := range parts {
		if len(part.Samples) != int(v.plan.Part(key, i).Count) {
			return nil, fmt.Errorf("part %d of %s lacks frames", i, key)
		}
		run.Samples = append(run.Samples, part.Samples...)
	}
	return fmp4.Fragment(key.Index+1, run), nil
}
