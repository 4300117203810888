package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies"
	"github.com/wick-cluster/wick/internal/storage/copies/client"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// recorder gives records back to the copies that outlived their ledger, even if an earlier history had pruned them.
type recorder struct {
	*Service
	history member.History
	tried   map[media.TitleID]bool // in this history
	retryAt time.Time              // of the copies that could not be recorded
}

// recordSurvivors acts on each change of the catalogue at once, since saves wait for it.
func (s *Service) recordSurvivors(ctx context.Context) {
	changed := make(chan struct{}, 1)
	s.cfg.Ledger.Watch(func(c ledger.Change) {
		if c.Boots || c.Catalog || c.Restored {
			signal(changed)
		}
	})
	r := recorder{Service: s}
	for {
		rest := restPolls * s.cfg.Poll
		if err := r.catchUp(ctx); err != nil && ctx.Err() == nil {
			s.log.Warn("could not record surviving copies yet", "error", err)
			rest = s.cfg.Poll
		}
		select {
		case <-changed:
		case <-s.cfg.Copies.Provenance.Changed():
		case <-time.After(rest):
		case <-ctx.Done():
			return
		}
	}
}

func (r *recorder) catchUp(ctx context.Context) error {
	if !r.cfg.Copies.Ready() {
		return nil
	}
	if h := r.cfg.Copies.History(); r.tried == nil || h != r.history {
		r.history, r.tried = h, map[media.TitleID]bool{}
	}
	version := r.cfg.Ledger.CatalogVersion()
	titles, fresh := map[media.TitleID]bool{}, false
	var awaited []string
	mayBequeath := true
	for _, id := range r.cfg.Copies.Provenance.Survivors() {
		title, known, err := r.cfg.Ledger.Title(id)
		switch {
		case err != nil:
			return err
		case !known:
			if !r.cfg.Ledger.Deleted(id) {
				awaited = append(awaited, string(id.Base()))
				mayBequeath = mayBequeath && r.mayBequeath(id)
			}
		case r.cfg.Copies.Provenance.MadeBy(title):
			titles[id], fresh = true, fresh || !r.tried[id]
		}
	}
	if fresh {
		if err := r.set(ctx, r.cfg.Copies.SurvivorsSetting(true, 0)); err != nil {
			return err
		}
		defer r.cfg.Copies.BeginRecording()()
	}
	retryIsDue := len(titles) > 0 && time.Now().After(r.retryAt)
	if fresh || retryIsDue {
		if err := r.recordAll(ctx, titles); err != nil {
			return err
		}
		r.tried = titles
	}
	note := r.cfg.Copies.SurvivorsSetting(len(awaited) > 0, version)
	if err := r.set(ctx, ledger.WithAwaitedTitles(note, awaited)); err != nil {
		return err
	}
	r.cfg.Copies.Announced(r.history)
	return r.set(ctx, ledger.Bequeathing(r.cfg.Self, len(awaited) > 0 && mayBequeath))
}

// recordAll fails only if the ledger can't be changed. A copy that it can't record stays where it is.
func (r *recorder) recordAll(ctx context.Context, titles map[media.TitleID]bool) error {
	began := time.Now()
	var batch []disk.Copy
	var found, recorded int
	var trouble error
	flush := func() error {
		adoptions, err := r.pair(ctx, batch)
		found, batch, trouble = found+len(batch), nil, cmp.Or(trouble, err)
		if len(adoptions) == 0 {
			return nil
		}
		result, err := r.commit(ctx, ledger.Command{Adopt: adoptions})
		for i := 0; err == nil && i < len(result.Adopted); i++ {
			if result.Adopted[i] == ledger.Accepted {
				recorded++
			}
		}
		return err
	}
	for c, err := range r.cfg.Store.All() {
		trouble = cmp.Or(trouble, err)
		if err != nil || !titles[c.Key.Title] {
			continue
		}
		kept, verdict, err := r.cfg.Copies.Judge(c)
		hasOtherHash := kept.Size > 0 && kept.Digest != c.Digest
		if verdict != copies.Unproven || hasOtherHash || err != nil {
			continue
		}
		batch = append(batch, c)
		if len(batch) == batchSize {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	if err := flush(); err != nil {
		return err
	}
	r.retryAt = time.Now().Add(20 * time.Since(began))
	r.repaired.WithLabelValues(recordAgain).Add(float64(recorded))
	if trouble != nil {
		r.log.Warn("some surviving copies could not be recorded again, and are kept", "first", trouble)
	}
	if found > 0 {
		r.log.Info("recorded copies that outlived their ledger", "found", found, "recorded_by_this_node", recorded)
		signal(r.wake)
	}
	return nil
}

// pair finds the second holder of each copy, or makes one, so that no record claims more than is so.
func (r *recorder) pair(ctx context.Context, batch []disk.Copy) (adoptions []ledger.Adoption, trouble error) {
	adopt := func(c disk.Copy, size uint32, other member.ID) {
		record := ledger.Record{Digest: c.Digest, Size: size, Holders: []member.ID{r.cfg.Self, other}}
		adoptions = append(adoptions, ledger.Adoption{Key: c.Key, Record: record})
	}
	for other := range r.cfg.Copies.Peers() {
		if len(batch) == 0 {
			break
		}
		sizes, err := r.cfg.Copies.Sizes(ctx, other, batch)
		if err != nil {
			continue
		}
		var unpaired []disk.Copy
		for i, c := range batch {
			if sizes[i] > 0 && r.sizeHere(c) == sizes[i] { // a copy that was cut short must not set the size
				adopt(c, sizes[i], other)
			} else {
				unpaired = append(unpaired, c)
			}
		}
		batch = unpaired
	}
	for _, c := range batch {
		body, err := r.cfg.Store.Get(c)
		var receipts []ledger.Receipt
		if err == nil {
			receipts, err = r.cfg.Copies.Replicate(ctx, c, body, []member.ID{r.cfg.Self}, client.Targets{})
		}
		if err != nil {
			trouble = cmp.Or(trouble, fmt.Errorf("copy %s: %w", c.Key, err))
			if errors.Is(err, client.ErrNoRoom) {
				break
			}
			continue
		}
		adopt(c, uint32(len(body)), receipts[0].Node)
	}
	return adoptions, trouble
}

func (s *Service) sizeHere(c disk.Copy) uint32 {
	size, _ := s.cfg.Store.Size(c) // zero is as good an answer as any error
	return size
}
