package ledger

import (
	"cmp"
	"context"
	"fmt"

	"github.com/wick-cluster/wick/internal/media"
)

// Footprint is what is saved of one rendition under one name.
type Footprint struct {
	Name      media.TitleID
	Rendition media.Rendition
	Segments  int
	Pruned    int   // segments besides those
	OnDisks   int64 // bytes, of all copies that the records name
	Archived  int64 // bytes
}

// EachFootprint visits the tracks that have records: those of all revisions of some titles. It reads each of their records.
func (l *Ledger) EachFootprint(ctx context.Context, ids []media.TitleID, visit func(Footprint)) error {
	if _, err := l.catchUpStore(); err != nil {
		return fmt.Errorf("add up records: %w", err)
	}
	for _, id := range ids {
		var sum Footprint
		flush := func() {
			if sum.Segments+sum.Pruned > 0 {
				visit(sum)
			}
		}
		err := l.eachStoredHashOf(id, func(key media.Key, record Record) bool {
			if key.Title != sum.Name || key.Rendition != sum.Rendition {
				flush()
				sum = Footprint{Name: key.Title, Rendition: key.Rendition}
			}
			sum.add(record)
			return true
		})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return fmt.Errorf("add up records: %w", err)
		}
		flush()
	}
	return nil
}

func (f *Footprint) add(record Record) {
	if record.Facts.Pruned {
		f.Pruned++
		return
	}
	f.Segments++
	f.OnDisks += int64(record.Size) * int64(len(record.Holders))
	if record.Facts.Archived {
		f.Archived += int64(record.Size)
	}
}

// EachHashOf is ScanHashes for all revisions of one title.
func (l *Ledger) EachHashOf(id media.TitleID, visit func(media.Key, Record) bool) error {
	if _, err := l.catchUpStore(); err != nil {
		return fmt.Errorf("scan records: %w", err)
	}
	return l.eachStoredHashOf(id, visit)
}

func (l *Ledger) eachStoredHashOf(id media.TitleID, visit func(media.Key, Record) bool) (err error) {
	var name media.TitleID
	more := true
	// A track has the title's id, or that with a revision's number or a hash after a tilde.
	for _, separator := range []byte{0, '~'} {
		if !more || err != nil {
			break
		}
		lo, hi := append(idKey(spaceRecord, id.Base()), separator), append(idKey(spaceRecord, id.Base()), separator+1)
		err = each(l.db, lo, hi, func(key, value []byte) (bool, error) {
			title, rendition, index, badKey := splitRecordKey(key)
			if string(title) != string(name) {
				name = media.TitleID(title)
			}
			record, err := parseRecord(value)
			if badKey == nil && err == nil && !l.hidden(name) {
				more = visit(media.Key{Title: name, Rendition: rendition, Index: index}, record)
			}
			return more, cmp.Or(badKey, err)
		})
	}
	return err
}
