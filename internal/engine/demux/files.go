//go:build libav

package demux

import (
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// maxKept is enough for a viewer's audio and subtitles, and for another's.
const maxKept = 4

// Files keeps the demuxers that were last used on one source, since opening a long film reads its whole index.
type Files struct {
	Source Source
	kept   []*File // the last used comes last
}

// coding is what a decoder is told of a stream, and a parser may change as it reads.
type coding struct {
	codec, layout string
	rate          int
}

func (f *File) codings() []coding {
	all := make([]coding, len(f.streams))
	for i, name := range f.streams {
		if n := f.find(name); n >= 0 {
			s := f.Stream(n)
			all[i] = coding{s.Codec, s.Layout, s.SampleRate}
		}
	}
	return all
}

// Open gives a demuxer for some streams. It may be at any point of the file, and must not be closed.
// One whose parser has changed a stream's coding is not used again, or a segment's bytes would depend
// on which was made before it.
func (fs *Files) Open(c *recipe.Container, streams ...recipe.Stream) (f *File, err error) {
	if i := slices.IndexFunc(fs.kept, func(f *File) bool { return slices.Equal(f.streams, streams) }); i >= 0 {
		f = fs.kept[i]
		fs.kept = slices.Delete(fs.kept, i, i+1)
		if !slices.Equal(f.opened, f.codings()) {
			f.Close()
			f = nil
		}
	}
	if f == nil {
		f, err = Open(fs.Source, c, streams...)
		if err != nil {
			return nil, err
		}
	}
	fs.kept = append(fs.kept, f)
	if len(fs.kept) > maxKept {
		fs.kept[0].Close()
		fs.kept = fs.kept[1:]
	}
	return f, nil
}

// Close frees the demuxers. Files can be used again afterwards.
func (fs *Files) Close() {
	for _, f := range fs.kept {
		f.Close()
	}
	fs.kept = nil
}
