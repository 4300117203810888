package revise

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// originOf describes a track of audio or subtitles.
func (l *list) originOf(e entry) media.Origin {
	o := media.Origin{Kind: e.Rendition.Kind(), Tag: ownTag(e.Track), Language: e.Language, Content: contentOf(l.base.Source)}
	if e.file != nil {
		o.Content = contentOf(&e.file.Source)
	}
	location, r, n := l.locationOf(e), l.recipeOf(e), e.InRecipe().Number()
	if location != "" {
		o.Path = source.FromMaster(l.master(), location)
	}
	if e.isLeftBehind() {
		o.Path = e.file.FormerPath
	}
	switch {
	case r == nil:
		o.Streams = e.InRecipe().String()
	case o.Kind == media.Audio:
		o.Format = formatOf(r.AudioTracks[n])
		for n > 0 && r.AudioTracks[n].Surround {
			n--
		}
		o.Streams = streamsOf(r, media.Audio.Track(n))
		o.Alone = location != "" && !slices.ContainsFunc(r.AudioTracks[1:], func(a recipe.Audio) bool { return !a.Surround })
	case location == "":
		o.Streams = streamsOf(r, e.InRecipe())
	default: // a sidecar has no digest
		own, texts := r.Subtitles[n], 0
		for _, other := range r.Subtitles {
			if other.Sidecar == own.Sidecar && other.Part != cue.ForcedPart { // forced cues are a part of the same text
				texts++
			}
		}
		o.Content, o.Streams, o.Alone = fmt.Sprint(own.Sum), own.Part, texts <= 1
	}
	return o
}

// contentOf is empty for a master of an old release that has not been read whole yet.
func contentOf(file *media.Source) string {
	if file == nil || file.Digest == nil {
		return ""
	}
	return fmt.Sprintf("%.12x", sha256.Sum256(file.Digest))
}

func formatOf(audio recipe.Audio) media.AudioFormat {
	switch {
	case audio.Dolby != nil:
		return media.Passed
	case audio.Surround:
		return media.Surround
	}
	return media.Plain
}

// ownTag gives an operator's labels in place of the file's only for a track that was labelled before cluster version 10.
func ownTag(t media.Track) media.Tag {
	if t.OwnTag != nil {
		return *t.OwnTag
	}
	return media.Tag{Language: t.Language, Role: t.Role}
}

// streamsOf describes the part of a file that one of its recipe's tracks of audio or subtitles plays.
func streamsOf(r *recipe.Recipe, track media.Rendition) string {
	if track.Kind() == media.Subtitles {
		subtitles := r.Subtitles[track.Number()]
		return fmt.Sprint(subtitles.Stream, subtitles.Part)
	}
	var streams string
	for _, feed := range r.AudioTracks[track.Number()].Feeds {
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

// locationOf is that of a sidecar, a dub or an added file. It is empty for the master's own tracks.
func (l *list) locationOf(e entry) string {
	switch {
	case l.isSidecar(e):
		return source.Beside(l.master(), l.recipeOf(e).Subtitles[e.InRecipe().Number()].Sidecar)
	case e.file != nil && e.Rendition.Kind() != media.Video:
		return e.file.Source.Location
	}
	return ""
}

// master is empty for a stand-in.
func (l *list) master() string {
	if l.base.Source == nil {
		return ""
	}
	return l.base.Source.Location
}

// describe names a track for an operator, by its file as seen from the master's folder and some further facts.
func (l *list) describe(o media.Origin, facts ...string) string {
	master := path.Base(source.Redact(l.master()))
	file := strings.Replace(cmp.Or(o.Path, master), "*", strings.TrimSuffix(master, path.Ext(master)), 1)
	file = fmt.Sprintf("%q", file)
	if own := contentOf(l.base.Source); o.Path == "" && own != "" && o.Content != own {
		file = "a track of an earlier master"
	}
	facts = append(slices.Insert(facts, 0, file), o.Language, [...]string{media.Surround: "5.1", media.Passed: "AC-3"}[o.Format])
	return strings.Join(slices.DeleteFunc(facts, func(fact string) bool { return fact == "" }), ", ")
}

// placeInFile says which part of a file with several mixes or texts a track is, with streams numbered as in an import's notes.
func (l *list) placeInFile(e entry, o media.Origin) string {
	r, n := l.recipeOf(e), e.InRecipe().Number()
	switch {
	case r == nil:
		return ""
	case o.Kind == media.Subtitles && o.Path != "":
		return r.Subtitles[n].Part
	case o.Kind == media.Subtitles:
		return strings.TrimSpace(fmt.Sprint("stream ", r.Subtitles[n].Stream.Index, " ", r.Subtitles[n].Part))
	}
	var streams []string
	for _, feed := range r.AudioTracks[n].Feeds {
		text := fmt.Sprint(feed.Stream.Index)
		if slices.Contains(feed.Speakers, 0) {
			text += fmt.Sprint(" from channel ", 1+slices.IndexFunc(feed.Speakers, func(s recipe.Speaker) bool { return s != 0 }))
		}
		if feed.Programme > 0 {
			text += fmt.Sprint(" programme ", feed.Programme)
		}
		streams = append(streams, text)
	}
	return "stream " + strings.Join(streams, "+")
}
