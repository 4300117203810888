// Package recipe is version 1 of the recipe: what wick's first release learned about a source at import. It
// is frozen, and package encode/recipe has the later versions. All its times are on the source's own clock.
package recipe

import (
	"errors"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/media"
)

// Version numbers this format, and every choice in the packages beside it that affects a title's
// bytes. It is part of a build's name.
const Version = 1

// Recipe is the content of media.Source.Recipe.
type Recipe struct {
	Version int           `cbor:"1,keyasint"`
	Format  string        `cbor:"2,keyasint"`           // ffmpeg's name for the container
	Origin  time.Duration `cbor:"3,keyasint,omitempty"` // when the title's first frame is shown
	Video   Video         `cbor:"4,keyasint"`
	Audio   *Audio        `cbor:"5,keyasint,omitempty"`

	Rungs [4]Rung `cbor:"6,keyasint"` // release 0.1 had only the standard ladder
}

// Video describes the source's video stream.
type Video struct {
	Stream int           `cbor:"1,keyasint,omitempty"`
	First  time.Duration `cbor:"2,keyasint,omitempty"` // the first picture that decodes
	Last   time.Duration `cbor:"3,keyasint"`
	// Lead is how far before a picture to seek so as to land on the keyframe that it needs.
	Lead time.Duration `cbor:"4,keyasint,omitempty"`
	// Every is how many of the source's pictures fall in one frame, if more than one.
	Every int `cbor:"5,keyasint,omitempty"`
	// Recovers says that the decoder itself withholds pictures until it has met a point of entry.
	Recovers    bool   `cbor:"6,keyasint,omitempty"`
	Deinterlace bool   `cbor:"7,keyasint,omitempty"` // pictures that are marked as interlaced
	Colour      Colour `cbor:"8,keyasint"`
	Turn        Turn   `cbor:"9,keyasint,omitempty"`
}

// Turn is the steps that set a picture upright, in the order below.
type Turn uint8

// The steps of a Turn.
const (
	Transpose Turn = 1 << iota
	MirrorAcross
	MirrorDown
)

// Colour is how the source's samples are to be understood.
type Colour uint8

// The colour systems. The first three are passed on, and the rest converted to BT709.
const (
	BT709 Colour = iota
	BT601NTSC
	BT601PAL
	BT2020 // wide gamut, standard range
	PQ
	HLG
)

// Audio describes the source's chosen audio stream.
type Audio struct {
	Stream int           `cbor:"1,keyasint,omitempty"`
	Rate   int           `cbor:"2,keyasint"` // samples a second
	Start  time.Duration `cbor:"3,keyasint,omitempty"`
	End    time.Duration `cbor:"4,keyasint"`
	// The codec's frames end at sample Phase + n × Grid, whatever the container's rounded times say.
	Grid  int64 `cbor:"5,keyasint"`
	Phase int64 `cbor:"6,keyasint,omitempty"`
	// Lag is by how much the video decoder makes pictures late, and the audio must be late too.
	Lag time.Duration `cbor:"7,keyasint,omitempty"`
}

// Rung is one rendition of the title.
type Rung struct {
	_             struct{} `cbor:",toarray"`
	Width, Height int
	CRF           int // x264's quality setting for the first try at each part
	SPS, PPS      []byte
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
	if r.Version != Version {
		return nil, fmt.Errorf("the title's recipe has version %d, and this wick knows only %d", r.Version, Version)
	}
	for _, rung := range r.Rungs {
		if len(rung.SPS) < 4 || len(rung.PPS) == 0 {
			return nil, errors.New("the title's recipe lacks parameter sets")
		}
	}
	hasRate := r.Audio != nil && r.Audio.Rate > 0 && r.Audio.Grid > 0
	if r.Audio != nil && !hasRate {
		return nil, errors.New("the title's recipe lacks a sample rate")
	}
	return &r, nil
}

// GCD is the greatest common divisor, which gives the grid that two rates share.
func GCD(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
