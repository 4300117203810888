package revise

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// Addition is a title's list with one more file.
type Addition struct {
	Plan   media.Plan
	Tracks []media.Rendition // of that file
	Notes  []string
}

// Add lists the tracks of one more file, as a probe of it found them. If the title has that file already, its tracks
// only get the labels and the file's new place, so that adding it twice is harmless. If an import had taken the file
// from beside the master, and it has since been corrected or moved, the new tracks replace the old ones.
func Add(old *media.Title, probed *media.Plan, given Labels, answers Answers) (a Addition, _ error) {
	if strings.HasPrefix(old.Plan.Build, encode.FFmpegPrefix) && probed.Listed[0].Rendition.Kind() == media.Audio {
		return a, errors.New("release 0.1 put this title's audio inside its video, so players could not choose: import it with --replace --reencode first")
	}
	l := listOf(old)
	earlier := slices.DeleteFunc(slices.Clone(l.tracks), func(e entry) bool { return !e.wasAddedFrom(probed.Source) || !given.keepsLanguage(&e.Track) })
	isListed := len(earlier) > 0
	if isListed {
		file := earlier[0].file // with all its other tracks, whatever their languages
		earlier = slices.DeleteFunc(slices.Clone(l.tracks), func(e entry) bool { return e.file != file })
	} else {
		earlier = l.importedFrom(probed, given)
		isListed = len(earlier) > 0 && !earlier[0].isAdded() && l.isUpToDate(earlier, probed)
	}
	file := &media.File{Build: probed.Build, Source: *probed.Source, Added: true}
	var found []entry
	for _, track := range probed.Listed {
		track.Nth = uint8(track.InRecipe().Number() + 1)
		track.Default = false // a file's own word does not change what viewers get unasked
		found = append(found, entry{track, file})
	}
	d := newDelivery(old, l, l, earlier, found)
	d.match()
	takesBack := d.takeBack(answers)
	if isListed && !takesBack {
		a.Tracks = l.addAgain(earlier, probed, given)
		l.setRemovals(d.removals)
	} else if err := a.attach(d, answers); err != nil {
		return a, err
	}
	for _, t := range d.tracks {
		followsItsStereo := t.stereo != nil && t.stereo.state == isRemoved
		if t.state == isRemoved && !followsItsStereo {
			a.Notes = append(a.Notes, fmt.Sprintf("Left out %s, which you removed. To add it, give --take %s.", d.describe(t), d.codeOf(t)))
		}
	}
	err := l.labelAdded(a.Tracks, given, needsBetterDefault(&old.Plan))
	a.Plan = l.plan()
	return a, err
}

// takeBack wants the removed tracks that an operator asks for again, and reports whether there are any. To add a file
// with one mix or text is to ask for that, so it needs no answer either.
func (d *delivery) takeBack(answers Answers) (takesAny bool) {
	takenBack := map[*foundTrack]bool{}
	for _, t := range d.tracks {
		_, isTaken := answers.takes(d.codeOf(t))
		isTheFile := t.origin.Alone && t == d.tracks[0]
		isAskedFor := isTaken || isTheFile || takenBack[t.stereo]
		if t.state == isRemoved && isAskedFor {
			t.state, takenBack[t] = isWanted, true
		}
		if t.state != isNew || !t.origin.Alone {
			continue
		}
		t.state = isWanted
		if isTheFile && len(d.earlier) > 0 && d.earlier[0].origin.Alone {
			t.succeed(d.earlier[0])
		}
	}
	return len(takenBack) > 0
}

// addAgain gives the renditions of a listed file that the labels are meant for, and notes where an added one lies now.
func (l *list) addAgain(tracks []entry, probed *media.Plan, given Labels) (meant []media.Rendition) {
	for _, e := range tracks {
		awaitsLanguage := !e.isAdded() && e.Language == ""
		if given.keepsLanguage(&e.Track) || awaitsLanguage {
			meant = append(meant, e.Rendition)
		}
	}
	if !tracks[0].isAdded() {
		return meant
	}
	moved := *tracks[0].file
	moved.Source = *probed.Source
	moved.Source.Recipe = tracks[0].file.Source.Recipe
	for _, e := range tracks {
		l.tracks[l.find(e.Rendition)].file = &moved
	}
	return meant
}

// attach puts the wanted tracks of a delivery in the place of its earlier ones.
func (a *Addition) attach(d *delivery, answers Answers) error {
	if err := d.settle(answers); err != nil {
		return err
	}
	l, wanted := d.was, d.wanted(inherit)
	if len(wanted) == 0 {
		var codes []string
		for _, t := range d.tracks {
			codes = append(codes, fmt.Sprintf("--take %s for %s", d.codeOf(t), d.describe(t)))
		}
		return fmt.Errorf("you removed or left out each of its tracks: give %s", strings.Join(codes, ", or "))
	}
	before := l.plan()
	plan := before
	var err error
	a.Tracks, err = plan.Attach(&media.Plan{Source: &wanted[0].file.Source, Listed: tracksOf(wanted)})
	if err != nil {
		return err
	}
	for _, e := range d.earlier {
		if !e.isAdded() && e.origin.Format == media.Plain && e.origin.Path != d.tracks[0].origin.Path { // or an import would take it again
			replaced := e.origin
			if slices.ContainsFunc(d.tracks, func(t *foundTrack) bool { return t.hasContentOf(replaced) }) {
				replaced.Content = "" // only its old place is unwanted, and a later delivery may go back to this content
			}
			d.removals.Tracks = append(d.removals.Tracks, replaced)
		}
		l.tracks = slices.Delete(l.tracks, l.find(e.Rendition), l.find(e.Rendition)+1)
	}
	for i, e := range wanted {
		e.Rendition = a.Tracks[i]
		l.tracks = append(l.tracks, e)
	}
	l.replaceLostDefault(&before)
	d.record(l)
	a.Notes = d.labelNotes()
	return nil
}

func tracksOf(entries []entry) (tracks []media.Track) {
	for _, e := range entries {
		tracks = append(tracks, e.Track)
	}
	return tracks
}

// inherit gives an added track the labels of the one that it replaces, unless only its own file knows the language.
// An import may have read the old one's in a folder's name.
func inherit(heir *media.Track, old media.Track) {
	if old.Labelled {
		keepLabels(heir, old)
	} else if old.Language != "" || heir.Language == "" {
		labelsOf(old).putOn(heir)
	}
	heir.Default = old.Default
}

// labelAdded labels a file's first track. A file may hold several mixes or languages, or forced cues beside the rest.
// The others keep their own labels, but share its language if they did in the file.
func (l *list) labelAdded(added []media.Rendition, given Labels, needsDefault bool) error {
	language := l.tracks[l.find(added[0])].Language
	for _, r := range added {
		var shared Labels
		if l.tracks[l.find(r)].Language == language {
			shared.Language = given.Language
		}
		shared.putOn(&l.tracks[l.find(r)].Track)
	}
	plan := l.plan()
	first := *plan.Track(added[0])
	assign(&first.Role, given.Role)
	if given.Default == nil && needsDefault && recipe.IsWholeProgramme(&plan, first) {
		given.Default = new(true)
	}
	return l.relabel(added[0], given)
}

// needsBetterDefault reports whether a title plays silence or a commentary unasked, only for want of other audio.
func needsBetterDefault(plan *media.Plan) bool {
	isAudio := func(t media.Track) bool { return t.Rendition.Kind() == media.Audio }
	isChosen := func(t media.Track) bool { return isDefaultAudio(t) && t.Labelled }
	return recipe.LacksProgramme(plan) && slices.ContainsFunc(plan.Tracks(), isAudio) && !slices.ContainsFunc(plan.Tracks(), isChosen)
}

// importedFrom gives the tracks that an import made of the probed file, which it knows by its place or else by its content.
func (l *list) importedFrom(probed *media.Plan, given Labels) []entry {
	imported := slices.DeleteFunc(slices.Clone(l.tracks), func(e entry) bool { return !l.isBeside(e) && !e.isLeftBehind() })
	language := probed.Listed[0].Language
	assign(&language, given.Language)
	at := slices.IndexFunc(imported, func(e entry) bool {
		fits := e.Language == "" || given.keepsLanguage(&e.Track)
		return fits && l.locationOf(e) == probed.Source.Location
	})
	if at < 0 {
		at = slices.IndexFunc(imported, func(e entry) bool {
			keepsName := given.Language == nil && path.Base(l.locationOf(e)) == path.Base(probed.Source.Location)
			isMeant := keepsName || e.Language == language // the track may have been given another language than its file's
			return isMeant && l.isMadeFrom(e, probed)
		})
	}
	if at < 0 {
		return nil
	}
	location := l.locationOf(imported[at])
	return slices.DeleteFunc(imported, func(e entry) bool { return l.locationOf(e) != location })
}

// isMadeFrom reports whether an imported track has the probed file's audio, or its cues.
func (l *list) isMadeFrom(e entry, probed *media.Plan) bool {
	if e.isDub() {
		return e.file.Source.SameContent(probed.Source)
	}
	found, err := recipe.Of(probed)
	own := l.recipeOf(e).Subtitles[e.InRecipe().Number()]
	return err == nil && slices.ContainsFunc(found.Subtitles, func(s recipe.Subtitles) bool { return s.Sum == own.Sum })
}

func (l *list) isUpToDate(imported []entry, probed *media.Plan) bool {
	return !slices.ContainsFunc(imported, func(e entry) bool { return l.locationOf(e) != probed.Source.Location || !l.isMadeFrom(e, probed) })
}

// HasAdded reports whether an operator has added the probed file to the title before.
func HasAdded(title *media.Title, probed *media.Plan) bool {
	return slices.ContainsFunc(listOf(title).tracks, func(e entry) bool { return e.wasAddedFrom(probed.Source) })
}

// Overwritten has a note for each track that was added from the probed file's place, when other content lay there.
func Overwritten(title *media.Title, probed *media.Plan) (notes []string) {
	place := source.Redact(probed.Source.Location)
	for _, e := range listOf(title).tracks {
		isFromThere := e.isAdded() && !e.isLeftBehind() && source.Redact(e.file.Source.Location) == place
		if isFromThere && !e.wasAddedFrom(probed.Source) {
			notes = append(notes, fmt.Sprintf("Track %s has what this file held before, and may no longer play. Remove it if the new track replaces it.", e.Rendition))
		}
	}
	return notes
}

func (e entry) wasAddedFrom(file *media.Source) bool {
	return e.isAdded() && bytes.Equal(e.file.Source.Digest, file.Digest)
}

func (given Labels) keepsLanguage(t *media.Track) bool {
	return given.Language == nil || *given.Language == t.Language
}
