// Package revise works out a title's next revision: which tracks it lists, and what they are named. It is pure, but
// for the salts that it draws.
//
// A track that is unchanged keeps its name, its rendition and so its saved segments, whatever else changes.
// Every other gets the name that its inputs give it, and a salt too if that name must not be used again.
package revise

import (
	"crypto/rand"
	"errors"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// Catalog knows which names are taken.
type Catalog interface {
	Title(media.TitleID) (*media.Title, bool, error)
	Deleted(media.TitleID) bool
	HasTombstone(content media.TitleID) (bool, error)
}

// Name completes a new revision, whose ID and Plan are set. With afresh, every track that lacks a name gets one
// that no earlier import had.
func Name(revision *media.Title, catalog Catalog, afresh bool) error {
	plan := &revision.Plan
	plan.Named, plan.Salt = true, ""
	isFirst := revision.ID.Revision() == 1
	if plan.StandIn != nil && len(plan.Listed) == 0 {
		if isFirst {
			return nil
		}
		// If its tracks were ever listed, some revision has had its content, and may have left a tombstone.
		// After a merge, that tombstone may be all that is left of them.
		name := revision.Names()[0]
		_, living, err := catalog.Title(name)
		buried, tombstoneErr := catalog.HasTombstone(revision.Content())
		if afresh || living || buried || catalog.Deleted(name) {
			plan.Salt = newSalt()
		}
		return errors.Join(err, tombstoneErr)
	}

	if !isFirst { // it may list just what an earlier one did, and that one's tombstone must not name it
		plan.Salt = newSalt()
	}
	plan.Listed = slices.Clone(plan.Tracks())
	for i := range plan.Listed {
		track := &plan.Listed[i]
		if track.ID != "" {
			continue
		}
		track.ID = revision.NewName(track, "")
		if afresh || catalog.Deleted(track.ID) {
			track.ID = revision.NewName(track, newSalt())
		}
	}
	return nil
}

func newSalt() string { return rand.Text()[:12] }

// Same reports whether a plan lists just the tracks of a revision, with the same labels, and leaves out no further file.
func Same(old *media.Title, plan *media.Plan) bool {
	sameTracks := slices.EqualFunc(listOf(old).tracks, plan.Tracks(), func(a entry, b media.Track) bool {
		return a.ID == b.ID && labelsOf(a.Track) == labelsOf(b)
	})
	if !sameTracks || plan.Removals == nil || len(plan.Removals.Tracks) == 0 {
		return sameTracks
	}
	known := removalsOf(old).Tracks
	return !slices.ContainsFunc(plan.Removals.Tracks, func(o media.Origin) bool {
		return o.Path != "" && !slices.ContainsFunc(known, func(r media.Origin) bool { return r.Path == o.Path && covers(r, o) })
	})
}

// list is a revision's tracks while they are being changed.
type list struct {
	base   media.Plan // its Listed and Files are out of date
	tracks []entry
}

// entry is a track with the file that it comes from, which is nil for the base's own source.
type entry struct {
	media.Track
	file *media.File
}

// listOf gives each of a revision's tracks its name.
func listOf(revision *media.Title) *list {
	l := listOfPlan(&revision.Plan)
	for i := range l.tracks {
		l.tracks[i].ID = revision.NameOf(&l.tracks[i].Track)
	}
	return l
}

func listOfPlan(plan *media.Plan) *list {
	l := &list{base: *plan}
	for _, track := range plan.Tracks() {
		e := entry{Track: track}
		if track.File > 0 {
			e.file = &plan.Files[track.File-1]
		}
		l.tracks = append(l.tracks, e)
	}
	return l
}

// plan keeps only the files that some track comes from.
func (l *list) plan() media.Plan {
	plan := l.base
	plan.Listed, plan.Files = nil, nil
	numbers := map[*media.File]uint8{nil: 0}
	for _, e := range l.tracks {
		if _, known := numbers[e.file]; !known {
			plan.Files = append(plan.Files, *e.file)
			numbers[e.file] = uint8(len(plan.Files))
		}
		e.File = numbers[e.file]
		plan.Listed = append(plan.Listed, e.Track)
	}
	slices.SortStableFunc(plan.Listed, media.CompareTracks)
	return plan
}

// recipeOf gives the recipe of a track's file. It is nil for a stand-in, and for a title of release 0.1.
func (l *list) recipeOf(e entry) *recipe.Recipe {
	source := l.base.Source
	if e.file != nil {
		source = &e.file.Source
	}
	r, _ := recipe.Of(&media.Plan{Source: source, Listed: []media.Track{{Rendition: e.InRecipe()}}})
	return r
}

// isSurround reports whether a track is the 5.1 of the mix whose stereo is listed before it.
func (l *list) isSurround(e entry) bool {
	if e.Rendition.Kind() != media.Audio {
		return false
	}
	r := l.recipeOf(e)
	return r != nil && r.AudioTracks[e.InRecipe().Number()].Surround
}

// labels are what a viewer chooses a track by.
type labels struct {
	language, name   string
	role             media.Role
	isDefault, force bool
}

func labelsOf(t media.Track) labels { return labels{t.Language, t.Name, t.Role, t.Default, t.Forced} }

func (l labels) putOn(t *media.Track) {
	t.Language, t.Name, t.Role, t.Default, t.Forced = l.language, l.name, l.role, l.isDefault, l.force
}

// Again lists a revision's tracks once more, under the names that they have.
func Again(revision *media.Title) media.Plan { return listOf(revision).plan() }
