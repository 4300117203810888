//go:build libav

package decode

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// A sparse decoder gives only the pictures that others refer to. Each packet says that of itself, so the pictures are
// the same by any way in. The rest are usually kept from the decoder, which is the saving. A thorough decoder decodes
// them too and drops them afterwards, so a false alarm of damage changes no picture.
//
// Where every picture stands alone, as in ProRes, it gives as many as its rung shows, chosen by their times.

// DecodeFor has the decoder take a rung's shortcuts, and no others, from its next cue on.
func (r *Decoder) DecodeFor(method recipe.Method) {
	shortcuts := recipe.Method{Sparse: method.Sparse, Unfiltered: method.Unfiltered}
	if method.Sparse {
		shortcuts.Every, shortcuts.Kept = method.Every, method.Kept
	}
	if shortcuts != r.shortcuts {
		r.Stop()
	}
	r.shortcuts, r.keptTimes = shortcuts, shortcuts.Kept.List()
}

// withholds reports whether the decoder is not to get a packet.
func (r *Decoder) withholds(p *libav.Packet) bool {
	if !r.shortcuts.Sparse || !r.canDoWithout(p) || r.isKept(p) {
		return false
	}
	if r.thorough {
		r.disposed = append(r.disposed, p.PTS)
		return false
	}
	r.skippedPictures = true
	return true
}

func (r *Decoder) isKept(p *libav.Packet) bool {
	return slices.ContainsFunc(r.keptTimes, func(at time.Duration) bool { return (p.PTS - at).Abs() < time.Millisecond })
}

// isDisposable reports whether the other pictures are the same if the decoder never gets a packet.
func (r *Decoder) isDisposable(p *libav.Packet) bool {
	if r.keepsMatrices {
		return demux.Disposable(r.codec, p.Data())
	}
	return demux.Unreferenced(r.codec, p.Data())
}

func (r *Decoder) canDoWithout(p *libav.Packet) bool {
	if !IsIntraOnly(r.codec) {
		return r.isDisposable(p)
	}
	number := int((p.PTS - r.p.First).Round(r.p.Step) / r.p.Step)
	return number%max(1, r.shortcuts.Every) != 0
}

// IsIntraOnly reports whether no picture of a codec ever refers to another.
func IsIntraOnly(codec string) bool {
	return slices.Contains([]string{"prores", "dnxhd", "jpeg2000", "v210"}, codec)
}
