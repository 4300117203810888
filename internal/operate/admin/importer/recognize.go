package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/encode/source/renew"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin/owners"
)

// recognize finds out which of its title's masters a row has, and gives the revision to compare the row with. That
// is the newest, unless that is staged and the row has the live one's master. A listed row with an earlier master is
// passed over, unless an operator wrote it and asks to replace.
func (r *Import) recognize(ctx context.Context, f *finding, newest *media.Title, files ledger.TitleFiles) (*media.Title, error) {
	if err := r.compareMaster(ctx, f, newest); err != nil {
		return newest, err
	}
	if live := files.Live; r.mayMeanLive(f, live) && !r.meansStaged(ctx, f, newest, live) {
		asLive := *f
		asLive.same, asLive.unverified, asLive.meansLive = nil, false, true
		if err := r.compareMaster(ctx, &asLive, live); err != nil || asLive.same != nil {
			*f = asLive
			return live, err
		}
	}
	if f.same != nil || !f.Listed || !f.masterIsElsewhere() {
		return newest, nil
	}
	return newest, r.passOverEarlierMaster(ctx, f, owners.Owner{TitleFiles: files})
}

func (r *Import) passOverEarlierMaster(ctx context.Context, f *finding, title owners.Owner) error {
	for _, file := range filesOf(title.Revisions) {
		if !file.isMaster() || file.SameRecord(f.seen) {
			continue
		}
		if there, err := r.Sources.Recognize(ctx, file.Source, f.location, false); err == nil {
			if r.Replace && f.Edited {
				f.rollsBack = true
				return nil
			}
			f.passed = &passedOver{owner: title}
			return r.adopt(ctx, f, &there.Record, []owners.Owner{title})
		}
	}
	if slices.ContainsFunc(title.Restricted, media.PlaceID(f.location).SamePlace) && !r.Replace { // with Replace, a probe tells
		f.passed = &passedOver{owner: title}
	}
	return nil
}

// mayMeanLive reports whether a row may be about the live revision, though another master is staged. To stage the
// live master, or to replace the title with it where it already lies, overrides the staged one instead.
func (r *Import) mayMeanLive(f *finding, live *media.Title) bool {
	if live == nil || live.Plan.Source == nil || live.Plan.Source.SameRecord(f.seen) || r.onlyProfile {
		return false
	}
	replacesInPlace := r.Replace && f.location == live.Plan.Source.Location
	return !r.Stage && !replacesInPlace
}

// meansStaged reports whether a row that has the staged master's content is about that file, though the live master
// may have the same. It is if it names the staged file, or a third place when only the staged file has left its own.
// If both have or neither has, the place must have the staged subtitles, and be more like the staged one by those or by its path.
func (r *Import) meansStaged(ctx context.Context, f *finding, staged, live *media.Title) bool {
	switch {
	case f.same == nil, f.location == live.Plan.Source.Location:
		return false
	case !f.seen.SameContent(live.Plan.Source), source.Redact(f.location) == source.Redact(f.seen.Location):
		return true
	}
	if hasLeft := r.isGone(ctx, f.seen); hasLeft != r.isGone(ctx, live.Plan.Source) {
		return hasLeft
	}
	if r.checkSidecars(ctx, staged, f.same) != nil {
		return false
	}
	if likeness := commonNames(f.location, f.seen.Location) - commonNames(f.location, live.Plan.Source.Location); likeness != 0 {
		return likeness > 0
	}
	return errors.Is(r.checkSidecars(ctx, staged, live.Plan.Source), encode.ErrSource)
}

// commonNames counts the whole names with which two paths both end.
func commonNames(a, b string) int { return strings.Count(a[len(a)-commonEnd(a, b):], "/") }

// compareMaster sets the finding's same, if the row's file has the content of a revision's master.
func (r *Import) compareMaster(ctx context.Context, f *finding, revision *media.Title) error {
	f.comparedTo, f.seen = revision.ID, revision.Plan.Source
	if r.Defaults && r.isSpareCopy(ctx, f) {
		f.location, f.same, f.elsewhere = f.seen.Location, f.seen, true
		return nil
	}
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
