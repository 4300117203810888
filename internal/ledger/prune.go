package ledger

import (
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// A pruned segment has given up its copies, and kept its hash. Its record stays in the store with Facts.Pruned, so
// backups carry it and a deletion erases it. Every ordinary read takes it for unsaved: a viewer's request is then
// booked, looked ahead of and encoded like any cold one, and repair sees nothing to mend. But it is saved again only
// with the bytes that it had, which caches and players may still hold.

// PruneStep is the most segments that one command prunes. It is part of the replicated rules.
const PruneStep = 2048

// Pruning drops the copies of those of Count segments, from First onward, that have any.
type Pruning struct {
	_     struct{} `cbor:",toarray"`
	First media.Key
	Count uint32
	// History is the sender's, and becomes Facts.PrunedIn.
	History member.History
}

// Dropped is what a command's prunings took off the disks.
type Dropped struct {
	Segments int   `cbor:"1,keyasint,omitempty"`
	Bytes    int64 `cbor:"2,keyasint,omitempty"` // of all copies
}

// prune passes over a track that has been warmed, or has become suspect or broken, since its sender looked.
func (t *txn) prune(prunings []Pruning, dropped *Dropped) error {
	left := uint32(PruneStep)
	for _, p := range prunings {
		name := p.First.Title
		p.Count = min(p.Count, left)
		left -= p.Count
		listed, err := listingOf(t.ledger.db, name)
		if err != nil {
			return err
		}
		isInDoubt := t.settings.get(SuspectPrefix+string(name)) != nil || t.settings.get(BrokenPrefix+string(name)) != nil
		isQuickRung := p.First.Rendition.Kind() == media.Video && !p.First.Rendition.IsPrepared()
		keepsPrepared := listed.WarmPrepared && !isQuickRung
		if listed.Warm || keepsPrepared || isInDoubt || t.deleted(name) {
			continue
		}
		if err := t.pruneTrack(p, dropped); err != nil {
			return err
		}
	}
	return nil
}

func (t *txn) pruneTrack(p Pruning, dropped *Dropped) error {
	first := p.First
	saved, err := t.ledger.coverageOf(first.Title)
	if saved == nil {
		return err
	}
	from, exists := saved.place(first.Rendition, first.Index)
	if !exists {
		return nil
	}
	records, err := t.ledger.TrackRecords(first, min(p.Count, saved.segments-first.Index))
	for i, r := range records {
		if len(r.Holders) == 0 {
			continue
		}
		dropped.Segments++
		dropped.Bytes += int64(r.Size) * int64(len(r.Holders))
		if !r.Facts.Archived { // or else it is only evicted again, and needs no encode to come back
			r.Facts.Pruned, r.Facts.PrunedIn = true, p.History
			t.ledger.coverage.prune(saved, from+uint32(i))
			t.records--
		}
		t.swapHolders(first.At(first.Index+uint32(i)), r, nil)
		t.change.Pruned = true
	}
	return err
}

// saveAgain gives a pruned segment the holders of another record, or its place in the archive, under the present epoch.
func (t *txn) saveAgain(key media.Key, pruned, found Record) (Verdict, error) {
	saved, err := t.ledger.coverageOf(key.Title)
	switch {
	case saved == nil:
		return Unknown, err
	case found.Digest != pruned.Digest:
		return Conflict, nil
	case found.Facts.Pruned:
		return Duplicate, nil
	case len(found.Holders) < minCopies && !found.Evicted():
		return BadCopies, nil
	}
	pruned.Holders, pruned.Epoch = found.Holders, t.term
	pruned.Facts = Facts{Checksum: pruned.Facts.Checksum, Archived: found.Facts.Archived}
	place, _ := saved.place(key.Rendition, key.Index) // it has been saved before
	t.addRecord(key, pruned, saved, place)
	return Accepted, nil
}

// Pruned gives the record that a pruned segment has kept. It has no holders.
func (l *Ledger) Pruned(key media.Key) (Record, bool, error) {
	has, known := l.coverage.hasPruned(key.Title)
	hasNone := known && !has
	if hasNone || l.hidden(key.Title) {
		return Record{}, false, nil
	}
	r, _, err := l.storedRecord(key)
	if !r.Facts.Pruned {
		return Record{}, false, err
	}
	return r, true, nil
}

// IsPruned reports whether a revision has pruned segments, and nobody has begun to play it since: no track's first
// segment has copies. Any other may have been on its way from prewarm.
func (l *Ledger) IsPruned(revision *media.Title) (isPruned bool, err error) {
	for _, name := range revision.Names() {
		has, err := l.mayHavePruned(name)
		if err != nil {
			return false, err
		}
		isPruned = isPruned || has
	}
	if !isPruned {
		return false, nil
	}
	tracks := slices.Clone(revision.Plan.Tracks())
	for _, form := range media.PreparedForms {
		tracks = append(tracks, revision.Plan.LadderIn(form)...)
	}
	for _, track := range tracks {
		if r, _, err := l.Record(revision.Key(track.Rendition, 0)); len(r.Holders) > 0 || err != nil {
			return false, err
		}
	}
	return true, nil
}

func (l *Ledger) mayHavePruned(name media.TitleID) (bool, error) {
	if has, known := l.coverage.hasPruned(name); known {
		return has, nil
	}
	has := false
	first, end := allOf(name)
	err := l.eachStored(first, end, func(_ media.Rendition, _ uint32, isPruned bool) { has = has || isPruned })
	return has, err
}

// noteOpened keeps the entry from which a title's idleness counts. No import that changes nothing else moves it, or
// a catalogue that is imported every night would have no idle title.
func (d *catalogTxn) noteOpened(id media.TitleID) {
	if d.version >= member.Version10 {
		d.batch.set(idKey(spaceOpened, id.Base()), appendNumbers(nil, uint64(d.applied)))
	}
}

// Opened is the last entry that gave a title a revision, released it, promoted it or changed its dates. It is zero
// if none has since cluster version 10.
func (l *Ledger) Opened(id media.TitleID) (member.LogIndex, error) {
	at, _, err := lookup(l.db, idKey(spaceOpened, id.Base()), parseIndex)
	return at, err
}
