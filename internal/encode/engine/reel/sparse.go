//go:build libav

package reel

import (
	"github.com/wick-cluster/wick/internal/encode/engine/demux"
	"github.com/wick-cluster/wick/internal/encode/engine/libav"
	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// A sparse reel gives only the pictures that others refer to. Each packet says that of itself, so the pictures are
// the same by any way in. The rest are usually kept from the decoder, which is the saving. A thorough reel decodes
// them too and drops them afterwards, so a false alarm of damage changes no picture.

// DecodeFor has the reel take a rung's shortcuts, and no others, from its next cue on.
func (r *Reel) DecodeFor(method recipe.Method) {
	if method.Sparse != r.sparse || method.Unfiltered != r.unfiltered {
		r.Stop()
	}
	r.sparse, r.unfiltered = method.Sparse, method.Unfiltered
}

// withholds reports whether the decoder is not to get a packet.
func (r *Reel) withholds(p *libav.Packet) bool {
	if !r.sparse || !demux.Disposable(r.codec, p.Data()) {
		return false
	}
	if r.thorough {
		r.disposed = append(r.disposed, p.PTS)
		return false
	}
	r.hurried = true
	return true
}
