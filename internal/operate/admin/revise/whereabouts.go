package revise

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
)

// A removal is noted under its file's path, with the file's content. A move changes one and a correction the other,
// so the file can be followed through any number of them, as long as the notes are renewed after each.
//
// The path and the content only say which file it is. For a dub, the newest layout of that file says what stays out.

// notedAt gives the path that has a dub's newest layout. That is its own, or one that now has no dub and that wasIts.
func (l *list) notedAt(dub entry, unwanted []string, wasIts func(file string, d layout) bool) string {
	own := l.companion(dub).file()
	for _, item := range slices.Backward(unwanted) {
		file, text, isLayout := strings.Cut(item, layoutItem(""))
		var d layout
		if !isLayout || json.Unmarshal([]byte(text), &d) != nil {
			continue
		}
		if file == own {
			break
		}
		if wasIts(file, d) && len(l.dubsAt(file)) == 0 {
			return file
		}
	}
	return own
}

// listedFrom is notedAt for a listed dub, which can move with no new revision, and so with no new note.
func (l *list) listedFrom(dub entry) string {
	return l.notedAt(dub, l.base.Unwanted, func(_ string, d layout) bool {
		return d.hasWantedMix() && bytes.Equal(d.Digest, dub.file.Source.Digest)
	})
}

// layoutFound gives the newest layout of a dub that a probe found.
//
// Two dubs may be alike. So a file has not moved if the title lists it at its path, or if the move would undo its
// removal from there. Nor has it come from the path of an added file, which a probe may not reach.
func (l *list) layoutFound(e entry, was *list, unwanted []string) (_ layout, isNoted bool) {
	if !e.isDub() {
		return layout{}, false
	}
	own := l.companion(e)
	here, isNoted := lastLayout(unwanted, own.file())
	if len(was.dubsAt(own.file())) > 0 {
		return here, isNoted
	}
	wasRemovedWhole := !here.hasWantedMix() && wasRemovedFrom(unwanted, own.file(), own.digest())
	return lastLayout(unwanted, l.notedAt(e, unwanted, func(file string, d layout) bool {
		if !l.isDeliveryOf(e, file, d, unwanted) || slices.ContainsFunc(was.dubsAt(file), entry.isAdded) {
			return false
		}
		keepsAllOut := len(l.correct(e, d).out) == len(l.dubsAt(own.file()))
		return keepsAllOut || !wasRemovedWhole
	}))
}

// isDeliveryOf reports whether the file with a path and a layout has had a dub's content. A delivery that stayed out
// whole has no layout of its own, and is known by the items of its tracks.
func (l *list) isDeliveryOf(dub entry, file string, d layout, unwanted []string) bool {
	return bytes.Equal(d.Digest, dub.file.Source.Digest) || wasRemovedFrom(unwanted, file, l.companion(dub).digest())
}

// dubsAt gives the listed tracks of audio whose file has a path.
func (l *list) dubsAt(file string) []entry {
	return slices.DeleteFunc(slices.Clone(l.tracks), func(e entry) bool { return !e.isDub() || l.companion(e).file() != file })
}

// lastDubAt gives a track of the latest delivery that is listed from a path. An added file's earlier deliveries stay
// listed until an operator removes them, and the noted layout tells which one is the latest.
func (l *list) lastDubAt(file string) (last entry, found bool) {
	noted, _ := notedLayout(l.base.Unwanted, file)
	for _, e := range l.dubsAt(file) {
		if bytes.Equal(e.file.Source.Digest, noted.Digest) {
			return e, true
		}
		last, found = e, true
	}
	return last, found
}

// noteRemoved records a removed track's present path and content.
func (l *list) noteRemoved(e entry) {
	if item := l.companion(e).asUnwanted(); !slices.Contains(l.base.Unwanted, item) {
		l.base.Unwanted = append(slices.Clip(l.base.Unwanted), item)
	}
}

// FollowsRemoved reports whether a plan has found a removed file under another path, or with other content, than a
// revision knows. The plan must then be saved, even if it lists the Same tracks. A listed dub is followed without that.
func FollowsRemoved(old *media.Title, plan *media.Plan) bool {
	known, next := listOf(old).unwanted(), listOfPlan(plan)
	return slices.ContainsFunc(plan.Unwanted, func(item string) bool {
		if file, _, isLayout := strings.Cut(item, layoutItem("")); isLayout {
			before, _ := lastLayout(known, file)
			now, _ := lastLayout(plan.Unwanted, file)
			return !reflect.DeepEqual(before, now) && len(next.dubsAt(file)) == 0
		}
		removed := companionIn(item)
		return !wasRemovedFrom(known, removed.file(), removed.digest()) && len(next.dubsAt(removed.file())) == 0
	})
}

// wasRemovedFrom reports whether some track was removed, or left out, while a file had this content.
func wasRemovedFrom(unwanted []string, file, digest string) bool {
	return slices.ContainsFunc(unwanted, func(item string) bool {
		removed := companionIn(item)
		return removed.file() == file && removed.digest() == digest
	})
}
