package ledger

import (
	"cmp"
	"slices"
	"sort"

	"github.com/wick-cluster/wick/internal/media"
)

// A part takes one entry to apply, during which no node records a save. These bounds keep that to some tens of milliseconds.
const (
	partTitles = 2000
	partBytes  = 4 * MaxPiece // unless it has only one title
)

// Parts cuts a command into encoded ones that do the same when they are applied in order. The first has the
// conditions, and all that is about no title. All that the command says of one title is in one part.
func (c Command) Parts() [][]byte {
	then := c.Then
	c.Then = nil
	parts := c.split()
	for _, next := range then {
		parts = append(parts, next.Parts()...)
	}
	return parts
}

func (c Command) split() (parts [][]byte) {
	ids := c.TitleIDs()
	groups := 2
	if len(ids) > partTitles {
		groups = (len(ids) + partTitles - 1) / partTitles
	} else if data := encodeEntry(c.Needs(), c.entry()); len(data) <= partBytes || len(ids) <= 1 {
		return [][]byte{data}
	}
	for _, some := range c.distribute(ids, groups) {
		parts = append(parts, some.split()...)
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

	commands := slices.Repeat([]Command{{Since: c.Since, Defaults: c.Defaults}}, groups)
	commands[0] = c
	for i := range commands {
		to := &commands[i]
		to.Titles, to.Edits, to.Relocate, to.Delete = titles[i], edits[i], relocations[i], deletions[i]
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
	r.Lost = append(r.Lost, part.Lost...)
	r.Skipped = append(r.Skipped, part.Skipped...)
	r.Added += part.Added
	r.Updated += part.Updated
	r.Overtaken = r.Overtaken || part.Overtaken
	if r.Refused == "" {
		r.Refused = part.Refused
	}
}
