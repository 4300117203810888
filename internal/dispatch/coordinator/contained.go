package coordinator

import (
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// containedLedger makes a read that panics into one that fails. Viewers repeat their requests to each new
// coordinator, so one bad title would otherwise end them all in turn. A read leaves nothing half changed, and
// the inbox passes over a segment that it can't read, so the rest of the message still gets through.
type containedLedger struct {
	ledger   inbox.Ledger
	log      *slog.Logger
	complain rate.Sometimes
}

func newContainedLedger(l inbox.Ledger, log *slog.Logger) *containedLedger {
	return &containedLedger{ledger: l, log: log, complain: rate.Sometimes{Interval: 10 * time.Second}}
}

func (c *containedLedger) Title(id media.TitleID) (title *media.Title, found bool, err error) {
	err = c.read(id, func() (err error) {
		title, found, err = c.ledger.Title(id)
		return err
	})
	return title, found, err
}

func (c *containedLedger) Record(key media.Key) (record ledger.Record, saved bool, err error) {
	err = c.read(key.Title, func() (err error) {
		record, saved, err = c.ledger.Record(key)
		return err
	})
	return record, saved, err
}

func (c *containedLedger) Saved(first media.Key, count uint32) (saved []bool, err error) {
	err = c.read(first.Title, func() (err error) {
		saved, err = c.ledger.Saved(first, count)
		return err
	})
	return saved, err
}

func (c *containedLedger) read(id media.TitleID, read func() error) error {
	err := contain.Run(read)
	if errors.Is(err, contain.ErrPanic) {
		c.complain.Do(func() {
			c.log.Error("the coordinator can't read a title, and passes over it", "title", id, "error", err)
		})
	}
	return err
}
