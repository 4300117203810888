package ledger

import (
	"errors"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// Relocation says where the source of a revision, or of the track with a name, now is, and how to know it.
// The sender has made sure that the content is the same. The recipe stays, whatever To has.
type Relocation struct {
	ID media.TitleID `cbor:"1,keyasint"`
	// From, if set, is what the source must still be. Otherwise the verdict is Moved. From cluster version 7, it may be
	// any file of any of the title's revisions.
	From *media.Source `cbor:"2,keyasint,omitempty"`
	To   media.Source  `cbor:"3,keyasint"`
	// Note, in place of those two, adds to what the ledger keeps of a restricted or deleted title's files.
	Note *media.FileID `cbor:"4,keyasint,omitempty"`
}

// withoutRecipes keeps what can be large, and is not read, out of the log.
func (r Relocation) withoutRecipes() Relocation {
	r.To.Recipe = nil
	if r.From != nil {
		from := *r.From
		from.Recipe, r.From = nil, &from
	}
	return r
}

// relocateAll takes each run of relocations that are of one title together.
func (d *catalogTxn) relocateAll(relocations []Relocation) (verdicts []Verdict, _ error) {
	for len(relocations) > 0 {
		id := relocations[0].ID.Base()
		end := slices.IndexFunc(relocations, func(r Relocation) bool { return r.ID.Base() != id })
		if end < 0 {
			end = len(relocations)
		}
		some, err := d.relocate(id, relocations[:end])
		if err != nil {
			return nil, err
		}
		verdicts, relocations = append(verdicts, some...), relocations[end:]
	}
	return verdicts, nil
}

// relocate moves files of one title. That is a decision only if it comes from an operator, whose command has
// a Since. If one of its files can't be moved, all that such a command says of the title is left out.
func (d *catalogTxn) relocate(id media.TitleID, relocations []Relocation) (verdicts []Verdict, _ error) {
	if d.skipped[id] {
		return slices.Repeat([]Verdict{Moved}, len(relocations)), nil
	}
	listed, err := listingOf(d, id)
	if err != nil {
		return nil, err
	}
	overtaken := d.yieldsAlone(listed.Decided.Media)
	var notes []media.FileID
	err = d.moveFiles(id, func(title *lineage) {
		for _, r := range relocations {
			source := title.sourceOf(r.ID)
			if d.version >= member.Version7 && r.From != nil && title.has(r.From) {
				source = r.From
			}
			switch {
			case r.Note != nil:
				verdicts, notes = append(verdicts, Accepted), append(notes, *r.Note)
			case source == nil:
				verdicts = append(verdicts, Unknown)
			case overtaken, r.From != nil && !r.From.SameRecord(source):
				verdicts = append(verdicts, Moved)
			default:
				verdicts = append(verdicts, Accepted)
				title.move(*source, r.To)
			}
		}
	})
	if err == nil && d.version >= member.Version10 && listed.Availability != (media.Availability{}) {
		err = d.restrictFiles(id) // an edit at its new place must not pass for a new film
	}
	err = errors.Join(err, d.addRestrictedFiles(id, notes))
	if d.since == 0 {
		return verdicts, err
	}
	isGone := slices.Contains(verdicts, Unknown) && d.version >= member.Version7
	if isGone || slices.Contains(verdicts, Moved) {
		d.refused[id] = true
	}
	if slices.Contains(verdicts, Accepted) && !d.defaults {
		listed.Decided.Media = d.applied
		d.writeListing(id, listed)
	}
	return verdicts, err
}

// hasFilesOfVersion10 reports whether a command gives a file several locations, or notes more of one than its hashes.
func (c Command) hasFilesOfVersion10() bool {
	hasCopies := func(s *media.Source) bool { return s != nil && len(s.Copies) > 0 }
	if slices.ContainsFunc(c.Relocate, func(r Relocation) bool { return r.Note != nil || hasCopies(r.From) || hasCopies(&r.To) }) {
		return true
	}
	for i := 0; c.Merge != nil && i < len(c.Merge.Titles); i++ {
		if slices.ContainsFunc(c.Merge.Titles[i].RestrictedFiles, func(file media.FileID) bool { return !file.OnlyHashes() }) {
			return true
		}
		for _, revision := range c.Merge.Titles[i].Revisions {
			for _, decision := range revision.Plan {
				plan, _ := DecodePlan(decision.Value) // the merge refuses one that can't be read
				if slices.ContainsFunc(plan.Sources(), hasCopies) {
					return true
				}
			}
		}
	}
	return false
}
