package ledger

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"github.com/wick-cluster/wick/internal/media"
)

// A part takes one entry to apply, during which no node records a save. These bounds keep that to some tens of
// milliseconds. A part with only one title may pass them.
const (
	partTitles = 2000
	partBytes  = 4 * MaxPiece
	partWeight = 8 << 20
)

// A title's weight is the work of changing it, which its rows don't show: a deletion of a few bytes has the
// rules decode every revision. It is counted in stored bytes.
const (
	// numberWeight is for each revision that a title ever had, which any change passes over.
	numberWeight = 64
	// decodeWeight is for each living revision that is decoded, beside its bytes.
	decodeWeight = 3 << 10
)

// Parts cuts a command into encoded ones that do the same when they are applied in order. The first has the
// conditions, and all that is about no title. All that the command says of one title is in one part.
func (l *Ledger) Parts(c Command) ([][]byte, error) {
	then := take(&c.Then)
	weights, err := l.weigh(c)
	if err != nil {
		return nil, err
	}
	parts := c.split(weights)
	for _, next := range then {
		more, err := l.Parts(next)
		if err != nil {
			return nil, err
		}
		parts = append(parts, more...)
	}
	return parts, nil
}

// weigh gives the weights of a command's titles. It leaves out those so light that partTitles of them fit in a part.
func (l *Ledger) weigh(c Command) (_ map[media.TitleID]int, err error) {
	ids := c.TitleIDs()
	if len(ids) <= 1 {
		return nil, nil
	}
	db, err := newSweep(l.db)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, db.close()) }()
	decoded := Command{Titles: c.Titles, Relocate: c.Relocate, Delete: c.Delete}.TitleIDs()
	weights := map[media.TitleID]int{}
	for _, id := range ids {
		_, isDecoded := slices.BinarySearch(decoded, id)
		weight, err := weightOf(db, id, isDecoded)
		if err != nil {
			return nil, err
		}
		if weight > partWeight/partTitles {
			weights[id] = weight
		}
	}
	return weights, nil
}

func weightOf(db reader, id media.TitleID, isDecoded bool) (int, error) {
	listed, err := listingOf(db, id)
	weight := numberWeight * listed.Revision
	if !isDecoded || err != nil {
		return weight, err
	}
	for number := 1; number <= listed.Revision; number++ {
		stored, living, err := db.get(idKey(spaceTitle, id.At(number)))
		if err != nil {
			return 0, err
		}
		if living {
			weight += decodeWeight + len(stored)
		}
	}
	return weight, nil
}

func (c Command) split(weights map[media.TitleID]int) (parts [][]byte) {
	ids, weight := c.TitleIDs(), 0
	for _, id := range ids {
		weight += weights[id]
	}
	groups := max(1+(len(ids)-1)/partTitles, min(1+weight/partWeight, len(ids)))
	if groups == 1 {
		if data := encodeEntry(c.needs(), c.entry()); len(data) <= partBytes || len(ids) <= 1 {
			return [][]byte{data}
		}
		groups = 2
	}
	for _, some := range c.distribute(ids, groups) {
		parts = append(parts, some.split(weights)...)
	}
	return parts
}

// TitleIDs lists, in order, the catalogue's ids of the titles that a command changes.
func (c Command) TitleIDs() []media.TitleID {
	var ids []media.TitleID
	for i := range c.Titles {
		ids = append(ids, c.Titles[i].ID.Base())
	}
	for i := range c.Edits {
		ids = append(ids, c.Edits[i].ID.Base())
	}
	for i := range c.Relocate {
		ids = append(ids, c.Relocate[i].ID.Base())
	}
	for i := range c.Delete {
		ids = append(ids, c.Delete[i].ID.Base())
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// KeepTitles drops what the command says of all titles but some, which are given in order.
func (c *Command) KeepTitles(ids []media.TitleID) {
	isOther := func(id media.TitleID) bool {
		_, kept := slices.BinarySearch(ids, id.Base())
		return !kept && id != ""
	}
	c.Titles = slices.DeleteFunc(slices.Clone(c.Titles), func(t media.Title) bool { return isOther(t.ID) })
	c.Edits = slices.DeleteFunc(slices.Clone(c.Edits), func(e Edit) bool { return isOther(e.ID) })
	c.Relocate = slices.DeleteFunc(slices.Clone(c.Relocate), func(r Relocation) bool { return isOther(r.ID) })
	c.Delete = slices.DeleteFunc(slices.Clone(c.Delete), func(d Deletion) bool { return isOther(d.ID) })
	c.Settings = slices.DeleteFunc(slices.Clone(c.Settings), func(s Setting) bool { return isOther(pinnedBy(s)) })
}

// distribute shares a command's titles out among so many commands, in runs of ids.
func (c Command) distribute(ids []media.TitleID, groups int) []Command {
	var bounds []media.TitleID // the first id of each group but the first
	for group := 1; group < groups; group++ {
		bounds = append(bounds, ids[group*len(ids)/groups])
	}
	titles := splitAt(bounds, c.Titles, func(t media.Title) media.TitleID { return t.ID })
	edits := splitAt(bounds, c.Edits, func(e Edit) media.TitleID { return e.ID })
	relocations := splitAt(bounds, c.Relocate, func(r Relocation) media.TitleID { return r.ID })
	deletions := splitAt(bounds, c.Delete, func(d Deletion) media.TitleID { return d.ID })
	settings := splitAt(bounds, c.Settings, pinnedBy)

	commands := slices.Repeat([]Command{{Since: c.Since, Requires: c.Requires, Defaults: c.Defaults}}, groups)
	commands[0] = c
	for i := range commands {
		to := &commands[i]
		to.Titles, to.Edits, to.Relocate, to.Delete = titles[i], edits[i], relocations[i], deletions[i]
		to.Settings = settings[i]
	}
	return commands
}

// splitAt orders rows by title, and cuts them before each bound. It copies none that are in order already.
func splitAt[Row any](bounds []media.TitleID, rows []Row, idOf func(Row) media.TitleID) (runs [][]Row) {
	byTitle := func(a, b Row) int { return cmp.Compare(idOf(a).Base(), idOf(b).Base()) }
	if !slices.IsSortedFunc(rows, byTitle) {
		rows = slices.SortedStableFunc(slices.Values(rows), byTitle)
	}
	for _, bound := range bounds {
		end := sort.Search(len(rows), func(i int) bool { return idOf(rows[i]).Base() >= bound })
		runs, rows = append(runs, rows[:end]), rows[end:]
	}
	return append(runs, rows)
}

// Add joins the result of a later part to that of those before it.
func (r *Result) Add(part *Result) {
	r.Claims = append(r.Claims, part.Claims...)
	r.Moves = append(r.Moves, part.Moves...)
	r.Adopted = append(r.Adopted, part.Adopted...)
	r.Relocated = append(r.Relocated, part.Relocated...)
	r.Evicted = append(r.Evicted, part.Evicted...)
	r.Reassigned = append(r.Reassigned, part.Reassigned...)
	r.Lost = append(r.Lost, part.Lost...)
	r.Skipped = append(r.Skipped, part.Skipped...)
	r.Added += part.Added
	r.Updated += part.Updated
	r.Overtaken = r.Overtaken || part.Overtaken
	if r.Refused == "" {
		r.Refused = part.Refused
	}
}

// take gives a field's value, and clears the field.
func take[T any](field *T) (value T) {
	value, *field = *field, value
	return value
}
