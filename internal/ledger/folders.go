package ledger

import (
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A disk that is away looks just like one that was replaced, and a removed node's may lie on a shelf. The
// cluster goes on without such a folder, but remembers it until it returns, or an operator says that it is gone.

const (
	folderPrefix  = "folder/"         // and a node's id: the name of the folder of copies that it last started on
	earlierPrefix = "earlier-folder/" // and a node's id, a slash and a name: what Cleared was when the node left it
)

// UnknownFolders stands, in the place of a node's id, for the folders that only a lost ledger knew to be lost.
const UnknownFolders = "unknown"

const unknownName = earlierPrefix + UnknownFolders + "/"

// LostFolder is a folder of copies that no deletion reaches.
type LostFolder struct {
	Node    string // its id, or UnknownFolders
	Removed bool   // it left with its node, which otherwise started without it
	Cleared uint64 // it has nothing of a revision that was deleted when Deletions had this value
	setting string
}

// Forget is the setting that says that the folder has no copy, or is gone for good.
func (f LostFolder) Forget() Setting { return Setting{Name: f.setting} }

// NoteFolder gives the settings by which a node says which folder it has started on. They belong in
// the note of its boot, before which it takes no copy and clears no deletion.
func (l *Ledger) NoteFolder(node member.ID, name string, empty bool, history member.History) (settings []Setting) {
	if history.Recovered() && len(l.Settings(folderPrefix)) == 0 {
		settings = []Setting{{Name: unknownName, Value: appendNumbers(nil, 0)}}
	}
	last, noted := l.Setting(folderPrefix + node.String())
	if string(last) == name {
		return nil
	}
	if earlier := earlierPrefix + node.String() + "/"; noted {
		settings = []Setting{{Name: earlier + string(last), Value: appendNumbers(nil, l.Cleared(node))}, {Name: earlier + name}}
		if !empty { // what the node cleared was another folder
			settings = append(settings, NoteCleared(node, 0).Settings...)
		}
	}
	return append(settings, Setting{Name: folderPrefix + node.String(), Value: []byte(name)})
}

// NoteGivenUpFolders gives the settings that list the folders of the nodes, up to the highest id, that joined
// after all that a recovered ledger has, and that are no members now.
func (l *Ledger) NoteGivenUpFolders(members []member.Member, highest member.ID) (settings []Setting) {
	if _, coversAll := l.Setting(unknownName); coversAll {
		return nil
	}
	for id := member.ID(1); id <= highest; id++ {
		_, noted := l.Setting(folderPrefix + id.String())
		_, removed := l.Setting(RemovedPrefix + id.String())
		if !noted && !removed && !isAmong(members, id) {
			settings = append(settings, Setting{Name: folderPrefix + id.String(), Value: []byte(UnknownFolders)})
		}
	}
	return settings
}

// NoteFoldersOf gives the settings that list the folders which a backup knows, and a recovered ledger does not.
// The two count their deletions apart, so none is taken to have reached those folders.
func (l *Ledger) NoteFoldersOf(backup *Ledger) (settings []Setting) {
	if _, coversAll := l.Setting(unknownName); coversAll {
		return nil
	}
	noteEarlier := func(node, name string) {
		last, noted := l.Setting(folderPrefix + node)
		inUse := noted && string(last) == name
		earlier := earlierPrefix + node + "/" + name
		if _, listed := l.Setting(earlier); !listed && !inUse {
			settings = append(settings, Setting{Name: earlier, Value: appendNumbers(nil, 0)})
		}
	}
	for _, s := range backup.Settings(earlierPrefix) {
		node, name, _ := strings.Cut(strings.TrimPrefix(s.Name, earlierPrefix), "/")
		noteEarlier(node, name)
	}
	for _, s := range backup.Settings(folderPrefix) {
		if last, noted := l.Setting(s.Name); !noted || string(last) == UnknownFolders {
			settings = append(settings, s)
		} else {
			noteEarlier(strings.TrimPrefix(s.Name, folderPrefix), string(s.Value))
		}
	}
	return settings
}

func isAmong(members []member.Member, id member.ID) bool {
	return slices.ContainsFunc(members, func(m member.Member) bool { return m.ID == id })
}

// ForgetFolder is the setting that says that a node was removed with no copy in its folder.
func ForgetFolder(node member.ID) Setting { return Setting{Name: folderPrefix + node.String()} }

// LostFolders lists the folders that none of the given members runs on.
func (l *Ledger) LostFolders(members []member.Member) (lost []LostFolder) {
	for _, s := range l.Settings(earlierPrefix) {
		node, _, _ := strings.Cut(strings.TrimPrefix(s.Name, earlierPrefix), "/")
		lost = append(lost, LostFolder{Node: node, Cleared: (&fields{rest: s.Value}).number(), setting: s.Name})
	}
	for _, s := range l.Settings(folderPrefix) {
		id, err := member.ParseID(strings.TrimPrefix(s.Name, folderPrefix))
		if err == nil && !isAmong(members, id) {
			lost = append(lost, LostFolder{Node: id.String(), Removed: true, Cleared: l.Cleared(id), setting: s.Name})
		}
	}
	return lost
}
