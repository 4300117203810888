package ledger

import "slices"

// These estimate the most that a change takes of one node's disk, as measured in journal/bugs/storage/an-import-used-up-the-reserve.md.
const (
	// copiesOfAChange are in the log, among the staged pieces, in the tables, and in those that a compaction writes.
	copiesOfAChange = 4
	// titleCost is for a new title's keys, and for the room that the file of decisions keeps for its takedown.
	titleCost = 384
	// editCost is the least for an edit, which rewrites its title however little it says.
	editCost = 128
)

// Cost estimates the room that a command of so many encoded bytes needs on each node's disk.
func (c Command) Cost(bytes int) uint64 {
	titles, edits := c.count()
	return uint64(max(copiesOfAChange*bytes, editCost*edits) + titleCost*titles)
}

// count gives the titles that the command may add, and those that it changes.
func (c Command) count() (titles, edits int) {
	titles, edits = len(c.Titles), len(c.Edits)+len(c.Relocate)
	if c.Merge != nil {
		for _, t := range c.Merge.Titles {
			titles += min(1, len(t.Revisions))
		}
	}
	for _, next := range c.Then {
		moreTitles, moreEdits := next.count()
		titles, edits = titles+moreTitles, edits+moreEdits
	}
	return titles, edits
}

// MayWaitForRoom reports whether the command adds to the catalogue or the records, and neither frees room nor ends access.
func (c Command) MayWaitForRoom() bool {
	if titles, _ := c.count(); titles+len(c.Relocate)+len(c.Adopt) > 0 {
		return true
	}
	isPlain := func(e Edit) bool {
		withdraws, unpins := e.Withdrawn != nil && *e.Withdrawn, e.Warm != nil && !*e.Warm
		mayClose := e.From != nil || e.Until != nil || e.Protection != nil
		mayCloseOne := mayClose && len(c.Edits) == 1
		return !withdraws && !unpins && !mayCloseOne
	}
	return len(c.Delete) == 0 && slices.ContainsFunc(c.Edits, isPlain)
}
