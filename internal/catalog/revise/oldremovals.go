package revise

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// firstRecordingRecipe came with cluster version 7, which was the first to record the removal of an added track.
const firstRecordingRecipe = 7

// removalsOf gives a copy of a revision's removals. It is the one place that reads those of cluster versions up to 9.
// What those leave unsaid can only make an import ask once more.
func removalsOf(revision *media.Title) *media.Removals {
	if stored := revision.Plan.Removals; stored != nil {
		return &media.Removals{Tracks: slices.Clone(stored.Tracks), Unrecorded: slices.Clone(stored.Unrecorded)}
	}
	l := listOfPlan(&revision.Plan)
	removals := &media.Removals{Tracks: l.unlisted()}
	for _, item := range revision.Plan.Unwanted {
		o, isTrack := parseUnwanted(item)
		hasRecipe := o.Kind == media.Audio && slices.ContainsFunc(l.tracks, func(e entry) bool { return l.isBeside(e) && l.originOf(e).Content == o.Content })
		if isTrack && !hasRecipe {
			removals.Tracks = append(removals.Tracks, o)
		}
	}
	if r := l.recipeOf(entry{}); r != nil && r.Version < firstRecordingRecipe && revision.ID.Revision() > 1 {
		removals.Unrecorded = []media.Kind{media.Audio, media.Subtitles}
	}
	return removals
}

// unlisted gives the tracks that the recipes of the master and of its dubs have, and that the list lacks.
func (l *list) unlisted() (lacking []media.Origin) {
	samples := []entry{{}} // a track of each file, the master first
	for _, e := range l.tracks {
		if e.isDub() && !e.isAdded() && !slices.ContainsFunc(samples, func(sample entry) bool { return sample.file == e.file }) {
			samples = append(samples, e)
		}
	}
	for _, sample := range samples {
		file, r := sample.file, l.recipeOf(sample)
		if r == nil {
			continue
		}
		for kind, count := range []int{media.Audio: len(r.AudioTracks), media.Subtitles: len(r.Subtitles)} {
			for n := range count {
				e := entry{media.Track{Rendition: media.Kind(kind).Track(n)}, file}
				isListed := slices.ContainsFunc(l.tracks, func(own entry) bool { return own.file == file && own.InRecipe() == e.Rendition })
				if o := l.originOf(e); !isListed && !l.isSidecar(e) && !slices.ContainsFunc(lacking, func(r media.Origin) bool { return covers(r, o) }) {
					o.Alone = false // its tag is not known
					lacking = append(lacking, o)
				}
			}
		}
	}
	return lacking
}

// parseUnwanted reads "PATH#PART\x00CONTENT#PART". Releases up to cluster version 6 wrote only "NAME#PART". The PART of
// a dub is its trackNumber, or "layout" in an item that names no track.
func parseUnwanted(item string) (_ media.Origin, isTrack bool) {
	place, content, _ := strings.Cut(item, "\x00")
	at := strings.LastIndex(place, "#")
	if at < 0 || place[at+1:] == "layout" {
		return media.Origin{}, false
	}
	o := media.Origin{Kind: media.Subtitles, Path: place[:at], Streams: place[at+1:]}
	o.Content, _, _ = strings.Cut(content, "#")
	if strings.HasPrefix(o.Streams, "audio") || strings.HasPrefix(o.Streams, "ac3-") {
		o.Kind = media.Audio
	}
	return o, true
}

// trackNumber is how those releases named one of a dub's tracks. It leaves out AC-3, which comes and goes with the profile.
func trackNumber(r *recipe.Recipe, n int) string {
	number := n
	for _, audio := range r.AudioTracks[:n] {
		if audio.Dolby != nil {
			number--
		}
	}
	if r.AudioTracks[n].Dolby != nil {
		return fmt.Sprint("ac3-", number)
	}
	return media.Audio.Track(number).String()
}

// RemovedKinds gives the kinds of which a revision is known to lack a track that an operator removed.
func RemovedKinds(revision *media.Title) (kinds media.Kinds) {
	if revision.Plan.Source == nil || revision.ID.Revision() == 1 { // a removal makes a revision
		return 0
	}
	for _, removal := range removalsOf(revision).Tracks {
		kinds = kinds.With(removal.Kind)
	}
	return kinds
}
