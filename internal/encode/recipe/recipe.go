// Package recipe holds what an import learns about a source, so that any node can make any part
// of the title alone. All its times are on the source's own clock.
//
// Every node stores every recipe, and each lease carries one, so nothing here may grow with a
// title's length without a bound.
package recipe

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

// Version numbers this format, and every choice in the engine that affects a title's bytes. It is
// part of a build's name. Version 1 is that of package ffmpeg.
//
// An import writes the newest version, but the engine follows every version from Oldest on, and a
// title's segments, init segments and variants never change. So new behaviour is a new field, whose
// zero value asks for the old, or else a new row of Rules.
const Version = 10

// Oldest is the lowest version that Of reads.
const Oldest = 2

// Recipe is the content of media.Source.Recipe.
type Recipe struct {
	Version   int           `cbor:"1,keyasint"`
	Container Container     `cbor:"2,keyasint"`
	Origin    time.Duration `cbor:"3,keyasint,omitempty"` // when the title starts
	Video     Video         `cbor:"4,keyasint"`

	// A track's InRecipe says which of these makes it. A file that is not a title's master may have no rungs.
	Rungs       []Rung      `cbor:"5,keyasint"` // the ladder from its lowest, then any standby rungs
	AudioTracks []Audio     `cbor:"6,keyasint,omitempty"`
	Subtitles   []Subtitles `cbor:"7,keyasint,omitempty"`

	Scenes []Scene `cbor:"8,keyasint,omitempty"` // none overlaps another
	// SoftenedRungs lists the rungs whose pictures are scaled to the next smaller size and back, to take out grain.
	SoftenedRungs []media.Rendition `cbor:"9,keyasint,omitempty"`
	Edition       media.Edition     `cbor:"10,keyasint,omitempty"` // of its playlists

	Options Options `cbor:"30,keyasint,omitzero"`
	Master  Master  `cbor:"40,keyasint,omitzero"`
}

// SinceFirstPicture is how long after its master's first picture a title starts. A trim adds to it, and audio that
// begins before the video makes it negative.
func (r *Recipe) SinceFirstPicture() time.Duration { return r.Origin - (r.Video.First - r.Video.Lag) }

// Encode is the stored form.
func (r *Recipe) Encode() ([]byte, error) {
	stored := *r
	stored.Rungs = withoutRepeatedSets(r.Rungs)
	return cbor.Marshal(&stored)
}

// Of reads a plan's recipe.
func Of(plan *media.Plan) (*Recipe, error) {
	if plan.Source == nil {
		return nil, errors.New("the title has no source")
	}
	var r Recipe
	if err := codec.Unmarshal(plan.Source.Recipe, &r); err != nil {
		return nil, fmt.Errorf("read recipe: %w", err)
	}
	if r.Version < Oldest || r.Version > Version {
		return nil, fmt.Errorf("the title's recipe has version %d, and this wick knows %d to %d", r.Version, Oldest, Version)
	}
	repeatSets(r.Rungs)
	for _, rung := range r.Rungs {
		if len(rung.SPS) < 4 || len(rung.PPS) == 0 {
			return nil, errors.New("the title's recipe lacks parameter sets")
		}
	}
	if r.Video.Tuning > Scrolling || slices.ContainsFunc(r.Scenes, func(s Scene) bool { return len(s.Steps) != len(r.Rungs) }) {
		return nil, errors.New("the title's recipe has an unknown tuning or scene")
	}
	counts := [...]int{media.Video: len(r.Rungs), media.Audio: len(r.AudioTracks), media.Subtitles: len(r.Subtitles)}
	for _, t := range plan.Tracks() {
		if t.File == 0 && t.InRecipe().Number() >= counts[t.Rendition.Kind()] {
			return nil, errors.New("the title's recipe does not match its tracks")
		}
	}
	return &r, nil
}

// OfTrack is Of, with the place of one of the plan's tracks among the recipe's of its kind.
func OfTrack(plan *media.Plan, rendition media.Rendition) (_ *Recipe, n int, _ error) {
	track := plan.Track(rendition)
	if track == nil || track.File != 0 {
		return nil, 0, fmt.Errorf("the title has no track %s", rendition)
	}
	r, err := Of(plan)
	return r, track.InRecipe().Number(), err
}

// Sidecars names the files of a stored recipe's subtitles. One of another kind has none.
func Sidecars(stored []byte) (names []string) {
	var r Recipe
	if codec.Unmarshal(stored, &r) != nil {
		return nil
	}
	for _, s := range r.Subtitles {
		if s.Sidecar != "" {
			names = append(names, s.Sidecar)
		}
	}
	return names
}

// GCD is the greatest common divisor, which gives the grid that two rates share.
func GCD(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// BuildPrefix starts the name of each build that follows these recipes.
const BuildPrefix = "libav/"

// Outdated reports whether a build follows the recipe of an earlier release, and so has that release's faults.
func Outdated(build string) bool {
	var version int
	_, err := fmt.Sscanf(build, BuildPrefix+"%d/", &version)
	olderRecipe := err == nil && version < Version
	return olderRecipe || strings.HasPrefix(build, encode.FFmpegPrefix)
}
