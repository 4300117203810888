package ledger

import (
	"maps"
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

// To delete a revision or to move a file, a rule must look at all of the title's living revisions. One entry may
// delete thousands of a title's revisions, or move dozens of its files, and no node records a save meanwhile.
// So the rules decode a title's revisions once for all such rows, and keep them in the types of this file.

// trackUses counts, for each of one title's track names, the living revisions that list it.
type trackUses map[media.TitleID]int

// count adds a revision, or takes it away if step is -1. One from release 0.4 or older lists its own id
// as a name. That use is left out, so that the count says who else needs those tracks.
func (u trackUses) count(revision *media.Title, step int) {
	for _, name := range revision.Names() {
		if name != revision.ID {
			u[name] += step
		}
	}
}

// usesOf counts a title's uses when they are first needed. removeRevision keeps them true, and writeTitle drops them.
func (d *catalogTxn) usesOf(id media.TitleID) (trackUses, error) {
	if uses, counted := d.uses[id.Base()]; counted {
		return uses, nil
	}
	uses := trackUses{}
	d.uses[id.Base()] = uses
	return uses, eachLiving(d, id, func(revision *media.Title) bool {
		uses.count(revision, 1)
		return true
	})
}

// lineage is one title's living revisions, in which files are being moved.
type lineage struct {
	revisions []*media.Title // from the newest back
	changed   map[media.TitleID]*media.Title
}

// moveFiles has a function move files in a title's revisions, and then writes those that changed.
func (d *catalogTxn) moveFiles(id media.TitleID, move func(*lineage)) error {
	title := &lineage{changed: map[media.TitleID]*media.Title{}}
	err := eachLiving(d, id, func(revision *media.Title) bool {
		title.revisions = append(title.revisions, revision)
		return true
	})
	if err != nil {
		return err
	}
	move(title)
	for _, changed := range slices.Sorted(maps.Keys(title.changed)) {
		d.writeRevision(title.changed[changed])
	}
	return nil
}

// sourceOf finds the file of a revision, by its id or its content, or of a track. It is nil if there is none.
func (l *lineage) sourceOf(id media.TitleID) *media.Source {
	for _, revision := range l.revisions {
		if revision.ID == id {
			return revision.Plan.Source
		}
		if !id.Hashed() {
			continue
		}
		if track := trackNamed(revision, id); track != nil {
			return revision.Plan.OfFile(track.File).Source
		}
		if revision.Plan.Named && revision.Content() == id {
			return revision.Plan.Source
		}
	}
	return nil
}

// has reports whether some revision has a file with that record.
func (l *lineage) has(record *media.Source) bool {
	return slices.ContainsFunc(l.revisions, func(revision *media.Title) bool {
		return slices.ContainsFunc(revision.Plan.Sources(), record.SameRecord)
	})
}

// move gives a file its new record in every revision that has the old one. Revisions share tracks,
// and so must agree on where those come from.
func (l *lineage) move(from, to media.Source) {
	for _, revision := range l.revisions {
		for _, source := range revision.Plan.Sources() {
			if source.SameRecord(&from) {
				to.Recipe = source.Recipe
				*source = to
				l.changed[revision.ID] = revision
			}
		}
	}
}
