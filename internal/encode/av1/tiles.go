package av1

import "errors"

// Range is the bytes of a sample from one offset up to another.
type Range struct{ From, To int }

// Stream follows a track's samples, from one that has a keyframe. The zero value is ready.
type Stream struct {
	tools
	// orderHints has that of the frame in each of the decoder's buffers.
	orderHints [8]int
}

// Tiles finds the data of each tile in the stream's next sample.
func (s *Stream) Tiles(sample []byte) (tiles []Range, _ error) {
	for rest := sample; len(rest) > 0; {
		o, after, err := cut(rest)
		if err != nil {
			return nil, err
		}
		rest = after
		switch {
		case o.kind == typeSequenceHeader:
			s.tools, err = readSequence(o.payload)
		case o.kind == typeTemporalDelimiter, o.kind == typeMetadata:
		case s.width == 0:
			err = errors.New("a frame of AV1 comes before its sequence header")
		case o.kind == typeFrameHeader:
			// It can only show a frame that is in a buffer. That changes no buffer, since no keyframe is hidden.
			r := bitReader{data: o.payload}
			r.refuse(!r.flag()) // show_existing_frame
			err = r.err
		case o.kind == typeFrame:
			tiles, err = s.appendTiles(tiles, o.payload, len(sample)-len(rest)-len(o.payload))
		default:
			err = errUnsupported
		}
		if err != nil {
			return nil, err
		}
	}
	return tiles, nil
}

// appendTiles reads a frame's OBU, whose payload lies at an offset in its sample.
func (s *Stream) appendTiles(tiles []Range, payload []byte, offset int) ([]Range, error) {
	f := frame{Stream: s, bitReader: bitReader{data: payload}}
	f.readHeader()
	f.align()
	if f.tileCount > 1 {
		f.refuse(f.flag()) // tile_start_and_end_present_flag
		f.align()
	}
	for left := f.tileCount; left > 0 && f.err == nil; left-- {
		size := len(payload) - f.at/8
		if left > 1 {
			size = 1
			for i := range f.tileSizeBytes {
				size += f.bits(8) << (8 * i)
			}
		}
		from := f.at / 8
		if size == 0 || size > len(payload)-from {
			return nil, errTruncated
		}
		tiles = append(tiles, Range{offset + from, offset + from + size})
		f.at += 8 * size
	}
	return tiles, f.err
}
