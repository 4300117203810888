package backup

import (
	"errors"
	"maps"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// A part of the staged change holds so many titles, or about so many bytes of plans.
	partTitles, partBytes = 500, 1 << 20
	maxListed             = 1000
)

// Plan is what a backup or a disk's file would change in a ledger.
type Plan struct {
	// Order compares the stamps of both.
	Order *merge.Order
	// Revisions and Tombstones count those that the ledger lacks, and Decisions the titles of which it lacks a value.
	Revisions, Tombstones, Decisions int
	// Restricted lists the titles that would be withdrawn, released, dated or deleted, or return otherwise than the source has them.
	Restricted []string
	// StillDeleted lists the titles of which the source has a revision that stays out. See staysDeleted.
	StillDeleted []string
	// Unrelated is a title of which both have media, and none in common, or empty.
	Unrelated media.TitleID

	source merge.Source
	links  merge.Trail // that the ledger lacks
	titles map[media.TitleID]merge.Title
	lacked map[media.TitleID]int // how many of each one's revisions
	// deleted has every title that stays deleted, whereas the list has a limit.
	deleted map[media.TitleID]bool
	// past is the source's, and related says that the ledger has been through some of it.
	past    merge.Clock
	related bool
}

// Compare finds the titles of which a source has news for a ledger. The ledger itself joins them, when it applies the commands.
func Compare(l *ledger.Ledger, source merge.Source) (_ *Plan, err error) {
	view, err := l.View()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, view.Close()) }()
	order := merge.NewOrder(view.Trail.Union(source.Trail))
	p := &Plan{Order: order, source: source, links: source.Trail.Without(view.Trail), titles: map[media.TitleID]merge.Title{}, past: order.Past(source.Heads...)}
	p.deleted, p.lacked = map[media.TitleID]bool{}, map[media.TitleID]int{}
	for termID := range order.Past(view.Head) {
		p.related = p.related || p.past[termID] > 0
	}
	for incoming, err := range source.Walk {
		if err != nil {
			return nil, err
		}
		if err := p.weigh(incoming.Upgraded(), view); err != nil {
			return nil, err
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.titles)) {
		own, err := view.Title(id)
		if err != nil {
			return nil, err
		}
		p.count(own, p.titles[id])
	}
	return p, nil
}

// weigh adds a title to the plan if it has news.
func (p *Plan) weigh(incoming merge.Title, view *ledger.View) error {
	own, titleErr := view.Title(incoming.ID)
	listed, err := view.Lists(incoming.ID)
	if err := errors.Join(titleErr, err); err != nil {
		return err
	}
	incoming = p.trusted(incoming, own)
	if p.source.Stranger && len(own.Revisions) > 0 {
		incoming = p.onlyDeletion(incoming, own)
	}
	incoming = incoming.Join(p.titles[incoming.ID], p.Order)
	if p.staysDeleted(incoming, own, view) {
		if unseen := own.Join(incoming, p.Order).Revisions; len(unseen) > 0 {
			note(&p.StillDeleted, own.ID)
		}
		p.deleted[own.ID.Base()] = true
		incoming = incoming.Restrictions()
	}
	if own.KnowsStaging() { // so that the merge waits for rules that know it too
		incoming.Live = incoming.LiveDecisions()
	}
	// A merge of an earlier version may have taken the title off the catalogue, and left these revisions. Any merge mends that.
	mends := !listed && len(own.Revisions) > 0 && len(incoming.Revisions) > 0
	if mends || !ledger.Same(own.Join(incoming, p.Order), own) {
		p.titles[incoming.ID] = incoming
	} else {
		delete(p.titles, incoming.ID)
	}
	return nil
}

// staysDeleted reports whether an operator deleted the whole title in the ledger's own log, and no known decision
// has undone that. The deletion was meant for every revision, so those that only the source has stay out. They get
// no tombstone, so after an undeletion a restore still brings them. A source that can't be ordered with the ledger
// at all may have undeleted the title, which then only stays withdrawn.
func (p *Plan) staysDeleted(incoming, own merge.Title, view *ledger.View) bool {
	if len(own.Revisions) > 0 || p.source.Unstamped || !p.related {
		return false
	}
	return slices.ContainsFunc(own.Access.Join(incoming.Access, p.Order), func(d merge.Decision[merge.Access]) bool {
		return d.Value == merge.Deleted && view.IsOwn(d.Stamp)
	})
}

// onlyDeletion gives all that another cluster may say of a title that this one has. It notes if the two have other media.
func (p *Plan) onlyDeletion(incoming, own merge.Title) merge.Title {
	for _, d := range slices.Concat(incoming.Current, incoming.Live) {
		_, theirs := incoming.Living(d.Value)
		_, ours := own.Living(d.Value)
		if theirs && !ours && !own.HasTombstone(d.Value) {
			p.Unrelated = own.ID
		}
	}
	deletions := slices.DeleteFunc(incoming.Access, func(d merge.Decision[merge.Access]) bool { return d.Value != merge.Deleted })
	return merge.Title{ID: own.ID, Access: deletions}
}

// trusted takes from a title the tombstones that may not delete, and withdraws it in their place.
func (p *Plan) trusted(incoming, own merge.Title) merge.Title {
	var kept []merge.Tombstone
	hitsCurrent := false
	for _, stone := range incoming.Tombstones {
		if stone, counts := p.name(stone, own); counts {
			kept = append(kept, stone)
		} else if len(own.Revisions) > 0 {
			hitsCurrent = hitsCurrent || stone.ID.Revision() >= own.Revisions[len(own.Revisions)-1].ID.Revision()
		}
	}
	incoming.Tombstones = kept
	incoming.Revisions = slices.DeleteFunc(incoming.Revisions, func(r merge.Revision) bool {
		return own.Unnamed(r.ID) && !isNamed(r)
	})
	// Otherwise the source says itself whether the title went on, or was deleted whole.
	if silent := len(incoming.Revisions)+len(incoming.Access) == 0; hitsCurrent && silent {
		for _, head := range p.source.Heads {
			incoming.Access = append(incoming.Access, merge.Decision[merge.Access]{Stamp: head, Value: merge.Deleted})
		}
	}
	return incoming
}

// name reports whether a tombstone counts. One from release 0.4 or older has only an id. It is given the content
// of the ledger's revision of that id if the source is shown to have known that revision, and not some other film.
func (p *Plan) name(stone merge.Tombstone, own merge.Title) (_ merge.Tombstone, counts bool) {
	i := slices.IndexFunc(own.Revisions, func(r merge.Revision) bool { return r.ID == stone.ID })
	switch {
	case p.source.Foreign:
		return stone, p.source.Awaited && i < 0
	case stone.Content != "" || i < 0:
		return stone, true
	}
	revision := own.Revisions[i]
	known := slices.ContainsFunc(revision.Plan, func(d merge.Decision[merge.Plan]) bool { return p.related && p.past.Covers(d.Stamp) })
	stone.Content, stone.Tracks = revision.Content, []media.TitleID{revision.ID}
	sourceKnewIt := known || p.source.Vouched
	return stone, !isNamed(revision) && sourceKnewIt
}

// isNamed reports whether a revision is from after release 0.4.
func isNamed(revision merge.Revision) bool {
	plan, err := ledger.DecodePlan(revision.Plan[0].Value)
	return err == nil && plan.Named
}

func (p *Plan) count(own, incoming merge.Title) {
	joined := own.Join(incoming, p.Order)
	lost := len(own.Revisions)
	for _, revision := range joined.Revisions {
		if _, known := own.Living(revision.Content); known {
			lost--
		} else {
			p.Revisions++
			p.lacked[own.ID]++
		}
	}
	p.Tombstones += len(joined.Tombstones) - len(own.Tombstones)
	if len(own.Revisions) == 0 {
		if len(joined.Revisions) > 0 && joined.Availability() != incoming.Availability() {
			note(&p.Restricted, own.ID)
		}
		return
	}
	shared := func(r merge.Revision) bool {
		_, living := incoming.Living(r.Content)
		return living || incoming.HasTombstone(r.Content) || incoming.Unnamed(r.ID)
	}
	if len(incoming.Revisions) > 0 && !slices.ContainsFunc(own.Revisions, shared) {
		p.Unrelated = own.ID
	}
	restricted := joined.Availability() != own.Availability()
	if restricted || lost == len(own.Revisions) {
		note(&p.Restricted, own.ID)
	}
	renamed := false
	if len(own.Name) > 0 {
		renamed = !joined.Name.Has(own.Name[0].Value) || !joined.Popularity.Has(own.Popularity[0].Value)
	}
	moved := slices.ContainsFunc(own.Revisions, func(was merge.Revision) bool {
		now, living := joined.Living(was.Content)
		return living && !now.Plan.Has(was.Plan[0].Value)
	})
	aired := slices.ContainsFunc(own.Unaired, joined.HasAired)
	if restricted || renamed || moved || aired {
		p.Decisions++
	}
}

// ChangesTitles is false if the ledger has all that the source knows of titles.
func (p *Plan) ChangesTitles() bool { return len(p.titles) > 0 }

// Large reports whether the merge takes several entries of the log.
func (p *Plan) Large() bool { return len(p.titles) > partTitles }

// Stage adds the merge to a command, which the ledger then applies whole or not at all.
// The command must have the settings that act for the given credentials.
func (p *Plan) Stage(cmd *ledger.Command, credentials merge.Credentials) {
	piece, size := &merge.State{Trail: p.links, Credentials: credentials}, 0
	cmd.Merge = piece
	for _, id := range slices.Sorted(maps.Keys(p.titles)) {
		if len(piece.Titles) == partTitles || size > partBytes {
			piece, size = new(merge.State), 0
			cmd.Then = append(cmd.Then, ledger.Command{Merge: piece})
		}
		piece.Titles = append(piece.Titles, p.titles[id])
		for _, revision := range p.titles[id].Revisions {
			size += len(revision.Plan[0].Value)
		}
	}
	piece.Heads = p.source.Heads
}

// Outcome looks at a ledger that has applied the plan. It counts the titles that have gained a revision, and lists
// those of which it lacks one, because it had no number for it.
func (p *Plan) Outcome(l *ledger.Ledger) (restored int, leftOut []string, err error) {
	view, err := l.View()
	if err != nil {
		return 0, nil, err
	}
	defer func() { err = errors.Join(err, view.Close()) }()
	for _, id := range slices.Sorted(maps.Keys(p.titles)) {
		own, err := view.Title(id)
		if err != nil {
			return 0, nil, err
		}
		lacking := len(own.Join(p.titles[id], p.Order).Revisions) - len(own.Revisions)
		if lacking > 0 {
			note(&leftOut, id)
		}
		if p.lacked[id] > max(lacking, 0) {
			restored++
		}
	}
	return restored, leftOut, nil
}

// Unkeyed lists the titles to which the plan gives keys that can't be read.
func (p *Plan) Unkeyed(isReadable func(media.Protection) bool) (ids []string) {
	for _, id := range slices.Sorted(maps.Keys(p.titles)) {
		keys := p.titles[id].Availability().Protection
		if len(p.titles[id].Revisions) > 0 && keys != "" && !isReadable(keys) {
			note(&ids, id)
		}
	}
	return ids
}

func note(list *[]string, id media.TitleID) {
	if name := string(id.Base()); len(*list) < maxListed && !slices.Contains(*list, name) {
		*list = append(*list, name)
	}
}
