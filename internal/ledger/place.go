package ledger

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// The rows that change a title's media only make sense together. A promotion, for example, airs one revision and
// deletes those that were staged before it. If its first row yielded to a later decision and the second did not,
// it would delete the very revision that its sender meant to air.
//
// So a title's new revision, staging, moves and deletions are judged once against the command's Since, before any
// rule writes. If they lose, the command leaves that title alone, and Result.Skipped names it. The values in
// decided.go still yield singly, so that a stale name never drops a withdrawal.

// Requirement is the part of a command that must not lose to a later decision. If it does, the whole command is
// refused, so that its sender can work it out again. A large change can't be refused after its seal, and then
// leaves that one title alone.
type Requirement uint8

// The requirements. A command with none is applied as far as it does not lose.
const (
	EveryRevision Requirement = iota + 1 // every revision that it adds
	Everything
)

// Unmade lists the titles to which the command was not applied whole.
func (r *Result) Unmade() []media.TitleID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Lost, r.Skipped))))
}

// judgement finds the titles that an entry must leave alone.
type judgement struct {
	*txn
	stored reader
	since  member.LogIndex
	lost   map[media.TitleID]bool
}

// overtakenTitles gives the titles whose media, or whose pins, lose to a later decision.
func (t *txn) overtakenTitles(e *entry) (_ map[media.TitleID]bool, err error) {
	j := &judgement{txn: t, since: e.Since, lost: map[media.TitleID]bool{}}
	if e.Since == 0 || t.version < member.Version7 {
		return j.lost, nil
	}
	stored, err := newSweep(t.ledger.db)
	if err != nil {
		return nil, err
	}
	j.stored = stored
	for i := range e.Titles {
		err = errors.Join(err, j.changesMedia(e.Titles[i].ID))
	}
	for i := range e.Edits {
		err = errors.Join(err, j.edit(&e.Edits[i]))
	}
	for i := range e.Relocate {
		err = errors.Join(err, j.changesMedia(e.Relocate[i].ID))
	}
	for _, deletion := range e.Delete {
		err = errors.Join(err, j.deletion(deletion))
	}
	return j.lost, errors.Join(err, j.pins(e.Settings), stored.close())
}

func (j *judgement) mediaUnseen(l listing) bool {
	return max(l.Decided.Media, l.Decided.Held) > j.since
}

func (j *judgement) changesMedia(id media.TitleID) error {
	listed, err := listingOf(j.stored, id)
	if j.mediaUnseen(listed) {
		j.lost[id.Base()] = true
	}
	return err
}

func (j *judgement) edit(e *Edit) error {
	if e.Media == "" && e.Held == nil {
		return nil
	}
	listed, err := listingOf(j.stored, e.ID)
	if !j.mediaUnseen(listed) {
		return err
	}
	_, living, err := storedTitleOf(j.stored, e.ID.At(listed.Revision))
	if !living || !e.leavesAsIs(listed) {
		j.lost[e.ID.Base()] = true
	}
	return err
}

// leavesAsIs reports whether a title already has the revision and the staging that an edit asks for.
// The edit then loses nothing by coming late.
func (e *Edit) leavesAsIs(l listing) bool {
	sameRevision := e.Media == "" || e.Media == e.ID.At(l.Revision)
	sameStaging := e.Held == nil || *e.Held == l.Availability.Held
	return sameRevision && sameStaging
}

// deletion loses nothing if a later one got there first. That of a whole title yields to any later value but
// the keys, which outlast it.
func (j *judgement) deletion(deletion Deletion) error {
	listed, err := listingOf(j.stored, deletion.ID)
	revision, unseen := deletion.ID, j.mediaUnseen(listed)
	if deletion.Whole {
		listed.Decided.Protection = 0
		revision, unseen = deletion.ID.At(listed.Revision), listed.Decided.Last() > j.since
	}
	if !unseen {
		return err
	}
	_, living, err := storedTitleOf(j.stored, revision)
	if living {
		j.lost[revision.Base()] = true
	}
	return err
}

// pins loses a title if one of its pins was decided otherwise, or if it has gained a revision that they leave out.
func (j *judgement) pins(settings []Setting) error {
	highest := map[media.TitleID]int{}
	for _, s := range settings {
		id := pinnedBy(s)
		if id == "" {
			continue
		}
		highest[id.Base()] = max(highest[id.Base()], id.Revision())
		last, err := j.ledger.Switched(s.Name)
		if err != nil {
			return err
		}
		if strings.HasPrefix(s.Name, WarmPreparedPrefix) { // a withdrawal decides about this too, but leaves no note of it
			listed, err := listingOf(j.stored, id)
			if err != nil {
				return err
			}
			if listed.Availability.Withdrawn {
				last = max(last, listed.Decided.Withdrawn)
			}
		}
		if last > j.since && !j.agrees(s) {
			j.lost[id.Base()] = true
		}
	}
	for _, id := range slices.Sorted(maps.Keys(highest)) {
		listed, err := listingOf(j.stored, id)
		if err != nil {
			return err
		}
		if j.mediaUnseen(listed) && listed.Revision > highest[id] {
			j.lost[id] = true
		}
	}
	return nil
}

// failsRequirement reports whether an entry may not go on without some of its titles.
func (e *entry) failsRequirement(lost map[media.TitleID]bool) bool {
	if len(lost) == 0 || e.afterSeal() {
		return false
	}
	if e.Requires == EveryRevision {
		return slices.ContainsFunc(e.Titles, func(row titleRow) bool { return lost[row.ID.Base()] })
	}
	return e.Requires == Everything
}
