package prune

import (
	"context"
	"log/slog"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	tick = time.Minute
	// A pass reads every idle title's records, so passes are a tenth of prune-after apart, and at most a day.
	passesPerSpan = 10
	longestRest   = 24 * time.Hour
	retryAfter    = time.Hour
	pageSize      = 500
	// mostNamed bounds the lines that one pass logs about the titles that it passes over.
	mostNamed = 100
)

// Schedule is one node's part in keeping the calendar, and in obeying prune-after.
type Schedule struct {
	*Pruner
	// After is zero unless an operator has set it.
	After func() time.Duration
	// IsOwnTurn reports whether this is the node that acts now. Two that both do only repeat each other's work.
	IsOwnTurn func() bool
	Commit    Commit
	Log       *slog.Logger
}

func (s Schedule) mayAct() bool { return s.Ledger.Upgraded() && s.IsOwnTurn() }

// KeepCalendar adds a mark within a minute of each change of the catalogue, until ctx ends.
func (s Schedule) KeepCalendar(ctx context.Context) {
	for sleep.For(ctx, tick) {
		before, _ := s.Ledger.Setting(calendarName)
		c, version := readCalendar(s.Ledger, s.History()), s.Ledger.CatalogVersion()
		isUpToDate := len(c.Marks) > 0 && c.Catalogue == version
		if isUpToDate || !s.mayAct() {
			continue
		}
		c.Catalogue = version
		c.add(s.Ledger.Applied(), time.Now())
		limited, cancel := context.WithTimeout(ctx, tick)
		// After a failure, the next tick tries again.
		_, _ = s.Commit(limited, ledger.Command{If: []ledger.Setting{{Name: calendarName, Value: before}}, Settings: []ledger.Setting{c.setting()}})
		cancel()
	}
}

// Run makes the passes, until ctx ends.
func (s Schedule) Run(ctx context.Context) {
	var due time.Time
	for last := s.After(); sleep.For(ctx, tick); {
		after := s.After()
		isResting := after == last && time.Now().Before(due)
		if after == 0 || isResting || !s.mayAct() {
			continue
		}
		rest := min(after/passesPerSpan, longestRest)
		if err := s.pass(ctx, after); err != nil && ctx.Err() == nil {
			s.Log.Warn("could not prune all idle titles yet", "error", err)
			rest = min(rest, retryAfter)
		}
		last, due = after, time.Now().Add(rest)
	}
}

// pass ends early if the operator changes the setting.
func (s Schedule) pass(ctx context.Context, after time.Duration) error {
	var titles, passedOver int
	var bytes int64
	defer func() {
		if titles+passedOver > 0 {
			s.Log.Info("pruned idle titles", "titles", titles, "bytes", bytes, "passed_over", passedOver)
		}
	}()
	var last *media.Title
	for s.After() == after && s.mayAct() {
		page, err := s.Ledger.TitlesByPopularity(last, pageSize)
		if len(page) == 0 {
			return err
		}
		report, err := s.Prune(ctx, Order{Titles: page, Idle: after, Commit: s.Commit, Deadline: time.Now().Add(time.Second)})
		for _, title := range report.Titles {
			titles, bytes = titles+1, bytes+title.Bytes
		}
		for _, title := range report.PassedOver {
			passedOver++
			if passedOver <= mostNamed {
				s.Log.Info("did not prune an idle title", "title", title.ID, "reason", title.Reason)
			}
		}
		if err != nil {
			return err
		}
		last = page[report.Examined-1]
	}
	return nil
}
