package revise

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/label"
	"github.com/wick-cluster/wick/internal/media"
)

// ErrNoTrack says that a title lacks the track that a change names.
var ErrNoTrack = errors.New("the title has no such track")

// Labels are those that an operator gives a track. A nil one stays as it is.
type Labels struct {
	Language *string // a BCP 47 tag, or empty for none
	Name     *string // if empty, the track is called after its language and role
	Role     *media.Role
	Default  *bool
	Forced   *bool
}

// Find gives the track that an operator names by its rendition, or by a language that no other choice has.
func Find(title *media.Title, text string) (media.Rendition, error) {
	l := listOf(title)
	var all, matches []string
	var match media.Rendition
	language := label.Language(text)
	for _, e := range l.tracks {
		if e.Rendition.String() == text {
			return e.Rendition, nil
		}
		if e.Rendition.Kind() == media.Video {
			continue
		}
		all = append(all, e.Rendition.String())
		if language != "" && e.Language == language && !l.isSurround(e) {
			match, matches = e.Rendition, append(matches, e.Rendition.String())
		}
	}
	switch len(matches) {
	case 0:
		return 0, fmt.Errorf("%w as %.100q: its audio and subtitles are %s", ErrNoTrack, text, cmp.Or(strings.Join(all, ", "), "none"))
	case 1:
		return match, nil
	}
	return 0, fmt.Errorf("%s are all in %s: name one of them", strings.Join(matches, ", "), language)
}

func isDefaultAudio(t media.Track) bool { return t.Rendition.Kind() == media.Audio && t.Default }

// replaceLostDefault marks a whole programme, if a list has lost the default audio of an earlier plan. Players would
// otherwise take the first track, though that may be silence or a commentary.
func (l *list) replaceLostDefault(earlier *media.Plan) {
	plan := l.plan()
	if !slices.ContainsFunc(earlier.Tracks(), isDefaultAudio) || slices.ContainsFunc(plan.Listed, isDefaultAudio) {
		return
	}
	at := slices.IndexFunc(plan.Listed, func(t media.Track) bool {
		return recipe.IsWholeProgramme(&plan, t) && !label.Partial.MatchString(t.Name)
	})
	if at < 0 {
		return
	}
	from, to, _ := l.mixOf(plan.Listed[at].Rendition) // it is listed, and is no video
	for i := from; i < to; i++ {
		l.tracks[i].Default = true
	}
}

// Set changes a track's labels. The stereo and the 5.1 of one mix are one choice to a viewer, so both get them.
func Set(old *media.Title, r media.Rendition, given Labels) (_ media.Plan, changed []media.Rendition, _ error) {
	l := listOf(old)
	from, to, err := l.mixOf(r)
	for _, e := range l.tracks[from:to] {
		changed = append(changed, e.Rendition)
	}
	if err == nil {
		err = l.relabel(r, given)
	}
	l.setRemovals(removalsOf(old))
	return l.plan(), changed, err
}

// Remove leaves out a track. A mix's 5.1 goes with its stereo.
func Remove(old *media.Title, r media.Rendition) (_ media.Plan, removed []media.Rendition, _ error) {
	l := listOf(old)
	from, to, err := l.mixOf(r)
	if err != nil {
		return media.Plan{}, nil, err
	}
	from = max(from, l.find(r))
	removals := removalsOf(old)
	removals.Tracks = append(removals.Tracks, l.originOf(l.tracks[from]))
	for _, e := range l.tracks[from:to] {
		removed = append(removed, e.Rendition)
	}
	l.tracks = slices.Delete(l.tracks, from, to)
	l.setRemovals(removals)
	l.replaceLostDefault(&old.Plan)
	return l.plan(), removed, nil
}

func (l *list) find(r media.Rendition) int {
	return slices.IndexFunc(l.tracks, func(e entry) bool { return e.Rendition == r })
}

// mixOf gives the places of the tracks that a viewer chooses together with one.
func (l *list) mixOf(r media.Rendition) (from, to int, _ error) {
	at := l.find(r)
	if at < 0 {
		return 0, 0, ErrNoTrack
	}
	if r.Kind() == media.Video {
		return 0, 0, fmt.Errorf("%s is video, and only audio and subtitles can be changed", r)
	}
	pairs := func(stereo int) bool {
		if stereo+1 >= len(l.tracks) {
			return false
		}
		first, second := l.tracks[stereo], l.tracks[stereo+1]
		return first.file == second.file && first.InRecipe()+1 == second.InRecipe() && l.isSurround(second)
	}
	from, to = at, at+1
	for pairs(from - 1) { // video always comes before it
		from--
	}
	for pairs(to - 1) {
		to++
	}
	return from, to, nil
}

func (l *list) relabel(r media.Rendition, given Labels) error {
	from, to, err := l.mixOf(r)
	if err != nil {
		return err
	}
	if err := given.check(r.Kind()); err != nil {
		return err
	}
	isChosen := given.Default != nil && *given.Default
	for i := range l.tracks {
		e := &l.tracks[i]
		switch {
		case from <= i && i < to:
			given.putOn(&e.Track)
		case isChosen && e.Rendition.Kind() == r.Kind():
			e.Default = false
		}
	}
	return nil
}

func (given Labels) check(kind media.Kind) error {
	role := media.Main
	assign(&role, given.Role)
	switch {
	case kind == media.Audio && given.Forced != nil && *given.Forced:
		return errors.New("only subtitles can be forced")
	case kind == media.Audio && role == media.Captions:
		return errors.New("only subtitles can be captions")
	case kind == media.Subtitles && role == media.Dub:
		return errors.New("only audio can be a dub")
	}
	return nil
}

// putOn lets a name that was made of the language and the role follow them.
func (given Labels) putOn(t *media.Track) {
	if !t.Labelled {
		t.OwnTag = new(ownTag(*t))
	}
	wasUsual := t.Name == usualName(*t)
	assign(&t.Language, given.Language)
	assign(&t.Name, given.Name)
	assign(&t.Role, given.Role)
	assign(&t.Default, given.Default)
	assign(&t.Forced, given.Forced)
	staysUsual := wasUsual && given.Name == nil
	if t.Name == "" || staysUsual {
		t.Name = usualName(*t)
	}
	t.Labelled = true
}

func usualName(t media.Track) string {
	label.Complete(&t, t.Rendition.Kind(), t.Language, "")
	return t.Name
}

func assign[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}
