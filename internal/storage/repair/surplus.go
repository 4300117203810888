package repair

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/storage/copies"
	"github.com/wick-cluster/wick/internal/storage/copies/client"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// archiveSilence without an answer ends a sweep's questions to the archive.
const archiveSilence = 30 * time.Second

// A record can be wrong about its holders or the archive, above all one from a backup, and they can fail
// at any time. So a copy whose record names others goes only when they have just shown that they have theirs.

// spareCopy is a surplus copy, and those of its record's holders that have theirs.
type spareCopy struct {
	ledger.Record
	have []member.ID
}

func (c *spareCopy) held() bool { return len(c.have) == len(c.Holders) }

// question gives the size of each copy that a holder has, and zero for the others.
type question func(context.Context, member.ID, []disk.Copy) ([]uint32, error)

// askHolders leaves out the copies that are no longer surplus, and those that have a silent holder.
func (s *Service) askHolders(ctx context.Context, view *clusterView, surplus []disk.Copy, ask question) map[disk.Copy]*spareCopy {
	answers, byHolder := map[disk.Copy]*spareCopy{}, map[member.ID][]disk.Copy{}
	for _, c := range surplus {
		r, verdict, _ := s.cfg.Copies.Judge(c) // after an error, it is not Surplus
		if verdict == copies.Surplus && !slices.ContainsFunc(r.Holders, view.away.Has) {
			answers[c] = &spareCopy{Record: r}
			for _, id := range r.Holders {
				byHolder[id] = append(byHolder[id], c)
			}
		}
	}
	var mu sync.Mutex
	var asking sync.WaitGroup // side by side, so that no answer grows old while another holder is silent
	for id, asked := range byHolder {
		if view.gone(id) {
			continue
		}
		asking.Go(func() {
			sizes, err := ask(ctx, id, asked)
			mu.Lock()
			defer mu.Unlock()
			for i, c := range asked {
				if answer := answers[c]; err != nil {
					delete(answers, c)
				} else if answer != nil && sizes[i] == answer.Size {
					answer.have = append(answer.have, id)
				}
			}
		})
	}
	asking.Wait()
	return answers
}

// confirmSurplus leaves to the sweep the copies whose holders have theirs. If one lacks it or is gone,
// this node takes its place. If one is silent, the copy stays.
func (v *surveyor) confirmSurplus(ctx context.Context) {
	for c, answer := range v.askHolders(ctx, v.view, v.surplus, v.cfg.Copies.Sizes) {
		if answer.held() {
			v.strays = append(v.strays, stray{c, copies.Surplus})
		} else {
			v.submit(ctx, task{Copy: c, duty: duty{action: reinstate}, from: answer.Holders, keep: answer.have})
		}
	}
	v.surplus = nil
}

// proveSpare gives the strays that may be deleted now, and those that their segments need after all.
// Reading the other copies takes long, so the holders are then asked again whether they still have them.
func (s *Service) proveSpare(ctx context.Context, strays []stray) (spare []stray, needed []disk.Copy) {
	var surplus, evicted []disk.Copy
	for _, c := range strays {
		if c.verdict != copies.Surplus {
			spare = append(spare, c)
			continue
		}
		surplus = append(surplus, c.Copy)
		if s.isEvicted(c.Copy) {
			evicted = append(evicted, c.Copy)
		}
	}
	view := s.clusterView.Load()
	if view == nil {
		return spare, nil
	}
	read := s.askHolders(ctx, view, surplus, s.cfg.Copies.CheckedSizes)
	archived := s.askArchive(ctx, evicted)
	view = s.clusterView.Load()
	if view == nil {
		return spare, nil
	}
	for c, answer := range s.askHolders(ctx, view, slices.Collect(maps.Keys(read)), s.cfg.Copies.Sizes) {
		given, asked := archived[c]
		switch {
		case answer.Evicted() && !asked, !slices.Equal(answer.Holders, read[c].Holders): // it was moved just now, or its read straggled
		case answer.Evicted() && !given, !answer.held(), !read[c].held():
			needed = append(needed, c)
		default:
			spare = append(spare, stray{c, copies.Surplus})
		}
	}
	return spare, needed
}

func (s *Service) isEvicted(c disk.Copy) bool {
	record, _, _ := s.cfg.Ledger.Record(c.Key) // what can't be read is not
	return record.Evicted()
}

// askArchive says of each copy whether the archive gave it back. It leaves out the stragglers, for the next sweep.
func (s *Service) askArchive(ctx context.Context, evicted []disk.Copy) map[disk.Copy]bool {
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	silence := time.AfterFunc(archiveSilence, giveUp)
	defer silence.Stop()
	archived, failing := map[disk.Copy]bool{}, 0
	for _, c := range evicted {
		archived[c] = false
	}
	stragglers := s.manyAtOnce(asking, evicted, func(c disk.Copy) func() {
		record, _, err := s.cfg.Ledger.Record(c.Key)
		if err == nil {
			err = s.cfg.Archive.Confirm(asking, c, record.Size)
		}
		return func() {
			archived[c] = err == nil
			if err == nil || errors.Is(err, disk.ErrMissing) {
				failing = 0
				silence.Reset(archiveSilence)
				return
			}
			failing++
			if failing >= hopeless {
				giveUp()
			}
		}
	})
	for _, c := range stragglers {
		delete(archived, c)
	}
	return archived
}

// reinstateEvicted gives holders again to the evicted segments whose copies a sweep kept. The next survey sees to
// the others.
func (s *Service) reinstateEvicted(ctx context.Context, kept []disk.Copy) {
	view, needed := s.clusterView.Load(), slices.DeleteFunc(slices.Clone(kept), func(c disk.Copy) bool { return !s.isEvicted(c) })
	if len(needed) == 0 || view == nil || ctx.Err() != nil {
		return
	}
	r := s.newRound(view)
	r.run(ctx, ctx, func() {
		for _, c := range needed {
			r.submit(ctx, task{Copy: c, duty: duty{action: reinstate}})
		}
	})
	s.log.Warn("kept copies of evicted segments that the archive did not give back", "copies", len(needed), "recorded_again", r.mended.Load())
}

// reinstate makes this node a holder again, with a surplus copy that it has kept.
func (r *round) reinstate(ctx context.Context, t task) error {
	body, err := r.cfg.Store.Get(t.Copy)
	if err != nil {
		return nil // it is of no use, and goes once the holders have theirs
	}
	return r.replicate(ctx, t, body, client.Targets{Here: true})
}
