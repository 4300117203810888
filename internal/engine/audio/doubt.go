//go:build libav

package audio

import (
	"math"
	"slices"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/engine/label"
)

// Dialogue lies in the centre channel. If the channels of a surround mix are taken for pairs or for mono
// tracks, the default track has music and effects, and nobody speaks. No measure can always tell the two
// apart, so a source is refused where that may have happened, until its row gives the layout.

// Advice tells an operator how to say what a file's channels are.
type Advice struct {
	ifRefused, ifWrong string
	ifSeveral          func(m mix, asOne, asSeveral string) string // takes the layout of each reading
}

// A row's layout is its master's alone, so the channels of a dub must be labelled in its file.
var (
	ForMaster = Advice{
		ifRefused: `give them in the column "layout", such as "5.1 stereo", "5.1(film)" or "stereo stereo stereo"`,
		ifWrong:   `say so in the column "layout", and import it with --replace.`,
		ifSeveral: askForLayout,
	}
	ForDub = Advice{
		ifRefused: `label them. For L, C, R, Ls, Rs and LFE, use ffmpeg -i FILE -af "channelmap=0|2|1|5|3|4:5.1" NEW.flac`,
		ifWrong:   `save the audio again as one stream with labelled channels, such as FLAC.`,
		ifSeveral: askForLabels,
	}
)

// The places in 5.1, and how many channels it has.
const centrePlace, bassPlace, surroundChannels = 2, 3, 6

// checkGuesses refuses mixes whose first was made by a guess that may have cost it its dialogue.
func checkGuesses(mixes []mix, advice string) error {
	row := unlabelled(mixes)
	channels := len(row.contents())
	if channels <= bassPlace {
		return nil
	}
	// If the second mix was found to be surround, the third channel is that one's left.
	lacksThird := len(mixes[0].contents()) <= 2 && len(mixes[1].contents()) <= 2
	mayLackSpeech := lacksThird && row.mayHaveCentre()
	if !row.inFilmOrder() && !mayLackSpeech {
		return nil
	}
	return encode.Fault(`nothing says what the %d channels from sound %s on are, and a wrong guess would lose the dialogue: %s`,
		channels, label.Mention(&row[0].Stream), advice)
}

// mayHaveCentre reports whether the third of four or more channels may be the centre of the first two.
func (m mix) mayHaveCentre() bool {
	contents, levels := m.contents(), m.levels()
	third, fourth := levels[centrePlace], levels[bassPlace]
	switch {
	case contents[centrePlace] != programme || third.likeStereo(fourth):
		return false
	case len(contents) < surroundChannels: // a camera's unused input may hum, but quietly
		return contents[bassPlace] == bass && farApart*fourth.energy > third.energy
	case uncompressed(m[0].Codec):
		return true
	}
	// Compressed streams are usually whole tracks.
	sixMonoStreams := len(m) == surroundChannels && len(contents) == surroundChannels
	return contents[bassPlace] == bass || sixMonoStreams
}

// inFilmOrder reports whether channels seem to be L, C, R, Ls, Rs and LFE, whose dialogue would come from the right.
// A stereo mix before 5.1 has its LFE in the same place, but then the first pair sounds like stereo, and the fourth does not.
func (m mix) inFilmOrder() bool {
	contents, levels := m.contents(), m.levels()
	if slices.Index(contents, bass) != surroundChannels-1 || levels[0].likeStereo(levels[1]) {
		return false
	}
	after := levels[surroundChannels:]
	return len(after) < 2 || contents[surroundChannels] == silent || after[0].likeStereo(after[1])
}

// unlabelled lists the first streams, as far as neither labels, titles nor languages tell them apart.
func unlabelled(mixes []mix) (row mix) {
	for _, s := range slices.Concat(mixes...) {
		bare := s.anyPiece() || s.labelled() == nil
		if !bare || s.titled || s.Codec != mixes[0][0].Codec || !s.alike(mixes[0][0]) {
			break
		}
		row = append(row, s)
	}
	return row[:row.namesakes()]
}

// likeStereo reports whether two channels have as much in common as the sides of a stereo mix with speech in it do.
// A centre and a subwoofer never have.
func (l level) likeStereo(other level) bool {
	const correlated = 0.5
	var both, own, others float64
	for i, x := range l.sketch[:min(len(l.sketch), len(other.sketch))] {
		y := other.sketch[i]
		both, own, others = both+float64(x*y), own+float64(x*x), others+float64(y*y)
	}
	return both > correlated*math.Sqrt(own*others) && !other.farBelow(l)
}
