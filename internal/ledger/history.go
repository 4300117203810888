package ledger

import "github.com/wick-cluster/wick/internal/cluster/member"

// Successions holds the signatures of the secret's rotations, which outlive every history.
const Successions = "successions/v1"

// reopened names the last recovered history whose operator has restored a backup, or said that there is none.
const reopened = "reopened"

// AwaitsRestore reports whether the cluster is in recovery mode: its history began with a forced recovery,
// and the operator has neither restored a backup nor said that there is none. Until then the ledger may
// lack takedowns and revocations.
func (l *Ledger) AwaitsRestore(h member.History) bool {
	return h.Recovered() && LastReopened(l.Setting) != h
}

// LastReopened reads from a ledger's settings the last history that has left recovery mode, or zero.
func LastReopened(setting func(name string) ([]byte, bool)) member.History {
	value, _ := setting(reopened)
	return member.History((&fields{rest: value}).number())
}

// Reopen ends AwaitsRestore.
func Reopen(h member.History) Setting {
	return Setting{Name: reopened, Value: appendNumbers(nil, uint64(h))}
}
