package stills

import (
	"context"
	"fmt"
	"image"
	"image/draw"

	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/media"
)

// Encoders finds the encoder of a title's stills.
type Encoders interface {
	StillMakerOf(*media.Plan) (encode.StillMaker, error)
}

// Rung is the track that stills are made from.
type Rung struct {
	Track     *media.Title
	Rendition media.Rendition
	Variant   media.Variant
}

// Tiles lays out its thumbnails.
func (r Rung) Tiles() Tiles { return TilesOf(&r.Track.Plan, r.Variant) }

// Maker makes one node's stills. The bytes that it gives are shared, and must not be changed.
type Maker struct {
	encoders Encoders
	cache    *cache
	// nodes and unread are set by Share.
	nodes  *rendezvous.Nodes
	unread func(media.TitleID)
}

// NewMaker makes so many stills at once.
func NewMaker(encoders Encoders, atOnce int) *Maker {
	return &Maker{encoders: encoders, cache: newCache(atOnce, cacheBytes)}
}

// Makes reports whether a plan's kind of encoder makes stills at all.
func (m *Maker) Makes(plan *media.Plan) bool {
	_, err := m.encoders.StillMakerOf(plan)
	return err == nil
}

// The kinds of still.
const (
	sheet  = "sheet"
	poster = "poster"
	iFrame = "I-frame"
)

// An order names one of a rung's stills.
type order struct {
	Kind  string      `cbor:"1,keyasint"`
	Index uint32      `cbor:"2,keyasint"`
	Size  image.Point `cbor:"3,keyasint"` // of a poster
}

// Sheet gives a JPEG of thumbnails.
func (m *Maker) Sheet(ctx context.Context, r Rung, index uint32) ([]byte, error) {
	return m.makeAnywhere(ctx, r, order{Kind: sheet, Index: index})
}

// Poster gives a JPEG of one frame.
func (m *Maker) Poster(ctx context.Context, r Rung, frame uint32, size image.Point) ([]byte, error) {
	return m.makeAnywhere(ctx, r, order{Kind: poster, Index: frame, Size: size})
}

// IFrame gives a fragment of MP4 with one picture, for a segment of the IFramePlan.
func (m *Maker) IFrame(ctx context.Context, r Rung, index uint32) ([]byte, error) {
	return m.makeAnywhere(ctx, r, order{Kind: iFrame, Index: index})
}

func (m *Maker) makeHere(ctx context.Context, r Rung, o order) ([]byte, error) {
	encoder, err := m.encoders.StillMakerOf(&r.Track.Plan)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%s/%s/%v", r.Track.ID, r.Rendition, o)
	return m.cache.get(ctx, r.Track.ID.Base(), name, func(ctx context.Context, stepAside func()) ([]byte, error) {
		wanted := encode.Stills{Track: r.Track, Rendition: r.Rendition, OnSilentSource: stepAside}
		switch o.Kind {
		case sheet:
			return makeSheet(ctx, encoder, wanted, r.Tiles(), o.Index)
		case poster:
			return makePoster(ctx, encoder, wanted, o.Index, o.Size)
		case iFrame:
			return makeIFrame(ctx, encoder, wanted, r, o.Index)
		}
		return nil, encode.ErrNoStills
	})
}

func makeSheet(ctx context.Context, encoder encode.StillMaker, wanted encode.Stills, tiles Tiles, index uint32) ([]byte, error) {
	wanted.Frames = tiles.frames(index)
	pictures, err := encoder.Pictures(ctx, wanted, tiles.Size)
	if err != nil {
		return nil, err
	}
	all := image.NewRGBA(image.Rectangle{Max: tiles.SheetSize()})
	for n, picture := range pictures {
		draw.Draw(all, tiles.place(n), picture, image.Point{}, draw.Src)
	}
	return toJPEG(all)
}

func makePoster(ctx context.Context, encoder encode.StillMaker, wanted encode.Stills, frame uint32, size image.Point) ([]byte, error) {
	wanted.Frames, wanted.Exact = []uint32{frame}, true
	pictures, err := encoder.Pictures(ctx, wanted, size)
	if err != nil {
		return nil, err
	}
	return toJPEG(pictures[0])
}

func makeIFrame(ctx context.Context, encoder encode.StillMaker, wanted encode.Stills, r Rung, index uint32) ([]byte, error) {
	plan := IFramePlan(&r.Track.Plan, r.Variant)
	span := plan.Segment(index)
	wanted.Frames = []uint32{span.First}
	pictures, err := encoder.IFrames(ctx, wanted, iFrameBytes(plan, r.Variant, index))
	if err != nil {
		return nil, err
	}
	run := fmp4.Run{Track: fmp4.SoleTrack, Start: uint64(span.First) * uint64(plan.FrameTicks)}
	run.Samples = []fmp4.Sample{{Data: pictures[0], Duration: span.Count * plan.FrameTicks, Sync: true}}
	return fmp4.Fragment(index+1, run), nil
}
