package revise

import (
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

// Reprofile is Replace for a probe of the same master with another profile, which takes nothing new from the files
// beside the master. Those may belong to a staged delivery by now.
func Reprofile(old *media.Title, probed media.Plan, added []media.Plan) (media.Plan, error) {
	plan, _, err := Replace(old, probed, Evidence{SameMaster: true, Added: added})
	if err != nil {
		return plan, err
	}
	was, next := listOf(old), listOfPlan(&plan)
	next.tracks = slices.DeleteFunc(next.tracks, func(e entry) bool { return next.isBeside(e) && !was.hasContentOf(e) })
	oldMaster := &media.File{Build: was.base.Build, Source: *was.base.Source} // whose recipe has the old sidecars
	var kept []entry
	for _, e := range was.tracks {
		if !was.isBeside(e) || next.hasContentOf(e) {
			continue
		}
		if e.file == nil {
			e.file = oldMaster
		}
		kept = append(kept, e)
	}
	next.tracks = append(next.tracks, kept...)
	err = next.settleRenditions()
	return next.plan(), err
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
