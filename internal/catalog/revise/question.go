package revise

import (
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
)

// Answers say which new tracks an operator wants, by their codes. A code that names no new track is passed over, so
// that a command can be repeated, and one list can serve many titles.
type Answers struct {
	Take  []string // each is CODE, or CODE=RENDITION for a track that gets that listed one's labels
	Leave []string
}

var codeEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567")

// codeOf depends on the content, so that an old answer never fits a later delivery.
func (d *delivery) codeOf(t *foundTrack) string {
	o := t.origin
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %d %q %q %q %d", d.title, o.Kind, o.Path, o.Content, o.Streams, o.Format))
	return codeEncoding.EncodeToString(sum[:5])
}

// takes gives the rendition that follows the code, if any does.
func (a Answers) takes(code string) (rendition string, isTaken bool) {
	for _, answer := range a.Take {
		if own, rendition, _ := strings.Cut(answer, "="); own == code {
			return rendition, true
		}
	}
	return "", false
}

// settle decides on each new track. It fails with the question to ask, if one that needs an answer has none.
func (d *delivery) settle(answers Answers) error {
	var open, answered []*foundTrack
	for _, t := range d.tracks {
		if t.state == isNew && d.needsAnswer(t) {
			open = append(open, t)
		}
	}
	for _, t := range d.tracks {
		if t.state != isNew {
			continue
		}
		if err := d.answer(t, answers); err != nil {
			return err
		}
		if t.state != isNew {
			answered = append(answered, t)
		}
	}
	open = slices.DeleteFunc(open, func(t *foundTrack) bool { return t.state != isNew || d.isOut(t) })
	if len(open) > 0 {
		return d.question(open)
	}
	for _, t := range answered {
		d.removals.Unrecorded = slices.DeleteFunc(d.removals.Unrecorded, func(kind media.Kind) bool { return kind == t.origin.Kind })
	}
	return nil
}

// needsAnswer reports whether a new track could be one that was removed or labelled.
func (d *delivery) needsAnswer(t *foundTrack) bool {
	kind, isPlain := t.origin.Kind, t.stereo == nil
	hasRemoval := slices.ContainsFunc(d.removals.Tracks, func(r media.Origin) bool { return r.Kind == kind && (r.Format == media.Plain) == isPlain })
	hasRemoval = hasRemoval || d.removedBeforeDeletion.Has(kind)
	mayHaveRemoval := t.origin.Path != "" && slices.Contains(d.removals.Unrecorded, kind)
	losesLabels := slices.ContainsFunc(d.lostLabels(), func(e *earlierTrack) bool { return e.origin.Kind == kind })
	if !isPlain { // it follows its stereo in all else
		return hasRemoval
	}
	return hasRemoval || mayHaveRemoval || losesLabels
}

// lostLabels gives the labelled tracks for which no found one stands.
func (d *delivery) lostLabels() []*earlierTrack {
	return slices.DeleteFunc(slices.Clone(d.earlier), func(e *earlierTrack) bool {
		return !e.Labelled || e.stays || e.isFound || e.origin.Format != media.Plain
	})
}

func (d *delivery) answer(t *foundTrack, answers Answers) error {
	code := d.codeOf(t)
	rendition, isTaken := answers.takes(code)
	isLeft := slices.Contains(answers.Leave, code)
	switch {
	case isTaken && isLeft:
		return fmt.Errorf("%s is in both --take and --leave", code)
	case isTaken && t.stereo != nil && t.stereo.state == isRemoved:
		return fmt.Errorf("%s can't be taken without %s, the stereo of its mix", code, d.codeOf(t.stereo))
	case isLeft:
		t.state, d.removals.Tracks = isRemoved, append(d.removals.Tracks, t.origin)
	case isTaken && rendition != "" && t.stereo == nil:
		at := slices.IndexFunc(d.earlier, func(e *earlierTrack) bool { return e.Rendition.String() == rendition && e.origin.Kind == t.origin.Kind })
		if at < 0 || d.earlier[at].isFound || d.earlier[at].stays {
			return fmt.Errorf("%s can't have the labels of %.40q, which is no track that it could replace: give --take %[1]s alone", code, rendition)
		}
		t.succeed(d.earlier[at])
	case isTaken:
		t.state = isWanted
	}
	return nil
}

// describe names a found track, so that an operator can look at it or listen to it.
func (d *delivery) describe(t *foundTrack) string {
	return d.found.describe(t.origin, d.found.placeInFile(t.entry, t.origin))
}

func (d *delivery) question(open []*foundTrack) error {
	const namedRemovals = 10
	isAsked := func(kind media.Kind) bool {
		return slices.ContainsFunc(open, func(t *foundTrack) bool { return t.origin.Kind == kind })
	}
	lines := []string{"wick can't tell whether these tracks are ones that you removed or labelled:"}
	var flags []string
	for _, t := range open {
		lines = append(lines, fmt.Sprintf("  %s  %s", d.codeOf(t), d.describe(t)))
		flags = append(flags, "--take "+d.codeOf(t))
	}
	var removed []string
	for _, removal := range slices.Backward(d.removals.Tracks) {
		if text := d.was.describe(removal); isAsked(removal.Kind) && len(removed) < namedRemovals && !slices.Contains(removed, text) {
			removed = append(removed, text)
		}
	}
	if len(removed) > 0 {
		lines = append(lines, "You removed: "+strings.Join(removed, "; ")+".")
	}
	if slices.ContainsFunc(d.removals.Unrecorded, isAsked) {
		lines = append(lines, "An old release may have removed a track of this title without a record.")
	}
	if d.removedBeforeDeletion != 0 {
		lines = append(lines, "You removed a track of this title before you deleted it.")
	}
	for _, e := range d.lostLabels() {
		if isAsked(e.origin.Kind) {
			lines = append(lines, fmt.Sprintf("You labelled %s %q (%s). To keep its labels, give --take CODE=%[1]s.", e.Rendition, e.Name, d.was.describe(e.origin)))
		}
	}
	return errors.New(strings.Join(append(lines, "Name each in --take or --leave. To take them all, add: "+strings.Join(flags, " ")), "\n"))
}

// labelNotes name the labels that no track has taken over.
func (d *delivery) labelNotes() (notes []string) {
	for _, e := range d.lostLabels() {
		notes = append(notes, fmt.Sprintf("The labels of %s (%q) are not kept, since that track is gone.", e.Rendition, e.Name))
	}
	return notes
}
