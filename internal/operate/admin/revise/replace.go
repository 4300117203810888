package revise

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/media"
)

// sameCut is how far two masters' lengths may differ for a track that was made for one to be taken to fit the other.
const sameCut = time.Second

// Evidence is what an import has learnt by comparing a title's files with those that it finds now.
type Evidence struct {
	SameMaster   bool
	SameSidecars bool // the subtitle files beside it have the same cues too
	Reencode     bool // no track is to keep its name
	// Added has a new probe of each of the AddedFiles, for a re-encode or unless the probe KeepsFiles.
	Added []media.Plan
}

// Replace lists the tracks that a new probe gives a title. The notes name what it could not keep.
//
// A file whose content is unchanged keeps its tracks as they were, even if a newer encoder would make others. So do
// the files that an operator added, as long as the film keeps its length.
func Replace(old *media.Title, probed media.Plan, known Evidence) (_ media.Plan, notes []string, _ error) {
	onDisk := listOfPlan(&probed)
	probed, doubts := wanted(old, probed)
	was, found := listOf(old), listOfPlan(&probed)
	r := replacement{was: was, found: found, onDisk: onDisk, next: &list{base: probed}, sameMaster: known.SameMaster}
	r.keepsNames = !known.Reencode && sameGrid(&old.Plan, &probed)
	had, asked := recipe.OptionsOf(&old.Plan), recipe.OptionsOf(&probed)
	sameOrders := had.Profile == asked.Profile && had.Preparation == asked.Preparation
	r.keepsFiles = KeepsFiles(&old.Plan, &probed, known.SameMaster)
	lostChoices := slices.Concat(r.keepRemovals(), r.keepLabels())
	if r.keepsNames && known.SameMaster && sameOrders {
		r.keepMaster(known.SameSidecars)
	} else {
		notes = lostChoices
		r.take(nil, func(e entry) bool { return e.file == nil })
	}
	sameMaster := func() bool { return known.SameMaster || sameDigest(old.Plan.Source, probed.Source) }
	if r.keepsNames && sameMaster() {
		r.keepRungs()
	}
	for i := range probed.Files {
		r.takeCompanion(&probed.Files[i])
	}
	notes = append(notes, r.keepAdded(addedStillFit(old, &probed))...)
	if known.Reencode || !r.keepsFiles {
		if err := r.next.replanAdded(known.Added); err != nil {
			return media.Plan{}, nil, err
		}
	}
	r.yieldToNewDefault()
	r.keepChosenDefaults()
	r.keepOrder()
	if err := r.next.settleRenditions(); err != nil {
		return media.Plan{}, nil, err
	}
	r.next.replaceLostDefault(&old.Plan)
	return r.next.plan(), append(notes, doubts...), nil
}

// KeepsFiles reports whether a new probe of a title times, trims and encodes further files as its old plan did.
func KeepsFiles(old, probed *media.Plan, sameMaster bool) bool {
	sameLead := sameMaster || (recipe.AudioLead(old)-recipe.AudioLead(probed)).Abs() < time.Millisecond
	return sameLead && recipe.OptionsOf(old).ForFiles() == recipe.OptionsOf(probed).ForFiles()
}

// TakesSameFiles reports whether a file that was probed for one plan fits another as it is.
func TakesSameFiles(a, b *media.Plan) bool { return sameGrid(a, b) && KeepsFiles(a, b, false) }

// sameDigest holds for a master whose audio has a new layout too.
func sameDigest(old, probed *media.Source) bool {
	return old != nil && old.Digest != nil && bytes.Equal(old.Digest, probed.Digest)
}

func sameGrid(a, b *media.Plan) bool {
	grid := func(p *media.Plan) [5]uint32 {
		return [...]uint32{p.Timescale, p.FrameTicks, p.Frames, p.SegmentFrames, p.PartFrames}
	}
	return grid(a) == grid(b) && slices.Equal(a.Cues, b.Cues)
}

// replacement builds the next list from the one that the title has, and the one that a probe found.
type replacement struct {
	was, found, next *list
	onDisk           *list // found, with the tracks that are not wanted
	sameMaster       bool
	keepsNames       bool
	keepsFiles       bool // further files are trimmed and encoded as before
}

// keepMaster goes on with the master's old recipe. If its sidecars have changed, they come from the new one.
func (r *replacement) keepMaster(sameSidecars bool) {
	master := r.was.base.Relocated(r.found.base.Source)
	master.Unwanted = r.found.base.Unwanted
	r.next.base = master
	for _, e := range r.was.tracks {
		isMasters := e.file == nil || e.Rendition.Kind() == media.Video
		outdated := isMasters && !sameSidecars && r.was.isSidecar(e)
		if isMasters && !outdated {
			r.next.tracks = append(r.next.tracks, e)
		}
	}
	if !sameSidecars {
		r.take(&media.File{Build: r.found.base.Build, Source: *r.found.base.Source}, r.found.isSidecar)
	}
}

// take lists some of the probe's tracks as those of a file. One that the title has already keeps its name.
func (r *replacement) take(file *media.File, wanted func(entry) bool) {
	for _, e := range r.found.tracks {
		if !wanted(e) {
			continue
		}
		at := slices.IndexFunc(r.was.tracks, func(old entry) bool { return r.makesTheSame(old, e) })
		e.Nth = uint8(e.InRecipe().Number() + 1)
		if at >= 0 {
			old := r.was.tracks[at]
			e.ID, e.Rendition = old.ID, old.Rendition
		}
		e.file = file
		r.next.tracks = append(r.next.tracks, e)
	}
}

func (r *replacement) makesTheSame(old, found entry) bool {
	if !r.keepsNames || old.Inputs == "" || old.Inputs != found.Inputs || old.isAdded() {
		return false
	}
	if found.Rendition.Kind() == media.Video && old.Rendition != found.Rendition {
		return false
	}
	return !r.isTaken(old.ID) && r.was.base.BuildOf(&old.Track) == r.found.base.BuildOf(&found.Track)
}

// takeCompanion lists the tracks of a file that the probe found beside the master, such as a dub.
func (r *replacement) takeCompanion(file *media.File) {
	var kept *media.File
	for _, e := range r.was.tracks {
		if !r.keepsNames || !r.keepsFiles || e.file == nil || e.isAdded() {
			continue
		}
		if !r.isUnchanged(&e.file.Source, &file.Source) || r.isTaken(e.ID) {
			continue
		}
		if kept == nil {
			kept = &media.File{Build: e.file.Build, Source: file.Source}
			kept.Source.Recipe = e.file.Source.Recipe
		}
		e.file = kept
		r.next.tracks = append(r.next.tracks, e)
	}
	if kept == nil {
		r.take(file, func(e entry) bool { return e.file == file })
	}
}

// isUnchanged also compares paths, since a file's name and folder give its tracks their labels.
func (r *replacement) isUnchanged(old, found *media.Source) bool {
	return bytes.Equal(old.Digest, found.Digest) && source.FromMaster(r.was.master(), old.Location) == source.FromMaster(r.found.master(), found.Location)
}

func (r *replacement) isTaken(name media.TitleID) bool {
	return slices.ContainsFunc(r.next.tracks, func(e entry) bool { return e.ID == name })
}

func fileName(s *media.Source) string { return path.Base(source.Redact(s.Location)) }

// keepAdded goes on with the tracks that an operator added, if they still fit.
func (r *replacement) keepAdded(fit bool) (notes []string) {
	for _, e := range r.was.tracks {
		switch {
		case !e.isAdded(), r.onDisk.corrects(r.was.companion(e)):
			continue
		case !fit:
			notes = append(notes, fmt.Sprintf("Track %s, which was added from %q, is left out: the film's length has changed. Add it again if it still fits.",
				e.Rendition, fileName(&e.file.Source)))
			continue
		case !r.keepsNames:
			e.ID = ""
		}
		r.next.tracks = append(r.next.tracks, e)
	}
	return notes
}

// yieldToNewDefault has kept audio give way to a new dub that the probe made the default, as it does beside a silent film.
func (r *replacement) yieldToNewDefault() {
	isNewDefault := func(e entry) bool {
		return e.Rendition.Kind() == media.Audio && e.Default && e.ID == "" && e.file != nil && !e.isAdded()
	}
	at := slices.IndexFunc(r.next.tracks, isNewDefault)
	if at < 0 {
		return
	}
	for i := range r.next.tracks {
		if e := &r.next.tracks[i]; e.Rendition.Kind() == media.Audio && !e.Labelled && e.file != r.next.tracks[at].file {
			e.Default = false
		}
	}
}

// keepChosenDefaults lets no file's own word outweigh the default that an operator chose.
func (r *replacement) keepChosenDefaults() {
	for _, chosen := range slices.Clone(r.next.tracks) {
		if !chosen.Labelled || !chosen.Default {
			continue
		}
		for i := range r.next.tracks {
			if e := &r.next.tracks[i]; !e.Labelled && e.Rendition.Kind() == chosen.Rendition.Kind() {
				e.Default = false
			}
		}
	}
}

// keepOrder puts the tracks back in the order that they had, if the list has no others.
func (r *replacement) keepOrder() {
	place := func(e entry) int {
		return slices.IndexFunc(r.was.tracks, func(old entry) bool { return old.ID == e.ID && old.Rendition == e.Rendition })
	}
	if !slices.ContainsFunc(r.next.tracks, func(e entry) bool { return place(e) < 0 }) {
		slices.SortFunc(r.next.tracks, func(a, b entry) int { return place(a) - place(b) })
	}
}

// settleRenditions gives another rendition to each new track whose own is that of a track which is kept.
func (l *list) settleRenditions() error {
	var taken media.Plan
	var displaced []*entry
	for _, kept := range []bool{true, false} {
		for i := range l.tracks {
			switch e := &l.tracks[i]; {
			case (e.ID != "") != kept:
			case len(taken.Listed) > 0 && taken.Track(e.Rendition) != nil:
				displaced = append(displaced, e)
			default:
				taken.Listed = append(taken.Listed, e.Track)
			}
		}
	}
	for _, e := range displaced {
		free, err := taken.FreeRendition(e.Rendition.Kind())
		if err != nil {
			return err
		}
		e.Nth, e.Rendition = uint8(e.InRecipe().Number()+1), free
		taken.Listed = append(taken.Listed, e.Track)
	}
	return nil
}

func (e entry) isAdded() bool { return e.file != nil && e.file.Added }

func (l *list) isSidecar(e entry) bool {
	if e.Rendition.Kind() != media.Subtitles {
		return false
	}
	r := l.recipeOf(e)
	return r != nil && r.FromSidecar(&e.Track)
}
