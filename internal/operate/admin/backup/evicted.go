package backup

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Archive is where the cluster evicts segments to.
type Archive interface {
	// Folders lists those of all the cluster's histories, in the present location.
	Folders(context.Context) ([]string, error)
	List(ctx context.Context, folder ledger.Archive, wanted func(media.Key) bool, visit func(ledger.Object) bool) error
	// Clock is a time that the archive's own clock has reached, in Unix seconds, or zero.
	Clock() int64
}

// Evicted records the segments that a ledger of this cluster saved and evicted, and that neither the backup nor
// the cluster knows of. Only saved segments go to the archive, and an object's name has its hash. Its id may
// have had other media then, so its label must show the media that the id has now.
func (m *Merge) Evicted(ctx context.Context, archive Archive) (found int, _ error) {
	if !m.Trusted {
		return 0, nil
	}
	var folders []string
	own, err := archive.Folders(ctx)
	for _, a := range append(m.backup.Archives(), m.live.Archives()...) {
		if a.Cleared != ledger.Borrowed {
			folders = append(folders, a.Folder)
		}
	}
	before := m.total.Segments
	for _, folder := range slices.Compact(slices.Sorted(slices.Values(append(folders, own...)))) {
		err = errors.Join(err, m.search(ctx, archive, ledger.Archive{Folder: folder}))
	}
	return m.total.Segments - before, err
}

func (m *Merge) search(ctx context.Context, archive Archive, folder ledger.Archive) error {
	return m.adopt(func(visit func(ledger.Adoption) bool) (err error) {
		listErr := archive.List(ctx, folder, m.lacks, func(o ledger.Object) bool {
			var title *media.Title
			if title, _, err = m.live.Title(o.Key.Title); title == nil || !m.fits(title, o, folder) {
				return err == nil
			}
			err = m.borrow(folder) // a folder that gave nothing leaves no trace
			return err == nil && visit(o.Adoption)
		})
		return errors.Join(err, listErr)
	})
}

// fits judges an object that has no label, from release 0.3 or in a store that keeps no metadata, by its place:
// it must be of a title of the backup, in the folder of the backup's history. That folder also has what was
// evicted before a return to snapshots, which may have given the same ids to other media. A backup has a record
// of all that its own ledger had evicted, so an object that is older and has none is from before such a return.
// And a backup that this history has seen may be from after one, whether or not it says how old it is.
func (m *Merge) fits(title *media.Title, o ledger.Object, folder ledger.Archive) bool {
	if o.Label != "" {
		return o.Label.Matches(ledger.LabelOf(title.Plan))
	}
	origin, named, _ := m.backup.Origin() // a failed read counts as no
	kept, known, _ := m.backup.Title(title.ID)
	return named && m.Own && o.Written >= origin.After && (!m.Seen || origin.History != m.into.Origin.History) &&
		strings.HasSuffix(folder.Folder, "-"+origin.History.String()+"/") && known && kept.Plan.Difference(&title.Plan) == ""
}

// lacks counts a failed read as no.
func (m *Merge) lacks(key media.Key) bool {
	if _, saved, err := m.live.Record(key); saved || err != nil {
		return false
	}
	_, known, _ := m.live.Title(key.Title)
	return known
}
