package ledger

import (
	"fmt"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// A note can come late, when the ledger has decided anew about some of what it holds. A decision is provably
// later than the note's if the ledger had by then been through the note's: in its own log, by a restore, or by
// another note. Without such proof the note counts.

const (
	// metPrefix, the name of a stretch, a slash and an index in it say where this ledger was once it had taken in that much.
	metPrefix = "met/"
	// createdPrefix and the name of a setting say where this ledger was just before that was created.
	createdPrefix = "created/"
)

// meet gives the setting that says that the ledger has by now taken in a log to the end of this trail.
func (l *Ledger) meet(trail stretches) []Setting {
	if len(trail) == 0 {
		return nil
	}
	last := trail.latestFirst()[0]
	name := fmt.Sprintf("%s%s/%d", metPrefix, last, trail[last])
	if _, met := l.Setting(name); met {
		return nil
	}
	return []Setting{{Name: name, Value: appendNumbers(nil, uint64(l.Applied()))}}
}

// Restored gives the settings that say that the ledger's decisions from now on are later than the backup's.
func (l *Ledger) Restored(backup *Ledger) ([]Setting, error) {
	trail, err := backup.trail()
	return l.meet(trail), err
}

// MetBefore reports whether the ledger had taken in some note or backup before an index.
func (l *Ledger) MetBefore(index member.LogIndex) bool {
	for _, at := range l.reached(metPrefix) {
		if at < index {
			return true
		}
	}
	return false
}

// Lateness orders a note's decisions and a ledger's.
type Lateness struct {
	ledger *Ledger
	note   *Restrictions
	shared member.LogIndex // through which their logs are the same
	known  member.LogIndex // through which the note's ledger knew this one's log, by restores too
}

// LatenessOf compares a note with the ledger.
func (l *Ledger) LatenessOf(note *Restrictions) (Lateness, error) {
	own, err := l.trail()
	shared := own.shared(note.Trail)
	return Lateness{l, note, shared, max(shared, own.shared(note.Merged))}, err
}

// Standing is what the note says of a title, less the values that the ledger has decided later.
func (n Lateness) Standing(id media.TitleID, own Decisions) media.Availability {
	a := n.note.Titles[id]
	noted, placed := n.note.Decided[id]
	if !placed {
		return a
	}
	if n.follows(own.Withdrawn, noted.Withdrawn) {
		a.Withdrawn = false
	}
	if n.follows(own.From, noted.From) {
		a.From = 0
	}
	if n.follows(own.Until, noted.Until) {
		a.Until = 0
	}
	return a
}

func (n Lateness) follows(own, noted member.LogIndex) bool {
	if n.shared > 0 && noted <= n.shared {
		return own > noted
	}
	for place, at := range n.ledger.reached(metPrefix) {
		var through member.LogIndex
		stretch, index, _ := strings.Cut(place, "/")
		_, _ = fmt.Sscan(index, &through) // zero proves nothing
		if through = min(through, n.note.Trail[stretch]); through > 0 && noted <= through && own > at {
			return true
		}
	}
	return false
}

// NeverHad reports whether a setting was created where the note's ledger can't have known of it.
func (n Lateness) NeverHad(name string) bool {
	value, placed := n.ledger.Setting(createdPrefix + name)
	return placed && member.LogIndex((&fields{rest: value}).number()) >= n.known
}

// Placed gives the settings that create or delete one, so that NeverHad can judge it.
func (l *Ledger) Placed(s Setting) []Setting {
	place := Setting{Name: createdPrefix + s.Name}
	if s.Value != nil {
		place.Value = appendNumbers(nil, uint64(l.Applied()))
	}
	return []Setting{s, place}
}
