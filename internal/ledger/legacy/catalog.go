package legacy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// Totals are the ledger's sums over the catalogue.
type Totals struct {
	Titles     uint64
	Popularity float64
	Deletions  uint64
}

// Effect is what an entry does to the catalogue. If it is refused, all else is empty.
type Effect struct {
	Refused string

	Writes         []Write
	Totals         Totals
	Changed        []media.TitleID // revisions, some perhaps twice
	Deleted        []media.TitleID
	Availabilities uint64 // how many edits withdrew, released or dated a title

	Added, Updated int
	Relocated      []Relocated
	LostEdits      []Edit // the values that lost to a decision after the entry's Since
}

// Relocated is the verdict on a relocation. The numbers are those of the ledger's verdicts.
type Relocated uint8

const (
	accepted Relocated = 0
	unknown  Relocated = 5
	moved    Relocated = 6
)

// catalogTxn is a change of the catalogue under way. Its rules read what they wrote earlier.
type catalogTxn struct {
	Effect
	read    Reader
	written map[string][]byte // nil for a key that was removed

	version    member.Version
	index      member.LogIndex // of the entry
	decided    member.LogIndex // zero before version 3, which kept no decisions
	since      member.LogIndex
	prerelease bool
}

// refusal is a rule's answer, unlike an error of the store, which stops the node.
type refusal struct{ error }

func refuse(id media.TitleID, why error) error {
	return refusal{fmt.Errorf("title %.80q: %w", id, why)}
}

// ChangeCatalog works out what the entry at an index does, in a cluster of a version.
func ChangeCatalog(stored Reader, version member.Version, index member.LogIndex, totals Totals, c *Changes) (Effect, error) {
	d := &catalogTxn{Effect: Effect{Totals: totals}, written: map[string][]byte{}, version: version, index: index, since: c.Since, prerelease: c.Prerelease}
	if version >= member.Version3 {
		d.decided = cmp.Or(c.Decided, index)
	}
	d.read = func(key []byte) ([]byte, bool, error) {
		if value, ok := d.written[string(key)]; ok {
			return value, value != nil, nil
		}
		return stored(key)
	}
	err := d.run(c)
	refused, isRefusal := errors.AsType[refusal](err)
	switch {
	case !isRefusal:
		return d.Effect, err
	case errors.Is(refused.error, ErrUnknownField):
		return Effect{}, refused.error
	}
	return Effect{Refused: refused.Error()}, nil
}

func (d *catalogTxn) run(c *Changes) error {
	if err := d.importTitles(c); err != nil {
		return err
	}
	for _, edit := range c.Edits {
		if err := d.edit(edit); err != nil {
			return err
		}
	}
	for _, relocation := range c.Relocate {
		verdict, err := d.relocate(relocation, c.Decided)
		if err != nil {
			return err
		}
		d.Relocated = append(d.Relocated, verdict)
	}
	for _, deletion := range c.Delete {
		if err := d.deleteTitle(deletion); err != nil {
			return err
		}
	}
	return nil
}

func (d *catalogTxn) set(key, value []byte) {
	d.written[string(key)] = value
	d.Writes = append(d.Writes, Write{Key: key, Value: value})
}

func (d *catalogTxn) remove(key []byte) {
	d.written[string(key)] = nil
	d.Writes = append(d.Writes, Write{Key: key, Remove: true})
}

func (d *catalogTxn) writeTitle(id media.TitleID, t title) {
	d.set(keyOf(SpaceTitle, id), t.encode())
	d.Changed = append(d.Changed, id)
}

func (d *catalogTxn) writeListing(id media.TitleID, l Listing) {
	d.set(keyOf(SpaceListing, id.Base()), encode(l))
	for revision := 1; revision <= l.Revision; revision++ {
		d.Changed = append(d.Changed, id.At(revision))
	}
}

// rank and unrank keep the order of popularity and the totals, which have only current revisions.
func (d *catalogTxn) rank(id media.TitleID, popularity float64) {
	d.Writes = append(d.Writes, Write{Key: rankKey(popularity, id)})
	d.Totals.Popularity += popularity
	d.Totals.Titles++
}

func (d *catalogTxn) unrank(id media.TitleID, popularity float64) {
	d.Writes = append(d.Writes, Write{Key: rankKey(popularity, id), Remove: true})
	d.Totals.Popularity = max(0, d.Totals.Popularity-popularity)
	d.Totals.Titles--
}

// Overtaken reports whether a title that the entry deletes whole was decided after its Since.
func Overtaken(read Reader, c *Changes) (bool, error) {
	if c.Since == 0 {
		return false, nil
	}
	for _, deletion := range c.Delete {
		listing, err := read.listing(deletion.ID)
		if err != nil {
			return false, err
		}
		if deletion.Whole && listing.Decided.Media > c.Since {
			return true, nil
		}
	}
	return false, nil
}

// Spend notes the ids that lost ledgers gave out.
func Spend(read Reader, news []Spent) (writes []Write, err error) {
	lists := map[media.TitleID][]Spent{} // the store does not show what this entry writes
	for _, spent := range news {
		if checkID(spent.ID) != nil {
			continue
		}
		id := spent.ID.Base()
		list, changed := lists[id]
		if !changed {
			list, err = read.spent(id)
			if err != nil {
				return nil, err
			}
		}
		if !slices.Contains(list, spent) {
			lists[id] = append(list, spent)
			writes = append(writes, Write{Key: keyOf(SpaceSpent, id), Value: encode(lists[id])})
		}
	}
	return writes, nil
}

// IsSwitch reports whether the index of a setting's last decision is kept, under SpaceSwitch.
func IsSwitch(name string) bool {
	return slices.ContainsFunc([]string{"warm/", "drain/", "removed/", "prewarm-paused"}, func(prefix string) bool {
		return strings.HasPrefix(name, prefix)
	})
}
