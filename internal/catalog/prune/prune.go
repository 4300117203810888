// Package prune drops the copies of titles that nobody watches. The ledger keeps their hashes (ledger/prune.go), so a
// viewer who comes later gets the same bytes, encoded again.
//
// That rests on the encoder and the source. So a title is pruned only if nothing is known against them, a trial of each
// track has just given a recorded hash, and each file has just been read whole (safety.go). calendar.go says for how
// long a title has been on offer, and schedule.go obeys the setting prune-after.
package prune

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/traffic"
)

// longestViewing is how long a replaced quick ladder stays after its last play. A viewer can't leave the ladder that
// it began with.
const longestViewing = 24 * time.Hour

// Pruner is one node's means to prune.
type Pruner struct {
	Ledger  *ledger.Ledger
	Encoder encode.Encoder
	// Reread reads a file whole, past every cache, and fails unless it has the record's digest.
	Reread    func(context.Context, *media.Source) (media.Source, error)
	History   func() member.History
	LastPlays func(context.Context, []media.TitleID) (last []traffic.LastPlay, missing []member.ID)
	// Offers reports whether new viewers get a prepared ladder, which takes a copy of each segment within reach.
	Offers func(*media.Title, media.Form) bool
	// MayLoseLadders, if set, reports whether replaced quick rungs must stay, for the viewers who come after a great loss.
	MayLoseLadders func() bool
}

// Commit returns once the pruner's ledger shows a change.
type Commit func(context.Context, ledger.Command) (*ledger.Result, error)

// Order says what to prune.
type Order struct {
	Titles []*media.Title // the newest revision of each
	// Idle, if set, keeps the titles that have neither expired nor been idle for so long. Those lose only the
	// quick tracks that a prepared ladder has replaced.
	Idle time.Duration
	// Commit is nil for a dry run, which makes no trials and reads no files.
	Commit Commit
	// Deadline, if set, is when to begin no further title.
	Deadline time.Time
}

// SilentError names the members that may know of plays which the others don't.
type SilentError []member.ID

func (e SilentError) Error() string {
	return fmt.Sprintf("can't tell which titles are idle without the plays at %v", []member.ID(e))
}

// Prune goes through an order's titles in turn. After an error, the report has what was done.
func (p *Pruner) Prune(ctx context.Context, order Order) (report api.Pruned, _ error) {
	plays, err := p.playsFor(ctx, order)
	if err != nil {
		return report, err
	}
	calendar, now := readCalendar(p.Ledger, p.History()), time.Now()
	for i, title := range order.Titles {
		if i > 0 && !order.Deadline.IsZero() && time.Now().After(order.Deadline) {
			break
		}
		opened, err := p.Ledger.Opened(title.ID)
		if err != nil {
			return report, err
		}
		lastWanted := slices.MaxFunc([]time.Time{plays[i].Any, calendar.dateOf(opened, now), title.From.Time()}, time.Time.Compare)
		hasExpired := title.Until != 0 && media.DateOf(now) >= title.Until
		switch {
		case order.Idle == 0 || hasExpired || now.Sub(lastWanted) >= order.Idle:
			err = p.pruneTitle(ctx, title, nil, order.Commit, &report)
		case now.Sub(plays[i].Quick) >= min(order.Idle, longestViewing):
			err = p.pruneReplaced(ctx, title, order.Commit, &report)
		}
		if err != nil {
			return report, fmt.Errorf("prune %s: %w", title.ID.Base(), err)
		}
		report.Examined++
	}
	return report, nil
}

func (p *Pruner) playsFor(ctx context.Context, order Order) ([]traffic.LastPlay, error) {
	if order.Idle == 0 {
		return make([]traffic.LastPlay, len(order.Titles)), nil
	}
	ids := make([]media.TitleID, len(order.Titles))
	for i, title := range order.Titles {
		ids[i] = title.ID
	}
	plays, silent := p.LastPlays(ctx, ids)
	if len(silent) > 0 {
		return nil, SilentError(silent)
	}
	return plays, nil
}

// pruneReplaced prunes the quick rungs of a revision whose new viewers all get the slow H.264 ones.
func (p *Pruner) pruneReplaced(ctx context.Context, title *media.Title, commit Commit, report *api.Pruned) error {
	if p.MayLoseLadders != nil && p.MayLoseLadders() {
		return nil
	}
	if !p.Offers(title, media.SlowH264) {
		return nil
	}
	var replaced []media.Key
	for _, rung := range title.Plan.LadderIn(media.SlowH264) {
		replaced = append(replaced, title.Key(rung.Rendition.Quick(), 0))
	}
	return p.pruneTitle(ctx, title, replaced, commit, report)
}

// pruneTitle prunes the tracks with the given first segments, or without any those of all revisions.
func (p *Pruner) pruneTitle(ctx context.Context, title *media.Title, only []media.Key, commit Commit, report *api.Pruned) error {
	held, err := p.heldSegments(ctx, title.ID, only)
	if err != nil || len(held) == 0 {
		return err
	}
	entry := api.PrunedTitle{ID: string(title.ID.Base()), OnlyQuick: only != nil}
	err = p.checkSafety(ctx, title, held, only == nil, commit != nil)
	if reason, isUnsafe := errors.AsType[unsafeError](err); isUnsafe {
		report.PassedOver = append(report.PassedOver, api.PassedOver{ID: entry.ID, Reason: reason.Error()})
		return nil
	} else if err != nil {
		return err
	}
	for step := range slices.Chunk(slices.SortedFunc(maps.Keys(held), media.Key.Compare), ledger.PruneStep) {
		var dropped ledger.Dropped
		dropped, err = p.drop(ctx, step, held, commit)
		if err != nil {
			break
		}
		entry.Segments, entry.Bytes = entry.Segments+dropped.Segments, entry.Bytes+dropped.Bytes
	}
	if entry.Segments > 0 {
		report.Titles = append(report.Titles, entry)
	}
	return err
}

// heldSegments gives the records that name copies on the disks.
func (p *Pruner) heldSegments(ctx context.Context, id media.TitleID, only []media.Key) (map[media.Key]ledger.Record, error) {
	names := map[media.TitleID]bool{}
	isWanted := func(key media.Key) bool { return only == nil || slices.Contains(only, key.At(0)) }
	err := p.Ledger.EachFootprint(ctx, []media.TitleID{id}, func(f ledger.Footprint) {
		if f.OnDisks > 0 && isWanted(media.Key{Title: f.Name, Rendition: f.Rendition}) {
			names[f.Name] = true
		}
	})
	held := map[media.Key]ledger.Record{}
	for name := range names {
		err = errors.Join(err, p.Ledger.EachRecord(name, func(key media.Key, record ledger.Record) {
			if len(record.Holders) > 0 && isWanted(key) {
				held[key] = record
			}
		}))
	}
	return held, err
}

// drop prunes some segments, which are in order, in one command. Without commit it only counts them.
func (p *Pruner) drop(ctx context.Context, keys []media.Key, held map[media.Key]ledger.Record, commit Commit) (expected ledger.Dropped, _ error) {
	var runs []ledger.Pruning
	for i, key := range keys {
		if i == 0 || key != keys[i-1].At(keys[i-1].Index+1) {
			runs = append(runs, ledger.Pruning{First: key, History: p.History()})
		}
		runs[len(runs)-1].Count++
		expected.Segments++
		expected.Bytes += int64(held[key].Size) * int64(len(held[key].Holders))
	}
	if commit == nil {
		return expected, nil
	}
	result, err := commit(ctx, ledger.Command{Prune: runs})
	if err != nil {
		return ledger.Dropped{}, err
	}
	return result.Pruned, nil
}
