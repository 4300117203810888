package recipe

import (
	"bytes"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/codec"
)

// Rung is one size of the picture.
type Rung struct {
	_             struct{} `cbor:",toarray"`
	Width, Height int
	Quantizer     int // of every picture outside the hard scenes
	Budget        int // the most bytes for each of a part's frames, on average
	Peak, Average int // bits a second
	SPS, PPS      []byte

	Method Method `cbor:"-"`
}

// Method says how a rung's pictures are made. Its zero value encodes every frame of the title.
type Method struct {
	// Every, if above 1, is for how many of the title's frames each picture lasts.
	Every int `cbor:"1,keyasint,omitempty"`
	// Sparse shows only those of the source's pictures that others refer to, so that the rest need no decoding.
	Sparse bool `cbor:"2,keyasint,omitempty"`
	// Kept has the times of further pictures that a Sparse rung shows.
	Kept Times `cbor:"23,keyasint,omitempty"`
	// Copied takes the source's coded pictures as they are.
	Copied bool `cbor:"3,keyasint,omitempty"`
	// References, if set, is how many earlier pictures each may be predicted from, in place of the tuning's number.
	References int `cbor:"20,keyasint,omitempty"`
	// Quick has x264 choose each block's coding by a cheaper measure, which saves about 6% of a cluster's CPU time.
	// It also lowers SSIM by 0.1 to 0.3 dB, so no import sets it any longer. Titles that have it keep it, since their
	// bytes must not change. See journal/quick-x264.md.
	Quick bool `cbor:"21,keyasint,omitempty"`
	// Unfiltered decodes the source with no loop filter at all. Its pictures then drift until the next keyframe.
	Unfiltered bool `cbor:"22,keyasint,omitempty"`
	// IFramePeak, if set, is the bits a second that the rung's I-frames for trick play keep to.
	IFramePeak int `cbor:"24,keyasint,omitempty"`
}

// Stride is for how many of the title's frames each of the rung's pictures lasts. A part's last may last fewer.
func (r *Rung) Stride() int { return max(1, r.Method.Every) }

// A rung is stored as an array, as it has been since version 2. One with a method is a map around that array.
type (
	bareRung       Rung
	rungWithMethod struct {
		Rung   bareRung `cbor:"1,keyasint"`
		Method Method   `cbor:"2,keyasint"`
	}
)

// MarshalCBOR implements cbor.Marshaler.
func (r *Rung) MarshalCBOR() ([]byte, error) {
	if r.Method == (Method{}) {
		return cbor.Marshal((*bareRung)(r))
	}
	return cbor.Marshal(rungWithMethod{bareRung(*r), r.Method})
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *Rung) UnmarshalCBOR(data []byte) error {
	const majorTypeOfMaps = 5
	if data[0]>>5 != majorTypeOfMaps {
		return codec.Unmarshal(data, (*bareRung)(r))
	}
	var stored rungWithMethod
	err := codec.Unmarshal(data, &stored)
	*r = Rung(stored.Rung)
	r.Method = stored.Method
	return err
}

// withoutRepeatedSets leaves out each parameter set that is the same as the last rung's. Every lease carries a recipe.
func withoutRepeatedSets(rungs []Rung) []Rung {
	stored := slices.Clone(rungs)
	for i := 1; i < len(rungs); i++ {
		if bytes.Equal(rungs[i].SPS, rungs[i-1].SPS) {
			stored[i].SPS = nil
		}
		if bytes.Equal(rungs[i].PPS, rungs[i-1].PPS) {
			stored[i].PPS = nil
		}
	}
	return stored
}

// repeatSets undoes withoutRepeatedSets.
func repeatSets(rungs []Rung) {
	for i := 1; i < len(rungs); i++ {
		if rungs[i].SPS == nil {
			rungs[i].SPS = rungs[i-1].SPS
		}
		if rungs[i].PPS == nil {
			rungs[i].PPS = rungs[i-1].PPS
		}
	}
}
