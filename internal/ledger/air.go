package ledger

import (
	"cmp"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// An operator stages a corrected master in order to warm and watch it before viewers do. It is an ordinary new
// revision, so all that works on a title's newest revision works on it. The listing then names the live
// revision by its content, in Availability.Held. Otherwise the newest is live.
//
// Only a revision that has aired, by being live, plays without a preview. Within one log those are the live one
// and all before it, since a promotion deletes the revisions that it passes over. A merge numbers the revisions
// of several logs in one row, so it stores the exceptions.

// airExceptions lists revisions by number. No number is used again after a deletion, and only a merge changes one.
type airExceptions struct {
	Aired   []int `cbor:"1,keyasint,omitempty"` // though they come after the live one
	Unaired []int `cbor:"2,keyasint,omitempty"` // though they come before it
}

// eachAiring is eachLiving, with Staged set in each revision, and Live from the live one on if the title is held.
func eachAiring(db reader, id media.TitleID, visit func(*media.Title) bool) error {
	except, _, err := lookup(db, idKey(spaceAiring, id.Base()), decodeAs[airExceptions])
	if err != nil {
		return err
	}
	var live media.TitleID
	return eachLiving(db, id, func(revision *media.Title) bool {
		if revision.Held != "" && revision.Content() == revision.Held {
			live = revision.ID
		}
		revision.Live = live
		revision.Staged = slices.Contains(except.Unaired, revision.ID.Revision())
		if revision.Held != "" && live == "" {
			revision.Staged = !slices.Contains(except.Aired, revision.ID.Revision())
		}
		return visit(revision)
	})
}

// markStaged sets Live and Staged in a revision.
func markStaged(db reader, title *media.Title) error {
	if title.Held == "" && !title.Replaced {
		return nil
	}
	aired := false
	err := eachAiring(db, title.ID, func(revision *media.Title) bool {
		if revision.ID == title.ID {
			aired = !revision.Staged
		}
		title.Live = revision.Live
		seeksLive := title.Held != "" && title.Live == ""
		return seeksLive || revision.ID.Revision() > title.ID.Revision()
	})
	// With no live revision, new viewers are sent to the newest, so that is hidden even if it once aired.
	offAir := !title.Replaced && title.Live == ""
	title.Staged = !aired || offAir
	return err
}

// unhideIfAired undoes that for a request by a hashed name, which no new viewer is given.
func unhideIfAired(db reader, title *media.Title) (*media.Title, error) {
	if !title.Staged || title.Replaced || title.Live != "" {
		return title, nil
	}
	shown := *title
	err := eachAiring(db, title.ID, func(newest *media.Title) bool {
		shown.Staged = newest.Staged || newest.Content() != title.Content()
		return false
	})
	return &shown, err
}

// readAiring follows readMedia. It puts the decisions about the live revision in the place of the title's holds.
func (t *titleView) readAiring(db reader) error {
	holds, at := t.Held, t.listing.Decided
	t.Held = nil
	mediaMerged := stillMerged(t.merged.At.Media, at.Media)
	deleted := len(t.Revisions) == 0 && t.Access.Has(merge.Deleted)
	switch {
	case len(holds) == 0: // it was never staged
		return nil
	case mediaMerged && t.merged.Title.Live != nil:
		t.Live = t.merged.Title.Live
	case deleted:
	case mediaMerged || at.Held > at.Media: // version 6 merged holds apart from the media
		t.Live = decidedWith(slices.Concat(t.Current, holds), t.choice().Live)
	default:
		t.Live = decidedWith(t.Current, t.choice().Live)
	}
	return eachAiring(db, t.ID, func(revision *media.Title) bool {
		if revision.Staged {
			t.Unaired = slices.Insert(t.Unaired, 0, revision.Content())
		}
		return true
	})
}

// choice is what the store has for the title's newest and live revisions.
func (t *titleView) choice() (c merge.Choice) {
	if t.current != nil {
		c.Newest = t.current.Content()
	}
	c.Live = cmp.Or(t.listing.Availability.Held, c.Newest)
	return c
}

// writeAiring gives the hold that keeps the live revision on air, and stores the exceptions. Call it once the revisions have their numbers.
func (m *titleMerge) writeAiring(live merge.Content) (held media.TitleID, _ error) {
	var except airExceptions
	afterLive := true
	err := eachLiving(m, m.own.ID, func(revision *media.Title) bool {
		content, number := revision.Content(), revision.ID.Revision()
		if content == live {
			afterLive = false
		}
		switch aired := m.joined.HasAired(content); {
		case afterLive && aired:
			except.Aired = append(except.Aired, number)
		case !afterLive && !aired:
			except.Unaired = append(except.Unaired, number)
		}
		return true
	})
	if m.joined.KnowsStaging() || len(except.Aired) > 0 {
		m.set(idKey(spaceAiring, m.own.ID), must(encoding.Marshal(except)))
		m.change.Titles = append(m.change.Titles, m.own.ID)
	}
	if m.current == nil {
		return m.awaitedHold(), err
	}
	if m.current.Content() == live {
		return "", err
	}
	return live, err
}

// awaitedHold is the hold of a title that was staged, and has no revision left. Its next import may be the staged master, so that stays hidden.
func (m *titleMerge) awaitedHold() (held media.TitleID) {
	for _, d := range m.joined.Live {
		if !slices.Contains(m.joined.Current, d) && !m.joined.Access.Has(merge.Deleted) {
			held = max(held, d.Value)
		}
	}
	return held
}
