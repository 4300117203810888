// Package standin is the encoder for titles that have no source. It burns the CPU time of a fixed
// price list in child processes, and makes real H.264 that shows the title's id and a clock.
//
// It imitates a prepared form by its price and its bitrate alone: the pictures are H.264 in all of them.
package standin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/media"
)

// Config configures an Encoder.
type Config struct {
	Command []string // the argv of a process that runs Child on its standard input and output; if empty, goroutines do its work
	Log     *slog.Logger
}

// Encoder implements encode.Encoder with two child processes, each started when first needed.
// There are two because a process that has lowered its priority can't raise it again.
type Encoder struct {
	normal, background *supervisor
	decoders           Decoders
}

// New returns an Encoder. It starts no process.
func New(c Config) *Encoder {
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	return &Encoder{
		normal:     &supervisor{command: c.Command, log: c.Log},
		background: &supervisor{command: c.Command, log: c.Log, background: true},
	}
}

func (e *Encoder) child(background bool) *supervisor {
	if background {
		return e.background
	}
	return e.normal
}

// Variant implements encode.Encoder.
func (e *Encoder) Variant(plan *media.Plan, r media.Rendition) (media.Variant, error) {
	if err := checkPlan(plan, r); err != nil {
		return media.Variant{}, err
	}
	if r.Kind() == media.Audio {
		return audioVariant(), nil
	}
	f := formats[r.Quick()]
	average := max(paddedBitrate(plan, r), bareBitrates()[r.Quick()])
	return media.Variant{
		Width: f.width, Height: f.height, Codecs: f.track(plan).Codec(), Timescale: plan.Timescale, FrameRate: plan.FrameRate(),
		Bandwidth: average + average/20, AverageBandwidth: average,
	}, nil
}

// Init implements encode.Encoder.
func (e *Encoder) Init(plan *media.Plan, r media.Rendition) ([]byte, error) {
	if err := checkPlan(plan, r); err != nil {
		return nil, err
	}
	if r.Kind() == media.Audio {
		return audioHeader.CMAF(), nil
	}
	return fmp4.Init(formats[r.Quick()].track(plan), nil), nil
}

// Cost implements encode.Encoder. It is the price list, of which media.TimeAt makes a fifth serial.
func (e *Encoder) Cost(p encode.Part) encode.Cost {
	price := p.Plan.Price(p.Key.Rendition, p.Plan.Part(p.Key, p.Number))
	if p.Plan.StandIn != nil && !p.Plan.StandIn.Prices.Standard() {
		return measuredCost(p, price)
	}
	return encode.Cost{Price: price, Serial: 0.2, Sure: 1}
}

// Prepare implements encode.Encoder.
func (e *Encoder) Prepare(p encode.Part, done func([]byte, error)) encode.Task {
	t := &task{encoder: e, part: p, done: done, invalid: checkPart(p)}
	if t.invalid != nil {
		return t
	}
	t.work = workOf(p)
	return t
}

// Join implements encode.Encoder. Each part is a whole fragment, so they only need to be in order.
func (e *Encoder) Join(plan *media.Plan, key media.Key, parts [][]byte) ([]byte, error) {
	if err := checkPart(encode.Part{Plan: plan, Key: key}); err != nil {
		return nil, err
	}
	if want := plan.Parts(key); len(parts) != want {
		return nil, fmt.Errorf("join %s: got %d parts, want %d", key, len(parts), want)
	}
	for number, part := range parts {
		if !isFragment(part, sequenceOf(key, number)) {
			return nil, fmt.Errorf("join %s: part %d is cut short or out of place", key, number)
		}
	}
	return bytes.Join(parts, nil), nil
}

// The known-answer test: two chunks, a quarter of a millisecond in all.
var (
	testWork   = work{Seed: 0x7769636b, Iterations: chunkIterations + 1000}
	testAnswer = progress{Chunks: 2, Fold: 0xfa07d5bc47db7f9d}
)

// testPatience is how long a child may take over the known-answer test before it counts as hung.
const testPatience = 10 * time.Second

// Builds implements encode.Encoder. It leaves the normal child running for the first viewer,
// and kills one that is hung or wrong, so that the next order starts another.
func (e *Encoder) Builds(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, testPatience)
	defer cancel()
	verdict := make(chan error, 1)
	e.normal.start(order{Width: 1, Threads: 1, Work: testWork}, func(_ uint64, p progress, err error) {
		if err == nil && p != testAnswer {
			err = fmt.Errorf("the child computed %x, want %x", p.Fold, testAnswer.Fold)
			e.normal.kill()
		}
		select {
		case verdict <- err:
		default:
		}
	})
	var err error
	select {
	case err = <-verdict:
	case <-ctx.Done():
		err = fmt.Errorf("the child did not answer: %w", ctx.Err())
		if errors.Is(err, context.DeadlineExceeded) {
			e.normal.kill()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("test the stand-in encoder: %w", err)
	}
	builds := []string{media.StandInBuild}
	for _, form := range media.PreparedForms {
		builds = append(builds, form.Build(media.StandInBuild))
	}
	return builds, nil
}

// Close implements encode.Encoder. Tasks that are burning fail.
func (e *Encoder) Close() error {
	e.normal.close()
	e.background.close()
	return nil
}

// maxBytesScale keeps a mistyped profile from filling a node's memory.
const maxBytesScale = 16

func checkPlan(plan *media.Plan, r media.Rendition) error {
	switch {
	case plan.StandIn == nil || plan.Build != media.StandInBuild:
		return fmt.Errorf("the title needs encoder %q, and this is %q", plan.Build, media.StandInBuild)
	case plan.Track(r) == nil:
		return fmt.Errorf("a stand-in title has no rendition %s", r)
	}
	return CheckProfile(*plan.StandIn)
}

// CheckProfile says why the encoder can't work to a profile.
func CheckProfile(p media.StandIn) error {
	switch {
	case !within(p.Burn, 1):
		return fmt.Errorf("burn %v is outside 0 to 1", p.Burn)
	case !within(p.BytesScale, maxBytesScale):
		return fmt.Errorf("bytes scale %v is outside 0 to %d", p.BytesScale, maxBytesScale)
	}
	return nil
}

func within(x, limit float64) bool { return x >= 0 && x <= limit }

func checkPart(p encode.Part) error {
	if err := checkPlan(p.Plan, p.Key.Rendition); err != nil {
		return err
	}
	if p.Key.Index >= p.Plan.Segments() || p.Number < 0 || p.Number >= p.Plan.Parts(p.Key) {
		return fmt.Errorf("%s has no part %d", p.Key, p.Number)
	}
	return nil
}
