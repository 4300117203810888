package importer

import (
	"context"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Keys has the protection that each title is to get.
type Keys map[media.TitleID]*media.Protection

// getKeys comes before any source is read, so that a key server's fault shows at once.
func (r *Import) getKeys(ctx context.Context) (err error) {
	if r.Protect == nil {
		return nil
	}
	ids := make([]media.TitleID, len(r.Rows))
	for i := range r.Rows {
		ids[i] = r.Rows[i].ID
	}
	r.keys, err = r.KeysFor(ctx, r.Protect, ids, r.DryRun)
	return err
}

// editOf has the values that a row and the request give. It goes into the log with the row's media, so a
// title that is imported with keys never plays in clear.
func (r *Import) editOf(row *catalog.Row) ledger.Edit {
	edit := EditOf(row, r.Withdrawn)
	edit.Protection = r.keys[row.ID]
	return edit
}
