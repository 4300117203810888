//go:build libav

package audio

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/label"
	"github.com/wick-cluster/wick/internal/media"
)

// A master often stores one mix as several streams, such as six mono streams for 5.1. To play only the
// first would lose the dialogue, and to join streams that don't belong together would mix two languages.
// This file decides which streams form a mix. It goes by channel labels and the streams' titles, and where
// those say nothing, by the number of channels and what they hold. doubt.go and languages.go refuse a
// source if that guess is unsafe.

// partial reports whether a stream's labels say that it is only a piece of a mix: it is not mono, and
// lacks a front side.
func (s *stream) partial() bool {
	speakers := s.labelled()
	hasBothSides := slices.Contains(speakers, recipe.Left) && slices.Contains(speakers, recipe.Right)
	return speakers != nil && !slices.Equal(s.names, []string{"FC"}) && !hasBothSides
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
	languageFits := s.label.Language == first.label.Language || s.label.Language == ""
	return s.label.Role == first.label.Role && languageFits
}

// group gathers the streams that hold a piece of one mix each, as in a master. Any other is a whole mix.
func group(streams []*stream, format string) (mixes []mix) {
	labelByTitles(streams)
	countLanguages(streams)
	for earlier := 0; len(streams) > 0; {
		plain := plainPieces(streams, format, earlier)
		earlier += len(mix(streams[:plain]).contents())
		if plain == 0 {
			earlier = 0
		}
		count := max(1, labelledPieces(streams), plain)
		mixes, streams = append(mixes, streams[:count]), streams[count:]
	}
	return mixes
}

// titledChannels are the ends of titles that name a channel. The first that matches counts.
var titledChannels = []struct {
	name  string
	title *regexp.Regexp
}{
	{"BL", endsWith(`bl|lrs|lsr|(rear|back)( surround)? left|(left (rear|back)|(rear|back) left)( surround)?`)},
	{"BR", endsWith(`br|rrs|rsr|(rear|back)( surround)? right|(right (rear|back)|(rear|back) right)( surround)?`)},
	{"SL", endsWith(`lss?|sl|left (surround|side( surround)?)|(surround|side) left`)},
	{"SR", endsWith(`rss?|sr|right (surround|side( surround)?)|(surround|side) right`)},
	{"FL", endsWith(`l|lt|fl|left|links|gauche`)},
	{"FR", endsWith(`r|rt|fr|right|rechts|droite?`)},
	{"LFE", endsWith(`lfe|subwoofer|low[ -]frequency( effects?)?`)},
	{"FC", endsWith(`c|fc|` + centres)},
}

const centres = `centre|center|ctr|cntr|mitte`

// onlyCentre is a title that says no more than that, but for a remark.
var onlyCentre = regexp.MustCompile(`(?i)^(central|centro|` + centres + `) ?(\(.*\))?$`)

func endsWith(words string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)(^|[ ._(-])(` + words + `)( channel)?\)?$`)
}

// labelByTitles labels the streams of one channel by their titles, if those name both a left and a right.
// What the titles of several say besides is the name of their mix.
func labelByTitles(streams []*stream) {
	names, rests, shared := make([]string, len(streams)), make([]string, len(streams)), map[string]int{}
	for i, s := range streams {
		for _, c := range titledChannels {
			if names[i] == "" && s.lone() && c.title.MatchString(s.title()) {
				names[i], rests[i] = c.name, strings.TrimRight(c.title.ReplaceAllString(s.title(), ""), " ._(-:,")
				shared[rests[i]]++
			}
		}
	}
	if !slices.Contains(names, "BL") || !slices.Contains(names, "BR") { // one alone may mean anything, as in pt-BR
		for i, name := range names {
			if name == "BR" && !slices.Contains(names, "SL") {
				names[i] = ""
			} else {
				names[i] = strings.Replace(name, "B", "S", 1)
			}
		}
	}
	for first := range max(0, len(streams)-len(fiveOne)+1) {
		if end := first + len(fiveOne); !slices.ContainsFunc(streams[first:end], func(s *stream) bool { return !s.lone() }) && spell5point1(names[first:end]) {
			for i, name := range fiveOne {
				names[first+i] = cmp.Or(names[first+i], name)
			}
		}
	}
	if !slices.Contains(names, "FL") || !slices.Contains(names, "FR") {
		return
	}
	for i, s := range streams {
		if names[i] == "" {
			continue
		}
		s.names, s.titled = names[i:i+1], true
		delete(s.Metadata, "title")
		delete(s.Metadata, "name")
		if shared[rests[i]] > 1 && mixName(rests[i]) != "" {
			s.Metadata["title"] = rests[i]
		}
		s.label = label.Of(&s.Stream, media.Audio)
	}
}

var fiveOne = []string{"FL", "FR", "FC", "LFE", "SL", "SR"}

// spell5point1 reports whether those of six names that are known all lie where 5.1 has them, and leave no doubt
// of the others: they include the LFE, or are most of the six.
func spell5point1(names []string) bool {
	known := 0
	for i, name := range names {
		if name != "" && speakerOf(name) != speakerOf(fiveOne[i]) {
			return false
		}
		known += one(name != "")
	}
	return slices.Contains(names, "LFE") || known > len(names)/2
}

// lone reports whether a whole stream is one channel, which no label puts at a side.
func (s *stream) lone() bool { return s.total == 1 && s.sideless() }

// sideless reports whether a stream has one channel, which no label puts at a side.
func (s *stream) sideless() bool {
	if len(s.names) != 1 {
		return false
	}
	return !s.partial() || s.names[0] == "LFE"
}

// labelledPieces counts the first streams whose labels make them one mix.
func labelledPieces(streams []*stream) int {
	count := distinctPieces(streams)
	switch m := mix(streams[:count]); {
	case count < 2:
	case m[0].apartFrom(m[1:]):
		return 0
	case m[count-1].apartFrom(m[:count-1]):
		return count - 1
	}
	return count
}

// apartFrom reports whether a mono stream is a track of its own, and not the centre of the left and right beside it.
// A decoder calls any such stream a centre, so titles decide. A mix with more channels would not lack one.
func (s *stream) apartFrom(sides mix) bool {
	more := func(side *stream) bool {
		return !slices.Equal(side.names, []string{"FL"}) && !slices.Equal(side.names, []string{"FR"})
	}
	if s.partial() || !s.lone() || s.titled || onlyCentre.MatchString(s.title()) || slices.ContainsFunc(sides, more) {
		return false
	}
	name := mixName(s.title())
	namesOtherMix := name != "" && name != mixName(sides[0].title())
	countsOtherLanguage := s.counted != "" && s.counted != sides[0].counted && sides.namesakes() == 2
	return sides[0].titled || namesOtherMix || countsOtherLanguage
}

// distinctPieces counts the first streams whose labels all differ, if some are only pieces.
func distinctPieces(streams []*stream) (count int) {
	taken := map[string]bool{}
	for n, s := range streams {
		if s.labelled() == nil || !s.alike(streams[0]) {
			break
		}
		for _, name := range s.names {
			name = strings.Replace(name, "D", "F", 1)
			if taken[name] { // a finished stereo mix has the front's place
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

// master reports whether a container is one in which a channel's number says what it is for.
func master(format string) bool { return format == "mxf" || format == "mov" }

// parts gives a stream whole, or else each of its channels that is sound: if some hold data, or if they
// have no labels and may be of several mixes.
func (s *stream) parts(format string) (parts []*stream) {
	packedMaster := master(format) && s.total >= 4 && s.total != 6
	several := s.total > 8 || packedMaster
	mayHoldSeveralMixes := several && s.labelled() == nil && uncompressed(s.Codec)
	if !slices.Contains(s.contents, data) && !mayHoldSeveralMixes {
		return []*stream{s}
	}
	for c, held := range s.contents {
		if held != data {
			parts = append(parts, new(s.channel(c)))
		}
	}
	return parts
}

// plainPieces counts the first streams that are the channels of one mix, though no label says so. Those are
// uncompressed, and have one channel or two. Fewer than six may well be whole mixes, so they must be in
// one stream, or in a master's container under titles that differ at most by a number. Only namesakes are
// ever joined. Earlier says how many channels before them were taken for such pieces.
func plainPieces(streams []*stream, format string, earlier int) int {
	const surround = 6
	var row mix
	for _, s := range streams {
		if !s.plain() || s.Codec != streams[0].Codec || !s.alike(streams[0]) {
			break
		}
		row = append(row, s)
	}
	monos := len(row)
	if pair := slices.IndexFunc(row, func(s *stream) bool { return len(s.names) > 1 }); pair >= 0 {
		monos = pair
	}
	channels, namesakes := 0, row.namesakes()
	for n, s := range row[:namesakes] {
		channels += len(s.names)
		if channels != surround {
			continue
		}
		onlySixMonos := monos == surround && earlier == 0
		if row[:n+1].sounds5point1(row[n+1:]) || onlySixMonos {
			return n + 1
		}
	}
	tooFewForSurround := monos > 0 && row[0].total == 1 && earlier+monos < surround
	switch {
	case monos == 0 || namesakes < min(2, monos):
		return 0
	case tooFewForSurround && row.titlesDiffer(), tooFewForSurround && !master(format):
		return 0
	case earlier == 0 && slices.Contains([]int{3, 5}, monos) && namesakes >= monos:
		return monos
	}
	return min(2, monos)
}

var counter = regexp.MustCompile(`(\b|[a-zA-Z_])\d\d?\b`)

// titlesDiffer reports whether the streams' titles differ by more than a number.
func (m mix) titlesDiffer() bool {
	titles := map[string]bool{}
	for _, s := range m {
		if s.title() != "" {
			titles[counter.ReplaceAllString(s.title(), "")] = true
		}
	}
	return len(titles) > 1
}

// places are the words for a channel, or for a pair, that titledChannels has no use for. A letter is as good as a number.
var places = regexp.MustCompile(`^((front|surround|rear|back|side)s?|and|sub|sw|[a-z]|(lfe|[lr][stf]?|c)+)$`)

func namesChannel(word string) bool {
	for _, c := range titledChannels {
		if c.title.MatchString(word) {
			return true
		}
	}
	return places.MatchString(word)
}

// countedLanguage begins a title such as "Language B" or "Audio Language B", whose letter or number counts
// languages. That of "Original Language 2" counts channels.
var countedLanguage = regexp.MustCompile(`(?i)^(?:(?:audio|sound)[ ._-])?(?:language|lang|interpreter|translation)[ ._-](?:([a-z])|(\d\d?))(?:$|[ _-])`)

// countLanguages gives each stream that letter or number. But any name's channels may be numbered, so no number
// counts in a file whose numbered channels may hold a surround mix.
func countLanguages(streams []*stream) {
	var numbered mix
	for _, s := range streams {
		found := countedLanguage.FindStringSubmatch(strings.ToLower(s.title()))
		if found == nil {
			continue
		}
		letter, number := found[1], found[2]
		s.counted = letter + number
		if number != "" && s.sideless() && !s.titled {
			numbered = append(numbered, s)
		}
	}
	if numbered.mayHoldSurround() {
		for _, s := range numbered {
			s.counted = ""
		}
	}
}

// mayHoldSurround reports whether any six of these mono streams in a row have an LFE, or leave its place unused.
// An unused place says nothing unless there is a centre, or a left and right that sound like stereo.
func (m mix) mayHoldSurround() bool {
	for ; len(m) >= surroundChannels; m = m[1:] {
		six := m[:surroundChannels]
		contents, levels := six.contents(), six.levels()
		hasFront := contents[centrePlace] != silent || levels[0].likeStereo(levels[1])
		leavesBassUnused := hasFront && contents[bassPlace] == silent
		if leavesBassUnused || slices.Contains(contents, bass) || six.sounds5point1(nil) {
			return true
		}
	}
	return false
}

// mixName gives a title's words, but for numbers and the names of channels.
func mixName(title string) string {
	title = label.Partial.ReplaceAllString(title, " aside ") // the letters of M&E are no numbers
	words := strings.FieldsFunc(strings.ToLower(title), func(c rune) bool { return !unicode.IsLetter(c) })
	return strings.Join(slices.DeleteFunc(words, namesChannel), " ")
}

// namesakes counts the first streams whose titles differ at most by numbers and the names of channels.
func (m mix) namesakes() int {
	names := map[string]bool{}
	for n, s := range m {
		if s.title() != "" {
			names[mixName(s.title())+s.counted] = true
		}
		if len(names) > 1 {
			return n
		}
	}
	return len(m)
}

func (m mix) heard() bool {
	return slices.ContainsFunc(m.contents(), func(c content) bool { return c != silent })
}

// plain reports whether a master's stream may be any piece of a mix.
func (s *stream) plain() bool { return uncompressed(s.Codec) && s.anyPiece() }

// anyPiece reports whether a stream has one channel or two, and no label that places them. Programs call any pair stereo.
func (s *stream) anyPiece() bool {
	if len(s.names) == 2 {
		return s.labelled() == nil || slices.Equal(s.names, []string{"FL", "FR"})
	}
	return s.sideless()
}

func (m mix) levels() (all []level) {
	for _, s := range m {
		all = append(all, s.levels...)
	}
	return all
}

func (m mix) contents() (all []content) {
	for _, s := range m {
		all = append(all, s.contents...)
	}
	return all
}

// sounds5point1 reports whether six channels hold what L, R, C, LFE, Ls and Rs would, and three mixes of
// stereo would not. The streams after them are of the same row.
func (m mix) sounds5point1(after mix) bool {
	levels := m.levels()
	c, monos := m.contents(), len(m) == len(levels)
	if c[3] == bass && c[2] != bass {
		return true
	}
	// A third channel that has no partner may instead be a mono track after a stereo mix. Then the next two
	// are unused. But mono channels are left empty before a further mix only to keep its place.
	fourthIsNoPartner := c[3] == silent || levels[3].farBelow(levels[2])
	lone := c[2] == programme && fourthIsNoPartner
	front, behind := c[0] != silent || c[1] != silent, c[4] != silent || c[5] != silent
	if !lone {
		return false
	}
	if behind || !front {
		return true
	}
	return monos && after.heard()
}

// choices names the streams that were grouped by a guess, since nothing in the file tells.
func choices(mixes []mix, advice string) (notes []string) {
	for pairs := 0; len(mixes) > 0; {
		first, count := mixes[0][0], 0
		for _, m := range mixes {
			if len(m) > 1 || len(m[0].names) != len(first.names) || m[0].Codec != first.Codec || !m[0].alike(first) {
				break
			}
			count++
		}
		from := label.Mention(&first.Stream)
		if first.total > len(first.names) {
			from = fmt.Sprintf("%s, channel %d", from, first.offset+1)
		}
		switch m := mixes[0]; {
		case count >= 3 && len(first.names) == 2:
			notes = append(notes, fmt.Sprintf("The %d stereo streams from sound %s on are each a track. If they are the pairs of one surround mix, "+
				"the first lacks its speech: %s", count, from, advice))
		case count >= 2 && first.plain() && first.sideless():
			notes = append(notes, fmt.Sprintf("The %d mono streams from sound %s on are each a track. If they are the channels of one mix, %s", count, from, advice))
		case len(m) == 2 && first.titled && len(mixes) > 1 && len(mixes[1]) == 1 && mixes[1][0].lone() && mixes[1][0].alike(first):
			notes = append(notes, fmt.Sprintf("Sound %s is a track of its own. If it is the centre of the left and right before it, %s", label.Mention(&mixes[1][0].Stream), advice))
		case len(m) > 1 && labelledPieces(m) < len(m):
			channels := len(m.contents())
			notes = append(notes, fmt.Sprintf("The %d channels from sound %s on are taken for one mix%s.", channels, from, map[int]string{2: " of stereo", 6: " of 5.1"}[channels]))
		}
		if m := mixes[0]; len(m) != 2 || len(m.contents()) != 2 || labelledPieces(m) == 2 {
			pairs = 0
		} else {
			pairs++
		}
		if pairs == 3 {
			notes = append(notes, "If those three pairs are one surround mix, the first lacks its speech: "+advice)
		}
		mixes = mixes[max(1, count):]
	}
	return notes
}

// speakers places a mix's channels, in its stereo and in its surround. A finished stereo mix that comes
// with the other channels is all of the one, and no part of the other.
func (m mix) speakers() (stereo, surround []recipe.Speaker) {
	var names []string
	for _, s := range m {
		names = append(names, s.names...)
	}
	switch {
	case len(m) == 1:
		surround = speakersOf(names)
	case !m[0].stated && labelledPieces(m) < len(m):
		surround = speakersOf(make([]string, len(names)))
	default:
		for _, s := range m {
			surround = append(surround, s.labelled()...)
		}
	}
	left, right := slices.Index(names, "DL"), slices.Index(names, "DR")
	if left < 0 || right < 0 || !slices.Contains(names, "FL") {
		return surround, surround
	}
	stereo = make([]recipe.Speaker, len(names))
	stereo[left], stereo[right], surround[left], surround[right] = recipe.Left, recipe.Right, 0, 0
	return stereo, surround
}

// feeds gives those of a track that has the mix's channels in these places.
func (m mix) feeds(speakers []recipe.Speaker) (feeds []recipe.Feed) {
	if len(m) == 1 && len(speakers) == m[0].total && !slices.Contains(speakers, 0) { // its layout may change as it goes
		return []recipe.Feed{m[0].feed}
	}
	for n, s := range m {
		if n == 0 || s.Track != m[n-1].Track {
			feeds = append(feeds, s.feed)
			feeds[len(feeds)-1].Speakers = make([]recipe.Speaker, s.total)
		}
		speakers = speakers[copy(feeds[len(feeds)-1].Speakers[s.offset:], speakers[:len(s.names)]):]
	}
	return feeds
}
