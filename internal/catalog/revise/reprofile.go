package revise

import (
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

// Reprofile is Replace for a probe of the same master with another profile, which takes nothing new from the files
// beside the master. Those may belong to a staged delivery by now.
func Reprofile(old *media.Title, probed media.Plan, added []media.Plan) (media.Plan, error) {
	plan, _, err := Replace(old, probed, Evidence{SameMaster: true, Added: added, takesNoFiles: true})
	if err != nil {
		return plan, err
	}
	was, next, onDisk := listOf(old), listOfPlan(&plan), listOfPlan(&probed)
	next.tracks = slices.DeleteFunc(next.tracks, func(e entry) bool { return next.isBeside(e) && !was.hasContentOf(e) })
	oldMaster := &media.File{Build: was.base.Build, Source: *was.base.Source} // whose recipe has the old sidecars
	var kept []entry
	for _, e := range was.tracks {
		isCorrected := e.isAdded() && onDisk.corrects(was.originOf(e))
		mayBeReplaced := isCorrected || was.isBeside(e)
		if !mayBeReplaced || next.hasContentOf(e) {
			continue
		}
		if e.file == nil {
			e.file = oldMaster
		}
		if e.Default {
			next.dropNewDefaults(was, e.Rendition.Kind())
		}
		kept = append(kept, e)
	}
	next.tracks = append(next.tracks, kept...)
	err = next.settleRenditions()
	return next.plan(), err
}

// dropNewDefaults unmarks the tracks of a kind that took the place of an earlier list's default.
func (l *list) dropNewDefaults(earlier *list, kind media.Kind) {
	for i := range l.tracks {
		e := &l.tracks[i]
		wasDefault := slices.ContainsFunc(earlier.tracks, func(old entry) bool { return old.Default && old.Rendition == e.Rendition })
		if e.Rendition.Kind() == kind && !wasDefault {
			e.Default = false
		}
	}
}

// isBeside reports whether an import found a track in a file other than the master.
func (l *list) isBeside(e entry) bool {
	if e.isAdded() || e.Rendition.Kind() == media.Video {
		return false
	}
	return e.file != nil || l.isSidecar(e)
}

// hasContentOf reports whether the list has a track, or the same dub at any bitrate.
func (l *list) hasContentOf(other entry) bool {
	return slices.ContainsFunc(l.tracks, func(e entry) bool {
		areDubs := e.isDub() && other.isDub()
		sameDub := areDubs && e.Language == other.Language && sameDigest(&e.file.Source, &other.file.Source)
		return sameDub || e.ID == other.ID
	})
}

func (e entry) isDub() bool { return e.file != nil && e.Rendition.Kind() == media.Audio }
