package ledger

import (
	"errors"
	"maps"
	"reflect"
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

// Restrictions is all that operators have withdrawn, dated or revoked, as of some moment. It is small
// enough for every node to keep beside its copies, where it outlives the ledger.
type Restrictions struct {
	Trail       stretches                            `cbor:"1,keyasint,omitempty"` // the ledger's, which places that moment
	Titles      map[media.TitleID]media.Availability `cbor:"2,keyasint,omitempty"`
	Credentials []Setting                            `cbor:"3,keyasint,omitempty"`
}

// Restrictions takes the settings under some prefixes as its credentials. It gives nil while the ledger has no trail.
func (l *Ledger) Restrictions(prefixes ...string) (*Restrictions, error) {
	r := &Restrictions{Titles: map[media.TitleID]media.Availability{}, Credentials: l.SettingsUnder(prefixes...)}
	err := each(l.db, []byte{spaceListing}, []byte{spaceListing + 1}, func(key, value []byte) (bool, error) {
		var listed listing
		err := decode(value, &listed)
		id := media.TitleID(key[1:])
		if a := l.availabilityOf(id, listed); a != (media.Availability{}) {
			r.Titles[id] = a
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
	return maps.Equal(r.Titles, other.Titles) && reflect.DeepEqual(r.Credentials, other.Credentials)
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

// HasSeen reports whether the ledger has been through the moment at which they were taken.
func (l *Ledger) HasSeen(r *Restrictions) (bool, error) {
	own, err := l.trail()
	last := r.Trail.latestFirst()[0]
	return max(own[last], l.merged()[last]) >= r.Trail[last], err
}

// Latest adds one to a list, and keeps only those that no other follows. It passes over an empty one.
func Latest(list []*Restrictions, r *Restrictions) []*Restrictions {
	if r == nil || len(r.Trail) == 0 || slices.ContainsFunc(list, r.Precedes) {
		return list
	}
	return append(slices.DeleteFunc(list, func(other *Restrictions) bool { return other.Precedes(r) }), r)
}
