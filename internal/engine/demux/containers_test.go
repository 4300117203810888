//go:build libav

package demux

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/engine/libav"
)

func mp4Box(kind string, children ...string) string {
	body := kind + strings.Join(children, "")
	return string(binary.BigEndian.AppendUint32(nil, uint32(4+len(body)))) + body
}

// FuzzContainers covers what wick reads of a file without FFmpeg.
func FuzzContainers(f *testing.F) {
	filler := func(bytes int) string { return strings.Repeat("\x00\x00\x00\x01", bytes)[:bytes] }
	entry := mp4Box("avc1", filler(78), mp4Box("colr", "nclx", filler(7)), mp4Box("clap", filler(32)), mp4Box("pasp", filler(8)))
	samples := mp4Box("minf", mp4Box("stbl", mp4Box("stsd", filler(8), entry)))
	names := mp4Box("udta", mp4Box("name", "Main"), mp4Box("kind", filler(4), "about:html-kind\x00main\x00"))
	track := mp4Box("trak", mp4Box("tkhd", filler(84)), names, mp4Box("mdia", mp4Box("hdlr", filler(30)), mp4Box("elng", filler(4), "en"), samples))
	f.Add([]byte(mp4Box("moov", track) + mp4Box("moof") + mp4Box("mdat")))
	f.Add([]byte(ebml(idSegment, ebml("\x16\x54\xae\x6b", ebml("\xae", ebml("\x83", "\x01"), ebml("\xe0", ebml("\x54\xaa", "\x08")))))))
	f.Add([]byte("\x06\x0e\x2b\x34\x02\x53\x01\x01\x0d\x01\x01\x01\x01\x01\x28\x00\x81\x10\x32\x03\x00\x04\x00\x00\x02\xd0\x32\x08\x00\x04\x00\x00\x01\x20"))
	f.Add([]byte("RIFF\x1a\x00\x00\x00AVI LIST\x0e\x00\x00\x00movi00dc\x01\x00\x00\x00a\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		file := inMemory{bytes.NewReader(data)}
		layout := readMP4(file)
		layout.matrix(file, 0)
		layout.crop(file, 0, 720, 576)
		for track := range boxes(file, child(file, box{end: file.Size()}, "moov").body, file.Size()) {
			labelMP4(file, track, &libav.Stream{Metadata: map[string]string{}}, true)
		}
		matroskaCrop(file, 0)
		mxfCrop(mxfPicture(file, 0), 720, 576)
		(&Scan{Source: file}).endOfRIFF()
		require.GreaterOrEqual(t, endOfChunks(file, 0, file.Size()), int64(0))
	})
}

func FuzzHeadersInAPacket(f *testing.F) {
	f.Add([]byte("\x01\x64\x00\x1f\xff"+strings.Repeat("\x03", 18)), []byte("\x00\x00\x00\x02\x67\x64\x00\x00\x00\x02\x42\x01"))
	f.Add([]byte{}, []byte("\x00\x00\x01\x00\x00\x08\x00\x00\x01\xb5\x80\x00\x00\x02"))
	f.Fuzz(func(t *testing.T, header, packet []byte) {
		showingOf("mpeg2video", packet)
		for _, codec := range []string{"h264", "hevc"} {
			sets, _ := parameterSets(codec, header, packet)
			require.LessOrEqual(t, len(sets), len(packet))
		}
	})
}
