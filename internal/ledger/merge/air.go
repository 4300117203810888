package merge

import (
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

// A title has a newest revision, which operators work on, and a live one, which new viewers get. They differ while
// a revision is staged. Every decision about the title's media chooses both, under one stamp, so a merge never
// pairs one log's staging with another's replacement.
//
// A revision has aired if any log's decision made it live. Only such a one plays without a preview. Its number says
// nothing about that, since a merge gives new numbers.

// holdLifted is how a disk's file of version 6 records a promotion or a discard. It stands for
// whichever revision was the newest then. A discard has left a tombstone for that one.
const holdLifted Content = ""

// Choice names a title's newest revision and its live one. Both are empty if it has no revision.
type Choice struct {
	Newest, Live Content
}

// LiveDecisions gives the decisions about which revision new viewers get.
func (t Title) LiveDecisions() Value[Content] {
	if len(t.Live) == 0 {
		return t.Current
	}
	return t.Live
}

// KnowsStaging reports whether the title says more of its revisions than that the newest is live.
func (t Title) KnowsStaging() bool { return len(t.Live)+len(t.Unaired) > 0 }

// WithHolds repeats the decisions about the live revision as version 6 had them, for a program that reads the
// disk after a rollback.
func (t Title) WithHolds() Title {
	if len(t.Live) == 0 || t.Access.Has(Deleted) {
		return t
	}
	t.Held = slices.Clone(t.Live)
	for i, d := range t.Held {
		if slices.Contains(t.Current, d) {
			t.Held[i].Value = holdLifted
		}
	}
	return t
}

// holdsOfVersion6 leaves out those that WithHolds added.
func (t Title) holdsOfVersion6() Value[Content] {
	return slices.DeleteFunc(slices.Clone(t.Held), func(hold Decision[Content]) bool {
		return slices.ContainsFunc(t.Live, func(live Decision[Content]) bool { return live.Stamp == hold.Stamp })
	})
}

// Upgraded converts the holds of version 6 into decisions about the live revision.
func (t Title) Upgraded() Title {
	t.Held = t.holdsOfVersion6()
	if len(t.Held) > 0 && !t.Access.Has(Deleted) { // a deletion lifted the hold too, and aired nothing
		t.Live = t.Held
	}
	t.Held = nil
	return t
}

// HasAired reports whether a revision is living, and was ever live.
func (t Title) HasAired(content Content) bool {
	return t.lists(content) && !slices.Contains(t.Unaired, content)
}

func (t Title) lists(content Content) bool {
	_, living := t.Living(content)
	return living
}

// joinAiring sets Live and Unaired, in a title that has the joined revisions of a and b.
func (t *Title) joinAiring(a, b Title, order *Order) {
	if len(a.Live)+len(b.Live) > 0 {
		t.Live = a.LiveDecisions().Join(b.LiveDecisions(), order)
	}
	live := t.usableLive(order)
	for _, r := range t.Revisions {
		if !a.HasAired(r.Content) && !b.HasAired(r.Content) && !live.Has(r.Content) {
			t.Unaired = append(t.Unaired, r.Content)
		}
	}
}

// usableLive gives the standing decisions that have a living revision on air, or none.
func (t Title) usableLive(order *Order) (usable Value[Content]) {
	for _, d := range t.LiveDecisions() {
		if t.lists(d.Value) || t.keepsOffAir(d) {
			usable = append(usable, d)
		}
		if d.Value != holdLifted {
			continue
		}
		for _, newest := range t.Current {
			if t.lists(newest.Value) && order.Follows(d.Stamp, newest.Stamp) {
				usable = append(usable, Decided(d.Stamp, newest.Value)...)
			}
		}
	}
	return usable
}

// keepsOffAir reports whether a decision staged a title that viewers had no revision of. That ends with the staged revision.
func (t Title) keepsOffAir(live Decision[Content]) bool {
	isDeleted := func(newest Decision[Content]) bool { return newest.Stamp == live.Stamp && !t.lists(newest.Value) }
	return live.Value == media.OffAir && !slices.ContainsFunc(t.Current, isDeleted)
}

// Replaced lists the revisions that have aired, if a standing decision has another on air in their place.
func (t Title) Replaced(order *Order) (replaced []Content) {
	live := t.usableLive(order)
	for _, r := range t.Revisions {
		if len(live) > 0 && t.HasAired(r.Content) && !live.Has(r.Content) {
			replaced = append(replaced, r.Content)
		}
	}
	return replaced
}

// Choose settles a joined title. Where two logs each chose, the present choice stays. If the revision that should be
// live is missing, the last aired one plays that is not known to be replaced, or else none. In both cases an
// operator has yet to decide, and sure is false.
func (t Title) Choose(present Choice, replaced []Content, order *Order) (c Choice, sure bool) {
	if len(t.Revisions) == 0 {
		return Choice{}, !t.Missing()
	}
	c.Newest = t.pick(t.Current, present.Newest)
	live := t.usableLive(order)
	sure = len(live) > 0 && !live.Disputed() && !t.currentDisputed()

	withNewest := slices.DeleteFunc(slices.Clone(live), func(d Decision[Content]) bool {
		return !slices.Contains(t.Current, Decision[Content]{Stamp: d.Stamp, Value: c.Newest})
	})
	if len(withNewest) > 0 {
		live = withNewest
	}
	c.Live = t.pick(live, present.Live)
	if len(live) == 0 {
		c.Live = t.last(func(content Content) bool { return t.HasAired(content) && !slices.Contains(replaced, content) })
	}

	switch {
	case c.Newest != "":
	case slices.Contains(t.Unaired, present.Newest):
		c.Newest = present.Newest
	case t.lists(c.Live):
		c.Newest = c.Live
	default:
		c.Newest = t.last(t.lists)
	}
	if c.Live == "" {
		c.Live = media.OffAir
	}
	return c, sure
}

// pick gives the present value if a decision has it, or else the last revision that one has, or nothing.
func (t Title) pick(decisions Value[Content], present Content) Content {
	isUsable := present == media.OffAir || t.lists(present)
	if isUsable && decisions.Has(present) {
		return present
	}
	return t.last(decisions.Has)
}

func (t Title) last(matches func(Content) bool) Content {
	for _, r := range slices.Backward(t.Revisions) {
		if matches(r.Content) {
			return r.Content
		}
	}
	return ""
}

// currentDisputed reports whether two logs have each chosen another newest revision, and both are living.
func (t Title) currentDisputed() bool {
	living := slices.DeleteFunc(slices.Clone(t.Current), func(d Decision[Content]) bool { return !t.lists(d.Value) })
	return living.Disputed()
}

// LostItsLive reports whether a standing decision has a revision on air that is deleted.
func (t Title) LostItsLive() bool {
	return slices.ContainsFunc(t.LiveDecisions(), func(d Decision[Content]) bool {
		return d.Value != holdLifted && t.HasTombstone(d.Value) && !t.lists(d.Value)
	})
}

// Missing reports whether a title is not back yet: nobody deleted it, but all of its revisions that are
// known are deleted. Only a lost ledger had the one that outlived them.
func (t Title) Missing() bool {
	if len(t.Revisions) > 0 || len(t.Tombstones) == 0 || t.Access.Has(Deleted) {
		return false
	}
	// Early releases left nothing but tombstones of a title that was deleted whole.
	last := slices.MaxFunc(t.Tombstones, func(a, b Tombstone) int { return a.ID.Revision() - b.ID.Revision() })
	return last.Content != "" && !slices.Contains(last.Tracks, last.ID)
}
