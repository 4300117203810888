package fmp4

import "strings"

// SoleTrack is the id of the track in a file that has one.
const SoleTrack Track = 1

// CMAF is the header of a CMAF track.
func (v Video) CMAF() []byte { return cmafHeader(v.track()) }

// CMAF is the header of a CMAF track.
func (a Audio) CMAF() []byte { return cmafHeader(a.track()) }

func cmafHeader(t track, brands ...string) []byte {
	t.id = SoleTrack
	return header("cmfc\x00\x00\x00\x00iso6cmfc"+strings.Join(brands, ""), t)
}

// Overhead is the bytes of a fragment of one track beside those of its samples.
func Overhead(samples int) int { return emptyFragment + 16*samples }

var emptyFragment = len(Fragment(1, Run{}))
