package ledger

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A recovery can't know what only the lost and the silent nodes knew. Where a guess could air a film that was
// taken down, the ledger notes the doubt, and the cluster acts on the worst case until an operator or a returning
// node settles it. Disks and backups carry the note, or a second loss would settle it by forgetting.

// DoubtsSetting holds Doubts. It is never deleted, so that a disk can tell "settled" from "unchanged".
const DoubtsSetting = "recovery-doubts/v1"

// Doubts is what the recoveries so far have left open.
type Doubts struct {
	// Backup is set if a restored backup was newer than every surviving ledger and disk. Whatever was taken down
	// after it is then lost, so the cluster serves nothing until the operator has repeated that.
	Backup *LastRecord `json:"backup,omitempty"`
	// Surveyed is the last recovery whose absent nodes were noted.
	Surveyed member.History `json:"surveyed,omitempty"`
	Absent   []AbsentNode   `json:"absent,omitempty"` // in order of id
}

// LastRecord describes the backup after which nothing is known.
type LastRecord struct {
	Made time.Time `json:"made,omitzero"` // zero if the backup does not say
	// RestoredIn is the recovery in which a restore has run to its end.
	RestoredIn member.History `json:"restored_in,omitempty"`
}

// AbsentNode took no part in a recovery.
type AbsentNode struct {
	ID       member.ID      `json:"id"`
	PeerAddr string         `json:"peer_addr"`
	From     member.History `json:"from"` // that recovery
	// MayServe says that it may hold a read lease of a length that no survivor knows.
	MayServe bool `json:"may_serve,omitempty"`
	// Unread says that it is no member any more, and that its disk may have takedowns which the ledger lacks.
	Unread bool `json:"unread,omitempty"`
}

// ParseDoubts reads the value of DoubtsSetting.
func ParseDoubts(value []byte) (doubts Doubts) {
	_ = json.Unmarshal(value, &doubts) // none, if it was never set
	return doubts
}

// Doubts reads the ledger's.
func (l *Ledger) Doubts() Doubts {
	value, _ := l.Setting(DoubtsSetting)
	return ParseDoubts(value)
}

// ChangeDoubts gives the command that edits the doubts, unless another edit comes in between. It reports false if
// the edit changes nothing.
func (l *Ledger) ChangeDoubts(edit func(*Doubts)) (_ Command, changes bool) {
	stored, _ := l.Setting(DoubtsSetting)
	doubts := ParseDoubts(stored)
	before := must(json.Marshal(doubts))
	edit(&doubts)
	doubts.Absent = slices.DeleteFunc(doubts.Absent, func(n AbsentNode) bool { return !n.MayServe && !n.Unread })
	slices.SortFunc(doubts.Absent, func(a, b AbsentNode) int { return cmp.Compare(a.ID, b.ID) })
	after := must(json.Marshal(doubts))
	cmd := Command{If: []Setting{{Name: DoubtsSetting, Value: stored}}, Settings: []Setting{{Name: DoubtsSetting, Value: after}}}
	return cmd, string(before) != string(after)
}

// Inherit adds the doubts of a disk or a backup. It settles none.
func (d *Doubts) Inherit(other Doubts) {
	if d.Backup == nil && other.Backup != nil {
		d.Backup = &LastRecord{Made: other.Backup.Made}
	}
	for _, node := range other.Absent {
		d.AddAbsent(node)
	}
}

// AddAbsent notes a node. If two recoveries have missed it, its lease stays with the earlier one, since the last
// recovery's survivors know nothing of a length that was lost before.
func (d *Doubts) AddAbsent(node AbsentNode) {
	i := slices.IndexFunc(d.Absent, func(known AbsentNode) bool { return known.ID == node.ID })
	if i < 0 {
		d.Absent = append(d.Absent, node)
		return
	}
	known := &d.Absent[i]
	knowsEarlierLease := known.MayServe && known.From != d.Surveyed
	if node.MayServe && !knowsEarlierLease {
		known.From = node.From
	}
	known.MayServe, known.Unread = known.MayServe || node.MayServe, known.Unread || node.Unread
}

// SettleLeases says that the absent nodes which match hold no lease of an unknown length.
func (d *Doubts) SettleLeases(matches func(AbsentNode) bool) {
	for i, node := range d.Absent {
		d.Absent[i].MayServe = node.MayServe && !matches(node)
	}
}

// SettleFolders says that the disks of some absent nodes need no reading any more.
func (d *Doubts) SettleFolders(ids ...member.ID) {
	for i, node := range d.Absent {
		d.Absent[i].Unread = node.Unread && !slices.Contains(ids, node.ID)
	}
}

// MayServe lists the absent nodes that may hold a lease of an unknown length.
func (d Doubts) MayServe() []string { return d.names(func(n AbsentNode) bool { return n.MayServe }) }

// Unread lists the absent nodes whose disks are yet to be read.
func (d Doubts) Unread() []string { return d.names(func(n AbsentNode) bool { return n.Unread }) }

func (d Doubts) names(matches func(AbsentNode) bool) (ids []string) {
	for _, node := range d.Absent {
		if matches(node) {
			ids = append(ids, node.ID.String())
		}
	}
	return ids
}

// AwaitsServe reports whether a recovery has its backup, and waits only for the operator's word to serve.
func (l *Ledger) AwaitsServe(h member.History) bool {
	if !l.AwaitsRestore(h) {
		return false
	}
	backup := l.Doubts().Backup
	return backup != nil && backup.RestoredIn == h
}

// AwaitsBackup reports whether a recovery still lacks the backup that it waits for, and so perhaps titles and revisions.
func (l *Ledger) AwaitsBackup(h member.History) bool { return l.AwaitsRestore(h) && !l.AwaitsServe(h) }

// HasMerged reports whether any disk or backup has been merged into the ledger.
func (l *Ledger) HasMerged() (merged bool, err error) {
	err = each(l.db, []byte{spaceLink}, []byte{spaceLink + 1}, func(_, _ []byte) (bool, error) {
		merged = true
		return false, nil
	})
	return merged, err
}
