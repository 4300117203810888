package legacy

import (
	"encoding/binary"
	"fmt"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

func (d *catalogTxn) deleteTitle(deletion Deletion) error {
	id := deletion.ID
	if err := checkID(id); err != nil {
		return refuse(id, err)
	}
	listing, err := d.read.listing(id)
	if err != nil {
		return err
	}
	current, listed, err := d.read.title(id.At(listing.Revision))
	if err != nil {
		return err
	}
	reachesCurrent := listed && id.Revision() >= listing.Revision
	switch {
	case deletion.Alone && reachesCurrent:
		d.unrank(id.At(listing.Revision), current.popularity)
		listing.Revision, listing.Decided.Media, listing.HadSource = id.Revision(), 0, current.hasSource()
		d.writeListing(id, listing)
		return d.bury(id)
	case !deletion.Whole && reachesCurrent:
		return refuse(id.Base(), fmt.Errorf("revision %d has not been replaced: delete the whole title instead", id.Revision()))
	case !deletion.Whole:
		if id.Revision() > listing.Revision {
			listing.Revision, listing.Availability, listing.Quotes = id.Revision(), d.afterDeletion(listing), Quotes{}
			d.writeListing(id, listing)
		}
		return d.bury(id)
	case listed:
		d.unrank(id.At(listing.Revision), current.popularity)
		listing.HadSource = current.hasSource()
	}
	return d.deleteAllRevisions(id, listing)
}

func (d *catalogTxn) deleteAllRevisions(id media.TitleID, listing Listing) error {
	spent, err := d.read.spent(id)
	if err != nil {
		return err
	}
	for _, s := range spent { // a lost ledger's revisions still have copies
		listing.Revision = max(listing.Revision, s.ID.Revision())
	}
	listing.Decided.Media = d.decided
	if d.decided != 0 {
		d.writeListing(id, listing)
	}
	for revision := 1; revision <= listing.Revision; revision++ {
		if err := d.bury(id.At(revision)); err != nil {
			return err
		}
	}
	return nil
}

// bury replaces a revision with its tombstone.
func (d *catalogTxn) bury(id media.TitleID) error {
	deleted, err := d.read.isDeleted(id)
	if deleted || err != nil {
		return err
	}
	stored, known, err := d.read.title(id)
	if err != nil {
		return err
	}
	d.remove(keyOf(SpaceTitle, id))
	d.Totals.Deletions++
	tombstone := binary.AppendUvarint(nil, d.Totals.Deletions)
	if known && d.version >= member.Version4 {
		tombstone = binary.AppendUvarint(tombstone, uint64(stored.frames))
	}
	d.set(keyOf(SpaceDeleted, id), tombstone)
	d.Changed, d.Deleted = append(d.Changed, id), append(d.Deleted, id)
	return nil
}
