//go:build libav

package demux

import (
	"encoding/binary"
	"io"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// An AVI's packets have no times, and are timed by their count. A demuxer passes over zeros in silence, so lost
// packets leave no pause: all later ones come early, by another length in each stream. Nor is a pause a sign of
// loss, since a dropped frame is an empty chunk. What tells the two apart is that every byte of a sound file lies in
// a chunk, padding included. So a scan follows the chunks between its packets, and notes where their chain breaks.

const chunkHeader = 8

// breaks describes the bytes of an AVI that lie in no chunk.
type breaks struct {
	total, longest int64
	at             time.Duration // the time of the first packet after the longest
}

// followChunks checks the bytes between the packets so far and the next one.
func (s *Scan) followChunks(p *libav.Packet) {
	header := p.Position - chunkHeader
	from := s.reached + s.reached%2 // a chunk is padded to an even length
	if s.reached == 0 || header <= from || p.Time() == libav.Never {
		return
	}
	stray := header - endOfChunks(s.Source, from, header)
	s.breaks.total += stray
	if stray > s.breaks.longest {
		s.breaks.longest, s.breaks.at = stray, p.Time()
	}
}

// endOfChunks follows chunks from a position, into lists, and gives where they stop, or else the limit.
func endOfChunks(file io.ReaderAt, from, limit int64) int64 {
	for from < limit {
		name, size := chunkAt(file, from)
		switch name {
		case "":
			return from
		case "RIFF", "LIST":
			from += chunkHeader + 4 // and the name of the list
		default:
			from += chunkHeader + size + size%2
		}
	}
	return limit
}

// chunkAt gives no name if the bytes at a position are not a chunk's header.
func chunkAt(file io.ReaderAt, position int64) (name string, size int64) {
	header := make([]byte, chunkHeader)
	_, err := file.ReadAt(header, position)
	if err != nil || slices.ContainsFunc(header[:4], func(b byte) bool { return b < ' ' || b > '~' }) {
		return "", 0
	}
	return string(header[:4]), int64(binary.LittleEndian.Uint32(header[4:]))
}

// endOfRIFF gives the end of an AVI as its own headers state it. Whatever follows is padding.
// A file that was never closed states no size, and then this is the end of the file.
func (s *Scan) endOfRIFF() (end int64) {
	for {
		name, size := chunkAt(s.Source, end)
		if name != "RIFF" || size == 0 {
			break
		}
		end += chunkHeader + size + size%2
	}
	if end < s.reached {
		return s.Source.Size()
	}
	return min(end, s.Source.Size())
}

// inStep refuses an AVI that has lost enough packets for a viewer to notice, and notes a smaller loss as a hole.
func (s *Scan) inStep() error {
	const noticed = 200 * time.Millisecond
	if s.breaks.total == 0 {
		return nil
	}
	lost := s.lostToBreaks()
	if lost >= noticed {
		return encode.Fault("it holds zeros in place of pictures at %s, which would put the rest of an AVI out of step: copy it again",
			(s.breaks.at - s.Video.Start).Round(100*time.Millisecond))
	}
	if lost > s.Video.Longest/2 {
		s.Video.Holes = append(s.Video.Holes, recipe.TimeRange{From: s.breaks.at, To: s.breaks.at + lost})
	}
	return nil
}

// lostToBreaks is the most time that any stream has lost. Some programs fill sectors with bare zeros, so a break
// is a loss only if a stream is shorter than its header states, or if there is no such statement and the break is long.
func (s *Scan) lostToBreaks() (lost time.Duration) {
	const largestSector = 4096
	isLong := s.breaks.longest >= largestSector
	if s.Video.Stated == 0 {
		if !isLong {
			return 0
		}
		return time.Duration(float64(s.Video.End) * float64(s.breaks.total) / float64(max(1, s.taken)))
	}
	lost = s.Video.Stated - s.Video.End
	for _, t := range s.Tracks {
		if t.Kind == libav.Audio && isLong { // whose stated length is often a little wrong
			lost = max(lost, t.Stated-t.End)
		}
	}
	return lost
}
