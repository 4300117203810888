//go:build libav

package demux

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func FuzzReadingAPacketForCopying(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x01\x09\xf0\x00\x00\x01\x65\x88\x84\x00"))
	f.Add([]byte("\x01\x64\x00\x1f\xff\xe1\x00\x04\x67\x64\x00\x1f\x01\x00\x02\x68\xee"))
	f.Add([]byte("\x0b\x77\x00\x03\x3f\x80\x00\x00"))
	f.Fuzz(func(t *testing.T, packet []byte) {
		for _, codec := range []string{"h264", "hevc", "mpeg2video"} {
			Disposable(codec, packet)
		}
		for _, set := range setsOfHeader(packet) {
			assert.Contains(t, string(packet), string(set))
		}
		picture, _ := Slices(packet)
		again, _ := Slices(picture)
		assert.Equal(t, picture, again)
		if header, ok := ReadDolby(packet); ok {
			assert.Len(t, packet, header.Bytes)
		}
	})
}
