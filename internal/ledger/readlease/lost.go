package readlease

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

// A recovery, or a return to snapshots, can lose the entry that lengthened the lease. A node that is cut off
// still goes by that length. So when a backup or a disk shows a part of the log that the ledger has lost, the
// ledger notes its length, and the nodes that may hold such a lease. Takedowns wait for those. The leader strikes
// a node off once it has asked for a new lease, or the length has passed.

const lostSetting = "lost-read-leases/v1"

// Lost is the ledger's note of the leases that were granted in a lost part of the log.
type Lost struct {
	History member.History `json:"history,omitempty"` // in which it was made
	Length  time.Duration  `json:"length,omitempty"`
	Nodes   []member.ID    `json:"nodes,omitempty"`
}

// LostIn reads the note from a ledger.
func LostIn(l Settings) Lost {
	lost, _ := readLost(l)
	return lost
}

func readLost(l Settings) (lost Lost, stored ledger.Setting) {
	value, _ := l.Setting(lostSetting)
	_ = json.Unmarshal(value, &lost) // zero if there is none
	return lost, ledger.Setting{Name: lostSetting, Value: value}
}

// replacing gives the command that writes the note, unless another has come in between.
func (l Lost) replacing(stored ledger.Setting) ledger.Command {
	value, _ := json.Marshal(l) // plain data
	return ledger.Command{If: []ledger.Setting{stored}, Settings: []ledger.Setting{{Name: lostSetting, Value: value}}}
}

// At is the length of the lost lease that a node may hold, or zero.
func (l Lost) At(id member.ID) time.Duration {
	if slices.Contains(l.Nodes, id) {
		return l.Length
	}
	return 0
}

func (l Lost) addsTo(earlier Lost) bool {
	return slices.ContainsFunc(l.Nodes, func(id member.ID) bool { return l.Length > earlier.At(id) })
}

// Record is what a backup or a disk keeps of a ledger's leases.
type Record struct {
	Longest time.Duration `cbor:"1,keyasint"`
	Lost    Lost          `cbor:"2,keyasint,omitempty"`
	// Reopened is the last recovery that the ledger had been through.
	Reopened member.History `cbor:"3,keyasint,omitempty"`
}

// RecordOf reads a ledger's.
func RecordOf(l Settings) Record {
	return Record{Longest: LengthIn(l).Longest(), Lost: LostIn(l), Reopened: ledger.LastReopened(l.Setting)}
}

// NoteLost gives the command which says that some nodes, and any that a recovery has given up since, may hold the
// leases of a record. It reports false if takedowns allow for those already.
func NoteLost(l Settings, h member.History, record Record, nodes []member.ID) (_ ledger.Command, isNews bool) {
	known, stored := readLost(l)
	next := Lost{History: h, Length: record.Longest, Nodes: nodes}.with(record.Lost)
	isBeforeRecovery := h.Recovered() && record.Reopened != h
	isRepeat := isBeforeRecovery && known.History == h && next.Length <= known.Length
	if isRepeat || next.Length <= min(DefaultLength, LengthIn(l).Longest()) {
		return ledger.Command{}, false
	}
	if isBeforeRecovery && h.GaveUpNodes() {
		next = next.with(Lost{Nodes: []member.ID{givenUp}})
	}
	return next.with(known).replacing(stored), true
}

// with adds the leases of another note that may still run.
func (l Lost) with(other Lost) Lost {
	if len(other.Nodes) > 0 {
		l.Length = max(l.Length, other.Length)
		l.Nodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.Nodes, other.Nodes))))
	}
	return l
}

// endLostLeases strikes off the nodes that can hold no lost lease any more.
func (k *Keeper) endLostLeases(ctx context.Context) error {
	lost, stored := readLost(k.Ledger)
	if len(lost.Nodes) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := k.leading(ctx); err != nil {
		return err
	}
	running := k.grants.unrenewed(lost)
	if len(running) == len(lost.Nodes) {
		return nil
	}
	lost.Nodes = slices.Sorted(maps.Keys(running))
	_, err := k.Commit(ctx, lost.replacing(stored))
	return err
}
