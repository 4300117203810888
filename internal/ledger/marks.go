package ledger

import (
	"errors"

	"github.com/wick-cluster/wick/internal/media"
)

// The marks of deleted revisions outlive their ledger, in backups and on disks. A mark names one
// revision, and passing it on must reach no other: the lost ledger may have gone on with a later one.

// LackedDeletions passes on the marks of a lost ledger of this cluster.
func (l *Ledger) LackedDeletions(deleted []media.TitleID) (marks []Deletion, err error) {
	for _, id := range deleted {
		if l.Deleted(id) {
			continue
		}
		s, err := standingOf(l.db, id)
		if err != nil {
			return nil, err
		}
		marks = append(marks, Deletion{ID: id, Alone: s.Current != nil && id.Revision() >= s.Current.ID.Revision()})
	}
	return marks, nil
}

// DoubtedDeletions passes on marks that may be another cluster's, with which an id may be all that
// this one shares. They withdraw a title, and delete only revisions that the ledger does not have.
func (l *Ledger) DoubtedDeletions(deleted []media.TitleID) (withdrawals []Edit, marks []Deletion, err error) {
	for _, id := range deleted {
		_, present, titleErr := l.Title(id)
		current, listed, currentErr := l.Current(id)
		switch err := errors.Join(titleErr, currentErr); {
		case err != nil:
			return nil, nil, err
		case l.Deleted(id):
		case listed && id.Revision() >= current.ID.Revision():
			if !current.Withdrawn {
				withdrawals = append(withdrawals, Edit{ID: id.Base(), Withdrawn: new(true)})
			}
		case !present:
			marks = append(marks, Deletion{ID: id})
		}
	}
	return withdrawals, marks, nil
}

// DeletedFrames is how long a deleted revision was, or zero if its mark does not say.
func (l *Ledger) DeletedFrames(id media.TitleID) (uint32, error) {
	mark, _, err := l.db.get(idKey(spaceDeleted, id))
	f := fields{rest: mark}
	f.number()
	return uint32(f.number()), err
}

// Standing is Standings for one title.
func (l *Ledger) Standing(id media.TitleID) (Standing, error) {
	standings, err := l.Standings([]media.TitleID{id.Base()})
	if err != nil {
		return Standing{}, err
	}
	return standings[0], nil
}

// Newest is the number of the last revision that the ledger has or has deleted, or zero.
func (s *Standing) Newest() int {
	if s.Next.Revision() == 0 {
		return media.MaxRevision
	}
	return s.Next.Revision() - 1
}

// Ended reports whether an operator deleted the whole title, and no revision is known to have followed.
// Marks that were passed on never prove that.
func (s *Standing) Ended() bool {
	return s.Current == nil && s.Decided.Media != 0 && s.lastSpent() <= s.Newest()
}

func (s *Standing) lastSpent() (revision int) {
	for _, spent := range s.spent {
		revision = max(revision, spent.ID.Revision())
	}
	return revision
}
