//go:build libav

package demux

import (
	"io"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// maxIndexBytes is ample for a header and the cues of a whole day.
const maxIndexBytes = 64 << 20

// rationed is a source whose reads fail once so many bytes have been read.
type rationed struct {
	Source
	left int64
}

func (r *rationed) ReadAt(p []byte, offset int64) (int, error) {
	r.left -= int64(len(p))
	if r.left < 0 {
		return 0, io.ErrUnexpectedEOF
	}
	return r.Source.ReadAt(p, offset)
}

// hasIndex reports whether a demuxer that has just opened the file can seek anywhere in it without
// reading up to there.
func (s *Scan) hasIndex(picture *Track, length time.Duration) bool {
	if s.format != matroska && s.format != flash {
		return !streamed(s.format)
	}
	// A demuxer that finds no index reads on to make one, so it is given only so much to read.
	source := &rationed{Source: s.Source, left: min(s.Source.Size()/2, maxIndexBytes)}
	f, err := Open(source, &recipe.Container{Format: s.format, Video: Name(picture.Stream)})
	if err != nil {
		return false
	}
	defer f.Close()
	guide := f.guide()
	if guide < 0 {
		return false
	}
	_ = f.SeekTime(guide, picture.Start) // Matroska's cues are read at the first seek
	count := f.Entries(guide)
	return source.left >= 0 && count > 0 && f.Entry(guide, count-1).At-picture.Start >= length-picture.GOP-min(length/10, time.Minute)
}

// index makes an index for a container that lacks one.
func (s *Scan) index(in *libav.Input, layout mp4Layout) {
	p := s.Video
	switch {
	case streamed(s.format):
		s.Container.Index = recipe.NewIndex(p.Keys)
	case len(layout.fragments) > 0:
		s.indexFragments(layout)
	case !s.hasIndex(p, p.End-p.Start):
		var marks []recipe.Keyframe // as the demuxer has noted them on its way
		for n := range in.Entries(p.Index) {
			if e := in.Entry(p.Index, n); e.Key {
				marks = append(marks, recipe.Keyframe{At: e.At, Position: e.Position})
			}
		}
		s.Container.Index = recipe.NewIndex(marks)
	}
}

// indexFragments marks the fragments of an MP4. Some have no times of their own, and can only be
// placed by adding up all before them. So each mark is tried, and if one fails there is no index.
func (s *Scan) indexFragments(layout mp4Layout) {
	marks := []recipe.Keyframe{{At: s.Video.Start, Position: layout.fragments[0]}}
	times := map[int64]time.Duration{}
	for _, key := range s.Video.Keys {
		marks, times[key.Position] = append(marks, recipe.Keyframe{At: key.At, Position: layout.fragmentOf(key.Position)}), key.At
	}
	c := s.Container
	c.Index = recipe.NewIndex(marks)
	f, err := Open(s.Source, &c, c.Video)
	if err != nil {
		return
	}
	defer f.Close()
	for _, m := range f.keyframes {
		if _, err := f.Seek(m.At); err != nil {
			return
		}
		for key := false; !key; {
			p, err := f.Next()
			if err != nil {
				return
			}
			p.Free()
			key = p.Key && !p.Hidden
			if key && p.Time() != times[p.Position] {
				return
			}
		}
	}
	s.Container = c
}
