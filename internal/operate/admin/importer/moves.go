package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// After an import from a new place, operators erase the old one. So an import finds where each file of every
// living revision is now, whether or not it also makes a revision.

// moves are those of one title's files.
type moves []ledger.Relocation

// after gives the record that a file has once it has moved.
func (m moves) after(file *media.Source) media.Source {
	for _, move := range m {
		if move.From.SameRecord(file) {
			move.To.Recipe = file.Recipe
			return move.To
		}
	}
	return *file
}

// areDue reports whether a plan has some file elsewhere than where it was found.
func (m moves) areDue(plan *media.Plan) bool {
	return slices.ContainsFunc(m, func(move ledger.Relocation) bool {
		return slices.ContainsFunc(plan.Sources(), func(file *media.Source) bool { return file.SameContent(&move.To) && file.Location != move.To.Location })
	})
}

// applyTo moves the further files of a plan.
func (m moves) applyTo(plan *media.Plan) {
	plan.Files = slices.Clone(plan.Files)
	for i := range plan.Files {
		plan.Files[i].Source = m.after(&plan.Files[i].Source)
	}
}

// knownFile is one file of a title.
type knownFile struct {
	*media.Source
	name     media.TitleID // by which a relocation names it
	revision *media.Title  // the first that was found to have it
	track    media.Rendition
	isDub    bool // an import found it beside the master
	isAdded  bool
}

func (f knownFile) isMaster() bool { return f.Source == f.revision.Plan.Source }

// filesOf lists each file of some revisions once.
func filesOf(revisions []*media.Title) (files []knownFile) {
	for _, revision := range revisions {
		// The master comes first, even if every track is listed under a further file.
		for _, track := range append([]media.Track{{}}, revision.Plan.Listed...) {
			file := knownFile{Source: revision.Plan.Source, name: revision.ID, revision: revision, track: track.Rendition}
			if track.File > 0 {
				further := &revision.Plan.Files[track.File-1]
				file.Source, file.name, file.isAdded = &further.Source, revision.NameOf(&track), further.Added
				file.isDub = !further.Added && track.Rendition.Kind() == media.Audio
			}
			if file.Source != nil && !slices.ContainsFunc(files, func(f knownFile) bool { return f.SameRecord(file.Source) }) {
				files = append(files, file)
			}
		}
	}
	return files
}

// search looks for a title's files, given where a row has its master.
type search struct {
	*Import
	base     *media.Title  // the revision that the row is compared with
	location string        // of the row's file
	same     *media.Source // the record of that, if it has the content of the base's master
	probed   *media.Plan   // of the row's file, or nil
	// replaces says that a new revision will do without whatever is not found.
	replaces bool
}

// findMoves fails if the base would be left without a dub.
func (s search) findMoves(ctx context.Context, living []*media.Title) (found moves, _ error) {
	revisions := []*media.Title{s.base}
	if s.Ledger.Has(member.Version7) { // before, a relocation reaches only the newest record of a track's file
		revisions = append(revisions, living...)
	}
	for _, file := range filesOf(revisions) {
		to, err := s.find(ctx, file)
		if err != nil {
			return nil, err
		}
		if to != nil && !to.SameRecord(file.Source) {
			found = append(found, ledger.Relocation{ID: file.name, From: file.Source, To: *to})
		}
	}
	return found, nil
}

// find gives a file's new record, or nil if it keeps its old one.
func (s search) find(ctx context.Context, file knownFile) (*media.Source, error) {
	master := s.base.Plan.Source
	if file.SameRecord(master) && s.same != nil {
		return s.same, nil
	}
	expected := source.MovedWith(file.Location, master.Location, s.location)
	if to := s.byDigest(file, expected); to != nil {
		if !slices.Contains(expected, to.Location) {
			to = cmp.Or(s.inMovedLibrary(ctx, file), to)
		}
		if to.Location == file.Location || s.wouldLoseSubtitles(ctx, file, to) {
			return nil, nil
		}
		return to, nil
	}
	var absent error
	for _, location := range expected {
		if location == file.Location {
			if s.location != master.Location {
				absent = s.Sources.Glance(ctx, location, file.Source)
			}
			break
		}
		var there source.Recognition
		there, absent = s.Sources.Recognize(ctx, file.Source, location, false)
		if absent == nil && !there.Unknown {
			return &there.Record, nil
		}
	}
	if to := s.amongCompanions(ctx, file); to != nil {
		return to, nil
	}
	// Another revision's master may move with this row, and its own row would then look no further.
	if !file.isMaster() && s.location != master.Location {
		if to := s.inMovedLibrary(ctx, file); to != nil {
			return to, nil
		}
	}
	if absent != nil && file.isDub && file.revision == s.base && !s.replaces {
		return nil, fmt.Errorf("its %s is not at the new place (%w): put it there too, or make a new revision with --replace", file.track, fromSources(absent))
	}
	return nil, nil
}

// inMovedLibrary finds a lost file whose path has changed as the base's master's has, as when a folder above both is renamed.
func (s search) inMovedLibrary(ctx context.Context, file knownFile) *media.Source {
	master := s.base.Plan.Source.Location
	kept := commonEnd(master, s.location)
	rest, isBelow := strings.CutPrefix(file.Location, master[:len(master)-kept])
	if !isBelow || !media.IsListable(s.location) || !s.isGone(ctx, file.Source) {
		return nil
	}
	there, err := s.Sources.Recognize(ctx, file.Source, s.location[:len(s.location)-kept]+rest, false)
	if err != nil || there.Unknown {
		return nil
	}
	return &there.Record
}

// wouldLoseSubtitles reports whether a file is another revision's master, whose sidecars are only where it still lies.
func (s search) wouldLoseSubtitles(ctx context.Context, file knownFile, to *media.Source) bool {
	return file.isMaster() && s.checkSidecars(ctx, file.revision, to) != nil && !s.isGone(ctx, file.Source)
}

// byDigest finds a file among those that have been read whole. Of several copies, it prefers one at an expected place.
func (s search) byDigest(file knownFile, expected []string) (found *media.Source) {
	var read []*media.Source
	if s.same != nil {
		read = append(read, s.same)
	}
	if s.probed != nil {
		read = append(read, s.probed.Sources()...)
	}
	for _, there := range read {
		switch {
		case file.Digest == nil || !bytes.Equal(there.Digest, file.Digest):
		case slices.Contains(expected, there.Location):
			return there
		case found == nil && !file.isAdded: // an operator chose that one's place
			found = there
		}
	}
	return found
}

// amongCompanions finds an added file that has left its place for one beside the master.
func (s search) amongCompanions(ctx context.Context, file knownFile) *media.Source {
	if !file.isAdded || s.probed == nil || !s.isGone(ctx, file.Source) {
		return nil
	}
	var locations []string
	for _, dub := range s.probed.Files {
		locations = append(locations, dub.Source.Location)
	}
	for _, name := range recipe.Sidecars(s.probed.Source.Recipe) {
		locations = append(locations, source.Beside(s.location, name))
	}
	for _, location := range locations {
		if there, err := s.Sources.Recognize(ctx, file.Source, location, false); err == nil {
			return &there.Record
		}
	}
	return nil
}

// isGone reports whether a file's store says that it is missing, or is another. A store that is down says neither.
func (r *Import) isGone(ctx context.Context, file *media.Source) bool {
	err := r.Sources.Glance(ctx, file.Location, file)
	return isAny(err, encode.ErrSource, source.ErrChanged) && !errors.Is(err, source.ErrOutside)
}

// checkSidecars refuses a new place for a master that lacks a revision's files of subtitles.
func (r *Import) checkSidecars(ctx context.Context, revision *media.Title, to *media.Source) error {
	master := revision.Plan.Source
	if source.Redact(to.Location) == source.Redact(master.Location) {
		return nil
	}
	for n, file := range revision.Plan.Sources() { // sidecars that came later list the master again, with their own recipe
		if !file.SameContent(master) {
			continue
		}
		err := r.Sources.CheckSidecars(ctx, &media.Title{ID: revision.ID, Plan: revision.Plan.OfFile(uint8(n)).Relocated(to)}, nil)
		if errors.Is(err, encode.ErrSource) {
			return fmt.Errorf("its subtitles are not at the new place (%w): put them there too, or make a new revision with --replace", err)
		} else if err != nil {
			return fromSources(err)
		}
	}
	return nil
}

// follow notes where the files of a row's own title are now.
func (r *Import) follow(ctx context.Context, f *finding, base *media.Title, files ledger.TitleFiles) (err error) {
	if f.seen == nil {
		return nil
	}
	f.moves, err = search{r, base, f.location, f.same, f.plan, r.Replace}.findMoves(ctx, files.Revisions)
	r.chooseMoves(ctx, f, base, files)
	if err != nil || f.same == nil {
		return err
	}
	err = r.checkSidecars(ctx, base, f.same)
	if r.Replace && errors.Is(err, encode.ErrSource) {
		return nil
	}
	return err
}

// chooseMoves keeps what has aired away from the files of a staged delivery, which may yet be taken back and erased.
// An aired file follows such a row only if it is gone, if an import that does not stage renews its URL, or if an
// ordinary import finds that it moved with the staged master.
func (r *Import) chooseMoves(ctx context.Context, f *finding, base *media.Title, files ledger.TitleFiles) {
	f.movesIfRevised, f.movesIfSame = f.moves, f.moves
	isStaged := r.Stage || base.Held != ""
	if !isStaged || files.Live == nil {
		return
	}
	isUnaired := func(revision *media.Title) bool { return revision.ID.Revision() > files.Live.ID.Revision() }
	aired := filesOf(slices.DeleteFunc(slices.Clone(files.Revisions), isUnaired))
	f.movesIfRevised, f.movesIfSame = nil, nil
	for _, move := range f.moves {
		hasAired := slices.ContainsFunc(aired, func(file knownFile) bool { return file.SameRecord(move.From) })
		master := base.Plan.Source
		isRenewed := !r.Stage && source.Renews(move.To.Location, move.From.Location, master.Location)
		stays := hasAired && move.To.Location != move.From.Location && !isRenewed && !r.isGone(ctx, move.From)
		if !stays {
			f.movesIfRevised = append(f.movesIfRevised, move)
		}
		withMaster := move.From.SameRecord(master) || slices.Contains(source.MovedWith(move.From.Location, master.Location, f.location), move.To.Location)
		isMeant := withMaster || !isUnaired(base)
		follows := isMeant && !r.Stage
		if !stays || follows {
			f.movesIfSame = append(f.movesIfSame, move)
		}
	}
}

// leavesMasterBehind reports whether a row has a copy of a revision's master, to which that revision may not move.
func (f *finding) leavesMasterBehind(revision *media.Title) bool {
	master := revision.Plan.Source
	return master != nil && f.moves.after(master).Location != f.movesIfSame.after(master).Location
}
