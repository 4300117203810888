package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// A merge knows revisions by their content, but the ledger stores them by number, and the current one has the
// highest. Two logs may have given one number to two revisions. One that is named by its content can take
// another. One from release 0.4 or older can't, since its copies and URLs go by its number.

// reseat makes the highest living revision the current one, if the listing ends on a deleted one.
// A listing that ends so stands for a deleted title, and no merge may create that.
func (m *titleMerge) reseat() error {
	if m.current != nil {
		return nil
	}
	err := eachLiving(m, m.own.ID, func(revision *media.Title) bool {
		m.current = revision
		return false
	})
	if m.current == nil || err != nil {
		return err
	}
	stones, err := tombstonesOf(m, m.own.ID, m.listing) // which would no longer find those with higher numbers
	if err != nil {
		return err
	}
	m.rank(m.current.ID, m.current.Popularity)
	m.listing.Revision, m.listing.HadSource = m.current.ID.Revision(), false
	m.writeListing(m.own.ID, m.listing)
	m.redecided = true
	return m.addTombstones(m.own.ID, stones...)
}

// raise gives the highest number to a revision that has a lower one, if it can move.
func (m *titleMerge) raise(newest merge.Content) error {
	if m.current == nil || m.current.Content() == newest {
		return nil
	}
	var found *media.Title
	err := eachLiving(m, m.own.ID, func(revision *media.Title) bool {
		if revision.Plan.Named && revision.Content() == newest {
			found = revision
		}
		return found == nil
	})
	if found == nil {
		return err
	}
	found.Name, found.Popularity = m.current.Name, m.current.Popularity
	return m.moveAbove(m.listing.Revision, found)
}

// addRevisions gives the new revisions their numbers. The current one must have the highest.
func (m *titleMerge) addRevisions(wanted merge.Content) error {
	news := slices.DeleteFunc(slices.Clone(m.joined.Revisions), func(r merge.Revision) bool {
		_, known := m.own.Living(r.Content)
		return known
	})
	if i := slices.IndexFunc(news, func(r merge.Revision) bool { return r.Content == wanted }); i >= 0 {
		if err := m.addRevision(news[i], true); err != nil {
			return err
		}
		news = slices.Delete(news, i, i+1)
	}
	for _, revision := range news {
		if err := m.addRevision(revision, false); err != nil {
			return err
		}
	}
	return nil
}

func (m *titleMerge) addRevision(revision merge.Revision, leads bool) error {
	if len(revision.Plan) == 0 {
		return refuse(revision.ID, errNoTitle)
	}
	plan, err := DecodePlan(revision.Plan[0].Value)
	if err != nil {
		return refuse(revision.ID, err)
	}
	number, err := m.numberFor(revision.ID, plan.Named, leads)
	if number == 0 && leads && err == nil {
		return m.addRevision(revision, false)
	}
	if number == 0 && err == nil {
		number, err = m.makeRoom(revision.ID, plan.Named)
	}
	if number == 0 || err != nil {
		return err
	}
	title := &media.Title{ID: m.own.ID.At(number), Plan: plan, Name: m.joined.Name.Prefer(""), Popularity: m.joined.Popularity.Prefer(0)}
	if m.current != nil {
		title.Name, title.Popularity = m.current.Name, m.current.Popularity
	}
	if err := m.storeRevision(title); err != nil {
		return err
	}
	m.added++
	if !leads {
		return nil
	}
	if m.current != nil {
		m.unrank(m.current.ID, m.current.Popularity)
	}
	m.rank(title.ID, title.Popularity)
	m.current, m.listing.Revision, m.listing.HadSource = title, number, false
	if number > 1 {
		m.writeListing(title.ID, m.listing) // so that its tracks count as listed
	}
	return nil
}

// numberFor gives a revision its own number if it can, or else another, or zero.
func (m *titleMerge) numberFor(id media.TitleID, movable, leads bool) (int, error) {
	first, last := 1, m.listing.Revision-1
	if leads {
		first, last = m.listing.Revision, media.MaxRevision
	}
	for number := max(first, min(id.Revision(), last)); first <= number && number <= last; number++ {
		if number != id.Revision() && !movable {
			break
		}
		_, living, err := storedTitleOf(m, id.At(number))
		if err != nil {
			return 0, err
		}
		deleted, err := isDeleted(m, id.At(number))
		if err != nil {
			return 0, err
		}
		if !living && !deleted {
			return number, nil
		}
	}
	return 0, nil
}

// makeRoom frees a number below the current revision's, by moving the revisions from there on to higher ones.
// It gives zero if one of those can't move, or the number is a deleted revision's.
func (m *titleMerge) makeRoom(id media.TitleID, movable bool) (int, error) {
	wanted := id.Revision()
	if movable {
		wanted = m.listing.Revision
	}
	if deleted, err := isDeleted(m, id.At(wanted)); deleted || err != nil || m.current == nil {
		return 0, err
	}
	var inTheWay []*media.Title
	for number := min(wanted, m.listing.Revision); number <= m.listing.Revision; number++ {
		stored, living, err := storedTitleOf(m, id.At(number))
		if err != nil {
			return 0, err
		} else if !living {
			continue
		}
		revision, err := stored.title(id.At(number), m.listing)
		if err != nil || !revision.Plan.Named {
			return 0, err
		}
		inTheWay = append(inTheWay, revision)
	}
	return wanted, m.moveAbove(wanted, inTheWay...)
}

// moveAbove gives revisions, in order, the highest numbers, and none up to the given one. The last becomes the current one.
func (m *titleMerge) moveAbove(floor int, revisions ...*media.Title) error {
	id := m.own.ID
	m.unrank(m.current.ID, m.current.Popularity)
	for _, revision := range revisions {
		number, err := m.numberFor(id.At(max(floor, m.listing.Revision)+1), true, true)
		if number == 0 {
			return cmp.Or(err, refuse(id, errNoNumber))
		}
		m.remove(idKey(spaceTitle, revision.ID))
		m.unpin(revision.ID)
		revision.ID = id.At(number)
		m.writeRevision(revision)
		m.current, m.listing.Revision = revision, number
	}
	m.rank(m.current.ID, m.current.Popularity)
	m.writeListing(id, m.listing)
	m.redecided = true
	return nil
}

var errNoNumber = errors.New("it has too many revisions")

// storeRevision checks a revision as an import does, and writes it.
func (d *catalogTxn) storeRevision(title *media.Title) error {
	row := new(entry)
	row.Titles, row.Shapes = packTitles([]media.Title{*title})
	if _, err := checkRow(row, 0, make([]*media.Plan, 1)); err != nil {
		return refuse(title.ID, err)
	}
	if err := d.addTracks(title); err != nil {
		return err
	}
	d.writeRevision(title)
	return nil
}

func (d *catalogTxn) writeRevision(title *media.Title) {
	rows, shapes := packTitles([]media.Title{*title})
	d.writeTitle(title.ID, &storedTitle{title.Popularity, rows[0].Frames, title.Name, shapes[0]})
}
