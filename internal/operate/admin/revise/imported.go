package revise

import (
	"errors"
	"path"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/media"
)

// An operator may add a dub or subtitles that an import has already taken from beside the master. That must make no
// second track. If the file has since been corrected or moved, the old track can't be made, so the new one replaces it.

// importedFrom gives the tracks that an import made of the probed file, which it knows by its place or else by its content.
func (l *list) importedFrom(probed *media.Plan, given Labels) []entry {
	language := probed.Listed[0].Language
	assign(&language, given.Language)
	at := slices.IndexFunc(l.tracks, func(e entry) bool { return given.fits(e) && l.importedAt(e) == probed.Source.Location })
	if at < 0 {
		at = slices.IndexFunc(l.tracks, func(e entry) bool {
			keepsName := given.Language == nil && path.Base(l.importedAt(e)) == path.Base(probed.Source.Location)
			isMeant := keepsName || e.Language == language // the track may have been given another language than its file's
			return isMeant && l.importedAt(e) != "" && l.isMadeFrom(e, probed)
		})
	}
	if at < 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(l.tracks), func(e entry) bool { return l.importedAt(e) != l.importedAt(l.tracks[at]) })
}

func (given Labels) fits(e entry) bool { return e.Language == "" || given.keepsLanguage(&e.Track) }

// importedAt is the location of a sidecar or a dub that an import found. It is empty for any other track.
func (l *list) importedAt(e entry) string {
	switch {
	case e.isAdded():
		return ""
	case l.isSidecar(e):
		return source.Beside(l.master(), l.recipeOf(e).Subtitles[e.InRecipe().Number()].Sidecar)
	case e.isDub():
		return e.file.Source.Location
	}
	return ""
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
	return !slices.ContainsFunc(imported, func(e entry) bool { return l.importedAt(e) != probed.Source.Location || !l.isMadeFrom(e, probed) })
}

// delivery is what a title knows of the dub that an added file corrects. It has no mixes if there is none.
type delivery struct {
	layout
	binds bool // its removals hold for the added file. Otherwise the operator asks for all of that.
}

// deliveryBefore knows a dub that is not among the imported tracks by its path.
func (l *list) deliveryBefore(imported []entry, probed *media.Plan, given Labels) delivery {
	if probed.Listed[0].Rendition.Kind() != media.Audio {
		return delivery{}
	}
	if len(imported) > 0 && imported[0].isDub() {
		return delivery{l.layoutOf(imported[0]), true}
	}
	file := source.FromMaster(l.master(), probed.Source.Location)
	before, _ := lastLayout(l.base.Unwanted, file)
	isAnother := false
	if last, isListed := l.lastDubAt(file); isListed {
		before = l.layoutOf(last)
		// The path has no query. One that differs may choose another file or only renew a token, so the languages decide.
		isAnother = !source.SamePlace(last.file.Source.Location, probed.Source.Location) && before.isUnlike(probed)
	}
	binds := false
	for i, m := range before.Mixes {
		before.Mixes[i].listed = nil // an added track keeps its labels, and stays until it is removed
		if !m.isOut() && given.mayMean(m) {
			binds = true
		}
	}
	return delivery{before, binds && !isAnother}
}

// mayMean reports whether labels may be meant for a mix, whose language an operator may have changed since adding it.
func (given Labels) mayMean(m mix) bool {
	switch {
	case given.Language == nil, m.Shown == "", m.Shown == *given.Language:
		return true
	case m.Language == "":
		return areRelated(m.Shown, *given.Language)
	}
	return m.Language == *given.Language
}

// isUnlike reports whether each of a file's tracks is known to be in another language than each mix of the layout.
func (d layout) isUnlike(probed *media.Plan) bool {
	for _, old := range slices.Concat(d.Mixes, d.Gone) {
		if slices.ContainsFunc(probed.Listed, func(t media.Track) bool { return !contradicts(old, mix{Language: t.Language}) }) {
			return false
		}
	}
	return true
}

// correctAdded notes the layout of an added dub, which is given by any of its tracks.
func (l *list) correctAdded(dub entry, tracks int, before delivery) (correction, error) {
	c, mixes := l.correct(dub, before.layout), l.mixesOf(dub)
	isAllOut := len(c.out) == tracks
	if before.binds && isAllOut && len(mixes) > 1 {
		return c, errors.New("each of its mixes may be one that you removed: tag their languages, or add a file with only the one that you want")
	}
	if isAllOut || !before.binds { // the operator has asked for just this
		c.out, c.notes = nil, nil
		c.next = layout{Digest: dub.file.Source.Digest, Mixes: mixes}.after(before.layout)
	}
	l.noteCorrection(dub, c)
	l.base.Unwanted = withLatestLayout(l.base.Unwanted, l.companion(dub).file(), c.next)
	return c, nil
}

// supersede removes an imported file's tracks from a plan, and gives their labels to the added ones. Of those, it
// keeps and returns the ones that an operator had not removed from the file's earlier delivery.
func supersede(plan *media.Plan, old []entry, added []media.Rendition, before delivery) (media.Plan, []media.Rendition, error) {
	l := listOfPlan(plan)
	correctsDub := len(before.Mixes) > 0
	if len(old) == 0 && !correctsDub {
		return l.plan(), added, nil
	}
	l.base.Unwanted = l.unwanted()
	newTrack := l.tracks[l.find(added[0])]
	var c correction
	if correctsDub {
		var err error
		c, err = l.correctAdded(newTrack, len(added), before)
		if err != nil {
			return media.Plan{}, nil, err
		}
	} else {
		c = l.correctSubtitles(old, added)
	}
	if len(c.out) == len(added) { // the operator has asked for just this
		c.out = nil
	}
	for _, e := range old {
		was := l.companion(e)
		if was.file() != l.companion(newTrack).file() { // the new file's removal would not keep this one out
			l.base.Unwanted = append(l.base.Unwanted, was.asUnwanted())
		}
		heir, ok := c.heirs[e.Rendition]
		if !ok {
			continue
		}
		from, to, _ := l.mixOf(heir) // it is listed, and is no video
		for i := from; i < to; i++ {
			inherit(&l.tracks[i].Track, e.Track)
		}
	}
	l.tracks = slices.DeleteFunc(l.tracks, func(listed entry) bool {
		isOld := slices.ContainsFunc(old, func(e entry) bool { return e.Rendition == listed.Rendition })
		return isOld || slices.Contains(c.out, listed.Rendition)
	})
	l.replaceLostDefault(plan)
	return l.plan(), slices.DeleteFunc(slices.Clone(added), func(r media.Rendition) bool { return slices.Contains(c.out, r) }), nil
}

// Doubts has notes on the removals and labels that are in doubt, if the probed file corrects a dub.
func Doubts(title *media.Title, probed *media.Plan, given Labels) []string {
	was := listOf(title)
	plan, before := was.plan(), was.deliveryBefore(was.importedFrom(probed, given), probed, given)
	added, err := plan.Attach(probed)
	if err != nil || len(before.Mixes) == 0 {
		return nil
	}
	l := listOfPlan(&plan)
	c, err := l.correctAdded(l.tracks[l.find(added[0])], len(added), before)
	if err != nil {
		return nil
	}
	return c.notes
}

// inherit gives a track the labels of the one that it replaces, unless only its own file knows the language.
func inherit(heir *media.Track, old media.Track) {
	if old.Labelled || old.Language != "" || heir.Language == "" {
		labelsOf(old).putOn(heir)
	}
	heir.Default = old.Default
}

// correctSubtitles knows a file's tracks by their parts, which are names such as a class of SAMI.
func (l *list) correctSubtitles(old []entry, added []media.Rendition) correction {
	c := correction{heirs: map[media.Rendition]media.Rendition{}}
	oldFile := l.companion(old[0]).file()
	for _, r := range added {
		part := l.companion(l.tracks[l.find(r)]).part()
		at := slices.IndexFunc(old, func(e entry) bool { return l.companion(e).part() == part })
		if len(old) == 1 && len(added) == 1 {
			at = 0
		}
		if at >= 0 {
			c.heirs[old[at].Rendition] = r
		} else if slices.ContainsFunc(l.base.Unwanted, func(item string) bool { return companionIn(item).path == oldFile+"#"+part }) {
			c.out = append(c.out, r)
		}
	}
	return c
}
