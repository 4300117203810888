//go:build libav

package probe

import (
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/video"
)

// This file has savings that suit only some titles. journal/below-the-floor.md has their figures.

// mayGoUnfiltered reports whether a source is scaled down so far that the edges of its blocks vanish by themselves.
// That spares a sixth of decoding 4K. At a source's own size, the edges would cost up to a fifth more bits.
func mayGoUnfiltered(codec string, source video.Look, top recipe.Rung) bool {
	// Any ladder up to 1080p gets the same answer, so a change among those keeps the rungs that they share.
	largest := max(top.Width*top.Height, 1920*1080)
	return hasLoopFilter(codec) && source.Width*source.Height >= 2.9*float64(largest)
}

func hasLoopFilter(codec string) bool { return codec == "h264" || codec == "hevc" }

// referencesFor gives a rung's Method.References. Text that scrolls by whole lines at 1080p moves by ninths of a line
// at 480p, and is the same again only nine pictures on. So a small rung of a flat title keeps that many.
func referencesFor(tuning recipe.Tuning, rung *recipe.Rung) int {
	const references, keptInLevel31 = 9, 18000 // macroblocks
	blocks := (rung.Width + 15) / 16 * ((rung.Height + 15) / 16)
	if tuning == recipe.Even || references*blocks > keptInLevel31 {
		return 0
	}
	return references
}
