package prune

// The ledger reads no clock, so it knows a title's import or release only by its index in the log. The calendar is a
// setting that turns an index into a date. It errs only towards the present, which keeps a title's copies for longer.
//
// It begins once the cluster is upgraded, and again after a recovery or a restore. No title is idle from before then,
// since the nodes may not know of its earlier plays.

import (
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/ledger"
)

const (
	calendarName = "calendar/v1"
	// mostMarks makes the setting a few kilobytes, and a date good to a few percent of its age.
	mostMarks = 256
)

type calendar struct {
	History member.History `cbor:"1,keyasint"`
	// Catalogue is the ledger's CatalogVersion at the last mark.
	Catalogue uint64 `cbor:"2,keyasint"`
	Marks     []mark `cbor:"3,keyasint"` // in order
}

// mark says that an entry had been applied by some time.
type mark struct {
	_     struct{} `cbor:",toarray"`
	Index member.LogIndex
	Unix  int64
}

// ForgetCalendar is the setting that has every title's idleness count from now.
func ForgetCalendar() ledger.Setting { return ledger.Setting{Name: calendarName} }

func readCalendar(l *ledger.Ledger, history member.History) (c calendar) {
	value, _ := l.Setting(calendarName)
	if codec.Unmarshal(value, &c) != nil || c.History != history {
		return calendar{History: history}
	}
	return c
}

func (c calendar) setting() ledger.Setting {
	value, _ := cbor.Marshal(c) // it is plain data
	return ledger.Setting{Name: calendarName, Value: value}
}

// dateOf is a time by which an entry had been applied.
func (c calendar) dateOf(index member.LogIndex, now time.Time) time.Time {
	at := slices.IndexFunc(c.Marks, func(m mark) bool { return m.Index >= index })
	if at < 0 {
		return now
	}
	return time.Unix(c.Marks[at].Unix, 0)
}

// add makes room by dropping the mark whose entries then grow younger by the least share of their age.
func (c *calendar) add(index member.LogIndex, now time.Time) {
	latest := mark{Index: index, Unix: now.Unix() + 1}
	c.Marks = append(c.Marks, latest)
	if len(c.Marks) <= mostMarks {
		return
	}
	cost := func(i int) float64 { // counted from the mark before, so that the errors of many drops don't add up
		return float64(c.Marks[i+1].Unix-c.Marks[i-1].Unix) / float64(max(1, latest.Unix-c.Marks[i].Unix))
	}
	cheapest := 1
	for i := 2; i < len(c.Marks)-1; i++ {
		if cost(i) < cost(cheapest) {
			cheapest = i
		}
	}
	c.Marks = slices.Delete(c.Marks, cheapest, cheapest+1)
}
