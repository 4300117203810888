//go:build libav

package probe

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/colour"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/engine/video"
)

// A decoder that reports no error may still give the wrong thing: grey for a feature that it lacks, one
// field for a frame, or samples that are not the colours they seem to be. This file compares what it gives
// with what the container and the stream declare. Each difference is mended in the recipe, or refuses the
// source with its cause. What the title can't show, though its picture is right, becomes a remark.

// chooseDecoding reads the first packet for what libavcodec's usual decoder would get wrong.
func (f *film) chooseDecoding(scan *demux.Scan, p *recipe.Video) error {
	t := scan.Video
	switch t.Codec {
	case "jpeg2000":
		return chooseJPEG2000(scan, p)
	case "vp8", "vp9":
		if t.Metadata["alpha_mode"] != "1" {
			break
		}
		// Only libvpx decodes the second stream in which WebM keeps alpha.
		if name := map[string]string{"vp8": "libvpx", "vp9": "libvpx-vp9"}[t.Codec]; libav.HasDecoder(name) {
			p.Decoder = name
		} else {
			f.remark("Its transparency is left out, since this FFmpeg lacks libvpx: what should be hidden shows.")
		}
	case "dnxhd":
		const flags, alpha = 7, 1
		if len(t.Opening) > flags && t.Opening[flags]&alpha != 0 {
			f.remark("Its transparency is left out, since FFmpeg does not decode that of DNxHR: what should be hidden shows.")
		}
	}
	if t.Layered() {
		f.remark("It has a second layer of video, such as another eye's view or transparency, which is left out.")
	}
	if t.Spherical {
		f.remark("It is spherical video, and is shown flat.")
	}
	return nil
}

func (f *film) remark(format string, values ...any) {
	f.remarks = append(f.remarks, fmt.Sprintf(format, values...))
}

// narrowestField is the least width over height of a picture that can only be a field. One of 4:3 has 2.67.
const narrowestField = 2.45

// weaveFields has the decoder pair the pictures of HEVC that are marked as fields. Encoders are also given whole
// frames and told to mark them so. Those come fewer than 48 times a second, and have a frame's shape.
func weaveFields(pictures *decode.Decoder, t *demux.Track, p *recipe.Video) error {
	const slowestFields = time.Second / 47
	if t.Codec != "hevc" {
		return nil
	}
	if err := pictures.Cue(decode.Window{From: p.First, To: p.First}, decode.Careful); err != nil {
		return err
	}
	_, first, second, err := pictures.At(p.First)
	if err != nil {
		return err
	}
	marked, top := first.Fields()
	look := video.LookOf(first.Frame, p)
	shapedAsField := marked && look.Width > narrowestField*look.Height
	if p.Step > slowestFields && !shapedAsField {
		return nil
	}
	if marked && second != nil {
		if alsoMarked, alsoTop := second.Fields(); alsoMarked && alsoTop == top {
			return encode.Fault("it is HEVC in separate fields, of which FFmpeg decodes only one in each frame")
		}
	}
	p.Fields = recipe.MarkedTop
	if marked && !top {
		p.Fields = recipe.MarkedBottom
	}
	pictures.Stop()
	return nil
}

// holdToDeclared checks some glimpses, of which the first is of the opening. It updates their looks.
func (f *film) holdToDeclared(scan *demux.Scan, p *recipe.Video, all []glimpse) error {
	t, first := scan.Video, all[0]
	for _, g := range all {
		if err := checkColours(t, g); err != nil {
			return err
		}
		// Damage can pass for any feature, but hardly for the same one at every point.
		if g.unsupported != "" && 2*count(all, func(other glimpse) bool { return other.unsupported == g.unsupported }) > len(all) {
			return lacksFeature(t, g.unsupported)
		}
	}
	if err := checkMatrices(t); err != nil {
		return err
	}
	// A picture that is transparent throughout has a fourth channel that nobody filled in.
	p.Alpha = slices.ContainsFunc(all, func(g glimpse) bool { return g.visible })
	transparent := slices.ContainsFunc(all, func(g glimpse) bool { return g.transparent })
	f.transparent = transparent && p.Alpha
	if transparent && !p.Alpha {
		f.remark("Its alpha would hide all of the picture wherever the import looked, so it is ignored.")
	}

	p.Levels = cmp.Or(f.rangeOfRGB(all), rangeOf(scan, first))
	f.compareColours(scan.Declared.Colour, first.labels.Colour)
	if err := f.checkSize(scan, p, all); err != nil {
		return err
	}
	if err := f.chooseEye(t, p, all); err != nil {
		return err
	}
	for i := range all {
		all[i].look = all[i].labels.Look(p)
	}
	return nil
}

// compareColours names labels that leave the colours in doubt.
func (f *film) compareColours(container, own libav.Colour) {
	const constantLuminance = 10
	if colour.Labelled(container.Transfer) && colour.Labelled(own.Transfer) && colour.HDR(container.Transfer) != colour.HDR(own.Transfer) {
		f.remark("Its container and its codec disagree on whether it is HDR (transfers %d and %d of H.273), and the codec is believed: check its colours.",
			container.Transfer, own.Transfer)
	}
	if own.Matrix == constantLuminance {
		f.remark("It is labelled as BT.2020 of constant luminance, and is taken for the usual kind: check its vivid colours.")
	}
}

// rangeOfRGB believes a label of limited range only if the samples bear it out. Many tools write that label on all video.
func (f *film) rangeOfRGB(all []glimpse) recipe.Levels {
	switch {
	case slices.ContainsFunc(all, func(g glimpse) bool { return g.overflows }):
		f.remark("It is labelled as RGB of limited range, but its samples go beyond that, so it is taken for full range: check its blacks.")
	case slices.ContainsFunc(all, func(g glimpse) bool { return g.limitedRGB }):
		return recipe.LimitedRGB
	}
	return recipe.AsLabelled
}

// rangeOf knows two ways in which a declared range gets lost.
func rangeOf(scan *demux.Scan, first glimpse) recipe.Levels {
	own := first.labels.Colour
	switch {
	case own.FullRange:
	case scan.Declared.Colour.FullRange && !colour.Labelled(own.Matrix): // a decoder that finds no labels says limited
		return recipe.FullRange
	case first.size.Format.Grey() && slices.Contains([]string{"hevc", "av1"}, scan.Video.Codec): // which always state a range
		return recipe.LimitedGrey
	}
	return recipe.AsLabelled
}

func lacksFeature(t *demux.Track, complaint string) error {
	return encode.Fault("FFmpeg can't decode this kind of %s: its decoder says %.200q", t.Codec, complaint)
}

// dolbyEntries are the sample entries of Dolby Vision that an ordinary decoder is not meant to show.
var dolbyEntries = []string{"dvh1", "dvhe", "dva1", "dvav", "dav1"}

// checkColours refuses samples that wick would take for other colours than they are.
func checkColours(t *demux.Track, g glimpse) error {
	// FFmpeg 5.1 reads the metadata of HEVC only. In AV1 it follows this header of ITU-T T.35.
	const dolbyInAV1 = "\xb5\x00\x3b\x00\x00\x08\x00"
	inAV1 := t.Codec == "av1" && bytes.Contains(t.Opening, []byte(dolbyInAV1))
	hinted := inAV1 || slices.Contains(dolbyEntries, t.Tag)
	// A base layer that others can show says what its colours are.
	unlabelled := g.labels.Colour.FullRange && !colour.Labelled(g.labels.Colour.Matrix)
	seemsDolbyOnly := hinted && unlabelled
	if g.dolbyOnly || seemsDolbyOnly {
		return demux.ErrDolbyOnly
	}
	if g.size.Format.XYZ() {
		return nil
	}
	if err := cmp.Or(colour.Check(g.look.System), colour.CheckLight(g.look.System)); err != nil {
		return encode.Fault("%w", err)
	}
	return nil
}

// checkMatrices refuses the matrices that H.273 gained after FFmpeg 5.1, which reports them as undeclared. None is
// YCbCr. Higher numbers are still reserved, so they are a writer's mistake, and count as undeclared.
func checkMatrices(t *demux.Track) error {
	const iptC2, yCgCoRo = 15, 17
	for _, matrix := range t.Matrices {
		if iptC2 <= matrix && matrix <= yCgCoRo {
			return encode.Fault("%w", colour.Check(recipe.Colour{Matrix: matrix}))
		}
	}
	return nil
}

// checkSize compares the pictures' size with the container's.
func (f *film) checkSize(scan *demux.Scan, p *recipe.Video, glimpses []glimpse) error {
	const padding = 32 // of a codec's blocks, or of blanking
	width, height := scan.Declared.Width, scan.Declared.Height
	near := func(a, b int) bool { return max(a-b, b-a) <= padding }
	fits := func(g glimpse) bool { return near(g.size.Width, width) && near(g.size.Height, height) }
	// A container may give the size of the single fields that were woven.
	if width == 0 || height == 0 || p.Fields != recipe.Together || slices.ContainsFunc(glimpses, fits) {
		return nil
	}
	got := glimpses[0].size
	if !near(got.Width, width) || !near(2*got.Height, height) {
		f.remark("Its container declares %d×%d, but its pictures are %d×%d: check its shape.", width, height, got.Width, got.Height)
		return nil
	}
	if f.rate.value() > 47 || doubled(scan.Video) {
		return encode.Fault("its container declares %d×%d, but each packet holds one field of %d×%d, in a way that wick can't pair",
			width, height, got.Width, got.Height)
	}
	// Only one field of each frame was kept, so each line stands for two.
	f.remark("It holds only one field of each frame, so it has %d lines where its container declares %d.", got.Height, height)
	if look := glimpses[0].look; look.Width > narrowestField*look.Height {
		stretch(p, glimpses[0], 1, 2)
	}
	return nil
}

// doubled reports whether a stream has about two packets for each frame that its container declares.
func doubled(t *demux.Track) bool {
	return t.Stated > 0 && float64(t.Packets) > 1.5*t.Stated.Seconds()*t.FrameRate.Value()
}

// stretch multiplies the width of a title's pixels by a fraction.
func stretch(p *recipe.Video, like glimpse, above, below int) {
	if p.PixelShape[0] == 0 {
		p.PixelShape = [2]int{max(1, like.labels.PixelShape.Num), max(1, like.labels.PixelShape.Den)}
	}
	p.PixelShape[0] *= above
	p.PixelShape[1] *= below
}
