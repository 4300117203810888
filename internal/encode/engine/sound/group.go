//go:build libav

package sound

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/engine/label"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// partial reports whether a stream's labels say that it is only a piece of a mix: it is not mono, and
// lacks a front side.
func (s *stream) partial() bool {
	speakers := s.labelled()
	return speakers != nil && !slices.Equal(s.names, []string{"FC"}) && (!slices.Contains(speakers, recipe.Left) || !slices.Contains(speakers, recipe.Right))
}

// labelled places a stream's channels, if all have labels.
func (s *stream) labelled() (speakers []recipe.Speaker) {
	if slices.Contains(s.names, "") {
		return nil
	}
	for _, name := range s.names {
		speakers = append(speakers, speakerOf(name))
	}
	return speakers
}

// alike reports whether a stream may belong with the first of a mix. Masters often give the language of that alone.
func (s *stream) alike(first *stream) bool {
	return s.label.Role == first.label.Role && (s.label.Language == first.label.Language || s.label.Language == "")
}

// group gathers the streams that hold a piece of one mix each, as in a master. Any other is a whole mix.
func group(streams []*stream, format string) (mixes []mix) {
	labelByTitles(streams)
	for len(streams) > 0 {
		count := max(1, labelledPieces(streams), plainPieces(streams, format))
		mixes, streams = append(mixes, streams[:count]), streams[count:]
	}
	return mixes
}

// titledChannels are the ends of titles that name a channel. The first that matches counts.
var titledChannels = []struct {
	name  string
	title *regexp.Regexp
}{
	{"SL", endsWith(`ls|sl|bl|left surround|(surround|rear|back|side) left`)},
	{"SR", endsWith(`rs|sr|br|right surround|(surround|rear|back|side) right`)},
	{"FL", endsWith(`l|lt|fl|left|links|gauche`)},
	{"FR", endsWith(`r|rt|fr|right|rechts|droite?`)},
	{"LFE", endsWith(`lfe`)},
	{"FC", endsWith(`c|fc|centre|center`)},
}

func endsWith(words string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)(^|[ ._(-])(` + words + `)( channel)?\)?$`)
}

// labelByTitles labels the streams of one channel by their titles, if those name both a left and a right.
func labelByTitles(streams []*stream) {
	names := make([]string, len(streams))
	for i, s := range streams {
		for _, c := range titledChannels {
			if names[i] == "" && s.sideless() && c.title.MatchString(s.title()) {
				names[i] = c.name
			}
		}
	}
	if !slices.Contains(names, "FL") || !slices.Contains(names, "FR") {
		return
	}
	for i, s := range streams {
		if names[i] != "" { // its title is then no name for the mix
			s.names = names[i : i+1]
			delete(s.Metadata, "title")
			delete(s.Metadata, "name")
			s.label = label.Of(&s.Stream, media.Sound)
		}
	}
}

// sideless reports whether a stream has one channel, which no label puts at a side.
func (s *stream) sideless() bool { return len(s.names) == 1 && (!s.partial() || s.names[0] == "LFE") }

// labelledPieces counts the first streams whose labels make them one mix.
func labelledPieces(streams []*stream) (count int) {
	taken := map[string]bool{}
	for n, s := range streams {
		if s.labelled() == nil || !s.alike(streams[0]) {
			break
		}
		for _, name := range s.names {
			if name = strings.Replace(name, "D", "F", 1); taken[name] { // a finished stereo mix has the front's place
				return count
			}
			taken[name] = true
		}
		if s.partial() || streams[0].partial() {
			count = n + 1
		}
	}
	return count
}

// plainPieces counts the first streams that are the channels of one mix, though no label says so. Those
// are uncompressed, and have one channel each. Six or more are taken for surround. Fewer may well be
// whole mixes, so they must be in a master's container, under titles that differ at most by a number.
func plainPieces(streams []*stream, format string) (count int) {
	const surround = 6
	titles := map[string]bool{}
	for _, s := range streams {
		if !s.plain() || s.Codec != streams[0].Codec || !s.alike(streams[0]) {
			break
		}
		if count++; s.title() != "" {
			titles[counter.ReplaceAllString(s.title(), "")] = true
		}
	}
	if count < surround && (len(titles) > 1 || format != "mxf" && format != "mov") {
		return 0
	}
	return count
}

var counter = regexp.MustCompile(`(\b|[a-zA-Z_])\d\d?\b`)

func (s *stream) plain() bool { return s.sideless() && strings.HasPrefix(s.Codec, "pcm_") }

// doubts warns of the streams that may have been grouped wrongly, since nothing in the file tells.
func doubts(mixes []mix) (notes []string) {
	for len(mixes) > 0 {
		first, count := mixes[0][0], 0
		for _, m := range mixes {
			if len(m) > 1 || len(m[0].names) != len(first.names) || m[0].Codec != first.Codec || !m[0].alike(first) {
				break
			}
			count++
		}
		switch from, m := label.Mention(&first.Stream), mixes[0]; {
		case count >= 3 && len(first.names) == 2:
			notes = append(notes, fmt.Sprintf("The %d stereo streams from sound %s on are each a track. If they are the pairs of one surround mix, "+
				"the first lacks its speech: join them with ffmpeg's amerge filter, and import that file with --replace.", count, from))
		case count >= 2 && first.plain():
			notes = append(notes, fmt.Sprintf("The %d mono streams from sound %s on are each a track. If they are the channels of one mix, "+
				"give them titles such as L and R, and import the file with --replace.", count, from))
		case len(m) > 1 && labelledPieces(m) < len(m):
			notes = append(notes, fmt.Sprintf("The %d mono streams from sound %s on are taken for the channels of one mix.", len(m), from))
		}
		mixes = mixes[max(1, count):]
	}
	return notes
}

func (m mix) feeds() (feeds []recipe.Feed, speakers []recipe.Speaker) {
	if len(m) == 1 {
		return []recipe.Feed{m[0].feed}, speakersOf(m[0].names)
	}
	for n, s := range m {
		feed := s.feed
		if feed.Speakers = s.labelled(); labelledPieces(m) < len(m) {
			feed.Speakers = []recipe.Speaker{guessSpeaker(n, len(m))}
		}
		feeds, speakers = append(feeds, feed), append(speakers, feed.Speakers...)
	}
	return feeds, speakers
}
