package main

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	recordedPlans = "internal/encode/pool/testdata/recipe4.json"
	recordedFilm  = "../ffmpeg/testdata/film.mp4"
	segments      = 1350 // 90 minutes
)

// prices are those of a 1080p source's four rungs, and of its sound.
var prices = [...]time.Duration{2400 * time.Millisecond, 2600 * time.Millisecond, 3 * time.Second, 4 * time.Second, 100 * time.Millisecond}

// library stands for every origin's ledger. The first hundredth of its titles count as saved, and the last one is the premiere.
type library struct {
	titles []media.Title
	costs  map[media.Rendition]encode.Cost
	saved  map[media.TitleID]*bitmap // by a track's name
}

type bitmap [(segments + 63) / 64]atomic.Uint64

func (b *bitmap) has(index uint32) bool {
	return index < segments && b[index/64].Load()>>(index%64)&1 != 0
}

// filmPlan stretches a plan that a real import recorded to a 1080p film.
func filmPlan() (*media.Plan, error) {
	data, err := os.ReadFile(recordedPlans)
	if err != nil {
		return nil, fmt.Errorf("run this in the repository's root: %w", err)
	}
	var recorded map[string]struct{ Plan *media.Plan }
	if err := json.Unmarshal(data, &recorded); err != nil {
		return nil, err
	}
	plan := recorded[recordedFilm].Plan
	r, err := recipe.Of(plan)
	if err != nil {
		return nil, err
	}
	r.Video.GOP, r.Video.Decode = *gop, 390*time.Millisecond
	plan.Frames, plan.Named = segments*plan.SegmentFrames, true
	plan.Source.Digest = append([]byte{1}, make([]byte, 512)...)
	for i, price := range prices {
		plan.Listed[i].Price = price
	}
	plan.Source.Recipe, err = r.Encode()
	return plan, err
}

func newLibrary() (*library, error) {
	plan, err := filmPlan()
	if err != nil {
		return nil, err
	}
	l := &library{costs: map[media.Rendition]encode.Cost{}, saved: map[media.TitleID]*bitmap{}}
	for _, track := range plan.Listed {
		l.costs[track.Rendition] = new(pool.Encoder).Cost(encode.Part{Plan: plan, Key: media.Key{Rendition: track.Rendition, Index: 100}})
	}
	whole := new(bitmap)
	for i := range whole {
		whole[i].Store(math.MaxUint64)
	}
	for n := range *titles {
		title, err := numbered(plan, n)
		if err != nil {
			return nil, err
		}
		l.titles = append(l.titles, title)
		for _, track := range title.Plan.Listed {
			l.saved[track.ID] = whole
			if n >= head() {
				l.saved[track.ID] = new(bitmap)
			}
		}
	}
	return l, nil
}

// numbered gives a title a source, a recipe and names of its own, so that no cache can share them.
func numbered(plan *media.Plan, n int) (media.Title, error) {
	title := media.Title{ID: media.TitleID(fmt.Sprintf("t%06d", n)), Popularity: 1e6 / float64(n+1), Plan: *plan}
	title.Plan.Listed, title.Plan.Source = slices.Clone(plan.Listed), new(*plan.Source)
	title.Plan.Source.Location = fmt.Sprintf("s3://masters/%s.mp4", title.ID)
	for i := range title.Plan.Listed {
		track := &title.Plan.Listed[i]
		track.ID = title.NewName(track, "")
	}
	r, err := recipe.Of(plan)
	if err != nil {
		return title, err
	}
	r.Origin = time.Duration(n)
	title.Plan.Source.Recipe, err = r.Encode()
	return title, err
}

func head() int { return max(1, *titles/100) }

// pick draws a saved title, or an unsaved one by Zipf's law.
func (l *library) pick() *media.Title {
	if rand.Float64() >= *cold {
		return &l.titles[rand.N(head())]
	}
	span := float64(len(l.titles)-1) / float64(head())
	return &l.titles[int(float64(head())*math.Pow(span, rand.Float64()))]
}

func (l *library) markSaved(key media.Key) {
	l.saved[key.Title][key.Index/64].Or(1 << (key.Index % 64))
}

func (l *library) Record(key media.Key) (ledger.Record, bool, error) {
	return ledger.Record{}, l.saved[key.Title].has(key.Index), nil
}

func (l *library) Saved(first media.Key, count uint32) ([]bool, error) {
	track, saved := l.saved[first.Title], make([]bool, count)
	for i := range count {
		saved[i] = track.has(first.Index + i)
	}
	return saved, nil
}

func (*library) Setting(string) ([]byte, bool) { return nil, false }
