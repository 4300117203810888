package importer

// A client may repeat an import before the first attempt has its answer. If that attempt has made a change, and
// somebody has since renamed, replaced or deleted one of its titles, the repeat finds a row that lost to a later
// decision. But the row lost nothing: it went in, and the other decision followed.
//
// The ledger makes a request's change once for each subject, and remembers which it has made. So a repeat asks.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// subjectOf names a change by what its rows were found to hold. The ledger makes each only once for all repeats of
// a request, and a repeat that finds other media in a file is another change. Both lists are in order of id.
func (r *Import) subjectOf(edited []media.TitleID, findings []finding) []byte {
	subject := sha256.New()
	for i := range findings {
		f := &findings[i]
		if len(edited) == 0 || edited[0] != f.ID {
			continue
		}
		edited = edited[1:]
		fmt.Fprintln(subject, f.ID)
		if !r.Replace || f.plan == nil || f.plan.Source == nil { // only with Replace does a repeat read the file again
			continue
		}
		for _, track := range f.plan.Listed {
			fmt.Fprintln(subject, track.Inputs)
		}
	}
	return subject.Sum(nil)
}

// whole marks the subject of a change that leaves out none of its rows' values. The ledger's result can't tell,
// since an import drops the values that it knows to be overtaken before it sends the rest.
func whole(subject []byte) []byte { return slices.Concat(subject, []byte("whole")) }

// onceOf gives the subject under which a change is made.
func (r *Import) onceOf(c *change, findings []finding) []byte {
	subject := r.subjectOf(c.editedIDs(), findings)
	if len(c.Overtaken) == 0 {
		return whole(subject)
	}
	return subject
}

// recognizeRepeat corrects a change that an earlier attempt has made. It then only fetches that attempt's result.
func (r *Import) recognizeRepeat(ctx context.Context, c *change, findings []finding) error {
	if r.WasMade == nil || r.DryRun {
		return nil
	}
	ids := append(c.editedIDs(), c.unfit...)
	slices.Sort(ids)
	subject := r.subjectOf(ids, findings)
	madeWhole, err := r.WasMade(ctx, whole(subject))
	if err != nil {
		return err
	}
	if madeWhole {
		subject, c.Overtaken = whole(subject), nil
	} else if made, err := r.WasMade(ctx, subject); !made {
		return err
	} else if err := r.noteLossesOfUnfit(c, findings); err != nil {
		return err
	}
	for _, id := range c.unfit {
		r.add(c, &c.Unchanged, ledger.Edit{ID: id}, "")
	}
	c.bad = slices.DeleteFunc(c.bad, func(p catalog.Problem) bool {
		_, wentIn := slices.BinarySearch(c.unfit, p.ID)
		return wentIn
	})
	c.repeats, c.action = subject, ""
	return nil
}

// noteLossesOfUnfit names the unfit rows whose values are overtaken, for a change that is known to have left some out.
func (r *Import) noteLossesOfUnfit(c *change, findings []finding) error {
	states, err := r.Ledger.TitleStates(c.unfit)
	if err != nil {
		return err
	}
	for _, f := range findings {
		at, isUnfit := slices.BinarySearch(c.unfit, f.ID)
		if !isUnfit || states[at].Current == nil {
			continue
		}
		title, edit := *states[at].Current, r.editOf(f.Row)
		title.Availability = states[at].Availability
		if edit.Yield(&title, states[at].Decided, r.unseen) {
			c.Overtaken = append(c.Overtaken, string(f.ID))
		}
	}
	return nil
}

// mayHaveGoneIn reports whether a bad row may have been a good one for an earlier attempt. An import that skips bad
// rows made its change without those that were bad even then.
func (r *Import) mayHaveGoneIn(f *finding, state *ledger.TitleState) bool {
	if f.err != nil || f.conflict != nil {
		return false
	}
	return !r.SkipBad || r.unseen(state.Decided.Media)
}

func (c *change) editedIDs() []media.TitleID {
	ids := make([]media.TitleID, len(c.Edits))
	for i := range c.Edits {
		ids[i] = c.Edits[i].ID
	}
	return ids
}
