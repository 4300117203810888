// Package colour converts pictures between colour systems, and maps high dynamic range to standard.
//
// FFmpeg's filters for that work in floating point, with code that they pick by processor, so two
// nodes need not agree on their bytes. This works with tables of integers.
package colour

import (
	"errors"
	"fmt"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// The numbers of ITU-T H.273. Those up to smpte240 mean the same for matrices and primaries.
const (
	bt709    = 1
	unknown  = 2
	fcc      = 4
	bt601PAL = 5
	bt601    = 6
	smpte240 = 7
	bt2020   = 9

	yCgCo, bt2020Constant = 8, 10 // matrices
	dciP3, displayP3      = 11, 12

	gamma22, gamma28, linear, sRGB, pq, cinema, hlg = 4, 5, 8, 13, 16, 17, 18 // transfers
)

var (
	// Standard is BT.709.
	Standard = recipe.Colour{Matrix: bt709, Primaries: bt709, Transfer: bt709}
	// OfXYZ is the system of what FFmpeg's scaler makes of a cinema's XYZ.
	OfXYZ = recipe.Colour{Matrix: bt601, Primaries: bt709, Transfer: bt709}
)

// Labelled reports whether a number names a matrix of YCbCr, primaries or a transfer. The others are reserved, or say RGB.
func Labelled(label int) bool { return label > 0 && label != unknown && label != 3 }

// HDR reports whether a transfer is one of high dynamic range.
func HDR(transfer int) bool { return transfer == pq || transfer == hlg }

// Resolve fills in the labels that a picture lacks: from its container's, and else by its size, as players do.
func Resolve(own, container recipe.Colour, width, height int) recipe.Colour {
	first := func(labels ...int) int {
		for _, label := range labels {
			if Labelled(label) {
				return label
			}
		}
		return 0
	}
	c := recipe.Colour{Transfer: first(own.Transfer, container.Transfer, bt709), Primaries: first(own.Primaries, container.Primaries)}
	guess := bt601
	isHDR := c.Transfer == pq || c.Transfer == hlg
	switch {
	case c.Primaries == bt2020, c.Primaries == 0 && isHDR:
		guess = bt2020
	case width >= 1280 || height > 576:
		guess = bt709
	}
	c.Matrix = first(own.Matrix, container.Matrix, guess)
	switch c.Matrix {
	case fcc, bt601PAL:
		c.Matrix = bt601
	case bt2020Constant:
		c.Matrix = bt2020
	}
	switch {
	case c.Primaries != 0:
	case c.Matrix == bt2020:
		c.Primaries = bt2020
	case c.Matrix != bt601 || guess != bt601:
		c.Primaries = bt709
	case height == 576:
		c.Primaries = bt601PAL
	default:
		c.Primaries = bt601
	}
	return c
}

// Check says why a system can't be converted.
func Check(c recipe.Colour) error {
	if _, known := weights[c.Matrix]; !known && c.Matrix != yCgCo {
		return fmt.Errorf("its colours use matrix %d of H.273, which wick can't convert", c.Matrix)
	}
	return nil
}

// CheckLight says why a new title can't be made of a system whose matrix passes Check.
func CheckLight(c recipe.Colour) error {
	const log100, log316, xyz = 9, 10, 10
	if c.Transfer == log100 || c.Transfer == log316 {
		return fmt.Errorf("its brightness is logarithmic (transfer %d of H.273), which wick can't convert", c.Transfer)
	}
	if c.Primaries == xyz {
		return errors.New("its primaries are XYZ, which wick converts only in a cinema's JPEG 2000")
	}
	return nil
}

// Output is the system in which to show a source. BT.601 is passed on, since every player knows it.
func Output(c recipe.Colour) recipe.Colour {
	out := Standard
	if c.Matrix == bt601 && !needsLight(c) {
		out.Matrix = bt601
		if c.Primaries == bt601 || c.Primaries == bt601PAL {
			out.Primaries = c.Primaries
		}
	}
	return out
}

// Alike reports whether samples of one system can pass for those of an Output.
func Alike(c, output recipe.Colour) bool { return c.Matrix == output.Matrix && !needsLight(c) }

// needsLight reports whether a system differs from a standard display's by more than its matrix.
func needsLight(c recipe.Colour) bool {
	_, wide := gamuts[c.Primaries]
	return wide || c.Transfer == pq || c.Transfer == hlg || c.Transfer == linear
}

// Labels is an Output as x264's settings.
func Labels(output recipe.Colour) string {
	names := map[int]string{bt709: "bt709", bt601: "smpte170m", bt601PAL: "bt470bg"}
	return fmt.Sprintf("fullrange=off:colormatrix=%s:colorprim=%s:transfer=bt709:chromaloc=0", names[output.Matrix], names[output.Primaries])
}

// weights are the shares of red and of blue in each matrix's luma.
var weights = map[int][2]float64{bt709: {0.2126, 0.0722}, bt601: {0.299, 0.114}, smpte240: {0.212, 0.087}, bt2020: {0.2627, 0.0593}}

// gamuts change wide primaries to BT.709's, in linear light. White stays white.
var gamuts = map[int][9]float64{
	bt2020:    {1.6605, -0.5876, -0.0729, -0.1246, 1.1329, -0.0083, -0.0182, -0.1006, 1.1188},
	displayP3: {1.2249, -0.2249, 0, -0.0421, 1.0421, 0, -0.0196, -0.0786, 1.0982},
	dciP3:     {1.1575, -0.1550, -0.0025, -0.0415, 1.0456, -0.0041, -0.0181, -0.0786, 1.0967},
}
