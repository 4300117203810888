package ledger

import "github.com/wick-cluster/wick/internal/media"

// An operator stages a corrected master in order to warm and watch it before viewers do. It is an ordinary new
// revision, so all that works on a title's newest revision works on it. The title is only held at an earlier
// one, and whatever came after that is hidden from viewers. Promotion lifts the hold, and so is one small step.
//
// A hold names its revision by content, which a merge keeps. If no living revision has that, all are hidden.

// markStaged sets Live and Staged, in a revision or a track of a title that is held.
func markStaged(db reader, title *media.Title) error {
	title.Staged = true
	return eachLiving(db, title.ID, func(revision *media.Title) bool {
		if revision.Content() == title.Held {
			title.Live = revision.ID
		}
		isPublic := title.Live != "" // the walk goes from the newest back
		hasIt := revision.ID == title.ID || trackNamed(revision, title.ID) != nil
		if isPublic && hasIt {
			title.Staged = false
		}
		return title.Staged
	})
}
