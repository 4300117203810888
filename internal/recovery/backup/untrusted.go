package backup

import (
	"errors"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// Restrictions gives what may be merged of a disk that the cluster no longer trusts. Whatever was written on that
// disk, the result only withdraws titles and narrows their dates, which an operator can undo.
//
// So it has no credentials, plans, keys or tombstones. A deletion or a protection becomes a withdrawal. It has no
// trail and no heads either, which could make one decision pass for later than another. The term must be one that
// no log has: a date stamped with it follows nothing, so it acts only where it is the stricter.
func Restrictions(l *ledger.Ledger, source merge.Source, term merge.TermID) (_ merge.Source, err error) {
	view, err := l.View()
	if err != nil {
		return merge.Source{}, err
	}
	defer func() { err = errors.Join(err, view.Close()) }()
	r := restrictor{
		seen:      merge.NewOrder(view.Trail).Past(view.Head),
		order:     merge.NewOrder(source.Trail),
		unordered: merge.Stamp{TermID: term, Index: 1},
	}
	// A disk mentions a title once for each change, and only its last word counts.
	titles := map[media.TitleID]merge.Title{}
	for title, err := range source.Walk {
		if err != nil {
			return merge.Source{}, err
		}
		titles[title.ID] = title.Restrictions().Join(titles[title.ID], r.order)
	}
	var kept []merge.Title
	for id, title := range titles {
		own, err := view.Title(id)
		if err != nil {
			return merge.Source{}, err
		}
		title = r.restrict(title, own)
		if !title.IsEmpty() {
			kept = append(kept, title)
		}
	}
	return merge.Source{Walk: func(yield func(merge.Title, error) bool) {
		for _, title := range kept {
			if !yield(title, nil) {
				return
			}
		}
	}}, nil
}

type restrictor struct {
	seen      merge.Clock  // the ledger's past
	order     *merge.Order // the disk's own
	unordered merge.Stamp
}

func (r restrictor) restrict(theirs, own merge.Title) merge.Title {
	kept := merge.Title{ID: theirs.ID}
	// A withdrawal keeps its stamp, so that it gives way to a release that a backup shows to be later.
	for _, d := range unseen(theirs.Access, r.seen) {
		if d.Value != merge.Open {
			kept.Access = append(kept.Access, merge.Decision[merge.Access]{Stamp: d.Stamp, Value: merge.Withdrawn})
		}
	}
	news := merge.Title{From: unseen(theirs.From, r.seen), Until: unseen(theirs.Until, r.seen), Protection: unseen(theirs.Protection, r.seen)}.Availability()
	has := own.Availability()
	deletesLiving := slices.ContainsFunc(theirs.Tombstones, func(stone merge.Tombstone) bool {
		_, living := own.Living(stone.Content)
		return living && !slices.ContainsFunc(own.Tombstones, stone.Equal)
	})
	protectsClear := news.Protection != "" && has.Protection == ""
	needsWithdrawal := deletesLiving || protectsClear
	if kept.Access == nil && needsWithdrawal {
		kept.Access = merge.Decided(r.unordered, merge.Withdrawn)
	}
	if news.From > has.From {
		kept.From = merge.Decided(r.unordered, news.From)
	}
	endsSooner := has.Until == 0 || news.Until < has.Until
	if news.Until != 0 && endsSooner {
		kept.Until = merge.Decided(r.unordered, news.Until)
	}
	return kept
}

// unseen gives the decisions that are not in a ledger's past.
func unseen[T comparable](value merge.Value[T], past merge.Clock) merge.Value[T] {
	return slices.DeleteFunc(slices.Clone(value), func(d merge.Decision[T]) bool { return past.Covers(d.Stamp) })
}
