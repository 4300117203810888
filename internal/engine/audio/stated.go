//go:build libav

package audio

import (
	"slices"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/layout"
	"github.com/wick-cluster/wick/internal/engine/label"
	"github.com/wick-cluster/wick/internal/media"
)

// arrange makes the mixes that a layout states, of the first of some streams' channels. It returns the
// streams and channels that the layout does not reach.
func arrange(streams []*stream, l layout.Layout) (mixes []mix, rest []*stream, _ error) {
	var channels []*stream
	for len(channels) < l.Channels() {
		if len(streams) == 0 {
			return nil, nil, encode.Fault("its layout lists %d channels, but it has %d", l.Channels(), len(channels))
		}
		for c := range streams[0].total {
			channels = append(channels, new(streams[0].channel(c)))
		}
		streams = streams[1:]
	}
	number := 0
	for _, stated := range l.Mixes {
		var m mix
		for _, name := range stated.Channels {
			c := channels[number]
			number++
			if name == layout.Unused {
				continue
			}
			if c.contents[0] == data {
				return nil, nil, encode.Fault("its layout uses channel %d, but %s: mark it with -", number, holdsData)
			}
			c.names, c.stated = []string{name}, true
			m = append(m, c)
		}
		if m != nil {
			m[0].relabel(stated.Language, len(m))
			mixes = append(mixes, m)
		}
	}
	return mixes, slices.Concat(channels[number:], streams), nil
}

// relabel labels the first channel of a stated mix of so many.
func (s *stream) relabel(language string, channels int) {
	own := s.Stream
	own.Metadata = map[string]string{"language": language}
	if languages := s.languages(); language == "" {
		own.Metadata["language"] = languages[min(s.offset, len(languages)-1)]
	}
	// The title of a stream that is only a piece of the mix names that piece, as "Track 1" does.
	if s.total == channels {
		own.Metadata["title"] = s.title()
	}
	s.label = label.Of(&own, media.Audio)
}

// channel is one of a stream's channels, as a stream of its own.
func (s *stream) channel(c int) stream {
	part := *s
	part.names, part.contents, part.levels, part.offset = s.names[c:c+1], s.contents[c:c+1], s.levels[c:c+1], s.offset+c
	return part
}
