//go:build libav

package demux

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/engine/libav"
)

type inMemory struct{ *bytes.Reader }

func (inMemory) Prefetch(_, _ int64) {}

func ebml(id string, children ...string) string {
	body := ""
	for _, child := range children {
		body += child
	}
	return id + string([]byte{0x80 | byte(len(body))}) + body
}

func FuzzCheckEditions(f *testing.F) {
	chapters := ebml(idChapters, ebml(idEdition, ebml(idEditionOrdered, "\x01"), ebml(idChapter, ebml(idChapterStart, "\x00"), ebml(idChapterEnd, "\x40"))))
	head := ebml(idSeekHead, ebml("\x4d\xbb", ebml(idSeekID, idChapters), ebml(idSeekPosition, "\x18")))
	f.Add([]byte(ebml(idSegment, chapters)))
	f.Add([]byte(ebml(idSegment, head, ebml(idCluster), chapters)))
	f.Fuzz(func(t *testing.T, file []byte) {
		s := &Scan{Source: inMemory{bytes.NewReader(file)}, format: matroska, Video: &Track{End: time.Minute}}
		if err := s.checkEditions(); err != nil {
			require.ErrorContains(t, err, "ordered chapters")
		}
	})
}

func FuzzPackets(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02\x02\x09"))
	f.Add([]byte("\x00\x00\x01\x74\x00\xff\x4f\xff\x51\x00\xff\x4f\xff\x51"))
	f.Fuzz(func(t *testing.T, packet []byte) {
		for _, codec := range []string{"h264", "hevc"} {
			(&Track{Stream: libav.Stream{Codec: codec}, Opening: packet}).Layered()
		}
		at := SecondField(packet)
		inside := at > 0 && at < len(packet)
		require.True(t, at == -1 || inside)
	})
}

func TestASecondLayerIsFound(t *testing.T) {
	for _, c := range []struct {
		codec, packet string
		layered       bool
	}{
		{"hevc", "\x00\x00\x00\x03\x26\x01\xaf", false},
		{"hevc", "\x00\x00\x00\x03\x26\x01\xaf\x00\x00\x00\x03\x26\x09\xaf", true},
		{"h264", "\x00\x00\x00\x01\x65\x88\x84", false},
		{"h264", "\x00\x00\x00\x01\x65\x88\x84\x00\x00\x01\x74\x40\x00", true},
	} {
		track := &Track{Stream: libav.Stream{Codec: c.codec}, Opening: []byte(c.packet)}
		require.Equal(t, c.layered, track.Layered(), "%q", c.packet)
	}
}
