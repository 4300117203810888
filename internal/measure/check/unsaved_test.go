package check

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/measure/record"
)

func TestUnsavedRepliesHaveRulesOfTheirOwn(t *testing.T) {
	got := func(s record.Segment) func(*record.Record) {
		return func(r *record.Record) { r.Unsaved = append(r.Unsaved, s) }
	}
	neverSaved := got(record.Segment{Key: key.At(1), Asked: 50 * second, Wait: 2 * second})
	lookedUp := func(r *record.Record) {
		r.Lookups = append(r.Lookups, record.Lookup{Key: key.At(1), Asked: 55 * second})
	}
	slow := stating(record.Slow, "", 0, 60)
	assert.Empty(t, judged(t, slow, neverSaved, neverSaved, lookedUp).Broken())
	assert.Empty(t, judged(t, stating(record.NoMajority, "", 48, 60), neverSaved).Broken())

	tooSoon := got(record.Segment{Key: key.At(1), Wait: second})
	otherBytes := got(record.Segment{Key: key, Body: 2, Wait: 2 * second})
	assert.Equal(t, []Promise{SavedForever}, judged(t, slow, tooSoon).Broken())
	assert.Equal(t, []Promise{SavedForever}, judged(t, slow, otherBytes).Broken())
	otherUnsaved := got(record.Segment{Key: key.At(1), Body: 2, Asked: 50 * second, Wait: 2 * second})
	assert.Equal(t, []Promise{SavedForever}, judged(t, slow, neverSaved, otherUnsaved).Broken())
	assert.Equal(t, []Promise{SavedForever}, judged(t, slow, fault(record.UnsavedStart)).Broken())
	for _, noFault := range []Options{{}, stating(record.Down, "n1", 30, 40), stating(record.Withdrawn, "other", 0, 60)} {
		assert.Equal(t, []Promise{SavedForever}, judged(t, noFault, neverSaved).Broken())
	}
	assert.Equal(t, []Promise{SavedForever}, judged(t, stating(record.Withdrawn, "t", 40, 60), neverSaved).Broken())
	assert.Equal(t, []Promise{EpochsFence}, judged(t, stating(record.NoMajority, "", 40, 60), neverSaved).Broken())
}
