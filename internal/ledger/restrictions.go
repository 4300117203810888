package ledger

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// Restrictions is all that operators have withdrawn, dated or revoked, as of some moment. It is small
// enough for every node to keep beside its copies, where it outlives the ledger.
type Restrictions struct {
	Trail       stretches                            `cbor:"1,keyasint,omitempty"` // the ledger's, which places that moment
	Titles      map[media.TitleID]media.Availability `cbor:"2,keyasint,omitempty"`
	Credentials []Setting                            `cbor:"3,keyasint,omitempty"`
	// Dated says when the dates were last decided, those that were lifted too.
	Dated map[media.TitleID]Decisions `cbor:"4,keyasint,omitempty"`
	// Deletions is the ledger's count, so that a note is taken after each. The disk has the marks apart.
	Deletions uint64 `cbor:"5,keyasint,omitempty"`
	// Decided says when each of Titles was restricted.
	Decided map[media.TitleID]Decisions `cbor:"6,keyasint,omitempty"`
	// Merged says how far the backups that the ledger had restored had followed other logs.
	Merged stretches `cbor:"7,keyasint,omitempty"`
}

// Restrictions takes the settings under some prefixes as its credentials. It gives nil while the ledger has no trail.
func (l *Ledger) Restrictions(prefixes ...string) (*Restrictions, error) {
	r := &Restrictions{Titles: map[media.TitleID]media.Availability{}, Dated: map[media.TitleID]Decisions{}, Credentials: l.SettingsUnder(prefixes...), Deletions: l.Deletions()}
	r.Decided, r.Merged = map[media.TitleID]Decisions{}, l.reached(mergedPrefix)
	err := each(l.db, []byte{spaceListing}, []byte{spaceListing + 1}, func(key, value []byte) (bool, error) {
		var listed listing
		err := decode(value, &listed)
		id := media.TitleID(key[1:])
		if a := l.availabilityOf(id, listed); a != (media.Availability{}) {
			r.Titles[id] = a
			r.Decided[id] = Decisions{Withdrawn: listed.Decided.Withdrawn, From: listed.Decided.From, Until: listed.Decided.Until}
		}
		if at := (Decisions{From: listed.Decided.From, Until: listed.Decided.Until}); at != (Decisions{}) && !l.Deleted(id.At(listed.Revision)) {
			r.Dated[id] = at
		}
		return true, err
	})
	trail, trailErr := l.trail() // last, so that the content is never from after it
	if err := errors.Join(err, trailErr); err != nil || len(trail) == 0 {
		return nil, err
	}
	r.Trail = trail
	return r, nil
}

// SettingsUnder is Settings for several prefixes.
func (l *Ledger) SettingsUnder(prefixes ...string) (settings []Setting) {
	for _, prefix := range prefixes {
		settings = append(settings, l.Settings(prefix)...)
	}
	return settings
}

// Availability is a title's, or what it will have when it is imported.
func (l *Ledger) Availability(id media.TitleID) (media.Availability, error) {
	listed, err := listingOf(l.db, id)
	return l.availabilityOf(id, listed), err
}

func (l *Ledger) availabilityOf(id media.TitleID, listed listing) media.Availability {
	if listed.Availability != (media.Availability{}) && l.Deleted(id.At(listed.Revision)) {
		return listed.ahead()
	}
	return listed.Availability
}

// AvailabilityVersion changes when an edit withdraws, releases or dates a title.
func (l *Ledger) AvailabilityVersion() uint64 { return l.state.Load().availabilities }

// Same compares what two restrict, whenever they were taken.
func (r *Restrictions) Same(other *Restrictions) bool {
	return r.Deletions == other.Deletions && maps.Equal(r.Titles, other.Titles) && reflect.DeepEqual(r.Credentials, other.Credentials)
}

// Settings gives the credentials as a ledger.
func (r *Restrictions) Settings() (*Ledger, error) {
	l := OpenMemory()
	_, err := l.Apply(1, 1, Command{Settings: r.Credentials}.Encode())
	return l, err
}

// Precedes reports whether the other was taken later in the same log, or is the same.
func (r *Restrictions) Precedes(other *Restrictions) bool {
	last := r.Trail.latestFirst()[0]
	return other.Trail[last] >= r.Trail[last] && (!maps.Equal(r.Trail, other.Trail) || r.Same(other))
}

// HasSeen reports whether the ledger has been through the moment at which they were taken, or has taken them in.
func (l *Ledger) HasSeen(r *Restrictions) (bool, error) {
	own, err := l.trail()
	last, noted := r.Trail.latestFirst()[0], l.reached(notedPrefix)
	// Another node may have noted the same a little later. One from after they were taken in has a newer meaning.
	return max(own[last], l.reached(mergedPrefix)[last], noted[last]) >= r.Trail[last] || own.shared(r.Trail) < noted[r.name()], err
}

// SharedWith is an index through which the ledger's log is the one in which they were taken, or zero.
func (l *Ledger) SharedWith(r *Restrictions) (member.LogIndex, error) {
	own, err := l.trail()
	return own.shared(r.Trail), err
}

// notedPrefix begins the settings that say which restrictions were taken in. With the name of a stretch it says how
// far they had followed that, and with the name of their content, where this ledger then was.
const notedPrefix = "noted/"

func (r *Restrictions) name() string {
	return media.Sum(fmt.Append(nil, r.Titles, r.Decided, r.Credentials, r.Deletions)).String()
}

// TakenIn gives the settings after which the ledger HasSeen some restrictions, and all that preceded them.
func (l *Ledger) TakenIn(all ...*Restrictions) (settings []Setting) {
	news, noted := stretches{}, l.reached(notedPrefix)
	for _, r := range all {
		names := r.Trail.latestFirst()
		for _, name := range names[:min(len(names), maxMerged)] {
			news[name] = max(news[name], r.Trail[name])
		}
		news[r.name()] = l.Applied()
		settings = append(settings, l.meet(r.Trail)...)
	}
	for _, name := range slices.Sorted(maps.Keys(news)) {
		if news[name] > noted[name] {
			settings = append(settings, Setting{Name: notedPrefix + name, Value: appendNumbers(nil, uint64(news[name]))})
		}
	}
	return settings
}

// Latest adds one to a list, and keeps only those that no other follows. It passes over an empty one.
func Latest(list []*Restrictions, r *Restrictions) []*Restrictions {
	if r == nil || len(r.Trail) == 0 || slices.ContainsFunc(list, r.Precedes) {
		return list
	}
	return append(slices.DeleteFunc(list, func(other *Restrictions) bool { return other.Precedes(r) }), r)
}
