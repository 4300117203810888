package hls

import (
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/serve/drm"
	"github.com/wick-cluster/wick/internal/serve/offer"
)

// EncryptedWith gives the timeline of the same track under a key. A nil key leaves it clear.
func (t Timeline) EncryptedWith(key *drm.Key) Timeline {
	t.keyLines = key.HLS("EXT-X-KEY")
	return t
}

// appendSessionKeys names each key once in a multivariant playlist, so that a player can ask for its licences early.
func appendSessionKeys(out []byte, o offer.Offer) []byte {
	var written []string
	for _, t := range slices.Concat(o.Video, o.Sound) {
		for line := range strings.Lines(t.Key.HLS("EXT-X-SESSION-KEY")) {
			if !slices.Contains(written, line) {
				written = append(written, line)
				out = append(out, line...)
			}
		}
	}
	return out
}
