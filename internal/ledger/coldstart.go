package ledger

import "github.com/wick-cluster/wick/internal/cluster/member"

// If every disk goes back to a snapshot, nothing in the cluster shows it. The only sign is a cold start: one through
// which no member kept running. So each cold start is noted, and whatever lives outside the cluster is then checked
// against the ledger: the archive, and the receivers of webhooks.

const coldStartName = "cold-start"

// ColdStart names the last cold start, or is zero if none was noted.
func (l *Ledger) ColdStart() member.Boot {
	value, _ := l.Setting(coldStartName)
	return member.Boot((&fields{rest: value}).number())
}

// NoteColdStart adds one to the note of a node's boot. With an archive, it also says that a search is due, so that a
// title which is imported before the keeper's first listing is looked up before any of it is saved.
// It adds only settings, which is all that a ledger of any version takes with a boot.
func (l *Ledger) NoteColdStart(note *Command, boot member.Boot, hasArchive bool) {
	note.Settings = append(note.Settings, Setting{Name: coldStartName, Value: appendNumbers(nil, uint64(boot))})
	if stored, _ := l.ArchiveSearch(); hasArchive && stored.Value == nil {
		note.Settings = append(note.Settings, ArchiveSearched(l.CatalogVersion()))
	}
}
