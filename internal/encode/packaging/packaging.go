// Package packaging turns what an encoder has made of a track into what players fetch. It writes the init segment,
// joins a segment's parts, and says what a playlist declares. All of that is a pure function of the plan and the
// parts, so it needs no encoder process and no libav, and any node can do it.
package packaging

import (
	"fmt"

	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// CMAF packages the tracks of a plan whose source has a recipe of package recipe. It implements encode.Packager.
type CMAF struct{}

// track is how one kind of track is declared and packed.
type track interface {
	variant() media.Variant
	init() []byte
	// join checks that the parts are whole, and packs them.
	join(key media.Key, parts []wire.Output) ([]byte, error)
}

func trackOf(plan *media.Plan, rendition media.Rendition) (track, error) {
	r, n, err := recipe.OfTrack(plan, rendition)
	if err != nil {
		return nil, err
	}
	switch rendition.Kind() {
	case media.Video:
		quick := video{plan, &r.Rungs[n], r.Edition, r.Rules()}
		if rendition.IsPrepared() {
			return preparedOf(quick, r, rendition.Form()), nil
		}
		return quick, nil
	case media.Audio:
		if passed := r.AudioTracks[n].Dolby; passed != nil {
			return dolby{plan, passed}, nil
		}
		return audio{plan, &r.AudioTracks[n], r.Rules().Ending}, nil
	default:
		return subtitles{}, nil
	}
}

// Variant implements encode.Packager.
func (CMAF) Variant(plan *media.Plan, r media.Rendition) (media.Variant, error) {
	t, err := trackOf(plan, r)
	if err != nil {
		return media.Variant{}, err
	}
	return t.variant(), nil
}

// Init implements encode.Packager.
func (CMAF) Init(plan *media.Plan, r media.Rendition) ([]byte, error) {
	t, err := trackOf(plan, r)
	if err != nil {
		return nil, err
	}
	return t.init(), nil
}

// Join implements encode.Packager.
func (CMAF) Join(plan *media.Plan, key media.Key, parts [][]byte) ([]byte, error) {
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
		if outputs[i].Rendition != plan.Track(key.Rendition).InRecipe().In(key.Rendition.Form()) || outputs[i].First != plan.Part(key, i).First {
			return nil, fmt.Errorf("part %d of %s holds other frames", i, key)
		}
	}
	return t.join(key, outputs)
}

// subtitles is a track of WebVTT, whose segments are plain text.
type subtitles struct{}

func (subtitles) init() []byte           { return nil }
func (subtitles) variant() media.Variant { return media.Variant{} }

func (subtitles) join(key media.Key, parts []wire.Output) ([]byte, error) {
	if len(parts[0].Text) == 0 {
		return nil, fmt.Errorf("%s lacks its text", key)
	}
	return parts[0].Text, nil
}
