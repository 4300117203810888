package backup

import (
	"cmp"
	"reflect"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// order says which of two decisions about one value is the later: a ledger's, or a backup's. Where
// that can't be proved, the restriction wins.
type order struct {
	ledger.Kinship
	draft bool // the ledger has decided next to nothing since it lost touch with the backup's
}

type side int

const (
	ledgerLater side = iota - 1
	unproved
	backupLater
)

// of takes the indexes at which each made its decision.
func (o order) of(own, backup member.LogIndex) side {
	switch {
	case o.Seen:
		return ledgerLater
	case o.Shared > 0 && min(own, backup) <= o.Shared: // both know of the earlier one
		return side(cmp.Compare(backup, own))
	}
	return unproved
}

// takes reports whether the backup's value stands, of one that restricts nothing.
func (o order) takes(own, backup member.LogIndex) bool {
	later := o.of(own, backup)
	return later == backupLater || later == unproved && o.draft && backup >= own
}

func choose[T any](later side, own, backup, doubt T) T {
	return [...]T{own, doubt, backup}[later-ledgerLater]
}

// availability settles when a title that both have may be played. If the dates would leave it no
// time, it is withdrawn instead, since the ledger takes no such dates.
func (o order) availability(own, backup media.Availability, at, backupAt ledger.Decisions) media.Availability {
	next := media.Availability{
		Withdrawn: choose(o.of(at.Withdrawn, backupAt.Withdrawn), own.Withdrawn, backup.Withdrawn, own.Withdrawn || backup.Withdrawn),
		From:      choose(o.of(at.From, backupAt.From), own.From, backup.From, max(own.From, backup.From)),
		Until:     choose(o.of(at.Until, backupAt.Until), own.Until, backup.Until, min(cmp.Or(own.Until, backup.Until), cmp.Or(backup.Until, own.Until))),
	}
	if next.Crosses(own) {
		return media.Availability{Withdrawn: true, From: own.From, Until: own.Until}
	}
	return next
}

func stricter(own, other media.Availability) media.Availability {
	return order{}.availability(own, other, ledger.Decisions{}, ledger.Decisions{})
}

// editTo names only the values that change, so that it undoes no other decision.
func editTo(was, next *media.Title) (e ledger.Edit, changes bool) {
	e = ledger.Edit{
		Name: changed(was.Name, next.Name), Popularity: changed(was.Popularity, next.Popularity),
		Withdrawn: changed(was.Withdrawn, next.Withdrawn), From: changed(was.From, next.From), Until: changed(was.Until, next.Until),
	}
	changes = !reflect.ValueOf(e).IsZero()
	e.ID = next.ID.Base()
	return e, changes
}

func changed[T comparable](was, next T) *T {
	if was == next {
		return nil
	}
	return &next
}

// settle gives a title as it is once its later decisions are taken from the backup.
func (o order) settle(own, backup *media.Title, s *ledger.Standing, backupAt ledger.Decisions) *media.Title {
	next := *own
	decided, at, quoted := o.Unquoted(s, own.Availability, backupAt)
	next.Availability = stricter(o.availability(decided, backup.Availability, at, backupAt), quoted)
	if o.takes(at.Name, backupAt.Name) {
		next.Name = backup.Name
	}
	if o.takes(at.Popularity, backupAt.Popularity) {
		next.Popularity = backup.Popularity
	}
	return &next
}

// moves reports whether the backup has a later word on where a revision's source lies.
func (o order) moves(own, backup *media.Title, at, backupAt ledger.Decisions) bool {
	return own.Plan.Difference(&backup.Plan) == "" && !reflect.DeepEqual(own.Plan.Source, backup.Plan.Source) && o.takes(at.Media, backupAt.Media)
}
