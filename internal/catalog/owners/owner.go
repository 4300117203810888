package owners

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Owner is a title that has or had some file.
type Owner struct{ ledger.TitleFiles }

func (o Owner) files() []media.FileID {
	files := slices.Clone(o.Restricted)
	for _, revision := range o.Revisions {
		files = append(files, revision.Plan.FileIDs()...)
	}
	return files
}

// Had reports whether any revision, living or deleted, has such a file.
func (o Owner) Had(is func(media.FileID) bool) bool { return slices.ContainsFunc(o.files(), is) }

// IsRestricted reports whether the title is withdrawn, deleted or staged, or has dates or keys.
func (o Owner) IsRestricted(now time.Time) bool {
	return len(o.Revisions) == 0 || IsLooser(media.Availability{}, o.Revisions[0].Availability, now)
}

// HasRemovals reports whether an operator has removed one of its tracks, which another title of its film would air.
func (o Owner) HasRemovals() bool {
	hasOne := func(revision *media.Title) bool { return revision != nil && revise.RemovedKinds(revision) != 0 }
	if len(o.Revisions) == 0 {
		return false
	}
	return hasOne(o.Revisions[0]) || hasOne(o.Live)
}

// RemovedBeforeDeletion gives the kinds of track that the title lacked at any of its deletions.
func (o Owner) RemovedBeforeDeletion() (kinds media.Kinds) {
	for _, note := range o.Restricted {
		kinds |= note.Removed
	}
	return kinds
}

// StagedBeforeDeletion reports whether the title may have had a staged revision at any of its deletions. Of one before
// cluster version 10, the ledger knows only whether the title was ever staged.
func (o Owner) StagedBeforeDeletion(wasEverStaged bool) bool {
	isUnknown := wasEverStaged && !slices.ContainsFunc(o.Restricted, func(note media.FileID) bool { return note.Settled })
	return isUnknown || slices.ContainsFunc(o.Restricted, func(note media.FileID) bool { return note.Staged })
}

// DatesBeforeDeletion gives the latest start and the earliest end that the title had at any of its deletions.
func (o Owner) DatesBeforeDeletion() (from, until media.Date) {
	for _, note := range o.Restricted {
		from = max(from, note.From)
		if note.Until != 0 {
			until = min(cmp.Or(until, note.Until), note.Until)
		}
	}
	return from, until
}

// AvailabilityOf says when and how the title lets one of its films play.
func (o Owner) AvailabilityOf(file media.FileID) media.Availability {
	a := media.Availability{Withdrawn: true}
	for _, revision := range o.Revisions { // the oldest that has the film decides
		if slices.ContainsFunc(revision.Plan.FileIDs(), file.SameContent) {
			a = revision.Availability
			if hasAired := o.Live != nil && revision.ID.Revision() <= o.Live.ID.Revision(); hasAired {
				a.Held = ""
			}
		}
	}
	return a
}

// AirsMoreOf reports whether viewers get a film as this title at a time or in a way that an availability forbids.
func (o Owner) AirsMoreOf(film media.FileID, than media.Availability, now time.Time) bool {
	if o.Live == nil || o.Live.Plan.Source == nil || !o.Live.Plan.Source.FileID().SameContent(film) {
		return false
	}
	return IsLooser(o.AvailabilityOf(film), than, now)
}

// IsLooser reports whether one availability would let a film play at a time or in a way that another does not.
func IsLooser(a, than media.Availability, now time.Time) bool {
	startsSooner := than.From > max(a.From, media.DateOf(now))
	endsLater := than.Until != 0 && than.Until < cmp.Or(a.Until, math.MaxInt64)
	lacksKeys := than.Protection != "" && a.Protection == ""
	airs := than.Held != "" && a.Held == ""
	goesFurther := than.Withdrawn || startsSooner || endsLater || lacksKeys || airs
	return goesFurther && a.Warmable(now)
}

// Whereabouts lists, for each master that the title has or had, the places at which a listing could find it. It
// leaves out a master that an operator has confirmed to be gone. If nothing is known of a deleted title's file, it has
// one empty place.
func (o Owner) Whereabouts() (masters [][]media.FileID) {
	byContent := map[uint64][]media.FileID{}
	for _, file := range o.TitleFiles.Whereabouts() {
		byContent[file.Samples] = append(byContent[file.Samples], file)
	}
	if len(o.Revisions) == 0 {
		byContent = o.lastWhereabouts()
	}
	for _, samples := range slices.Sorted(maps.Keys(byContent)) {
		isOpen := func(file media.FileID) bool { return !o.lastNoteOf(file).Gone }
		if slices.ContainsFunc(byContent[samples], isOpen) {
			masters = append(masters, byContent[samples])
		}
	}
	return masters
}

// lastNoteOf gives the latest word on whether a file has left its place.
func (o Owner) lastNoteOf(file media.FileID) media.FileID {
	last := file.Hashes()
	for _, note := range o.Restricted {
		leftAgain := note.Returns == last.Returns && note.Gone
		isLater := note.Returns > last.Returns || leftAgain
		if note.Hashes() == file.Hashes() && isLater {
			last = note
		}
	}
	return last
}

// NoteOfLeaving records an operator's word that a file has left its place.
func (o Owner) NoteOfLeaving(file media.FileID) ledger.Relocation {
	note := o.lastNoteOf(file)
	note.Gone = true
	return ledger.Relocation{ID: o.ID, Note: &note}
}

// notesOfReturn takes that word back, for the files that have been found in their places again.
func (o Owner) notesOfReturn(byPlace map[uint64]media.FileID) (notes []ledger.Relocation) {
	for _, note := range o.Restricted {
		if note.Gone && note == o.lastNoteOf(note) && note.SameContent(byPlace[note.Place]) {
			note.Gone, note.Returns = false, note.Returns+1
			notes = append(notes, ledger.Relocation{ID: o.ID, Note: &note})
		}
	}
	return notes
}

// lastWhereabouts is for a title with no revision. Before cluster version 10, or once its ledger is lost, there are only
// hashes, which don't tell masters from dubs. Those count as the places of one file.
func (o Owner) lastWhereabouts() map[uint64][]media.FileID {
	located, hashed := map[uint64][]media.FileID{}, map[uint64][]media.FileID{}
	for _, file := range o.Restricted {
		switch {
		case file.Location != "":
			located[file.Samples] = append(located[file.Samples], file)
		case file.Place != 0 && file.OnlyHashes():
			hashed[0] = append(hashed[0], file)
		}
	}
	switch {
	case len(located) > 0:
		return located
	case len(o.Restricted) == 0:
		hashed[0] = []media.FileID{{}}
	}
	return hashed
}
