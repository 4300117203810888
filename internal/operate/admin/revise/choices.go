package revise

import (
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// An operator labels a track, or removes it, for what it is and not for its bytes. So those choices must outlast a
// new probe that makes other bytes of it, as after a re-encode or a corrected subtitle file.
//
// A track is recognised by its origin: the path of its file from the master, or its streams in the master.
// Streams can be compared only if the master is the same. Where a choice can't be kept, the import says so.

// origin says where a track comes from. It is empty for video.
func (l *list) origin(e entry) string {
	if e.file != nil || l.isSidecar(e) {
		return l.companion(e).path
	}
	return streamsOf(l.recipeOf(e), e.InRecipe())
}

// streamsOf describes the part of a master that one of its recipe's tracks of audio or subtitles plays.
func streamsOf(r *recipe.Recipe, track media.Rendition) string {
	if r == nil || track.Kind() == media.Video {
		return ""
	}
	if track.Kind() == media.Subtitles {
		subtitles := r.Subtitles[track.Number()]
		return fmt.Sprint("/subtitles ", subtitles.Stream, subtitles.Part)
	}
	audio := r.AudioTracks[track.Number()]
	streams := fmt.Sprint("/audio ", audio.Surround, audio.Dolby != nil)
	for _, feed := range audio.Feeds {
		var unused []int
		for channel, speaker := range feed.Speakers {
			if speaker == 0 {
				unused = append(unused, channel)
			}
		}
		streams += fmt.Sprint(feed.Stream, feed.Programme, unused)
	}
	return streams
}

func (l *list) isInMaster(e entry) bool { return e.file == nil && !l.isSidecar(e) }

// removedFromMaster gives the origins of the master's own tracks that its recipe has, and that the list lacks.
func (l *list) removedFromMaster() (origins []string) {
	r := l.recipeOf(entry{}) // the master's
	if r == nil {
		return nil
	}
	for n := range r.AudioTracks {
		origins = append(origins, streamsOf(r, media.Audio.Track(n)))
	}
	for n, subtitles := range r.Subtitles {
		if subtitles.Sidecar == "" {
			origins = append(origins, streamsOf(r, media.Subtitles.Track(n)))
		}
	}
	for _, e := range l.tracks {
		listed := l.origin(e)
		origins = slices.DeleteFunc(origins, func(origin string) bool { return origin == listed })
	}
	return origins
}

// leaveOut drops some tracks, and with each stereo the 5.1 of its mix.
func (l *list) leaveOut(unwanted func(entry) bool) {
	var kept []entry
	lastIsOut := false
	for _, e := range l.tracks {
		followsItsStereo := lastIsOut && l.isSurround(e)
		lastIsOut = unwanted(e) || followsItsStereo
		if !lastIsOut {
			kept = append(kept, e)
		}
	}
	l.tracks = kept
}

// keepRemovals takes out of the probe's tracks those that an operator had removed from the master.
func (r *replacement) keepRemovals() (notes []string) {
	removed := r.was.removedFromMaster()
	recognised := 0
	if r.sameMaster {
		r.found.leaveOut(func(e entry) bool {
			isRemoved := slices.Contains(removed, r.found.origin(e))
			if isRemoved {
				recognised++
			}
			return isRemoved
		})
	}
	if recognised < len(removed) {
		return []string{"Tracks that were removed from the master may be back, since its tracks have changed. Remove them again."}
	}
	return nil
}

// keepLabels gives the probe's tracks the labels that an operator had set on them.
func (r *replacement) keepLabels() (notes []string) {
	for _, old := range r.was.tracks {
		staysAdded := old.isAdded() && !r.onDisk.corrects(r.was.companion(old))
		if !old.Labelled || staysAdded {
			continue
		}
		if at := r.successor(old); at >= 0 {
			r.found.label(at, labelsOf(old.Track))
		} else if r.was.isInMaster(old) {
			notes = append(notes, fmt.Sprintf("The labels that were set on %s (%q) are not kept, since the master's tracks have changed. Set them again.",
				old.Rendition, old.Name))
		}
	}
	return notes
}

// successor finds the probe's track that takes over an old one's labels, or gives -1.
//
// After two dubs were swapped, one track has its content and another its origin. The labels follow the content,
// unless their language is the origin's, and so came from the file's name.
func (r *replacement) successor(old entry) int {
	origin, content := r.was.origin(old), r.was.companion(old).content
	hasItsContent := func(e entry) bool {
		isItsFile := content != "" && r.found.companion(e).content == content
		return isItsFile || r.makesTheSame(old, e)
	}
	byContent, byOrigin := slices.IndexFunc(r.found.tracks, hasItsContent), -1
	if dub, isCorrected := r.onDisk.otherDubAt(r.was, old); isCorrected {
		if heir, ok := r.onDisk.correct(dub, r.was.layoutOf(old)).heirs[old.Rendition]; ok {
			byOrigin = r.found.find(heir)
		}
	} else if r.sameMaster || !r.was.isInMaster(old) {
		byOrigin = slices.IndexFunc(r.found.tracks, func(e entry) bool { return r.found.origin(e) == origin })
	}
	if byOrigin < 0 {
		return byContent
	}
	there := r.found.tracks[byOrigin]
	if byContent < 0 || hasItsContent(there) || there.Language == old.Language {
		return byOrigin
	}
	return byContent
}

// label puts an operator's labels on a track, and on the other track of its mix.
func (l *list) label(at int, chosen labels) {
	from, to, _ := l.mixOf(l.tracks[at].Rendition) // it is listed, and is no video
	for i := from; i < to; i++ {
		chosen.putOn(&l.tracks[i].Track)
		l.tracks[i].Labelled = true
	}
}
