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
	List(ctx context.Context, folder ledger.Archive, wanted func(media.Key) bool, visit func(ledger.Adoption, ledger.Label) bool) error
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
		listErr := archive.List(ctx, folder, m.lacks, func(a ledger.Adoption, label ledger.Label) bool {
			var title *media.Title
			if title, _, err = m.live.Title(a.Key.Title); title == nil || !m.fits(title, label, folder) {
				return err == nil
			}
			err = m.borrow(folder) // a folder that gave nothing leaves no trace
			return err == nil && visit(a)
		})
		return errors.Join(err, listErr)
	})
}

// fits judges an object that has no label, from release 0.3 or in a store that keeps no metadata, by its place:
// it must be of a title of the backup, in the folder of the backup's history. A backup that this history has
// seen may be from after a return to snapshots, which gave the same ids to other media.
func (m *Merge) fits(title *media.Title, label ledger.Label, folder ledger.Archive) bool {
	if label != "" {
		return label.Matches(ledger.LabelOf(title.Plan))
	}
	origin, named, _ := m.backup.Origin() // a failed read counts as no
	kept, known, _ := m.backup.Title(title.ID)
	return named && m.Own && (!m.Seen || origin.History != m.into.Origin.History) &&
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
