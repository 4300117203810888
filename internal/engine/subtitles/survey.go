//go:build libav

package subtitles

import (
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// maxHeld bounds what an import holds of the streams that it reads together. It is about half a million cues.
const maxHeld = 128 << 20

// survey reads through the streams of some candidates, which have one guide. It gives a candidate for each
// track that they turn out to have.
func survey(scan *demux.Scan, candidates []candidate, rule recipe.Cues) (surveyed []candidate, _ error) {
	streams := []recipe.Stream{guideOf(&scan.Container, &candidates[0].recipe)}
	decoders := make([]decoder, len(candidates))
	for i, c := range candidates {
		streams, decoders[i] = append(streams, c.recipe.Stream), newDecoder(&scan.Container, &c.recipe, rule, *c.stream)
	}
	source := scan.Source
	if !inOrder(&scan.Container, &candidates[0].recipe) { // so all of the file is read
		var stop func()
		source, stop = demux.ReadAhead(source)
		defer stop()
	}
	f, err := demux.Open(source, openedFor(&scan.Container, &candidates[0].recipe), streams...)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	f.Listed(streams[0])
	if err := f.Rewind(); err != nil {
		return nil, err
	}
	held := 0
	_, err = walk(f, func(p *libav.Packet, stream int, place int64) bool {
		i := slices.Index(streams[1:], streams[stream])
		if i < 0 || decoders[i] == nil {
			return true
		}
		held -= decoders[i].size()
		decoders[i].add(p, place)
		candidates[i].recipe.Final, held = p.Time(), held+decoders[i].size()
		if held > maxHeld {
			held -= dropLargest(decoders)
		}
		// Where the index finds the cues, it is enough to see that there are some, unless any may be forced.
		c := &candidates[i]
		return !inOrder(&scan.Container, &c.recipe) || held == 0 || mayMarkForced(c.recipe.Format, c.stream)
	})
	for i, c := range candidates {
		if decoders[i] == nil {
			c.cause = fmt.Sprintf("the source's subtitles take more than %d MiB to read", maxHeld>>20)
			surveyed = append(surveyed, c)
		} else {
			surveyed = append(surveyed, tracksOf(scan, c, decoders[i], f.Listed(c.recipe.Stream))...)
		}
		decoders[i] = nil
	}
	return surveyed, err
}

func dropLargest(decoders []decoder) (size int) {
	largest := 0
	for i, d := range decoders {
		if d != nil && d.size() > size {
			largest, size = i, d.size()
		}
	}
	decoders[largest] = nil
	return size
}

func tracksOf(scan *demux.Scan, whole candidate, d decoder, listed []recipe.Run) (tracks []candidate) {
	for _, part := range d.parts() {
		c := whole
		var cues []cue.Cue
		err := d.cues(part, true, func(f found) { cues, c.runs = append(cues, f.cues...), append(c.runs, f.run()) })
		if err != nil {
			c.cause = err.Error()
		} else if len(cues) == 0 {
			continue
		}
		c.runs = unlisted(c.runs, listed)
		if inOrder(&scan.Container, &c.recipe) {
			c.runs, c.recipe.Final = nil, libav.Never
		}
		c.recipe.Part, c.flaws, c.sum = part, crowded(cues), sum(cues)
		if all, ok := d.(*captions); ok && all.whole {
			c.recipe.Modes = longModes(all.channel(part))
		}
		c.track = trackOf(c.stream, &c.recipe)
		if text, ok := d.(*texts); ok && text.garbled {
			c.flaws = append(c.flaws, "has text that is not UTF-8, which shows as \uFFFD")
		}
		tracks = append(tracks, c)
	}
	switch other, _ := d.(*captions); {
	case len(tracks) > 0:
		return tracks
	case other != nil && other.others:
		whole.cause = "wick reads only CEA-608, and in a picture only as ATSC A/53 carries it"
	default:
		whole.cause = "it is empty"
	}
	return []candidate{whole}
}
