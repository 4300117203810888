package revise

import (
	"bytes"
	"cmp"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// sameCut is how far two masters' lengths may differ for a track that was made for one to be taken to fit the other.
const sameCut = time.Second

// Evidence is what an import has learnt by comparing a title's files with those that it finds now.
type Evidence struct {
	SameMaster   bool
	SameSidecars bool // the subtitle files beside it have the same cues too
	Reencode     bool // no track is to keep its name
	// Added has a new probe of each of the AddedFiles, for a re-encode or unless the probe KeepsFiles.
	Added   []media.Plan
	Answers Answers
	// LeftBehind has a probe of each file that a LossError has named as Keepable.
	LeftBehind []media.Plan
	// Deleted has the locations of the files that an operator has deleted from beside the master.
	Deleted []string
	// Stale has the locations of the files that an earlier master left behind, and that have changed or gone since.
	Stale []string

	takesNoFiles bool // the caller keeps the files beside the master as they were, so nothing is asked of those
	// removedBeforeDeletion has kinds of which any track may be a removed one.
	removedBeforeDeletion media.Kinds
}

// Replace lists the tracks that a new probe gives a title. It fails if a track would be lost unasked, and the
// notes name the others that go.
//
// A file whose content is unchanged keeps its tracks as they were, even if a newer encoder would make others. So do
// the files that an operator added, as long as the film keeps its length.
func Replace(old *media.Title, probed media.Plan, known Evidence) (_ media.Plan, notes []string, _ error) {
	was, found := listOf(old), listOfPlan(&probed)
	r := replacement{was: was, found: found, onDisk: listOfPlan(&probed), next: &list{base: probed}, addedFit: addedStillFit(old, &probed), stale: known.Stale}
	r.sameMaster = known.SameMaster || sameDigest(old.Plan.Source, probed.Source)
	r.keepsNames = !known.Reencode && sameGrid(&old.Plan, &probed)
	had, asked := recipe.OptionsOf(&old.Plan), recipe.OptionsOf(&probed)
	sameOrders := had.Profile == asked.Profile && had.Preparation == asked.Preparation
	r.keepsFiles = KeepsFiles(&old.Plan, &probed, known.SameMaster)
	keepsMaster := r.keepsNames && known.SameMaster && sameOrders
	d := deliveryOf(old, &probed, known.SameMaster)
	d.removedBeforeDeletion = known.removedBeforeDeletion
	for _, t := range d.tracks {
		isPostponed := known.takesNoFiles && t.origin.Path != ""
		if t.state != isNew {
			continue
		}
		if isPostponed || r.keepsFileOf(t.entry, keepsMaster, known.SameSidecars) {
			t.state = isWanted // as far as it goes: the old tracks of its file are listed in its place
		}
	}
	for _, e := range d.earlier {
		if keepsMaster && e.origin.Path == "" {
			e.isFound = true
		}
		if r.isStale(e.entry) { // it is corrected or lost, and its labels are not asked about
			e.stays, e.isFound = false, true
		}
	}
	if err := d.settle(known.Answers); err != nil {
		return media.Plan{}, nil, err
	}
	found.tracks = d.withVideo()
	if keepsMaster {
		r.keepMaster(known.SameSidecars)
	} else {
		r.take(nil, func(e entry) bool { return e.file == nil })
	}
	if r.keepsNames && r.sameMaster {
		r.keepRungs()
	}
	for i := range probed.Files {
		r.takeCompanion(&probed.Files[i])
	}
	r.keepAdded()
	if known.Reencode || !r.keepsFiles {
		if err := r.next.replanAdded(known.Added); err != nil {
			return media.Plan{}, nil, err
		}
	}
	if !known.takesNoFiles {
		notes = r.keepLeftBehind(r.lost(), known.LeftBehind)
		gone, err := r.checkLosses(d, known)
		if err != nil {
			return media.Plan{}, nil, err
		}
		notes = append(notes, gone...)
	}
	r.yieldToNewDefault()
	r.keepChosenDefaults()
	r.keepOrder()
	if err := r.next.settleRenditions(); err != nil {
		return media.Plan{}, nil, err
	}
	r.next.replaceLostDefault(&old.Plan)
	d.record(r.next)
	return r.next.plan(), slices.Concat(notes, d.labelNotes(), d.leftOutNotes()), nil
}

// Undelete is Replace for a title that had removed tracks when it was deleted. Only their kinds outlast a deletion, so
// it asks about every track of those.
func Undelete(id media.TitleID, probed media.Plan, removed media.Kinds, answers Answers) (_ media.Plan, notes []string, _ error) {
	blank := &media.Title{ID: id, Plan: media.StandInPlan(time.Second, media.StandIn{})}
	return Replace(blank, probed, Evidence{Reencode: true, Answers: answers, removedBeforeDeletion: removed})
}

// deliveryOf matches all that a probe of a master found.
func deliveryOf(old *media.Title, probed *media.Plan, sameMaster bool) *delivery {
	was, found := listOf(old), listOfPlan(probed)
	// An import's own track comes before an added copy of it.
	earlier := slices.Concat(slices.DeleteFunc(slices.Clone(was.tracks), entry.isAdded), slices.DeleteFunc(slices.Clone(was.tracks), func(e entry) bool { return !e.isAdded() }))
	d := newDelivery(old, was, found, earlier, found.tracks)
	master := cmp.Or(contentOf(old.Plan.Source), "unknown")
	if sameMaster {
		master = contentOf(probed.Source)
	}
	nameMaster := func(o *media.Origin) { // which may have had no digest when its track was chosen
		if o.Path == "" && o.Content == "" {
			o.Content = master
		}
	}
	for i := range d.removals.Tracks {
		nameMaster(&d.removals.Tracks[i])
	}
	for _, e := range d.earlier {
		nameMaster(&e.origin)
		e.stays = e.isAdded() && addedStillFit(old, probed) && !found.corrects(e.origin)
	}
	d.match()
	for _, e := range d.earlier {
		if e.isAdded() && !addedStillFit(old, probed) { // it is lost, and its labels are not asked about
			e.isFound = true
		}
	}
	return d
}

// withVideo gives the probe's rungs, and its wanted tracks.
func (d *delivery) withVideo() []entry {
	video := slices.DeleteFunc(slices.Clone(d.found.tracks), func(e entry) bool { return e.Rendition.Kind() != media.Video })
	return append(video, d.wanted(keepLabels)...)
}

// leftOutNotes name the files that stay out though they are not just as they were when an operator removed them.
func (d *delivery) leftOutNotes() (notes []string) {
	for _, t := range d.tracks {
		if t.state != isRemoved || t.stereo != nil || slices.ContainsFunc(d.removals.Tracks, t.isExactly) {
			continue
		}
		cause := "you removed an earlier version of that file"
		if slices.ContainsFunc(d.removals.Tracks, t.hasContentOf) {
			cause = "you removed a track with the same content"
		}
		notes = append(notes, fmt.Sprintf(`Left out %s: %s. To use it, give it to "wick catalog track add".`, d.describe(t), cause))
	}
	return notes
}

// Wanted drops from a probe's plan the tracks that an operator has removed from the title, or has added to it.
func Wanted(old *media.Title, probed media.Plan) media.Plan {
	d := deliveryOf(old, &probed, true)
	d.found.tracks = d.withVideo()
	return d.found.plan()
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
	keepsNames       bool
	sameMaster       bool     // perhaps with another layout
	keepsFiles       bool     // further files are trimmed and encoded as before
	addedFit         bool     // the film has kept its length
	stale            []string // see Evidence
}

// keepsFileOf reports whether a found track's file goes on with its old recipe, which a newer encoder may part differently.
func (r *replacement) keepsFileOf(found entry, keepsMaster, sameSidecars bool) bool {
	if found.file == nil && !r.found.isSidecar(found) {
		return keepsMaster
	}
	return slices.ContainsFunc(r.was.tracks, func(e entry) bool {
		if found.file == nil {
			return keepsMaster && sameSidecars && r.was.isSidecar(e) && r.was.originOf(e).Path == r.found.originOf(found).Path
		}
		return r.keepsAsItIs(e, found.file)
	})
}

// keepsAsItIs reports whether an old track is that of an unchanged file beside the master.
func (r *replacement) keepsAsItIs(old entry, file *media.File) bool {
	return r.keepsNames && r.keepsFiles && old.file != nil && !old.isAdded() && r.isUnchanged(&old.file.Source, &file.Source)
}

// keepMaster goes on with the master's old recipe. If its sidecars have changed, they come from the new one.
func (r *replacement) keepMaster(sameSidecars bool) {
	r.next.base = r.was.base.Relocated(r.found.base.Source)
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
		if !r.keepsAsItIs(e, file) || r.isTaken(e.ID) {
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
func (r *replacement) keepAdded() {
	for _, e := range r.was.tracks {
		if !e.isAdded() || !r.addedFit || r.isStale(e) || r.onDisk.corrects(r.was.originOf(e)) {
			continue
		}
		if !r.keepsNames {
			e.ID = ""
		}
		r.next.tracks = append(r.next.tracks, e)
	}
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
