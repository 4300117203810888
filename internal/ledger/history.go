package ledger

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// reopened names the last recovered history whose operator has restored a backup, or said that there is none.
	reopened = "reopened"
	// knownPrefix and an earlier history give the last of its entries whose decisions the ledger has.
	knownPrefix = "known/"
)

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

// LackedDeletions gives the deletions that pass on the marks of a lost ledger of this cluster. A mark
// on the current revision, or on a later one, deletes the whole title. Those come first.
func (l *Ledger) LackedDeletions(deleted []media.TitleID) ([]Deletion, error) {
	var whole, marks []Deletion
	for _, id := range deleted {
		if l.Deleted(id) {
			continue
		}
		current, listed, err := l.Current(id)
		if err != nil {
			return nil, err
		}
		if listed && current.ID.Revision() <= id.Revision() {
			whole = append(whole, Deletion{ID: id.Base(), Whole: true})
		}
		marks = append(marks, Deletion{ID: id})
	}
	return append(whole, marks...), nil
}

// Known says through which entry of each history a ledger has all that operators decided.
type Known map[member.History]member.LogIndex

// Known gives what the ledger has noted of earlier histories.
func (l *Ledger) Known() Known {
	known := Known{}
	for _, s := range l.Settings(knownPrefix) {
		if h, err := strconv.ParseUint(strings.TrimPrefix(s.Name, knownPrefix), 16, 64); err == nil {
			known[member.History(h)] = member.LogIndex((&fields{rest: s.Value}).number())
		}
	}
	return known
}

// Add widens what is known of a history.
func (k Known) Add(h member.History, through member.LogIndex) { k[h] = max(k[h], through) }

// Settings notes it in a ledger.
func (k Known) Settings() (settings []Setting) {
	for _, h := range slices.Sorted(maps.Keys(k)) {
		settings = append(settings, Setting{Name: knownPrefix + h.String(), Value: appendNumbers(nil, uint64(k[h]))})
	}
	return settings
}
