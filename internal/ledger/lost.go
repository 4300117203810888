package ledger

import (
	"errors"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// A recovery, or a return to snapshots, can lose a revision and leave its segments on the disks and in the archive.
// The ledger has no number or name for it, so it records only that an operator has deleted whatever the title lost.
// The nodes then report such tracks as Orphans.
//
// A lost revision may be newer than the one that plays, and a later backup would put it back on air. So it counts
// as old only if the title's media were decided after the loss, since nothing that was lost can follow that decision.

// LostDeletion says that an operator has deleted a title's lost revisions.
type LostDeletion struct {
	Serial   uint64          `cbor:"1,keyasint"` // the value that it gave Deletions
	Replaced member.LogIndex `cbor:"2,keyasint"` // the decision that made them old
	// ThisHistoryToo covers what a return to snapshots lost. That leaves no trace but a new term, so this is
	// set only if the decision and the deletion had one term.
	ThisHistoryToo bool `cbor:"3,keyasint,omitempty"`
}

// deleteLost does nothing unless the title's lost revisions are known to be old.
func (d *catalogTxn) deleteLost(id media.TitleID) error {
	title, titleErr := readTitle(d, nil, id.Base())
	termBegan, err := d.lastDecisionOfEarlierTerms()
	if err := errors.Join(titleErr, err); err != nil {
		return err
	}
	replaced, recovered := title.listing.Decided.Media, d.recoveredAt()
	inThisTerm := replaced > termBegan
	sinceRecovery := recovered != 0 && replaced > recovered
	areOld := inThisTerm || sinceRecovery
	if !areOld || stillMerged(title.merged.At.Media, replaced) {
		return nil
	}
	d.deletions++
	d.batch.set([]byte{spaceCounts}, d.encodeCounts())
	d.set(idKey(spaceLost, id.Base()), must(encoding.Marshal(LostDeletion{d.deletions, replaced, inThisTerm})))
	d.change.Deleted = true
	return nil
}

func (t *txn) lastDecisionOfEarlierTerms() (last member.LogIndex, err error) {
	err = each(t.ledger.db, []byte{spaceTrail}, trailKey(t.term), func(_, value []byte) (bool, error) {
		f := fields{rest: value}
		last = member.LogIndex(f.number())
		return true, f.err
	})
	return last, err
}

// LostDeletions gives, by title, those that came after so many deletions. It leaves out those from before the
// last recovery, which may have lost a newer revision.
func (l *Ledger) LostDeletions(after uint64, h member.History) (map[media.TitleID]LostDeletion, error) {
	deletions := map[media.TitleID]LostDeletion{}
	if l.AwaitsRestore(h) {
		return deletions, nil
	}
	recovered := l.state.Load().recoveredAt()
	return deletions, each(l.db, []byte{spaceLost}, []byte{spaceLost + 1}, func(key, value []byte) (bool, error) {
		deletion, err := decodeAs[LostDeletion](value)
		if deletion.Serial > after && deletion.Replaced > recovered {
			deletions[media.TitleID(key[1:])] = deletion
		}
		return true, err
	})
}

// maxAwaited bounds the titles that one node names, since every node keeps the settings in memory.
const maxAwaited = 5

// WithAwaitedTitles adds to a node's note of its survivors the first few titles whose tracks the ledger lacks.
func WithAwaitedTitles(note Setting, titles []string) Setting {
	titles = slices.Compact(slices.Sorted(slices.Values(titles)))
	note.Value = append(note.Value, strings.Join(titles[:min(len(titles), maxAwaited)], ", ")...)
	return note
}

// AwaitedTitles gives those as text. It is empty if the node runs an earlier release.
func (l *Ledger) AwaitedTitles(node member.ID) string {
	note, _ := l.Setting(SurvivorsPrefix + node.String())
	f := fields{rest: note}
	f.number()
	return string(f.rest)
}
