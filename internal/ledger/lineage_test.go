package ledger

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

// addRevisions gives a title some revisions, each with a master of its own and the same files of subtitles.
func (f fixture) addRevisions(id media.TitleID, revisions, files int) (newest *media.Title) {
	var subtitles []string
	for n := range files {
		subtitles = append(subtitles, fmt.Sprintf("/%d.srt", n))
	}
	for number := 1; number <= revisions; number++ {
		newest = named(id.At(number), fmt.Sprintf("/%d.mp4", number), subtitles...)
		f.add(newest)
	}
	return newest
}

// allocations measures a command's work in a way that a busy machine does not change.
func (f fixture) allocations(c Command) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	result := f.run(c)
	runtime.ReadMemStats(&after)
	require.Empty(f.t, result.Refused)
	return after.Mallocs - before.Mallocs
}

func TestACommandsWorkGrowsNoFasterThanItsTitle(t *testing.T) {
	commands := map[string]func(newest *media.Title) Command{
		"delete it": func(*media.Title) Command { return Command{Delete: []Deletion{{ID: "a", Whole: true}}} },
		"delete its old revisions": func(newest *media.Title) (c Command) {
			for number := 1; number < newest.ID.Revision(); number++ {
				c.Delete = append(c.Delete, Deletion{ID: newest.ID.At(number)})
			}
			return c
		},
		"move its files": func(newest *media.Title) (c Command) {
			for _, name := range newest.Names() {
				c.Relocate = append(c.Relocate, Relocation{ID: name, To: media.Source{Location: "/new/" + string(name)}})
			}
			return c
		},
		"replace it": func(newest *media.Title) Command {
			return Command{Titles: []media.Title{*named(newest.ID.At(newest.ID.Revision()+1), "/new.mp4")}}
		},
		"protect and withdraw it": func(*media.Title) Command {
			return Command{Edits: []Edit{{ID: "a", Protection: new(media.Protection("keys")), Withdrawn: new(true)}}}
		},
	}
	for name, command := range commands {
		work := func(revisions, files int) uint64 {
			f := fixture{OpenMemory(), t}
			c := command(f.addRevisions("a", revisions, files))
			c.Since = f.Applied()
			return f.allocations(c)
		}
		usual := work(20, 4)
		assert.Less(t, work(200, 4), 15*usual, "%s, with ten times the revisions", name)
		assert.Less(t, work(20, 40), 15*usual, "%s, with ten times the tracks", name)
	}
}

func TestADeletionIsCutIntoPartsByTheRevisionsThatItReads(t *testing.T) {
	f := fixture{OpenMemory(), t}
	var series Command
	for episode := range 300 {
		f.addRevisions(numbered(episode), 10, 1)
		series.Delete = append(series.Delete, Deletion{ID: numbered(episode), Whole: true})
	}
	parts, err := f.Parts(series)
	require.NoError(t, err)
	require.Greater(t, len(parts), 1)
	for _, part := range parts {
		require.Empty(t, f.raw(part).Refused)
	}
	require.Zero(t, f.TitleCount())
}
