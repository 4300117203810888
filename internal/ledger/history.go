package ledger

import "github.com/wick-cluster/wick/internal/cluster/member"

// reopened names the last recovered history whose operator has restored a backup, or said that there is none.
const reopened = "reopened"

// AwaitsRestore reports whether the cluster is in recovery mode: its history began with a forced recovery,
// and the operator has neither restored a backup nor said that there is none. Until then the ledger may
// lack takedowns and revocations.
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
