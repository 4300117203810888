package ledger

import (
	"bytes"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// A large backup's decisions are merged in seconds, and its records take most of an hour. Once the decisions are in,
// a recovered cluster may serve any title that has its records back, and no other, whose segments would be saved
// anew. The restore goes in order of popularity, so one setting says which titles those are.
//
// Only viewers notice. For all else, recovery mode lasts until the restore has ended.

const restoredThrough = "restored-through/v1"

func restoredValue(h member.History, last *media.Title) []byte {
	return appendRankKey(appendNumbers(nil, uint64(h)), last.Popularity, last.ID)
}

// RestoredThrough opens the titles up to a current revision, in order of popularity. It reports false if they are open already.
func (l *Ledger) RestoredThrough(h member.History, last *media.Title) (_ Setting, isNews bool) {
	return Setting{Name: restoredThrough, Value: restoredValue(h, last)}, !l.isRestored(h, last)
}

// ForgetRestored is for the end of a restore.
func ForgetRestored() Setting { return Setting{Name: restoredThrough} }

func (l *Ledger) restoredIn(h member.History) []byte {
	value, _ := l.Setting(restoredThrough)
	if (&fields{rest: value}).number() != uint64(h) {
		return nil
	}
	return value
}

func (l *Ledger) isRestored(h member.History, current *media.Title) bool {
	return bytes.Compare(restoredValue(h, current), l.restoredIn(h)) <= 0
}

// ServesNothing reports whether a recovery keeps every title closed. A later backup may have closed them again.
func (l *Ledger) ServesNothing(h member.History) bool {
	if !l.AwaitsRestore(h) {
		return false
	}
	return l.restoredIn(h) == nil || l.Doubts().Backup != nil
}

// AwaitsRecords reports whether a recovery has yet to restore the records of a title. A failed read counts as yes.
func (l *Ledger) AwaitsRecords(h member.History, id media.TitleID) bool {
	if !l.AwaitsRestore(h) {
		return false
	}
	current, known, _ := l.Newest(id.Base())
	return !known || !l.isRestored(h, current)
}
