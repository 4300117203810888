package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// checkFilesBeside is for a row that may not revise its title, and has the master where it was. A sidecar or a dub is
// media as much as the master is. So one that has changed or gone refuses the row, unless some location still has it.
func (r *Import) checkFilesBeside(ctx context.Context, f *finding, title *media.Title) error {
	if r.Defaults || f.location != title.Plan.Source.Location {
		return nil
	}
	var err error
	if len(revise.FilesBeside(&title.Plan)) > 0 {
		err = r.checkSidecars(ctx, title, new(f.sightings.after(title.Plan.Source, false)))
	}
	for _, file := range filesOf([]*media.Title{title}) {
		wasFound := file.isDub || file.isLeftBehind
		if err == nil && wasFound {
			err = r.checkFile(ctx, f, file)
		}
	}
	if isAny(err, encode.ErrSource, source.ErrChanged) {
		f.conflict = fmt.Errorf("one of its sidecars or dubs has changed or gone (%w): put that back, or make a new revision with --replace", err)
		return nil
	}
	if errors.Is(err, encode.ErrSourceUnavailable) {
		return err
	}
	return nil // the row needs no encoder, so the lack of its title's one must not stop it
}

// checkFile fails unless some location has a file, be it one that this import has found.
func (r *Import) checkFile(ctx context.Context, f *finding, file knownFile) error {
	var first error
	works := slices.ContainsFunc(new(f.sightings.after(file.Source, false)).Locations(), func(at media.Source) bool {
		_, err := r.Sources.Recognize(ctx, file.Source, at.Location, false)
		if first == nil && err != nil {
			first = fmt.Errorf("%s: %s: %w", file.track, source.Redact(at.Location), err)
		}
		return err == nil || errors.Is(err, source.ErrOutside) // which this import can't judge
	})
	if works {
		return nil
	}
	return first
}
