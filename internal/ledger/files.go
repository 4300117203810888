package ledger

import (
	"bytes"
	"errors"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// A deletion drops a revision's plan, but leaves its files in the operator's folder. An import of that folder must
// still know them under any name, or the film would play again. The loss of a ledger drops plans too, while the
// disks keep withdrawals, dates and keys. So from cluster version 7 the ledger notes the ids of a revision's files
// when it is deleted or restricted, and they travel with the title's restrictions.

// TitleFiles says which files one title has, and had.
type TitleFiles struct {
	ID         media.TitleID
	Revisions  []*media.Title // the living ones, from the newest back
	Live       *media.Title   // the one that is not staged, or nil
	Restricted []media.FileID // of all revisions that were ever deleted or restricted
}

// Masters gives those of the newest revision and the live one, which are the files that an operator must keep.
func (t TitleFiles) Masters() (masters []*media.Source) {
	for i, revision := range t.Revisions {
		if isNeeded := i == 0 || revision == t.Live; isNeeded && revision.Plan.Source != nil {
			masters = append(masters, revision.Plan.Source)
		}
	}
	return masters
}

// Whereabouts gives each place at which a listing could find the master of any revision. It leaves out an earlier master
// that a later one has overwritten, since that explains where it went.
func (t TitleFiles) Whereabouts() (files []media.FileID) {
	needed := t.Masters()
	for _, revision := range t.Revisions {
		master := revision.Plan.Source
		if master == nil {
			continue
		}
		var places []media.FileID
		for _, at := range master.Locations() {
			if file := at.Whereabouts(); file.Place != 0 && !slices.Contains(files, file) {
				places = append(places, file)
			}
		}
		if !slices.Contains(needed, master) {
			places = slices.DeleteFunc(places, func(file media.FileID) bool { return slices.ContainsFunc(files, file.SamePlace) })
		}
		files = append(files, places...)
	}
	return files
}

// FilesOf reads past the cache of titles.
func (l *Ledger) FilesOf(id media.TitleID) (TitleFiles, error) { return filesOf(l.db, id) }

func filesOf(db reader, id media.TitleID) (TitleFiles, error) {
	files := TitleFiles{ID: id.Base()}
	livingErr := eachLiving(db, id, func(revision *media.Title) bool {
		files.Revisions = append(files.Revisions, revision)
		isNewestAndLive := revision.Held == "" && !revision.Replaced
		if isNewestAndLive || revision.Held == revision.Content() {
			files.Live = revision
		}
		return true
	})
	var err error
	files.Restricted, err = restrictedFilesOf(db, id)
	return files, errors.Join(livingErr, err)
}

// TitlesWithFiles lists the titles that have a file or may have had one, some perhaps twice.
func (l *Ledger) TitlesWithFiles() (ids []media.TitleID, _ error) {
	var shape []byte // most stand-ins have the same
	hasFiles := false
	livingErr := each(l.db, []byte{spaceTitle}, []byte{spaceTitle + 1}, func(key, value []byte) (bool, error) {
		stored, err := parseTitle(value)
		if err == nil && !bytes.Equal(stored.shape, shape) {
			var plan media.Plan
			plan, err = parsePlan(stored.shape, stored.frames)
			shape, hasFiles = bytes.Clone(stored.shape), len(plan.Sources()) > 0
		}
		if hasFiles {
			ids = append(ids, media.TitleID(key[1:]).Base())
		}
		return true, err
	})
	restrictedErr := each(l.db, []byte{spaceFiles}, []byte{spaceFiles + 1}, func(key, _ []byte) (bool, error) {
		ids = append(ids, media.TitleID(key[1:]))
		return true, nil
	})
	return ids, errors.Join(livingErr, restrictedErr)
}

func restrictedFilesOf(db reader, id media.TitleID) ([]media.FileID, error) {
	files, _, err := lookup(db, idKey(spaceFiles, id.Base()), decodeAs[[]media.FileID])
	return files, err
}

func (d *catalogTxn) addRestrictedFiles(id media.TitleID, files []media.FileID) error {
	if len(files) == 0 || d.version < member.Version7 {
		return nil
	}
	known, err := restrictedFilesOf(d, id)
	if err != nil {
		return err
	}
	if all := merge.JoinFiles(known, files); len(all) > len(known) {
		d.set(idKey(spaceFiles, id.Base()), must(encoding.Marshal(all)))
		d.change.Titles = append(d.change.Titles, id)
	}
	return nil
}

// restrictFiles notes the files of all of a title's revisions.
func (d *catalogTxn) restrictFiles(id media.TitleID) error {
	var files []media.FileID
	err := eachLiving(d, id, func(revision *media.Title) bool {
		files = append(files, revision.Plan.FileIDs()...)
		return true
	})
	return errors.Join(err, d.addRestrictedFiles(id, files))
}

// noteWhereabouts keeps the paths of the masters of a title that is being deleted. By those, an import can tell a film
// that is still in its place from one that may have been renamed and edited.
func (d *catalogTxn) noteWhereabouts(id media.TitleID) error {
	if d.version < member.Version10 {
		return nil
	}
	title, err := filesOf(d, id)
	return errors.Join(err, d.addRestrictedFiles(id, title.Whereabouts()))
}

// readTitle supplies the files of a title that was restricted before cluster version 7, of which the ledger noted
// none. Only views do so, since the log must apply as it always has.
func (v *View) readTitle(id media.TitleID) (*titleView, error) {
	t, err := readTitle(v.db, v.terms, id)
	lacksFiles := len(t.RestrictedFiles) == 0 && t.listing.Availability != media.Availability{}
	if err != nil || v.Version < member.Version7 || !lacksFiles {
		return t, err
	}
	return t, eachLiving(v.db, id, func(revision *media.Title) bool {
		t.RestrictedFiles = merge.JoinFiles(t.RestrictedFiles, revision.Plan.FileIDs())
		return true
	})
}
