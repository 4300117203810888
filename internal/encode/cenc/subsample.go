package cenc

import (
	"crypto/aes"
	"math"

	"github.com/wick-cluster/wick/internal/encode/h264"
)

// subsample is a run of clear bytes, and the protected bytes that follow it.
type subsample struct{ clear, protected int }

// subsampleSize is the bytes that describe one in a senc box.
const subsampleSize = 6

// assumedHeader is how much stays clear of a slice whose header can't be read. A source's own pictures may be
// damaged, and players get past that. They decrypt by the list of subsamples, so any boundary works for them.
const assumedHeader = 32

// subsamples divides a sample. Audio is protected whole, and of video only the data of its slices or tiles.
// The track takes in any parameter sets that the sample carries.
func (t *track) subsamples(sample []byte, scheme Scheme) (list []subsample, _ error) {
	if !t.isVideo {
		return []subsample{{protected: len(sample)}}, nil
	}
	if t.isAV1 {
		return t.tileSubsamples(sample, scheme)
	}
	clearBytes := 0
	for len(sample) > 0 {
		unit, rest, whole := h264.CutUnit(sample, t.lengthSize)
		if !whole {
			return nil, errMalformed
		}
		sample = rest
		protected := t.protectedBytes(unit)
		if scheme == CENC || protected < aes.BlockSize {
			protected -= protected % aes.BlockSize
		}
		clearBytes += t.lengthSize + len(unit) - protected
		if protected > 0 {
			list = appendSubsample(list, clearBytes, protected)
			clearBytes = 0
		}
	}
	if clearBytes > 0 {
		list = appendSubsample(list, clearBytes, 0)
	}
	return list, nil
}

// tileSubsamples follows the binding of AV1 to MP4. CBCS lists each tile whole, however small. CENC protects the
// whole blocks at each tile's end.
func (t *track) tileSubsamples(sample []byte, scheme Scheme) (list []subsample, _ error) {
	tiles, err := t.stream.Tiles(sample)
	listed := 0
	for _, tile := range tiles {
		protected := tile.To - tile.From
		if scheme == CENC {
			protected -= protected % aes.BlockSize
		}
		if protected > 0 {
			list, listed = appendSubsample(list, tile.To-protected-listed, protected), tile.To
		}
	}
	if listed < len(sample) {
		list = appendSubsample(list, len(sample)-listed, 0)
	}
	return list, err
}

// protectedBytes counts those at the end of a NAL unit that may be encrypted.
func (t *track) protectedBytes(unit []byte) int {
	if !h264.IsSlice(unit) {
		t.parameters, _ = t.parameters.With(unit) // a decoder passes over a damaged set too
		return 0
	}
	header, err := t.parameters.HeaderSize(unit)
	if err != nil {
		header = min(assumedHeader, len(unit))
	}
	return len(unit) - header
}

// appendSubsample splits a clear run that is too long for its 16-bit field.
func appendSubsample(list []subsample, clearBytes, protected int) []subsample {
	for clearBytes > math.MaxUint16 {
		list = append(list, subsample{clear: math.MaxUint16})
		clearBytes -= math.MaxUint16
	}
	return append(list, subsample{clearBytes, protected})
}
