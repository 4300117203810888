package evening

import (
	"cmp"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/media"
)

// prewarmYield is the share of idle slot time that prewarm turns into saved segments, at their list price.
const prewarmYield = 0.9

// prewarmWhileIdle saves what the real planner would have had made in the time before the evening.
func (w *world) prewarmWhileIdle() error {
	const step = 10 * time.Second
	began := w.Time().Add(-w.Idle)
	planner, err := w.plannerAt(began)
	if err != nil {
		return err
	}
	unspent := 0.0 // slot seconds
	for passed := step; passed <= w.Idle; passed += step {
		planner.Played(planner.Unproven()) // every arrival of the model plays
		unspent += prewarmYield * w.Slots * step.Seconds()
		for unspent > 0 {
			keys, _ := planner.Next(began.Add(passed), int(w.Slots)) // a Library never fails
			if len(keys) == 0 {
				break
			}
			for _, key := range keys {
				w.Save(key)
				unspent -= w.rows[0].Plan.Track(key.Rendition).Price.Seconds()
			}
		}
		if w.Before != nil {
			w.Set(planner.Keep(began.Add(passed)))
		}
	}
	return nil
}

// plannerAt gives a planner that has seen the evening before, if there was one. What its viewers fetched is saved.
func (w *world) plannerAt(end time.Time) (*prewarm.Planner, error) {
	if w.Before == nil {
		return w.equip(prewarm.New(end, w.Library)), nil
	}
	visits, err := bench.Visits(*w.Before, w.Catalogue)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(visits, func(a, b bench.Visit) int { return cmp.Compare(a.Legs[0].From, b.Legs[0].From) })
	began := end.Add(-w.Before.Ramp - w.Before.Duration)
	dayBefore := began.Add(-24 * time.Hour)
	planner := w.equip(prewarm.New(dayBefore, w.Library))
	planner.Arrived(dayBefore, visits[0].Title, media.Tiers) // so that this is not the cluster's first day
	for _, visit := range visits {
		now := began.Add(visit.Legs[0].From)
		planner.Arrived(now, visit.Title, media.Tiers)
		_, _ = planner.Next(now, 0) // a Library never fails
		for _, l := range visit.Legs {
			end := min(w.titles[visit.Title].segments, l.First+int((l.To-l.From+w.Before.Buffer)/media.SegmentLength))
			for index := l.First; index < end; index++ {
				if key := (media.Key{Title: visit.Title, Rendition: l.Rendition, Index: uint32(index)}); !w.Has(key) {
					w.Save(key)
					planner.Missed(key)
				}
			}
		}
	}
	return planner, nil
}

// equip lets a planner prepare slow H.264, if the evening has that.
func (w *world) equip(planner *prewarm.Planner) *prewarm.Planner {
	if w.Prepares {
		value, _ := cbor.Marshal(profile.Definition{Prepare: new(media.Forms(0).With(media.SlowH264))}) // fails only for a type that has no encoding
		w.Set([]ledger.Setting{{Name: ledger.ProfilePrefix + profile.Standard, Value: value}})
		planner.SetFleet(prewarm.Fleet{
			Slots: w.Slots, Builds: []string{media.StandInBuild, media.SlowH264.Build(media.StandInBuild)}, Nodes: manyNodes, HasArchive: w.Archive,
		})
	}
	return planner
}

// preparedLadder gives a title's slow H.264, if that is whole. No ladder is, once nodes are lost.
func (w *world) preparedLadder(title *media.Title) []media.Track {
	if w.lost > 0 {
		return nil
	}
	ladder := title.Plan.LadderIn(media.SlowH264)
	for _, rung := range ladder {
		if saved := w.titles[title.ID].saved[rung.Rendition]; saved == nil || slices.Contains(saved, false) {
			return nil
		}
	}
	return ladder
}
