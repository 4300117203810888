package ledger

import "github.com/wick-cluster/wick/internal/cluster/member"

// reopened names the last recovered history whose operator has restored a backup, or said that there is none.
const reopened = "reopened"

// AwaitsRestore reports whether the ledger, as part of a history, may lack restrictions that a backup has.
func (l *Ledger) AwaitsRestore(h member.History) bool {
	if !h.Recovered() {
		return false
	}
	value, _ := l.Setting(reopened)
	return (&fields{rest: value}).number() != uint64(h)
}

// Reopen ends AwaitsRestore.
func Reopen(h member.History) Setting {
	return Setting{Name: reopened, Value: appendNumbers(nil, uint64(h))}
}
