// Package schedule backs the ledger up to a bucket, unattended, and deletes the backups that are no longer needed.
//
// An old backup may be the only record of a takedown, as when every disk has gone back to a snapshot. So the time
// says nothing of which one can go. Instead the ledger lists each backup, by an entry that follows its snapshot. A
// ledger that has the entry has all that the backup has, and so does any later backup of it. Only listed backups are
// deleted: one from a lost ledger stays until an operator removes it.
package schedule

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	poll = 2 * time.Second
	// A failed attempt is followed by one at another node, after retryAfter times the failures so far.
	retryAfter, longestRetry = 10 * time.Second, 10 * time.Minute
	// attemptLimit ends an attempt that hangs. A ledger of 20 GB needs less at 10 MB a second each way.
	attemptLimit = 2 * time.Hour
)

// Plan is what the operator has set.
type Plan struct {
	Location string // s3://BUCKET/PREFIX, or empty for no backups
	Every    time.Duration
	Keep     int
}

// Store has objects by their s3:// locations.
type Store interface {
	// Put returns nil once the object has been read back whole.
	Put(ctx context.Context, location string, body io.Reader) (size int64, _ error)
	Remove(ctx context.Context, location string) error
}

// Config describes one node's part.
type Config struct {
	Self member.ID
	// Mark tells the cluster's backups from any other's in the same place.
	Mark   string
	Ledger Ledger
	Plan   func() Plan
	// Candidates lists the nodes that may make a backup now, the best first. They should all give the same list.
	Candidates func() []member.ID
	// Snapshot gives a backup that has all that this node's ledger had at the call.
	Snapshot func(context.Context) (io.ReadCloser, error)
	// Commit returns once Ledger shows the change.
	Commit func(context.Context, ledger.Command) (*ledger.Result, error)
	Store  Store
	Log    *slog.Logger
}

// Run makes the backups for which it is this node's turn, until ctx ends. Two nodes that both think so make two.
func (c Config) Run(ctx context.Context) {
	for sleep.For(ctx, poll) {
		plan := c.Plan()
		if plan.Location == "" {
			continue
		}
		state, candidates := Read(c.Ledger, plan), c.Candidates()
		if len(candidates) == 0 || candidates[state.Failures%len(candidates)] != c.Self || !state.isDue(plan) {
			continue
		}
		if err := c.backUp(ctx, plan, state); err != nil && ctx.Err() == nil {
			c.Log.Warn("the scheduled backup failed", "error", err)
			c.noteFailure(ctx, plan, err)
		}
	}
}

func (s State) isDue(plan Plan) bool {
	pause := min(time.Duration(s.Failures)*retryAfter, longestRetry)
	// A clock that has been put right must not hold backups off until its wrong time comes.
	return time.Since(s.Last().Made).Abs() >= plan.Every && time.Since(s.FailedAt).Abs() >= pause
}

// backUp is given the state from before its snapshot, so the new backup has all that those in the state have.
func (c Config) backUp(ctx context.Context, plan Plan, before State) error {
	ctx, cancel := context.WithTimeout(ctx, attemptLimit)
	defer cancel()
	made := time.Now().UTC().Truncate(time.Second)
	snapshot, err := c.Snapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	name := Name{Mark: c.Mark, Made: made, ID: strings.ToLower(rand.Text()[:idLength]), After: before.Last().ID}
	entry := Entry{Object: name.String(), ID: name.ID, Made: made}
	if err := c.update(ctx, plan, func(s *State) { s.Backups = append(s.Backups, entry) }); err != nil {
		return err
	}
	entry.Bytes, err = c.Store.Put(ctx, plan.Location+"/"+entry.Object, snapshot)
	if err != nil {
		_ = c.remove(ctx, plan, entry) // otherwise the next backup that works does
		return err
	}
	err = c.update(ctx, plan, func(s *State) {
		s.Backups = append(slices.DeleteFunc(s.Backups, entry.is), entry)
		s.Failure, s.Failures, s.FailedAt = "", 0, time.Time{}
	})
	if err != nil {
		return err
	}
	c.Log.Info("backed up", "to", plan.Location+"/"+entry.Object, "bytes", entry.Bytes)
	for _, old := range before.surplus(plan.Keep - 1) {
		if err := c.remove(ctx, plan, old); err != nil {
			return fmt.Errorf("the backup was made, but an old one can't be deleted: %w", err)
		}
	}
	return nil
}

// surplus lists, oldest first, the backups that never finished, and all but the last few that did.
func (s State) surplus(keep int) (entries []Entry) {
	for _, entry := range slices.Backward(s.Backups) {
		if entry.isWhole() && keep > 0 {
			keep--
		} else {
			entries = append(entries, entry)
		}
	}
	slices.Reverse(entries)
	return entries
}

func (c Config) remove(ctx context.Context, plan Plan, entry Entry) error {
	if err := c.Store.Remove(ctx, plan.Location+"/"+entry.Object); err != nil {
		return err
	}
	return c.update(ctx, plan, func(s *State) { s.Backups = slices.DeleteFunc(s.Backups, entry.is) })
}

func (c Config) noteFailure(ctx context.Context, plan Plan, cause error) {
	ctx, cancel := context.WithTimeout(ctx, retryAfter)
	defer cancel()
	err := c.update(ctx, plan, func(s *State) {
		s.Failure, s.FailedAt = fmt.Sprintf("%s: %.500s", c.Self, cause), time.Now().UTC()
		s.Failures++
	})
	if err != nil {
		<-ctx.Done() // the ledger has no note of the pause
	}
}

// update edits the state, and does so again if another node got in between.
func (c Config) update(ctx context.Context, plan Plan, edit func(*State)) error {
	for {
		stored, _ := c.Ledger.Setting(stateName)
		state := parse(stored, plan)
		edit(&state)
		result, err := c.Commit(ctx, ledger.Command{
			If: []ledger.Setting{{Name: stateName, Value: stored}}, Settings: []ledger.Setting{state.setting()}, AfterUpgrade: true,
		})
		if err != nil || result.Refused == "" {
			return err
		}
		if result.Refused != ledger.Unmet || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), errors.New(result.Refused))
		}
	}
}
