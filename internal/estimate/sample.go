package estimate

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// timedSegments is how many segments of each track are timed. One before them opens the decoder.
const timedSegments = 3

// Cost is what one segment of a track takes, on average over the sample.
type Cost struct {
	CPU   float64 `json:"cpu_s"`
	Bytes float64 `json:"bytes"`
}

// Costs is what a sample of masters was measured to take on this machine.
type Costs struct {
	Masters  int               `json:"masters"`
	Video    [media.Tiers]Cost `json:"video"` // for a viewer who wants 360p, 480p, 720p and 1080p
	Cheapest Cost              `json:"cheapest"`
	Audio    Cost              `json:"audio"`

	LeadIn      float64 `json:"lead_in_s"`    // the most that a seek adds, by the encoder's own model
	SourceBytes float64 `json:"source_bytes"` // for one segment
	Length      float64 `json:"length_s"`     // of a title
}

// liteAtMost tells a lite rung from a second measurement of the ladder's lowest, as a share of that one's cost.
const liteAtMost = 0.9

// PriceList lets the stand-in encoder imitate the sample.
func (c *Costs) PriceList() media.PriceList {
	seconds := func(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
	list := media.PriceList{Audio: seconds(c.Audio.CPU), LeadIn: seconds(c.LeadIn)}
	for tier, cost := range c.Video {
		list.Video[tier] = max(time.Millisecond, seconds(cost.CPU))
	}
	if c.Cheapest.CPU < liteAtMost*c.Video[0].CPU {
		list.Lite = max(time.Millisecond, seconds(c.Cheapest.CPU))
	}
	return list
}

// Sample picks up to count rows at random. It does not favour popular titles,
// since their viewers share encodes.
func Sample(rows []catalog.Row, count int) (sample []catalog.Row) {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row catalog.Row) bool { return row.Source == "" })
	random := rand.New(rand.NewPCG(1, 1)) // the same catalogue gives the same sample
	for _, at := range random.Perm(len(rows))[:min(count, len(rows))] {
		sample = append(sample, rows[at])
	}
	return sample
}

// Measure probes some masters as an import would, and encodes a few segments from the middle of each.
// It counts the CPU time of this process and its children, so the process must do nothing else meanwhile.
// Profiles has the definitions of those that the rows name.
func Measure(ctx context.Context, sample []catalog.Row, profiles map[string]profile.Profile, progress func(step string)) (*Costs, error) {
	if len(sample) == 0 {
		return nil, errors.New("no title has a source to measure")
	}
	m := &meter{encoder: pool.New(pool.Config{Slots: 2 * len(sample)}), titles: make([]media.Title, len(sample))}
	defer m.encoder.Close()
	progress(fmt.Sprintf("reading %d masters", len(sample)))
	err := m.eachTitle(ctx, func(ctx context.Context, i int) error {
		options := recipe.Options{Layout: sample[i].Layout, Profile: profiles[sample[i].Profile]}
		plan, _, err := m.encoder.ProbeWith(ctx, sample[i].Source, options)
		m.titles[i] = media.Title{ID: sample[i].ID, Plan: plan}
		return err
	})
	if err != nil {
		return nil, err
	}
	costs := m.describe()
	measure := func(name string, into *Cost, choose trackChoice) {
		if err == nil {
			progress("encoding " + name)
			*into, err = m.cost(ctx, choose)
		}
	}
	for tier, r := range media.Ladder {
		measure(r.String(), &costs.Video[tier], video(func(p *media.Plan) *media.Track { return p.Track(p.RungFor(tier)) }))
	}
	measure("the cheapest rung", &costs.Cheapest, video((*media.Plan).Cheapest))
	measure("audio", &costs.Audio, func(p *media.Plan) *media.Track { return p.Track(media.Audio.Track(0)) })
	return costs, err
}

// A trackChoice gives nil for a title that has no such track.
type trackChoice func(*media.Plan) *media.Track

func video(choose trackChoice) trackChoice {
	return func(p *media.Plan) *media.Track {
		if len(p.Ladder()) == 0 {
			return nil
		}
		return choose(p)
	}
}

type meter struct {
	encoder *pool.Encoder
	titles  []media.Title
}

func (m *meter) eachTitle(ctx context.Context, do func(ctx context.Context, i int) error) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(runtime.GOMAXPROCS(0))
	for i := range m.titles {
		all.Go(func() error {
			if err := do(ctx, i); err != nil {
				return fmt.Errorf("%s: %w", m.titles[i].ID, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// describe fills in what the plans say.
func (m *meter) describe() *Costs {
	costs, weight := &Costs{Masters: len(m.titles)}, 1/float64(len(m.titles))
	for i := range m.titles {
		plan := &m.titles[i].Plan
		costs.Length += weight * plan.Length().Seconds()
		costs.SourceBytes += weight * float64(source.SizeOf(plan.Source)) * media.SegmentLength.Seconds() / plan.Length().Seconds()
		last := media.Key{Rendition: plan.Tracks()[0].Rendition, Index: plan.Segments() - 1}
		costs.LeadIn += weight * m.encoder.Cost(encode.Part{Plan: plan, Key: last}).LeadIn.Seconds()
	}
	return costs
}

func (m *meter) cost(ctx context.Context, choose trackChoice) (Cost, error) {
	if _, err := m.encode(ctx, choose, 0, 1); err != nil {
		return Cost{}, err
	}
	before, beforeErr := usedCPU()
	made, err := m.encode(ctx, choose, 1, timedSegments)
	after, afterErr := usedCPU()
	err = errors.Join(beforeErr, err, afterErr)
	if err != nil || made.titles == 0 {
		return Cost{}, err
	}
	weight := float64(made.titles) / float64(len(m.titles)) * media.SegmentLength.Seconds() / made.played.Seconds()
	return Cost{CPU: weight * (after - before), Bytes: weight * float64(made.bytes)}, nil
}

type output struct {
	titles, bytes int
	played        time.Duration
}

// encode makes count segments of every title, from so many past the place where it is sampled.
func (m *meter) encode(ctx context.Context, choose trackChoice, past, count uint32) (sum output, _ error) {
	outputs := make([]output, len(m.titles))
	err := m.eachTitle(ctx, func(ctx context.Context, i int) error {
		plan, out := &m.titles[i].Plan, &outputs[i]
		track := choose(plan)
		if track == nil {
			return nil
		}
		out.titles = 1
		last := plan.Segments() - 1
		first := (last-min(last, timedSegments))/2 + past
		for index := first; index < first+count; index++ {
			key := media.Key{Title: m.titles[i].ID, Rendition: track.Rendition, Index: min(index, last)}
			for number := range plan.Parts(key) {
				size, err := m.encodePart(ctx, encode.Part{Plan: plan, Key: key, Number: number})
				if err != nil {
					return err
				}
				out.bytes += size
			}
			out.played += plan.Time(plan.Segment(key.Index).Count)
		}
		return nil
	})
	for _, out := range outputs {
		sum = output{sum.titles + out.titles, sum.bytes + out.bytes, sum.played + out.played}
	}
	return sum, err
}

func (m *meter) encodePart(ctx context.Context, part encode.Part) (size int, _ error) {
	type result struct {
		size int
		err  error
	}
	done := make(chan result, 1)
	task := m.encoder.Prepare(part, func(body []byte, err error) { done <- result{len(body), err} })
	task.SetPace(encode.Pace{Width: 1, Priority: media.Playback})
	select {
	case r := <-done:
		return r.size, r.err
	case <-ctx.Done():
		task.Cancel()
		return 0, ctx.Err()
	}
}

// usedCPU is the seconds that this process and its children, living or ended, have used.
func usedCPU() (seconds float64, _ error) {
	const ticksASecond = 100
	all, err := procfs.AllProcs()
	for _, process := range all {
		stat, _ := process.Stat() // it may have just ended
		if stat.PID == os.Getpid() || stat.PPID == os.Getpid() {
			seconds += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksASecond
		}
	}
	return seconds, err
}
