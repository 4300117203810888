package pool

import (
	"cmp"
	"context"
	"errors"
	"image"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// Stills have a pool of their own. A process that has been given a lower priority can't get its own back, so in
// the segments' pool they would use up the spares that viewers' starts rely on.

// stillsLimit is the time that one job of stills may take.
const stillsLimit = 30 * time.Second

// Pictures implements encode.StillMaker.
func (e *Encoder) Pictures(ctx context.Context, s encode.Stills, size image.Point) (pictures []image.Image, _ error) {
	r, err := recipe.Of(&s.Track.Plan)
	if err != nil {
		return nil, err
	}
	samples, err := e.makeStills(ctx, s, wire.Stills{Width: size.X, Height: size.Y})
	for _, planes := range samples {
		if len(planes) != size.X*size.Y*3/2 {
			return nil, errors.New("the encoder gave a still of another size")
		}
		pictures = append(pictures, toRGB(planes, size, r.Video.Output))
	}
	return pictures, err
}

// IFrames implements encode.StillMaker.
func (e *Encoder) IFrames(ctx context.Context, s encode.Stills, maxBytes int) ([][]byte, error) {
	return e.makeStills(ctx, s, wire.Stills{MaxBytes: maxBytes})
}

func (e *Encoder) makeStills(ctx context.Context, s encode.Stills, wanted wire.Stills) (samples [][]byte, _ error) {
	part := encode.Part{Plan: &s.Track.Plan, Key: media.Key{Title: s.Track.ID, Rendition: s.Rendition}}
	wanted.Frames, wanted.Exact, wanted.Rendition = s.Frames, s.Exact, goalOf(part).Rendition
	job := jobFor(part, nil)
	job.Stills = &wanted

	var result *wire.Result
	pace := encode.Pace{Width: 2, Priority: media.Prewarm, Requested: true}
	err := e.runner.Within(ctx, pace, stillsLimit, func(group *child.Group) error {
		source, err := e.runner.Sources.Open(group.Context(), s.Track.ID, part.Plan)
		if err != nil {
			return err
		}
		defer source.Close()
		defer reportSilence(ctx, source.Waiting, s.OnSilentSource)()
		result, err = e.stills.do(group, part.Plan.Build, source, job)
		return cmp.Or(source.Err(), err)
	})
	if err != nil {
		return nil, err
	}
	if len(result.Outputs) != 1 || len(result.Outputs[0].Samples) != len(s.Frames) {
		return nil, errors.New("the encoder left out a still")
	}
	for _, sample := range result.Outputs[0].Samples {
		samples = append(samples, sample.Data)
	}
	return samples, nil
}

// reportSilence calls report each second at which a source is waited for, until stop has returned.
func reportSilence(ctx context.Context, waiting func() bool, report func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for report != nil && sleep.For(ctx, time.Second) {
			if waiting() {
				report()
			}
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

// matrix has the weights of chroma in red, green and blue, times 256, for samples of limited range.
type matrix struct{ redCr, greenCb, greenCr, blueCb int }

var (
	bt601 = matrix{409, -100, -208, 516}
	bt709 = matrix{459, -55, -136, 541}
)

// toRGB converts a picture's planes in whole numbers, so that every machine gets the same result.
func toRGB(planes []byte, size image.Point, system recipe.Colour) image.Image {
	const bt709Number, lumaWeight = 1, 298
	m := bt601
	if system.Matrix == bt709Number {
		m = bt709
	}
	level := func(weighted int) byte { return byte(min(255, max(0, (weighted+128)>>8))) }
	out := image.NewRGBA(image.Rectangle{Max: size})
	pixels := size.X * size.Y
	for y := range size.Y {
		for x := range size.X {
			at, chroma := y*size.X+x, pixels+y/2*size.X/2+x/2
			luma := lumaWeight * (int(planes[at]) - 16)
			cb, cr := int(planes[chroma])-128, int(planes[chroma+pixels/4])-128
			pixel := out.Pix[4*at:]
			pixel[0] = level(luma + m.redCr*cr)
			pixel[1] = level(luma + m.greenCb*cb + m.greenCr*cr)
			pixel[2] = level(luma + m.blueCb*cb)
			pixel[3] = 255
		}
	}
	return out
}
