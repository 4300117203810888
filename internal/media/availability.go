package media

import (
	"errors"
	"time"
)

// Date is a moment in milliseconds since 1970. Zero stands for none.
type Date int64

// DateOf is the Date of a time after 1970.
func DateOf(t time.Time) Date { return Date(t.UnixMilli()) }

// Time is the moment in UTC.
func (d Date) Time() time.Time { return time.UnixMilli(int64(d)).UTC() }

// Availability says when and how a title may be played. It holds for all of the title's revisions.
// The zero value means always, and in clear.
type Availability struct {
	Withdrawn bool `cbor:"1,keyasint,omitempty"`
	From      Date `cbor:"2,keyasint,omitempty"`
	Until     Date `cbor:"3,keyasint,omitempty"`
	// Protection, if set, lets the title play only encrypted.
	Protection Protection `cbor:"4,keyasint,omitempty"`
	// Held, if set, is the Content of the revision that viewers get. Newer ones are staged.
	Held TitleID `cbor:"5,keyasint,omitempty"`
}

// OffAir is the hold of a title that was staged before viewers had any revision of it.
const OffAir TitleID = revisionMark

// Protection is a title's content keys, wrapped so that only package drm can read them.
type Protection string

// Plays reports whether viewers may have the title now.
func (a Availability) Plays(now time.Time) bool {
	embargoed := a.From != 0 && DateOf(now) < a.From
	return a.Warmable(now) && !embargoed
}

// Warmable reports whether the title plays now, or will when its embargo ends.
func (a Availability) Warmable(now time.Time) bool {
	expired := a.Until != 0 && DateOf(now) >= a.Until
	return !a.Withdrawn && !expired
}

// ErrCrossed refuses dates that leave a title no time to play.
var ErrCrossed = errors.New("its available_until is not after its available_from")

// Crosses reports whether these are new dates that leave no time to play. A title that has such dates
// already can still be changed in other ways.
func (a Availability) Crosses(was Availability) bool {
	changed := a.From != was.From || a.Until != was.Until
	return changed && a.From != 0 && a.Until != 0 && a.Until <= a.From
}

// IsRetired reports whether no new viewer will get a revision: it has been replaced, and the title is not held at it.
func (t *Title) IsRetired() bool { return t.Replaced && t.Held != t.Content() }
