//go:build libav

package audio

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/engine/label"
)

// Unlabelled channels may be one surround mix, or several languages. To mix those would have them all speak at once,
// and nobody may notice before a viewer does. So channels are joined unasked only where a fourth that holds an LFE
// shows what they are. Otherwise the source is refused, with what to type for each reading.

// mayBeLanguages reports whether a guess has joined channels that could as well be separate programmes.
func (m mix) mayBeLanguages() bool {
	contents, levels := m.contents(), m.levels()
	isGuess := labelledPieces(m) < len(m)
	if len(m) == 1 {
		isGuess = m[0].labelled() == nil && uncompressed(m[0].Codec) && len(contents) >= surroundChannels
	}
	heard := 0
	for programme := range slices.Chunk(contents, m.programmeChannels()) {
		heard += one(slices.ContainsFunc(programme, func(c content) bool { return c != silent }))
	}
	switch {
	case !isGuess || len(contents) <= 2 || heard < 2:
		return false
	case len(contents) < surroundChannels:
		return true
	case contents[bassPlace] == bass:
		return false
	case m.programmeChannels() == 2: // a quiet fourth may be one side of a lopsided pair
		return true
	}
	return contents[bassPlace] != silent && !levels[bassPlace].farBelow(levels[centrePlace])
}

// programmeChannels is how many channels each programme would have, if a mix is several.
func (m mix) programmeChannels() int {
	if slices.ContainsFunc(m, func(s *stream) bool { return len(s.names) != 2 }) {
		return 1
	}
	return 2
}

// layoutWords name the usual mix of so many channels.
var layoutWords = map[int]string{1: "mono", 2: "stereo", 3: "3.0", 4: "4.0", 5: "5.0", 6: "5.1", 7: "6.1", 8: "7.1"}

// checkLanguages refuses guessed mixes if one may be several languages. streams are all that decode, and stated counts
// those of their channels that a layout has listed already.
func checkLanguages(mixes []mix, streams []*stream, stated int, advice Advice) error {
	var before []string // the layout of the channels that were passed
	listed := stated
	for _, m := range mixes {
		first, channels := m[0].offset, len(m.contents())
		for _, s := range streams[:slices.IndexFunc(streams, func(s *stream) bool { return s.Track == m[0].Track })] {
			first += s.total
		}
		before, listed = append(before, slices.Repeat([]string{"-"}, max(0, first-listed))...), first+channels
		if m.mayBeLanguages() {
			each := m.programmeChannels()
			asOne, asSeveral := []string{layoutWords[channels]}, slices.Repeat([]string{layoutWords[each]}, channels/each)
			cell := func(words []string) string { return strings.Join(slices.Concat(before, words), " ") }
			return encode.Fault("nothing says whether the %d channels from sound %s on are one mix or several languages: %s",
				channels, label.Mention(&m[0].Stream), advice.ifSeveral(m, cell(asOne), cell(asSeveral)))
		}
		before = append(before, layoutWords[channels])
	}
	return nil
}

func askForLayout(_ mix, asOne, asSeveral string) string {
	return fmt.Sprintf(`add "%s" to the column "layout" for one mix, or "%s" for several`, asOne, asSeveral)
}

func askForLabels(m mix, _, _ string) string {
	channels, streams := len(m.contents()), len(slices.CompactFunc(slices.Clone(m), func(a, b *stream) bool { return a.Track == b.Track }))
	order := strings.Join(strings.Fields("0 1 2 3 4 5 6 7")[:channels], "|")
	return fmt.Sprintf(`for one mix, use ffmpeg -i FILE -filter_complex "amerge=inputs=%d,channelmap=%s:%s" NEW.flac; for several, save each as a file of its own`,
		streams, order, layoutWords[channels])
}
