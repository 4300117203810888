package revise

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// No track leaves a title unasked. For each of its tracks of audio and subtitles, the next revision must have one that
// a viewer would take in its place. An operator lets one go by naming it in --leave, or by deleting its file from beside
// the master. Labels and removals need a stricter match than this one (delivery.go), since they pass to the new track.

// LossError refuses a revision that lacks some of its title's tracks. It says what to do about each.
type LossError struct {
	// Keepable has the locations of the files whose tracks may yet stay, given Evidence.LeftBehind.
	Keepable []string

	lines, flags []string
}

func (e *LossError) Error() string {
	return fmt.Sprintf("it would lose these tracks:\n  %s\nTo go on without them, add: %s", strings.Join(e.lines, "\n  "), strings.Join(e.flags, " "))
}

// choice is a track as a viewer knows it.
type choice struct {
	entry
	origin media.Origin
}

// standsFor has the tests by which a new choice takes the place of an old one, from the surest down.
var standsFor = []func(now, old choice) bool{
	func(now, old choice) bool { return now.ID == old.ID },
	func(now, old choice) bool { return now.hasContentOf(old) && now.origin.Path == old.origin.Path },
	choice.hasContentOf,
	func(now, old choice) bool {
		return now.origin.Alone && old.origin.Alone && sameFileAndText(now.origin, old.origin)
	},
	func(now, old choice) bool {
		return now.Language == old.Language && now.Role == old.Role && now.Forced == old.Forced
	},
	func(now, old choice) bool { return sameLanguage(now.Language, old.Language) && now.servesAs(old) },
	func(now, old choice) bool { // masters often name no language, or a wrong one that an operator has corrected
		is, was := now.origin.Tag.Language, old.origin.Tag.Language
		mayBeAlike := is == "" || was == "" || sameLanguage(is, was)
		return mayBeAlike && now.origin.Path == old.origin.Path && now.servesAs(old)
	},
}

func (c choice) hasContentOf(old choice) bool {
	return c.origin.Content == old.origin.Content && c.origin.Streams == old.origin.Streams
}

// sameLanguage holds for pt and pt-BR too.
func sameLanguage(a, b string) bool {
	oneNarrowsTheOther := strings.HasPrefix(a+"-", b+"-") || strings.HasPrefix(b+"-", a+"-")
	return a != "" && oneNarrowsTheOther
}

// servesAs compares what viewers are told that two tracks are for. A dub is the programme as much as the original is.
func (c choice) servesAs(old choice) bool {
	isProgramme := func(role media.Role) bool { return role == media.Main || role == media.Dub }
	areProgrammes := isProgramme(c.Role) && isProgramme(old.Role)
	sameRole := c.Role == old.Role || areProgrammes
	return sameRole && c.Forced == old.Forced
}

// choices leaves out AC-3, which goes on as AAC.
func (l *list) choices() (all []choice) {
	for _, e := range l.tracks {
		if e.Rendition.Kind() == media.Video {
			continue
		}
		if c := (choice{e, l.originOf(e)}); c.origin.Format != media.Passed {
			all = append(all, c)
		}
	}
	return all
}

// unmatchedIn gives the old choices for which no new one stands. Each stands for one at most.
func unmatchedIn(next, old []choice) []choice {
	for _, matches := range standsFor {
		old = slices.DeleteFunc(old, func(was choice) bool {
			at := slices.IndexFunc(next, func(now choice) bool {
				return now.origin.Kind == was.origin.Kind && now.origin.Format == was.origin.Format && matches(now, was)
			})
			if at >= 0 {
				next = slices.Delete(next, at, at+1)
			}
			return at >= 0
		})
	}
	return old
}

// lost gives the tracks that the next list lacks, but for those that the row's profile or its layout takes away.
func (r *replacement) lost() []choice {
	had, asked := recipe.OptionsOf(&r.was.base), recipe.OptionsOf(&r.onDisk.base)
	isRelaid := asked.Layout != "" && asked.Layout != had.Layout
	return slices.DeleteFunc(unmatchedIn(r.next.choices(), r.was.choices()), func(c choice) bool {
		isMastersAudio := c.origin.Kind == media.Audio && c.origin.Path == ""
		isLaidOutAgain := isRelaid && isMastersAudio && r.sameMaster
		isReprofiled := c.origin.Format == media.Surround && had.Profile != asked.Profile
		return isLaidOutAgain || isReprofiled
	})
}

// checkLosses fails with a LossError unless an operator has let go of each track that is lost. The notes name them.
func (r *replacement) checkLosses(d *delivery, known Evidence) (notes []string, _ error) {
	var codes []string
	var refusal LossError
	for _, c := range r.lost() {
		// The new master counts, so that an old answer fits no later delivery. A 5.1 has the code of its stereo, and goes with that.
		sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %d %q %q %q", d.title, contentOf(r.onDisk.base.Source), c.origin.Kind, c.origin.Path, c.origin.Content, c.origin.Streams))
		if c.isLeftBehind() { // so that it is named by where it lies
			c.origin.Path = source.FromMaster(r.was.master(), c.file.Source.Location)
		}
		code, name := codeEncoding.EncodeToString(sum[:5]), fmt.Sprintf("%s (%s)", c.Rendition, r.was.describe(c.origin))
		switch {
		case slices.Contains(codes, code):
		case r.was.liesBeside(c.entry) && slices.Contains(known.Deleted, r.was.locationOf(c.entry)):
			notes = append(notes, fmt.Sprintf("Track %s is left out: its file has been deleted.", name))
		case slices.Contains(known.Answers.Leave, code):
			notes = append(notes, fmt.Sprintf("Track %s is left out, as you asked.", name))
		default:
			refusal.lines = append(refusal.lines, fmt.Sprintf("%s  %s: %s", code, name, r.whyLost(c)))
			refusal.flags = append(refusal.flags, "--leave "+code)
			if location := r.was.locationOf(c.entry); r.mayKeep(c) && !slices.Contains(refusal.Keepable, location) {
				refusal.Keepable = append(refusal.Keepable, location)
			}
		}
		codes = append(codes, code)
	}
	if len(refusal.lines) > 0 {
		return nil, &refusal
	}
	return notes, nil
}

func (r *replacement) whyLost(c choice) string {
	location := r.was.locationOf(c.entry)
	switch {
	case c.isAdded() && !r.addedFit:
		return "the film's length has changed, so leave it, and add it again if it still fits"
	case r.isStale(c.entry):
		return "its file has changed or gone, so put that back"
	case location == "":
		return "the new master has no such track"
	case !media.IsListable(r.onDisk.master()):
		return "wick finds no files beside a URL, so leave it, and then add it"
	}
	places := source.MovedWith(location, r.was.master(), r.onDisk.master())
	if len(places) == 0 || places[0] == location || slices.Contains(r.onDisk.filesBeside(), places[0]) {
		return "the import gets no such track from that file now"
	}
	if !r.addedFit {
		return fmt.Sprintf("the film's length has changed, so if it still fits, put its file at %q", places[0])
	}
	return fmt.Sprintf("to keep it, put its file at %q", places[0])
}

// FilesBeside gives the locations of the sidecars and dubs that an import found for a plan.
func FilesBeside(plan *media.Plan) []string { return listOfPlan(plan).filesBeside() }

func (l *list) filesBeside() (locations []string) {
	for _, e := range l.tracks {
		if l.isBeside(e) && !slices.Contains(locations, l.locationOf(e)) {
			locations = append(locations, l.locationOf(e))
		}
	}
	return locations
}
