//go:build libav

package probe

import (
	"bytes"
	"fmt"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/fields"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// codestream is what the main header of a picture of JPEG 2000 says. See ITU-T T.800, annex A.
type codestream struct {
	highThroughput bool
	depth          int
	// ambiguous says that it has three components of one size, and nothing that tells RGB from YCbCr.
	ambiguous bool
}

func readCodestream(packet []byte) (c codestream) {
	const (
		start, codingStyle = "\xff\x4f\xff\x51", "\xff\x52\x00"
		// These are offsets from the end of the two markers above.
		capabilities, components, firstComponent, transform = 2, 37, 38, 5
	)
	before, size, _ := bytes.Cut(packet, []byte(start))
	if len(size) < firstComponent+3*3 {
		return c
	}
	c.highThroughput = size[capabilities]&0x40 != 0
	c.depth = int(size[firstComponent]&0x7f) + 1
	const notSubsampled = "\x01\x01"
	full := size[components] == 3 && string(size[firstComponent+4:][:2]) == notSubsampled
	_, style, _ := bytes.Cut(size, []byte(codingStyle))
	decorrelated := len(style) > transform && style[transform] != 0 // which only RGB and XYZ are
	c.ambiguous = full && !decorrelated && !bytes.Contains(before, []byte("colr"))
	return c
}

// chooseJPEG2000 allows for what FFmpeg's own decoder of it does not know.
func chooseJPEG2000(scan *demux.Scan, p *recipe.Video) error {
	t := scan.Video
	header := readCodestream(t.Opening)
	// Before FFmpeg 6.1 its own decoder gives grey. Later releases drop libopenjpeg's.
	if header.highThroughput && libav.HasDecoder("libopenjpeg") {
		p.Decoder = "libopenjpeg"
	}
	if demux.SecondField(t.Opening) >= 0 {
		p.Fields = recipe.PairedTop
		if scan.Declared.BottomFirst {
			p.Fields = recipe.PairedBottom
		}
	}
	// In a transport stream, a header says that fields follow, and libavformat parts them without their times.
	before, _, _ := bytes.Cut(t.Opening, []byte("\xff\x4f"))
	if p.Fields == recipe.Together && bytes.Contains(before, []byte("elsm")) && bytes.Contains(before, []byte("fiel")) {
		return encode.Fault("it is JPEG 2000 in separate fields, which wick can't pair in a transport stream")
	}
	// The decoder takes such components for RGB.
	if header.ambiguous && !scan.DeclaresRGB && !t.Format.XYZ() {
		p.Format = "yuv444p"
		if header.depth > 8 {
			p.Format += fmt.Sprint(header.depth, "le")
		}
	}
	return nil
}

// checkYCbCr takes back the recipe's Format unless the pictures bear it out. Most containers declare nothing, and
// FFmpeg's muxer of MXF declares YCbCr whatever it is given.
func checkYCbCr(pictures *decode.Decoder, t *demux.Track, p *recipe.Video) error {
	if p.Format == "" {
		return nil
	}
	var grey fields.Greyer
	defer grey.Close()
	for _, at := range glimpseTimes(t, p, maxGlimpses) {
		if err := pictures.Cue(decode.Window{From: at, To: at}, decode.Careful); err != nil {
			return err
		}
		_, current, _, err := pictures.At(at)
		if err != nil {
			return err
		}
		small, err := grey.Of(current.Frame, 128)
		if err != nil {
			return err
		}
		possible := likeYCbCr(small)
		small.Free()
		if !possible {
			p.Format = ""
			pictures.Stop()
			break
		}
	}
	return nil
}

// likeYCbCr reports whether a 4:2:0 picture's samples are what they are labelled as. Where RGB is taken for YCbCr,
// whatever is dark, bright or vivid stands for no colour, and in whatever is dull the chroma follows the luma.
func likeYCbCr(f *libav.Frame) bool {
	const neutral, slack = 128, 64 // for another matrix or range
	abs := func(n int) int { return max(n, -n) }
	g := f.Geometry()
	var all, impossible, fromNeutral, fromLuma int
	for y := range g.Height / 2 {
		for x := range g.Width / 2 {
			luma, cb, cr := int(f.Row(0, 2*y)[2*x]), int(f.Row(1, y)[x])-neutral, int(f.Row(2, y)[x])-neutral
			red, green, blue := luma+3*cr/2, luma-(cb+2*cr)/4, luma+7*cb/4
			all++
			if min(red, green, blue) < -slack || max(red, green, blue) > 255+slack {
				impossible++
			}
			fromNeutral += abs(cb) + abs(cr)
			fromLuma += abs(cb+neutral-luma) + abs(cr+neutral-luma)
		}
	}
	return 10*impossible <= all && fromNeutral <= 2*fromLuma
}
