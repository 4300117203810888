package legacy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	maxIDLength   = 128
	maxPopularity = 1e18
	maxSegments   = 1 << 20
)

var (
	errMeanwhile = errors.New("another import changed it at the same moment: import it again")
	errOvertaken = errors.New("it was deleted or imported again after this import began, and that later decision stands")
	errOtherPlan = errors.New("the import would change its plan, but a revision's media never changes")
	errDeleted   = errors.New("it was deleted")
)

func checkID(id media.TitleID) error {
	switch {
	case id.Base() == "" || len(id) > maxIDLength || strings.IndexByte(string(id), 0) >= 0:
		return fmt.Errorf("an id has 1 to %d bytes, none of them zero", maxIDLength)
	case id.Revision() == 0 || id.At(id.Revision()) != id:
		return fmt.Errorf("a later revision has a number from 2 to %d", media.MaxRevision)
	}
	return nil
}

func checkPopularity(popularity float64) error {
	if popularity >= 0 && popularity <= maxPopularity {
		return nil
	}
	return fmt.Errorf("its popularity must be from 0 to %g", maxPopularity)
}

// checkRow judges a row on its own. plans caches the decoded shapes.
func checkRow(c *Changes, i int, plans []*plan) error {
	row := &c.Titles[i]
	if err := cmp.Or(checkID(row.ID), checkPopularity(row.Popularity)); err != nil {
		return err
	}
	switch {
	case i > 0 && row.ID <= c.Titles[i-1].ID:
		return errors.New("it is listed twice")
	case int(row.Shape) >= len(plans):
		return errors.New("it has no plan")
	}
	if plans[row.Shape] == nil {
		plan, err := parsePlan(c.Shapes[row.Shape])
		if err != nil {
			return err
		}
		plans[row.Shape] = &plan
	}
	length := plans[row.Shape].SegmentFrames
	if row.Frames == 0 || row.Frames > math.MaxUint32-length || (row.Frames+length-1)/length > maxSegments {
		return fmt.Errorf("it must have 1 to %d segments", maxSegments)
	}
	return nil
}

func (d *catalogTxn) importTitles(c *Changes) error {
	plans := make([]*plan, len(c.Shapes))
	edited := map[media.TitleID]bool{}
	for _, edit := range c.Edits {
		edited[edit.Media] = true
	}
	for i, row := range c.Titles {
		if err := checkRow(c, i, plans); err != nil {
			return refuse(row.ID, err)
		}
		imported := title{row.Popularity, row.Frames, row.Name, c.Shapes[row.Shape]}
		if err := d.importTitle(row.ID, imported, plans[row.Shape].Source != nil, edited[row.ID]); err != nil {
			return err
		}
	}
	return nil
}

// importTitle is told whether an edit has the revision as its Media.
func (d *catalogTxn) importTitle(id media.TitleID, imported title, hasSource, edited bool) error {
	was, known, err := d.read.title(id)
	if err != nil {
		return err
	}
	listing, err := d.read.listing(id)
	switch {
	case err != nil:
		return err
	case !known:
		d.Added++
		return d.addRevision(id, imported, hasSource, edited, listing)
	case edited:
		return refuse(id, errMeanwhile)
	case was.frames != imported.frames || !bytes.Equal(was.shape, imported.shape):
		return refuse(id, errOtherPlan)
	}
	if d.describe(id, was, imported.name, imported.popularity, id.Revision() == listing.Revision) {
		d.Updated++
	}
	return nil
}

// addRevision makes a revision the current one, unless there is a newer.
func (d *catalogTxn) addRevision(id media.TitleID, t title, hasSource, edited bool, listing Listing) error {
	if listing.Decided.Media > d.decided {
		return refuse(id.Base(), errOvertaken)
	}
	deleted, err := d.read.isDeleted(id)
	if err != nil {
		return err
	}
	if deleted {
		return refuse(id, errDeleted)
	}
	isNewest := id.Revision() > listing.Revision
	if isNewest {
		if err := d.takeOver(id.At(listing.Revision), &t, edited, &listing); err != nil {
			return err
		}
	}
	d.writeTitle(id, t)
	if id.Revision() < listing.Revision {
		return nil
	}
	d.rank(id, t.popularity)
	isDecision := hasSource && d.decided != 0
	if isNewest || isDecision {
		listing.Revision, listing.Decided.Media, listing.HadSource = id.Revision(), d.decided, false
		d.writeListing(id, listing)
	}
	return nil
}

// takeOver gives a new revision what it inherits from the one that was current.
func (d *catalogTxn) takeOver(previousID media.TitleID, t *title, edited bool, listing *Listing) error {
	previous, known, err := d.read.title(previousID)
	if err != nil {
		return err
	}
	if known {
		d.unrank(previousID, previous.popularity)
		if edited || listing.Decided.Name > d.decided {
			t.name = previous.name
		}
		if edited || listing.Decided.Popularity > d.decided {
			t.popularity = previous.popularity
		}
		return nil
	}
	deleted, err := d.read.isDeleted(previousID)
	if deleted {
		listing.Availability = d.afterDeletion(*listing)
	}
	return err
}

// afterDeletion is the availability that a deleted title keeps for its next revision.
func (d *catalogTxn) afterDeletion(l Listing) Availability {
	if d.version < member.Version4 {
		return Availability{}
	}
	return l.Ahead()
}

// describe gives a revision a name and a popularity, and reports whether they are new to it.
func (d *catalogTxn) describe(id media.TitleID, t title, name string, popularity float64, current bool) bool {
	if t.name == name && t.popularity == popularity {
		return false
	}
	if current {
		d.unrank(id, t.popularity)
		d.rank(id, popularity)
	}
	t.name, t.popularity = name, popularity
	d.writeTitle(id, t)
	return true
}

// relocate is a decision only if it comes from an import, which says when it was decided.
func (d *catalogTxn) relocate(r Relocation, decided member.LogIndex) (Relocated, error) {
	stored, known, err := d.read.title(r.ID)
	if !known {
		return unknown, err
	}
	plan, err := parsePlan(stored.shape)
	if err != nil || plan.Source == nil {
		return unknown, err
	}
	shapeAt := func(source Source) []byte {
		relocated := plan
		source.Recipe, relocated.Source = plan.Source.Recipe, &source
		return encode(relocated)
	}
	if r.From != nil && !bytes.Equal(shapeAt(*r.From), shapeAt(*plan.Source)) {
		return moved, nil
	}
	if decided != 0 {
		listing, err := d.read.listing(r.ID)
		if err != nil || listing.Decided.Media > decided {
			return moved, err
		}
		listing.Decided.Media = decided
		d.writeListing(r.ID, listing)
	}
	stored.shape = shapeAt(r.To)
	d.writeTitle(r.ID, stored)
	return accepted, nil
}
