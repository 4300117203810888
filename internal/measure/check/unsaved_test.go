package check

import (
	"slices"
	"testing"
	"time"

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
	assert.Empty(t, judged(t, stating(record.NoMajority, "", 22, 60), neverSaved).Broken())

	otherBytes := got(record.Segment{Key: key, Body: 2, Wait: 2 * second})
	assert.Equal(t, []Promise{SavedForever}, judged(t, slow, otherBytes).Broken())
	otherUnsaved := got(record.Segment{Key: key.At(1), Body: 2, Asked: 50 * second, Wait: 2 * second})
	assert.Equal(t, []Promise{SavedForever}, judged(t, slow, neverSaved, otherUnsaved).Broken())
	assert.Equal(t, []Promise{SavedForever}, judged(t, slow, fault(record.UnsavedStart)).Broken())
	assert.Equal(t, []Promise{SavedForever}, judged(t, stating(record.Withdrawn, "t", 40, 60), neverSaved).Broken())
	assert.Equal(t, []Promise{EpochsFence}, judged(t, stating(record.NoMajority, "", 20, 60), neverSaved).Broken())

	shortLease := stating(record.NoMajority, "", 40, 60)
	shortLease.Lease = 12 * time.Second
	assert.Empty(t, judged(t, shortLease, neverSaved).Broken())
	shortLease.Lease = 10 * time.Second
	assert.Equal(t, []Promise{EpochsFence}, judged(t, shortLease, neverSaved).Broken())
}

func TestAnOutageExcusesAnErrorToAWatcherOnlyOnceItsNodeMayLackALease(t *testing.T) {
	broken := func(o Options) []Promise { return judged(t, o, fault(record.Shed)).Broken() } // at 41 s
	assert.Empty(t, broken(stating(record.NoMajority, "", 16, 45)))
	young := stating(record.NoMajority, "", 17, 45)
	assert.Equal(t, []Promise{PlaybackKept}, broken(young))

	shortLease, restarted := young, young
	shortLease.Lease = 20 * time.Second
	restarted.Stated = slices.Concat(young.Stated, stating(record.Down, "n1", 18, 19).Stated)
	assert.Empty(t, broken(shortLease))
	assert.Empty(t, broken(restarted))
}

func TestAStartMayGetAnUnsavedSegmentOnlyFor10SecondsWithoutAMajority(t *testing.T) {
	start := func(r *record.Record) {
		r.Starts = append(r.Starts, record.Start{Key: key.At(1), Began: 50 * second, Took: second, Cold: true})
		r.Unsaved = append(r.Unsaved, record.Segment{Key: key.At(1), Asked: 50 * second, Wait: second})
		r.Late = append(r.Late, record.LateCommit{Reply: r.Unsaved[0], By: 10 * second})
	}
	assert.Empty(t, judged(t, stating(record.NoMajority, "", 41, 60), start).Broken())
	assert.Equal(t, []Promise{EpochsFence}, judged(t, stating(record.NoMajority, "", 40, 60), start).Broken())
}

func TestAnUnsavedReplyNeedsAStatedFaultOrACommitThatItSaysIsLate(t *testing.T) {
	slow := stating(record.Slow, "", 0, 60)
	for name, c := range map[string]struct {
		stated       Options
		wait, lateBy record.Time
		savedAt      record.Time // when its node had another segment made and saved
		isStart      bool
		sound        bool
	}{
		"full disks":                       {stated: slow, wait: 2 * second, sound: true},
		"full disks, with no wait":         {stated: slow, wait: second},
		"no cause":                         {wait: 5 * second},
		"a fault that is long over":        {stated: stating(record.Down, "n1", 30, 40), wait: 5 * second},
		"a takedown, which delays nothing": {stated: stating(record.Withdrawn, "other", 0, 60), wait: 5 * second},
		"a machine that stalled":           {wait: second / 4, lateBy: second, savedAt: 52 * second, sound: true},
		"a commit that is not late":        {stated: slow, wait: 5 * second, lateBy: second - 1},
		"a commit that had come":           {wait: second, lateBy: 8 * second, savedAt: 48 * second},
		"a long stall":                     {stated: slow, wait: second, lateBy: 12 * second, sound: true},
		"a start in a long stall":          {stated: slow, wait: second, lateBy: 12 * second, isStart: true},
	} {
		reply := record.Segment{Key: key.At(1), Asked: 52 * second, Wait: c.wait}
		broken := judged(t, c.stated, func(r *record.Record) {
			r.Unsaved = append(r.Unsaved, reply)
			if c.lateBy > 0 {
				r.Late = append(r.Late, record.LateCommit{Reply: reply, By: c.lateBy})
			}
			if c.savedAt > 0 {
				r.Segments = append(r.Segments, record.Segment{Key: key.At(2), Body: 3, Asked: c.savedAt, Wait: second / 5, Cold: true})
			}
			if c.isStart {
				r.Starts = append(r.Starts, record.Start{Key: reply.Key, Began: reply.Asked, Took: reply.Wait, Cold: true})
			}
		}).Broken()
		assert.Equal(t, c.sound, !slices.Contains(broken, SavedForever), name)
	}
}

func TestAnOutageMayHoldOnlyAStartThatLooksLikePlayingOn(t *testing.T) {
	isLate := func(stated Options, index uint32, cmcd bool) bool {
		return slices.Contains(judged(t, stated, func(r *record.Record) {
			r.Run.CMCD = cmcd
			held := []record.Try{{From: 50 * second, To: 56 * second}}
			r.Starts = append(r.Starts, record.Start{Key: key.At(key.Index + index), Began: 50 * second, Took: 6 * second, Cold: true, Tries: held})
		}).Broken(), StartsInTime)
	}
	outage := stating(record.NoMajority, "", 49, 57)
	assert.False(t, isLate(outage, 1, false))
	assert.True(t, isLate(outage, 1, true), "it said that it starts")
	assert.True(t, isLate(outage, 100, false), "nothing saved leads to it")
	assert.True(t, isLate(stating(record.Slow, "", 49, 57), 1, false))
}
