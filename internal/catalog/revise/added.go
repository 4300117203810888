package revise

import (
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// AddedFiles gives one track of each file that an operator added to a title, if those still fit the probed film.
func AddedFiles(old *media.Title, probed *media.Plan) (tracks []media.Track) {
	if !addedStillFit(old, probed) {
		return nil
	}
	seen := map[*media.File]bool{}
	was, found := listOf(old), listOfPlan(probed)
	for _, e := range was.tracks {
		if e.isAdded() && !seen[e.file] && !found.corrects(was.originOf(e)) {
			seen[e.file] = true
			tracks = append(tracks, e.Track)
		}
	}
	return tracks
}

// corrects reports whether a probe found other content in the file that a track was added from, and its own nowhere.
// The added track could then no longer be made.
func (l *list) corrects(added media.Origin) (isAtItsPath bool) {
	for _, e := range l.tracks {
		if !l.isBeside(e) {
			continue
		}
		found := l.originOf(e)
		if found.Content == added.Content {
			return false
		}
		isAtItsPath = isAtItsPath || found.Path == added.Path
	}
	return isAtItsPath
}

func addedStillFit(old *media.Title, probed *media.Plan) bool {
	return (recipe.MasterLength(&old.Plan) - recipe.MasterLength(probed)).Abs() <= sameCut
}

// replanAdded swaps each added track for the same one in a new probe of its file. It keeps its rendition and labels.
// AC-3 that the new options don't pass through is dropped, since its mix goes on as AAC.
func (l *list) replanAdded(probes []media.Plan) error {
	replanned := map[*media.File]*media.File{}
	var tracks []entry
	for _, old := range l.tracks {
		if !old.isAdded() {
			tracks = append(tracks, old)
			continue
		}
		at := slices.IndexFunc(probes, func(probed media.Plan) bool { return old.wasAddedFrom(probed.Source) })
		if at < 0 {
			return fmt.Errorf("its track %s was added while its source was being read: import it again", old.Rendition)
		}
		found := listOfPlan(&probes[at])
		at = slices.IndexFunc(found.tracks, func(e entry) bool {
			sameStreams := streamsOf(found.recipeOf(e), e.InRecipe()) == streamsOf(l.recipeOf(old), old.InRecipe())
			return sameStreams && found.originOf(e).Format == l.originOf(old).Format
		})
		if at < 0 && old.Copied && l.isSurround(old) {
			continue
		}
		if at < 0 {
			return fmt.Errorf("the newest encoder does not find its track %s in %q: remove the track, and add the file again",
				old.Rendition, fileName(&old.file.Source))
		}
		if replanned[old.file] == nil {
			replanned[old.file] = &media.File{Build: found.base.Build, Source: *found.base.Source, Added: true, FormerPath: old.file.FormerPath}
		}
		next := entry{Track: found.tracks[at].Track, file: replanned[old.file]}
		next.Nth = uint8(next.InRecipe().Number() + 1)
		next.Rendition, next.Labelled, next.OwnTag = old.Rendition, old.Labelled, old.OwnTag
		labelsOf(old.Track).putOn(&next.Track)
		tracks = append(tracks, next)
	}
	l.tracks = tracks
	return nil
}
