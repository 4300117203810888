package importer

import (
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// An import that finds a title's file somewhere adds that location, in every living revision that has the file. It
// drops a location only if the store says that the file has gone from there, and another location works. So it never
// chooses between two copies. Their order only decides which one a read tries first.

// sightings are what has been learnt of where one title's files are.
type sightings struct {
	found []sighting
	gone  []media.Source // one record for each location that has lost its file
}

// A sighting is a location at which a file was found.
type sighting struct {
	file knownFile    // as it was recorded at the time
	at   media.Source // with that location alone
	// withMaster says that this is where the row has the file. It is tried first once an operator has moved the title.
	// Any other location is tried first only if the present one is gone.
	withMaster bool
	// isBare says that the row's place lacks some of the title's sidecars or dubs, and so is never tried first.
	isBare bool
}

func (s sightings) and(more sightings) sightings {
	return sightings{slices.Concat(s.found, more.found), slices.Concat(s.gone, more.gone)}
}

func (s sightings) isGone(file *media.Source) bool {
	return slices.ContainsFunc(s.gone, func(gone media.Source) bool { return gone.Location == file.Location && gone.SameContent(file) })
}

// after gives a file's new record. With isMove, the operator has moved the title to the row's place.
func (s sightings) after(file *media.Source, isMove bool) media.Source {
	now, leader := *file, (*media.Source)(nil)
	for _, seen := range s.found {
		mayLead := seen.file.Location == file.Location && !seen.isBare
		isMoved := mayLead && isMove && seen.withMaster
		isLost := mayLead && leader == nil && s.isGone(file)
		leads := isMoved || isLost
		switch {
		case file.Digest == nil: // nothing proves a second location, so it keeps just one
			if replaces := leads || seen.at.Location == file.Location; replaces && seen.file.SameRecord(file) {
				now, now.Recipe = seen.at, file.Recipe
			}
		case file.SameDigest(&seen.at):
			now = s.withoutGone(now) // which makes room
			now = s.withoutGone(now.With(&seen.at, false))
			if leads {
				leader = &seen.at
			}
		}
	}
	if leader != nil {
		now = now.With(leader, true)
	}
	return now
}

func (s sightings) withoutGone(file media.Source) media.Source {
	for _, gone := range s.gone {
		if gone.SameDigest(&file) {
			file = file.Without(gone.Location)
		}
	}
	return file
}

// relocations records the sightings in a title's living revisions.
func (s sightings) relocations(living []*media.Title, isMove bool) (moves []ledger.Relocation) {
	files := filesOf(living)
	for _, file := range files {
		if to := s.after(file.Source, isMove); !to.SameRecord(file.Source) {
			moves = append(moves, ledger.Relocation{ID: file.name, From: file.Source, To: to})
		}
	}
	// A file with no digest may have got one, or moved, since it was looked at. The ledger refuses the move of a
	// record that it no longer has, and the row is then read again.
	for _, seen := range s.found {
		isCurrent := slices.ContainsFunc(files, func(file knownFile) bool {
			return file.SameRecord(seen.file.Source) || file.Location == seen.at.Location
		})
		if seen.file.Digest == nil && !isCurrent {
			moves = append(moves, ledger.Relocation{ID: seen.file.name, From: seen.file.Source, To: seen.at})
		}
	}
	return moves
}

// shareWith gives the files of a new revision every location that its title has for them.
func (s sightings) shareWith(plan *media.Plan, living []*media.Title) {
	s.found, plan.Files = slices.Clone(s.found), slices.Clone(plan.Files)
	for i := range s.found {
		s.found[i].isBare = false // the new revision needs only what the row's place has
	}
	if plan.Source != nil {
		plan.Source = new(*plan.Source)
	}
	for _, own := range plan.Sources() {
		for _, file := range filesOf(living) {
			if own.SameDigest(file.Source) {
				*own = own.WithAllOf(new(s.withoutGone(*file.Source)))
			}
		}
		*own = s.after(own, true)
	}
}

// Relocate is for a change of tracks, whose plan has read some files anew. It gives the plan every known location of
// those, and the title's living revisions the new ones.
func Relocate(plan *media.Plan, living []*media.Title, isStaged bool) []ledger.Relocation {
	var s sightings
	files := filesOf(living)
	for i := range plan.Files {
		read := plan.Files[i].Source
		if slices.ContainsFunc(files, func(file knownFile) bool { return file.SameRecord(&read) }) {
			continue
		}
		for _, file := range files {
			if file.SameDigest(&read) { // a dub stays first where its master has it
				s.found = append(s.found, sighting{file: file, at: read, withMaster: file.isAdded})
			}
		}
	}
	s.shareWith(plan, living)
	return s.relocations(living, !isStaged)
}

// knownFile is one file of a title.
type knownFile struct {
	*media.Source
	name         media.TitleID // by which a relocation names it
	revision     *media.Title  // the first that was found to have it
	track        media.Rendition
	isDub        bool // an import found it beside the master
	isAdded      bool
	isLeftBehind bool // by an earlier master, beside which an import found it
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
				file.isLeftBehind = further.FormerPath != ""
				file.isDub = !further.Added && track.Rendition.Kind() == media.Audio
			}
			if file.Source != nil && !slices.ContainsFunc(files, func(f knownFile) bool { return f.SameRecord(file.Source) }) {
				files = append(files, file)
			}
		}
	}
	return files
}
