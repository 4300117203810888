//go:build libav

package demux

import (
	"cmp"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// choose picks the film: a stream that decodes, and that moves and lasts as the others do, so never a
// cover or a still. Among such it takes the default or else the largest.
func (s *Scan) choose(in *libav.Input) error {
	s.refresh(in)
	programs := in.Programs()
	if s.format == transport {
		owners := s.join()
		for _, streams := range programs {
			for i, index := range streams {
				if owner, joined := owners[index]; joined {
					streams[i] = owner
				}
			}
		}
	}
	var videos []*Track
	var most int
	var longest time.Duration
	for _, t := range s.Tracks {
		if t.Kind == libav.Video && !t.Disposition.Has(libav.Cover) {
			videos, most, longest = append(videos, t), max(most, t.Packets), max(longest, t.latest-t.Start)
		}
	}
	if len(videos) == 0 {
		return encode.Fault("it has no video")
	}
	rank := func(t *Track) []int {
		film := t.Packets >= (most+9)/10 && t.latest-t.Start >= longest/2
		return []int{one(film), one(t.playable() == nil), one(t.Disposition.Has(libav.Default)), t.Width * t.Height}
	}
	s.Video = slices.MaxFunc(videos, func(a, b *Track) int { return slices.Compare(rank(a), rank(b)) })

	own := slices.IndexFunc(programs, func(streams []int) bool { return slices.Contains(streams, s.Video.Index) })
	s.Beside = slices.DeleteFunc(slices.Clone(s.Tracks), func(t *Track) bool {
		inOtherProgram := own >= 0 && !slices.Contains(programs[own], t.Index)
		return t == s.Video || inOtherProgram
	})
	return s.Video.playable()
}

// refresh takes in what the demuxer has learnt of its streams while it read them.
func (s *Scan) refresh(in *libav.Input) {
	s.grow(in)
	for _, t := range s.Tracks {
		encrypted := t.Encrypted
		t.Stream = in.Stream(t.Index)
		t.Encrypted = t.Encrypted || encrypted
	}
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

// playable says why a video stream is not.
func (t *Track) playable() error {
	switch {
	case t.Encrypted:
		return encode.Fault("its picture is encrypted")
	case t.DolbyOnly:
		return ErrDolbyOnly
	case !t.Decodable:
		return encode.Fault("FFmpeg has no decoder for its video codec, %q", t.Tag)
	case t.Width*t.Height > libav.MaxPixels:
		return encode.Fault("its picture is %d×%d, and the limit is 8K", t.Width, t.Height)
	case t.Packets == 0:
		return encode.Fault("truncated: it has a header but no pictures")
	}
	return nil
}

// blanking counts the lines above the picture of D-10, which is MPEG-2 of keyframes alone, in sizes of its own.
// Only MXF is sure to mention them.
func blanking(p *Track) int {
	if p.Codec != "mpeg2video" || p.Width != 720 || len(p.Keys) < len(p.Pictures) {
		return 0
	}
	return map[int]int{608: 608 - 576, 512: 512 - 486}[p.Height]
}

// frame learns what the container says of the picture's edges and shape. Only some releases of
// libavformat tell of cropping, so that is read here.
func (s *Scan) frame(layout mp4Layout) {
	p := s.Video
	if p.Codec == "jpeg2000" && SecondField(p.Opening) >= 0 { // its decoder gave the size of one field
		p.Height *= 2
	}
	var c recipe.Crop
	var shownWidth, shownHeight int
	var shaped bool
	earlier := slices.DeleteFunc(slices.Clone(s.Tracks), func(t *Track) bool { return t.Kind != libav.Video || t.Index >= p.Index })
	switch s.format {
	case exchange:
		description := mxfPicture(s.Source, len(earlier))
		c, shownWidth, shownHeight = mxfCrop(description, p.Width, p.Height)
		_, s.DeclaresRGB = description[tagPixelLayout]
	case mp4:
		c, shaped = layout.crop(s.Source, p.Index, p.Width, p.Height)
		if matrix, stated := layout.matrix(s.Source, p.Index); stated {
			p.Matrices = append(p.Matrices, matrix)
		}
	case matroska:
		c, shownWidth, shownHeight = matroskaCrop(s.Source, len(earlier))
	}
	s.PixelShape = p.PixelShape
	if lines := blanking(p); c == (recipe.Crop{}) && lines > 0 { // the codec's own shape is of what is left
		s.Crop.Top = lines
		s.PixelShape = libav.Ratio{Num: p.PixelShape.Num * (p.Height - lines), Den: p.PixelShape.Den * p.Height}
		return
	}
	width, height := p.Width-c.Left-c.Right, p.Height-c.Top-c.Bottom
	if c == (recipe.Crop{}) || min(c.Left, c.Top, c.Right, c.Bottom, width-2, height-2) < 0 {
		return
	}
	s.Crop = c
	if s.format == mp4 {
		if shaped || p.PixelShape.Num == 0 {
			return
		}
		// libavformat took the shape from the track's size, as if that were of the whole picture.
		shownWidth, shownHeight = p.PixelShape.Num*p.Width, p.PixelShape.Den*p.Height
	}
	// The display size is that of the cropped picture. But tools that add a crop often leave
	// it at the shape of the whole, and then the pixels were meant to stay square.
	shownWidth, shownHeight = cmp.Or(shownWidth, width), cmp.Or(shownHeight, height)
	s.PixelShape = libav.Ratio{Num: shownWidth * height, Den: shownHeight * width}
	if shownWidth*p.Height == shownHeight*p.Width {
		s.PixelShape = libav.Ratio{Num: 1, Den: 1}
	}
}
