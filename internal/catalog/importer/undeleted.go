package importer

import (
	"errors"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/catalog/owners"
	"github.com/wick-cluster/wick/internal/media"
)

var errWasStaged = errors.New(`it had a staged revision before it was deleted, and this row may have that: add --stage, and air it with "wick catalog promote"`)

// checkUndeletion refuses a row that brings a title back and is silent on its staging or on a date that it had, or is
// from an export that is older than that date. A deletion lifts both, so to delete a title and import it afresh would
// otherwise air it before its promotion, before its embargo or after its end.
func (r *Import) checkUndeletion(row *catalog.Row, willHave media.Availability, wasEverStaged bool) error {
	files, err := r.Ledger.FilesOf(row.ID)
	if err != nil {
		return err
	}
	ask := func(column string, date media.Date) error {
		return fmt.Errorf(`it was deleted with %s %s: import a row that has a date in that column, or "none"`, column, date.Time().Format(time.RFC3339Nano))
	}
	title := owners.Owner{TitleFiles: files}
	from, until := title.DatesBeforeDeletion()
	switch {
	case title.StagedBeforeDeletion(wasEverStaged) && !r.Stage:
		return errWasStaged
	case from > media.DateOf(time.Now()) && row.From == nil && willHave.From == 0:
		return ask("available_from", from)
	case until != 0 && row.Until == nil && willHave.Until == 0:
		return ask("available_until", until)
	}
	return checkOutdated(row, media.Availability{From: from, Until: until})
}
