package importer

import (
	"context"
	"errors"
	"fmt"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
	"github.com/wick-cluster/wick/internal/source/renew"
)

// recognize finds out which of its title's masters a row has, and gives the revision to compare the row with. That
// is the newest, unless that is staged and the row fits only the live one.
func (r *Import) recognize(ctx context.Context, f *finding, newest *media.Title, files ledger.TitleFiles) (*media.Title, error) {
	if err := r.compareMaster(ctx, f, newest); err != nil {
		return newest, err
	}
	if live := files.Live; r.mayBeLive(f, live) && !r.fitsStaged(ctx, f, newest, live) {
		asLive := *f
		asLive.same, asLive.unverified, asLive.meansLive = nil, false, true
		if err := r.compareMaster(ctx, &asLive, live); err != nil || asLive.same != nil {
			*f = asLive
			return live, err
		}
	}
	return newest, nil
}

// mayBeLive reports whether a row may be about the live revision, though another is staged. To stage the live master,
// or to replace the title with it where it already lies, overrides the staged one instead.
func (r *Import) mayBeLive(f *finding, live *media.Title) bool {
	if live == nil || live.ID == f.comparedTo || live.Plan.Source == nil || r.onlyProfile {
		return false
	}
	replacesInPlace := r.Replace && f.location == live.Plan.Source.Location
	return !r.Stage && !replacesInPlace
}

// fitsStaged reports whether a row has the staged master with all its sidecars and dubs, and does not name the live
// file. If both revisions have that master, both get the location in any case.
func (r *Import) fitsStaged(ctx context.Context, f *finding, staged, live *media.Title) bool {
	namesLiveFile := f.location == live.Plan.Source.Location && f.location != f.seen.Location
	if f.same == nil || namesLiveFile {
		return false
	}
	if !f.seen.SameContent(live.Plan.Source) {
		return true
	}
	_, lack := search{r, staged, f.location, f.same, nil}.run(ctx, nil)
	return lack == nil
}

// compareMaster sets the finding's same, if the row's file has the content of a revision's master.
func (r *Import) compareMaster(ctx context.Context, f *finding, revision *media.Title) error {
	f.comparedTo, f.seen = revision.ID, revision.Plan.Source
	found, err := r.Sources.Recognize(ctx, f.seen, f.location, r.Replace)
	if revision.Plan.Undigested() && renew.IsBroken(r.Ledger, revision.ID) { // its store may have hidden an edit
		found.Unknown = err == nil
	}
	switch {
	case errors.Is(err, source.ErrChanged), found.Unknown && r.Replace: // unknown is not the same
	case err != nil:
		return fmt.Errorf("%s: %w", source.Redact(f.location), fromSources(err))
	default:
		f.same, f.unverified = &found.Record, found.Unknown
	}
	return nil
}
