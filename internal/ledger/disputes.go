package ledger

import (
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// A title is disputed while two logs have decided one of its values differently, in an unknown order.
// The stricter value acts meanwhile. The dispute holds the index at which each such value was merged,
// and ends when an operator has decided them all. A title whose live revision is missing counts as disputed too.

func (d *catalogTxn) noteDispute(title merge.Title, mediaDisputed bool, at Decisions) {
	// Another log's deletion only withdraws the revisions that it never saw.
	outlivesDeletion := d.version >= member.Version8 && len(title.Revisions) > 0 && title.Access.Has(merge.Deleted)
	dispute := Decisions{
		Media: indexIf(mediaDisputed, at.Media), Withdrawn: indexIf(title.AccessDisputed() || outlivesDeletion, at.Withdrawn),
		From: indexIf(title.From.Disputed(), at.From), Until: indexIf(title.Until.Disputed(), at.Until),
		Protection: indexIf(title.Protection.Disputed(), at.Protection), Held: indexIf(title.Held.Disputed(), at.Held),
	}
	if dispute != (Decisions{}) {
		d.set(idKey(spaceDisputed, title.ID), must(encoding.Marshal(dispute)))
	}
}

func indexIf(disputed bool, at member.LogIndex) member.LogIndex {
	if disputed {
		return at
	}
	return 0
}

// endDispute follows each change of a listing.
func (d *catalogTxn) endDispute(id media.TitleID, at Decisions) {
	key := idKey(spaceDisputed, id.Base())
	dispute, disputed, _ := lookup(d, key, decodeAs[Decisions]) // a store that fails stops the entry when it is closed
	stillOpen := stillMerged(dispute.Media, at.Media) || stillMerged(dispute.Withdrawn, at.Withdrawn) ||
		stillMerged(dispute.From, at.From) || stillMerged(dispute.Until, at.Until) ||
		stillMerged(dispute.Protection, at.Protection) || stillMerged(dispute.Held, at.Held)
	if disputed && !stillOpen {
		d.remove(key)
	}
}

// Disputed lists up to limit disputed titles, in order of id.
func (l *Ledger) Disputed(limit int) (ids []media.TitleID, err error) {
	err = each(l.db, []byte{spaceDisputed}, []byte{spaceDisputed + 1}, func(key, _ []byte) (bool, error) {
		ids = append(ids, media.TitleID(key[1:]))
		return len(ids) < limit, nil
	})
	return ids, err
}
