package importer

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// checkUnread fails a row that would cost a title a sidecar or a dub while the store withholds a file or a folder.
// A probe leaves out what it may not read, but that is no sign that the operator has removed it.
func checkUnread(f *finding, old *media.Title) error {
	note := slices.IndexFunc(f.notes, func(note string) bool { return strings.Contains(note, source.Unread) })
	if old == nil || note < 0 {
		return nil
	}
	found := companionsOf(f.plan)
	for _, had := range companionsOf(&old.Plan) {
		i := slices.Index(found, had)
		if i < 0 {
			return fmt.Errorf("the title would lose its %s, so nothing is changed. %s", had, f.notes[note])
		}
		found = slices.Delete(found, i, i+1)
	}
	return nil
}

// companionsOf names each track that an import found in a file near the master. The names outlast a move or a new master.
func companionsOf(plan *media.Plan) (names []string) {
	r, err := recipe.Of(plan)
	if err != nil {
		return nil // a title of release 0.1 has another kind of recipe, and no such tracks
	}
	type dub struct {
		file     uint8
		language string
	}
	seen := map[dub]bool{} // a profile decides how many tracks are made of each
	for _, track := range plan.Tracks() {
		isDub := track.File > 0 && !plan.Files[track.File-1].Added
		switch key := (dub{track.File, track.Language}); {
		case track.File == 0 && r.FromSidecar(&track):
			file := recipe.Sidecar{Name: r.Subtitles[track.InRecipe().Number()].Sidecar}
			names = append(names, "subtitle file "+file.String())
		case isDub && !seen[key]:
			seen[key] = true
			names = append(names, fmt.Sprintf("audio file in language %q", track.Language))
		}
	}
	return names
}
