package ledger

import (
	"errors"

	"github.com/wick-cluster/wick/internal/media"
)

// Edit changes what viewers' bytes don't depend on. A nil field keeps its value.
type Edit struct {
	ID         media.TitleID `cbor:"1,keyasint"` // the catalogue's
	Name       *string       `cbor:"2,keyasint,omitzero"`
	Popularity *float64      `cbor:"3,keyasint,omitzero"`
	Withdrawn  *bool         `cbor:"4,keyasint,omitzero"`
	From       *media.Date   `cbor:"5,keyasint,omitzero"`
	Until      *media.Date   `cbor:"6,keyasint,omitzero"`
	// Media, if set, is the revision that an import's row adds, or found to have its media already. Either is a
	// decision. The command is refused if the revision is no longer new, or no longer current. A revision that
	// it adds to a title takes over the title's name and popularity, which only the edit changes.
	Media media.TitleID `cbor:"7,keyasint,omitempty"`
	// Warm says whether the title's later revisions are to be pinned. False ends WarmPrepared too.
	Warm *bool `cbor:"10,keyasint,omitzero"`
	// WarmPrepared has their prepared ladders pinned, from cluster version 10.
	WarmPrepared bool `cbor:"120,keyasint,omitempty"`
	// Protection is empty to let the title play in clear again.
	Protection *media.Protection `cbor:"11,keyasint,omitzero"`
	// Held stages the revisions after the one that it names, or promotes them if it is empty. See air.go.
	Held *media.TitleID `cbor:"12,keyasint,omitzero"`
}

// Apply changes a title as the ledger will.
func (e *Edit) Apply(t *media.Title) {
	assign(&t.Name, e.Name)
	assign(&t.Popularity, e.Popularity)
	assign(&t.Withdrawn, e.Withdrawn)
	assign(&t.From, e.From)
	assign(&t.Until, e.Until)
	assign(&t.Protection, e.Protection)
	assign(&t.Held, e.Held)
}

func assign[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

var (
	errNoTitle   = errors.New("there is no such title")
	errMeanwhile = errors.New("another import changed it at the same moment: import it again")
)

func (d *catalogTxn) edit(e Edit, result *Result) error {
	before, err := listingOf(d, e.ID)
	if err != nil {
		return err
	}
	id := e.ID.At(before.Revision)
	stored, known, err := storedTitleOf(d, id)
	if err != nil {
		return err
	}
	if !known {
		return refuse(e.ID, errNoTitle)
	}
	listed := before
	if e.Media != "" && !d.unseen(before.Decided.Media) {
		if e.Media != id {
			return refuse(e.ID, errMeanwhile)
		}
		if d.added[id] || !d.defaults {
			listed.Decided.Media = d.applied
		}
	}

	title := media.Title{Name: stored.name, Popularity: stored.popularity, Availability: before.Availability}
	if e.Yield(&title, before.Decided, d.unseen) {
		if d.requires == Everything {
			return refuse(e.ID, ErrOvertaken)
		}
		result.lose(e.ID)
	}
	if !d.defaults {
		listed.Decided.note(&e, d.applied)
	}
	e.Apply(&title)
	if err := checkPopularity(title.Popularity); err != nil {
		return refuse(e.ID, err)
	}
	if title.Crosses(before.Availability) { // as two edits at once can, each of which was fine
		return refuse(e.ID, media.ErrCrossed)
	}

	listed.Availability = title.Availability
	assign(&listed.Warm, e.Warm)
	listed.WarmPrepared = listed.WarmPrepared || e.WarmPrepared
	if isCancelled := e.Warm != nil && !*e.Warm; isCancelled || title.Withdrawn {
		listed.Warm, listed.WarmPrepared = false, false
	}
	if listed.Warm && d.added[id] {
		d.movePin(WarmPrefix, id)
	}
	if listed.WarmPrepared && d.added[id] {
		d.movePin(WarmPreparedPrefix, id)
	}
	if listed != before {
		d.writeListing(id, listed)
	}
	if e.Withdrawn != nil && *e.Withdrawn {
		d.unpinWithdrawn(id)
	}
	was := before.Availability
	isReleased := was.Withdrawn && !title.Withdrawn
	if isReleased || was.Held != title.Held || was.From != title.From || was.Until != title.Until {
		d.noteOpened(id)
	}
	d.describe(id, &stored, title.Name, title.Popularity, true)
	isNews := listed.Availability != before.Availability || d.added[id]
	if isNews && listed.Availability != (media.Availability{}) {
		return d.restrictFiles(id)
	}
	return nil
}

// describe gives a revision a name and a popularity, and reports whether they are new to it.
func (d *catalogTxn) describe(id media.TitleID, was *storedTitle, name string, popularity float64, current bool) bool {
	if was.name == name && was.popularity == popularity {
		return false
	}
	if current {
		d.unrank(id, was.popularity)
		d.rank(id, popularity)
	}
	d.writeTitle(id, &storedTitle{popularity, was.frames, name, was.shape})
	return true
}
