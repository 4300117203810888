package ledger

import (
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Unsettled is what some commands would take away, if they turn out to be committed. Until a node
// knows, the restriction wins. A nil one takes nothing away.
type Unsettled struct {
	edits    map[media.TitleID][]Edit
	deleted  map[Deletion]bool
	newest   map[media.TitleID]int // revision, by the catalogue's id
	settings []string
}

// ReadUnsettled passes over commands that it can't read, as Apply gives them no effect either.
func ReadUnsettled(commands [][]byte) *Unsettled {
	u := &Unsettled{edits: map[media.TitleID][]Edit{}, deleted: map[Deletion]bool{}, newest: map[media.TitleID]int{}}
	for _, command := range commands {
		e, err := decodeEntry(command)
		if err != nil {
			continue
		}
		for _, title := range e.Titles {
			u.newest[title.ID.Base()] = max(u.newest[title.ID.Base()], title.ID.Revision())
		}
		for _, edit := range e.Edits {
			u.edits[edit.ID] = append(u.edits[edit.ID], edit)
		}
		for _, d := range e.Delete {
			if d.Whole {
				d.ID = d.ID.Base()
			}
			u.deleted[Deletion{ID: d.ID, Whole: d.Whole}] = true
		}
		for _, s := range e.Settings {
			u.settings = append(u.settings, s.Name)
		}
	}
	return u
}

// Stops reports whether the title would not play after some of the commands.
func (u *Unsettled) Stops(title *media.Title, now time.Time) bool {
	if u == nil {
		return false
	}
	base, after := title.ID.Base(), *title
	return u.deleted[Deletion{ID: title.ID}] || u.deleted[Deletion{ID: base, Whole: true}] ||
		slices.ContainsFunc(u.edits[base], func(e Edit) bool {
			e.Apply(&after)
			return !after.Plays(now)
		})
}

// Replaces reports whether the commands bring a later revision than this one.
func (u *Unsettled) Replaces(id media.TitleID) bool {
	return u != nil && u.newest[id.Base()] > id.Revision()
}

// Changes reports whether the commands change a setting whose name has the prefix.
func (u *Unsettled) Changes(prefix string) bool {
	return u != nil && slices.ContainsFunc(u.settings, func(name string) bool { return strings.HasPrefix(name, prefix) })
}
