//go:build libav

package demux

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// A stream's header may change where recordings were joined, and a seek passes over the packet that says
// so. An import lists the changes, and a File gives each packet the header that holds for it.

// heading is what a scan keeps of one stream's headers.
type heading struct {
	changes []change
	header  []byte // the container's, at the last packet
	sets    []byte // those of the last keyframe that had any, unless the header has them all
	listed  []byte // the last of them among the changes
}

type change struct {
	inBand bool
	data   []byte
	from   int64
}

// follow notes a packet that changes its stream's header, or a keyframe that relies on an earlier packet's.
func (t *Track) follow(p *libav.Packet) {
	h := &t.heading
	if h.header == nil {
		h.header = t.Extradata
	}
	if next := p.NewHeader(); len(next) > 0 && !bytes.Equal(next, h.header) {
		if !slices.ContainsFunc(h.changes, func(c change) bool { return !c.inBand }) && len(h.header) > 0 {
			h.changes = append(h.changes, change{data: h.header})
		}
		h.header, h.sets, h.changes = next, nil, append(h.changes, change{data: next, from: p.Position})
	}
	if !p.Key || t.Kind != libav.Video {
		return
	}
	sets, novel := parameterSets(t.Codec, h.header, p.Data())
	switch {
	case novel:
		h.sets = sets
	case sets != nil:
		h.sets = nil
	case !bytes.Equal(h.sets, h.listed):
		h.listed, h.changes = h.sets, append(h.changes, change{true, h.sets, p.Position})
	}
}

// parameterSets gives those of a packet of H.264 or HEVC whose units each follow their length, if it has a
// sequence's. It reports whether the header lacks any of them.
func parameterSets(codec string, header, packet []byte) (sets []byte, novel bool) {
	var lengthAt int
	var kind func(first byte) (set, sequence bool)
	switch codec {
	case "h264":
		lengthAt, kind = 4, func(b byte) (bool, bool) { return b&31 == 7 || b&31 == 8, b&31 == 7 }
	case "hevc":
		lengthAt, kind = 21, func(b byte) (bool, bool) { return b>>1 >= 32 && b>>1 <= 34, b>>1 == 33 }
	}
	if kind == nil || len(header) <= lengthAt || header[0] != 1 {
		return nil, false
	}
	whole := false
	for digits := int(header[lengthAt]&3) + 1; len(packet) > digits; {
		end := int64(digits) + number(packet[:digits])
		if end > int64(len(packet)) || end == int64(digits) {
			break
		}
		if set, sequence := kind(packet[digits]); set {
			sets, whole = append(sets, packet[:end]...), whole || sequence
			novel = novel || !bytes.Contains(header, packet[digits:end])
		}
		packet = packet[end:]
	}
	if !whole {
		return nil, false
	}
	return sets, novel
}

// listHeaders puts the changes of the film's streams in the recipe.
func (s *Scan) listHeaders() error {
	const positionSize = 9
	all, size := &s.Container.Headers, 0
	for _, t := range append([]*Track{s.Video}, s.Beside...) {
		for _, c := range t.heading.changes {
			i := slices.IndexFunc(*all, func(h recipe.Header) bool {
				return h.Stream == Name(t.Stream) && h.InBand == c.inBand && bytes.Equal(h.Data, c.data)
			})
			if i < 0 {
				i, size = len(*all), size+len(c.data)
				*all = append(*all, recipe.Header{Stream: Name(t.Stream), InBand: c.inBand, Data: c.data})
			}
			(*all)[i].From, size = append((*all)[i].From, c.from), size+positionSize
			if size > recipe.MaxHeaderBytes {
				return encode.Fault("the settings of its codec change too often to follow: encode it anew, as one piece")
			}
		}
	}
	return nil
}

// head gives a packet the headers that hold where it lies.
func (f *File) head(p *libav.Packet) {
	var header, lead int64 // where each begins
	for _, h := range f.container.Headers {
		if !f.is(p.Stream, h.Stream) {
			continue
		}
		for _, from := range h.From {
			switch {
			case from > p.Position:
			case h.InBand && from >= lead:
				lead, p.Lead = from, h.Data
			case !h.InBand && from >= header:
				header, p.Header = from, h.Data
			}
		}
	}
}

// Lead gives a keyframe, at which a decoder is to start, the parameter sets that it relies on, in a title
// that an earlier release planned from samples. It reads back to the last keyframe that has any.
func (f *File) Lead(key *libav.Packet) error {
	if !f.container.Repeated || !key.Key {
		return nil
	}
	stream := f.Stream(key.Stream)
	if sets, _ := parameterSets(stream.Codec, stream.Extradata, key.Data()); sets != nil {
		return nil
	}
	earlier, err := Open(f.source, f.container, f.container.Video)
	if err != nil {
		return err
	}
	defer earlier.Close()
	unread := key.Position
	return earlier.Approach(key.Time()-time.Second, func(_ time.Duration, start bool) error {
		for end := unread; ; {
			p, err := earlier.Next()
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return err
			}
			if sets, _ := parameterSets(stream.Codec, stream.Extradata, p.Data()); sets != nil && p.Key && p.Position < end {
				key.Lead = sets
			}
			p.Free()
			unread = min(unread, p.Position)
			if p.Position >= end {
				break
			}
		}
		if key.Lead == nil && !start {
			return ErrLate
		}
		return nil
	})
}
