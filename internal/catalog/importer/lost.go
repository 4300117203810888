package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// findDeleted lists the sidecars and dubs that an operator has deleted from beside a title's master, which asks for
// their tracks to go. A probe also passes over files that it may not read or can't use, so only the store's word counts.
// If the master has moved, a file that is gone may as well have been forgotten.
func (r *Import) findDeleted(ctx context.Context, f *finding, old *media.Title) (deleted []string) {
	if old == nil || old.Plan.Source == nil || old.Plan.Source.Location != f.location || r.onlyProfile {
		return nil
	}
	found := revise.FilesBeside(f.plan)
	for _, location := range slices.Concat(revise.FilesBeside(&old.Plan), f.stale) {
		if !slices.Contains(found, location) && source.Gone(r.Sources.Glance(ctx, location, nil)) {
			deleted = append(deleted, location)
		}
	}
	return deleted
}

// findStale lists the files that an earlier master left behind, and that no location has any longer. A store that is
// down proves nothing.
func (r *Import) findStale(ctx context.Context, f *finding, old *media.Title) (stale []string) {
	if old == nil || r.onlyProfile {
		return nil
	}
	for _, file := range filesOf([]*media.Title{old}) {
		if file.isLeftBehind && isAny(r.checkFile(ctx, f, file), encode.ErrSource, source.ErrChanged) {
			stale = append(stale, file.Location)
		}
	}
	return stale
}

// probeLeftBehind plans the sidecars and dubs that a new master lacks, where they lie. One that fails refuses the row later,
// as any lost track does.
func (r *Import) probeLeftBehind(ctx context.Context, f *finding, old *media.Title) {
	_, _, err := f.replace(old, r.Reencode)
	loss, losesTracks := errors.AsType[*revise.LossError](err)
	if !losesTracks {
		return
	}
	for _, location := range loss.Keepable {
		if probed, _, err := r.ProbeTracks(ctx, f.plan, location); err == nil {
			f.leftBehind = append(f.leftBehind, probed)
		}
	}
}

// replace is revise.Replace for a row. A refusal for lost tracks also says what the probe left out, and why.
func (f *finding) replace(old *media.Title, reencode bool) (media.Plan, []string, error) {
	plan, notes, err := revise.Replace(old, *f.plan, f.evidence(old, reencode))
	if _, losesTracks := errors.AsType[*revise.LossError](err); losesTracks {
		for _, note := range f.notes {
			if strings.Contains(note, "left out") {
				err = fmt.Errorf("%w\n%s", err, note)
			}
		}
	}
	return plan, notes, err
}
