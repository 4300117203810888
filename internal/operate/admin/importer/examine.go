package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/layout"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/catalog"
)

// finding is what was learned of a row's media.
type finding struct {
	*catalog.Row
	err error // the source can't be used

	plan  *media.Plan // nil if there was no need to probe a source
	notes []string

	// If the title had a source, these say whether the row's has the same content, and where it is.
	comparedTo media.TitleID
	seen       *media.Source // the title's record at the time
	same       *media.Source
	outdated   bool // a new revision of it would have a newer encoder
	unverified bool // it was only not found to differ
	relaid     bool // the row gives the same source another layout
}

func (r *Import) examine(ctx context.Context, rows []catalog.Row) ([]finding, error) {
	findings := make([]finding, len(rows))
	var looking errgroup.Group
	looking.SetLimit(r.Sources.Width())
	for i := range rows {
		f := &findings[i]
		if f.Row = &rows[i]; f.Source == "" {
			continue
		}
		if ctx.Err() != nil {
			break
		}
		looking.Go(func() error {
			f.err = r.look(source.Confine(ctx, r.Confined), f)
			r.counting.Lock()
			defer r.counting.Unlock()
			r.probed++
			r.progress(r.probed, r.sources)
			return nil
		})
	}
	_ = looking.Wait() // each finding has its own error
	if ctx.Err() != nil {
		return nil, interrupted(ctx)
	}
	return findings, nil
}

// interrupted gives the refusal that ended a context, if one did.
func interrupted(ctx context.Context) error {
	if refused, ok := errors.AsType[*api.Error](context.Cause(ctx)); ok {
		return refused
	}
	return refusal(http.StatusServiceUnavailable, errors.New("the import was interrupted: repeat it, and it goes on from where it was"))
}

// look probes a source only if it may become a new revision.
func (r *Import) look(ctx context.Context, f *finding) error {
	location := f.Source
	if !source.IsURL(location) && !filepath.IsAbs(location) {
		if !filepath.IsAbs(r.Base) {
			return fmt.Errorf("source %q is relative, and the request names no base folder", location)
		}
		location = filepath.Join(r.Base, location)
	}
	if r.Confined != nil {
		if err := r.Confined.Allow(location); err != nil {
			return err
		}
	}
	standings, err := r.Ledger.Standings([]media.TitleID{f.ID})
	if err != nil {
		return err
	}
	old := standings[0].Current
	if old != nil && old.Plan.Source != nil {
		f.comparedTo, f.seen = old.ID, old.Plan.Source
		switch found, err := r.Sources.Recognize(ctx, old.Plan.Source, location, r.Replace); {
		case errors.Is(err, source.ErrChanged), found.Unknown && r.Replace: // unknown is not the same
		case err != nil:
			return fmt.Errorf("%s: %w", source.Redact(location), err)
		default:
			f.same, f.unverified = &found.Record, found.Unknown
		}
	}
	options := f.options(old)
	if old != nil && !r.Replace {
		return r.checkMove(ctx, f, old)
	} else if old == nil && standings[0].Next != f.ID && !r.Undelete {
		return nil
	}
	plan, notes, err := r.Sources.ProbeWith(ctx, location, options)
	f.plan, f.notes = &plan, notes
	if err = cmp.Or(err, plan.CheckTracks()); err != nil || f.same == nil || r.Reencode || f.relaid {
		return err
	}
	return r.keepIfUnchanged(ctx, f, old)
}

// options says how to read a row's source. An empty cell keeps the title's layout, unless the source is another.
func (f *finding) options(old *media.Title) recipe.Options {
	if f.same == nil {
		return recipe.Options{Layout: f.Layout}
	}
	was := recipe.OptionsOf(&old.Plan)
	f.relaid = f.Layout != "" && !layout.Same(f.Layout, was.Layout)
	if f.relaid {
		return recipe.Options{Layout: f.Layout}
	}
	return was
}

// checkMove refuses a new place for a source that lacks the title's files of subtitles.
func (r *Import) checkMove(ctx context.Context, f *finding, old *media.Title) error {
	if f.same == nil || source.Redact(f.same.Location) == source.Redact(f.seen.Location) {
		return nil
	}
	err := r.Sources.CheckSidecars(ctx, &media.Title{ID: old.ID, Plan: old.Plan.Relocated(f.same)}, nil)
	if errors.Is(err, encode.ErrSource) {
		return fmt.Errorf("its subtitles are not at the new place (%w): put them there too, or make a new revision with --replace", err)
	}
	return err
}

// keepIfUnchanged drops the new plan of a title whose source and files of subtitles are the same as ever.
// Only the encoder can then have made it differ.
func (r *Import) keepIfUnchanged(ctx context.Context, f *finding, old *media.Title) error {
	kept := &media.Title{ID: old.ID, Plan: old.Plan.Relocated(f.same)}
	if probed := kept.Plan.Relocated(f.plan.Source); kept.Plan.Difference(f.plan) == "" || kept.Plan.Difference(&probed) != "" {
		return nil // nothing differs, or the source was changed just now
	}
	err := r.Sources.CheckSidecars(ctx, kept, f.plan)
	if errors.Is(err, encode.ErrSource) {
		return nil
	}
	f.plan, f.outdated = nil, f.plan.Build != old.Plan.Build
	return err
}
