//go:build libav

package audio

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// FFmpeg has no encoder that writes two programmes in these codecs, so the headers are its own with the mode changed.
func TestIsDualReadsEachCodecsMode(t *testing.T) {
	for codec, headers := range map[string][2]string{
		"ac3":  {"\x0b\x77\x00\x00\x14\x40\x43", "\x0b\x77\x00\x00\x14\x40\x03"},
		"eac3": {"\x0b\x77\x01\x7f\x34\x87\xc0", "\x0b\x77\x01\x7f\x30\x87\xc0"},
		"dts":  {"\x7f\xfe\x80\x01\xfc\x3c\x75\xb0\xb7", "\x7f\xfe\x80\x01\xfc\x3c\x75\xb0\x77"},
	} {
		body := strings.Repeat("\x00", 16)
		assert.False(t, isDual(codec, nil, []byte(headers[0]+body)), codec)
		assert.True(t, isDual(codec, nil, []byte(headers[1]+body)), codec)
	}
}

func FuzzIsDual(f *testing.F) {
	f.Add([]byte{0x11, 0x80}, []byte("\xff\xf0\x4c\x00\x00\x00\x00\x00\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, header, packet []byte) {
		for _, codec := range []string{"mp2", "ac3", "dts", "aac"} {
			assert.NotPanics(t, func() { isDual(codec, header, packet) })
		}
	})
}
