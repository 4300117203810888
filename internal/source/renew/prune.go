package renew

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/source"
)

const (
	// A sweep walks the whole catalogue, so sweeps take about one part in sweepShare of the time.
	sweepShare = 200
	sweepEvery = 5 * time.Second
	// importGrace is how long sums wait for their title, since an import writes them before it commits that.
	importGrace = time.Hour
)

// pruner drops the sums of sources that no title has. To drop too many costs only a reading.
type pruner struct {
	started time.Time
	used    map[string]bool // at the last sweep
	version uint64          // of the catalogue then
	swept   time.Time
}

func (r *Renewer) keepPruning(ctx context.Context) {
	p := pruner{started: time.Now()}
	for pause := sweepEvery; sleep.For(ctx, pause); {
		version := r.cfg.Ledger.CatalogVersion()
		if version == p.version && time.Since(p.swept) < importGrace {
			continue
		}
		if r.cfg.Barrier(ctx) != nil { // a ledger that is catching up lacks titles
			continue
		}
		began := time.Now()
		if err := p.sweep(r.cfg.Library, r.cfg.Ledger); err != nil {
			r.cfg.Log.Warn("can't drop the hashes of deleted sources", "error", err)
		}
		p.version, p.swept = version, time.Now()
		pause = max(sweepEvery, sweepShare*time.Since(began))
	}
}

func (p *pruner) sweep(library *source.Library, titles catalogue) error {
	kept := library.KeptSums()
	if len(kept) == 0 {
		return nil
	}
	used := map[string]bool{}
	use := func(s *media.Source) {
		name := source.SumsName(s)
		if _, here := kept[name]; here {
			used[name] = true
		}
	}
	err := titles.EachTitle(func(t *media.Title) bool {
		if t.Plan.Source != nil {
			use(t.Plan.Source)
		}
		for i := range t.Plan.Files {
			use(&t.Plan.Files[i].Source)
		}
		return true
	})
	if err != nil {
		return err
	}
	for name, written := range kept {
		awaitsTitle := !p.used[name] && written.After(p.started) && time.Since(written) < importGrace
		if used[name] || awaitsTitle {
			continue
		}
		if err := library.DropSums(name); err != nil {
			return err
		}
	}
	p.used = used
	return nil
}
