package backup

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Archive is where the cluster evicts segments to.
type Archive interface {
	FolderOf(member.History) string
	List(ctx context.Context, folder ledger.Archive, visit func(ledger.Adoption) bool) error
}

// Evicted records the segments that the backup's ledger saved and evicted after the backup was made.
// Only saved segments go to the archive, and an object's name has its hash. It does not say which media
// the title had, so this looks only in the folder of the backup's own history, and at the backup's titles.
// A backup that this history has seen may be from after a return to snapshots, which gave the same ids to other media.
func (m *Merge) Evicted(ctx context.Context, archive Archive) (found int, err error) {
	origin, named, err := m.backup.Origin()
	if err != nil || !named || !m.Own || m.Seen && origin.History == m.into.Origin.History {
		return 0, err
	}
	folders := slices.DeleteFunc(m.backup.Archives(), func(a ledger.Archive) bool { return !strings.HasSuffix(a.Folder, "-"+origin.History.String()+"/") })
	if own := archive.FolderOf(origin.History); own != "" && !slices.ContainsFunc(folders, func(a ledger.Archive) bool { return a.Folder == own }) {
		folders = append(folders, ledger.Archive{Folder: own}) // which was first used after the backup
	}
	before := m.total.Segments
	for _, folder := range folders {
		err = errors.Join(err, m.adopt(func(visit func(ledger.Adoption) bool) (err error) {
			listErr := archive.List(ctx, folder, func(a ledger.Adoption) bool {
				if !m.lacks(a.Key) {
					return true
				}
				err = m.borrow(folder) // a folder that gave nothing leaves no trace
				return err == nil && visit(a)
			})
			return errors.Join(err, listErr)
		}))
	}
	return m.total.Segments - before, err
}

// lacks counts a failed read as no.
func (m *Merge) lacks(key media.Key) bool {
	if _, saved, err := m.live.Record(key); saved || err != nil {
		return false
	}
	_, known, _ := m.backup.Title(key.Title)
	return known && !slices.ContainsFunc(m.clashes, func(t *media.Title) bool { return t.ID == key.Title })
}
