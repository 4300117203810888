package revise

import (
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// A corrected master often comes alone, in another folder or under another name. The sidecars and dubs that it leaves
// behind go on as added tracks, on the same terms as those: the film must keep its length. Nobody asked for that,
// so they are still corrected and checked as they were beside their master, and are known by the name they had there.

func (e entry) isLeftBehind() bool { return e.file != nil && e.file.FormerPath != "" }

func (r *replacement) isStale(e entry) bool {
	return e.isLeftBehind() && slices.Contains(r.stale, e.file.Source.Location)
}

// liesBeside also holds for a file that was left behind, once a master has come back to it.
func (l *list) liesBeside(e entry) bool {
	isBack := e.isLeftBehind() && source.FromMaster(l.master(), e.file.Source.Location) == e.file.FormerPath
	return isBack || l.isBeside(e)
}

// mayKeep reports whether a lost track's file could serve from where it lies. If the same master has only moved, its
// operator is about to erase the old place. If the master has not moved, the probe has passed over the file.
// A file that was left behind earlier, and has changed since, may serve as its own correction.
func (r *replacement) mayKeep(c choice) bool {
	isCorrection := r.was.master() != r.onDisk.master() && !r.sameMaster
	isLeftNow := isCorrection && r.was.isBeside(c.entry)
	mayServe := isLeftNow || r.isStale(c.entry)
	return mayServe && r.addedFit
}

// keepLeftBehind lists the lost tracks that new probes of their files still have. The notes name those files.
func (r *replacement) keepLeftBehind(lost []choice, probes []media.Plan) (notes []string) {
	for i := range probes {
		found := listOfPlan(&probes[i])
		file := &media.File{Build: found.base.Build, Source: *found.base.Source, Added: true}
		for _, track := range found.base.Listed {
			next := entry{track, file}
			old, isLost := r.formerSelf(next, lost)
			if !isLost {
				continue
			}
			file.FormerPath = r.was.originOf(old).Path
			next.Nth = uint8(next.InRecipe().Number() + 1)
			next.Rendition, next.Labelled, next.OwnTag = old.Rendition, true, new(ownTag(old.Track))
			labelsOf(old.Track).putOn(&next.Track)
			r.next.tracks = append(r.next.tracks, next)
			note := fmt.Sprintf("Kept %q, which the new master lacks, as an added file: keep it where it is.", source.Redact(file.Source.Location))
			if r.isStale(old) {
				note = fmt.Sprintf("Took %q again, since it has changed.", source.Redact(file.Source.Location))
			}
			if !slices.Contains(notes, note) {
				notes = append(notes, note)
			}
		}
	}
	return notes
}

// formerSelf finds the old track that one of a file's new probe is, if its mix or text is lost.
func (r *replacement) formerSelf(next entry, lost []choice) (entry, bool) {
	now := r.next.originOf(next)
	for _, old := range r.was.tracks {
		mayServe := r.was.isBeside(old) || r.isStale(old)
		if !mayServe || r.was.locationOf(old) != next.file.Source.Location {
			continue
		}
		was := r.was.originOf(old)
		isLost := slices.ContainsFunc(lost, func(c choice) bool {
			return r.mayKeep(c) && c.origin.Format == media.Plain && c.origin.Path == was.Path && c.origin.Streams == was.Streams
		})
		sameTrack := was.Kind == now.Kind && was.Streams == now.Streams && was.Format == now.Format
		if !isLost || !sameTrack {
			continue
		}
		isCorrected := r.isStale(old) && was.Alone && now.Alone
		if isCorrected || r.playsAlike(old, next, was.Content == now.Content) {
			return old, true
		}
	}
	return entry{}, false
}

// playsAlike also compares where subtitles start, since a file that is read alone may be shifted otherwise.
func (r *replacement) playsAlike(old, next entry, sameContent bool) bool {
	if old.Rendition.Kind() == media.Audio {
		return sameContent
	}
	was, now := r.was.recipeOf(old), r.next.recipeOf(next)
	oldShift := was.Subtitles[old.InRecipe().Number()].Offset - was.Master.Skipped
	newShift := now.Subtitles[next.InRecipe().Number()].Offset - r.onDisk.recipeOf(entry{}).Master.Skipped
	mayBeSameText := sameContent || was.Rules().Cues != now.Rules().Cues // another recipe sums it otherwise
	return oldShift == newShift && mayBeSameText
}
