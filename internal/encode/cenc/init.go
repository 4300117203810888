package cenc

import (
	"fmt"

	"github.com/wick-cluster/wick/internal/encode/av1"
	"github.com/wick-cluster/wick/internal/encode/h264"
)

// track is what the init segment says about a track's samples.
type track struct {
	isVideo    bool
	parameters h264.Parameters
	lengthSize int // of the length before each NAL unit
	isAV1      bool
	stream     av1.Stream
}

// visualFields is the bytes of a video's sample entry that come before its boxes.
const visualFields = 78

// initRewriter copies an init segment, with each sample entry marked as encrypted.
type initRewriter struct {
	*Encrypter
	pssh []byte
	// These are of the track that is being copied.
	id      uint32
	handler string
}

func (e *Encrypter) rewriteInit(clearInit, pssh []byte) ([]byte, error) {
	w := initRewriter{Encrypter: e, pssh: pssh}
	init, err := w.rewriteAll(clearInit)
	if err == nil && len(e.tracks) == 0 {
		return nil, errMalformed
	}
	return init, err
}

func (w *initRewriter) rewriteAll(data []byte) (out []byte, _ error) {
	boxes, err := splitBoxes(data)
	if err != nil {
		return nil, err
	}
	for _, b := range boxes {
		rewritten, err := w.rewrite(b)
		if err != nil {
			return nil, err
		}
		out = append(out, rewritten...)
	}
	return out, nil
}

func (w *initRewriter) rewrite(b box) (box, error) {
	switch b.kind() {
	case "moov":
		children, err := w.rewriteAll(b.body())
		return newBox("moov", children, w.pssh), err
	case "trak", "mdia", "minf", "stbl":
		children, err := w.rewriteAll(b.body())
		return newBox(b.kind(), children), err
	case "stsd":
		return w.rewriteDescription(b)
	case "tkhd":
		w.id = b.word(3)
	case "hdlr":
		w.handler = string(words(b.word(2)))
	}
	return b, nil
}

// rewriteDescription renames a track's one sample entry, and adds the box that has its true name and its key's id.
func (w *initRewriter) rewriteDescription(stsd box) (box, error) {
	if stsd.word(1) != 1 {
		return nil, errMalformed
	}
	entries, err := splitBoxes(stsd.body()[8:])
	if err != nil || len(entries) != 1 {
		return nil, errMalformed
	}
	entry := entries[0]
	described, kind := track{}, "enca"
	if w.handler != "soun" {
		kind = "encv"
		described, err = readVideoEntry(entry)
	}
	w.tracks[w.id] = described
	protection := newBox("sinf",
		newBox("frma", []byte(entry.kind())),
		newBox("schm", words(0), []byte(w.scheme), words(0x10000)),
		newBox("schi", w.trackEncryption(described)),
	)
	return newBox("stsd", stsd.body()[:8], newBox(kind, entry.body(), protection)), err
}

func readVideoEntry(entry box) (t track, err error) {
	if entry.kind() == "av01" { // each segment has its own sequence header
		return track{isVideo: true, isAV1: true}, nil
	}
	if entry.kind() != "avc1" && entry.kind() != "avc3" {
		return t, fmt.Errorf("its video is %q, and only H.264 and AV1 can be encrypted", entry.kind())
	}
	if len(entry.body()) < visualFields {
		return t, errMalformed
	}
	configuration, err := findBox(entry.body()[visualFields:], "avcC")
	if err != nil {
		return t, err
	}
	t.isVideo = true
	t.parameters, t.lengthSize, err = h264.ParseConfiguration(configuration.body())
	return t, err
}

// trackEncryption writes the tenc box.
func (e *Encrypter) trackEncryption(t track) box {
	const isProtected = 1
	if e.scheme == CENC {
		return newBox("tenc", words(0), []byte{0, 0, isProtected, byte(e.scheme.ivSize())}, e.key.ID[:])
	}
	var pattern byte
	if t.isVideo {
		pattern = 1<<4 | skippedBlocks
	}
	return newBox("tenc", words(1<<24), []byte{0, pattern, isProtected, 0}, e.key.ID[:], []byte{byte(len(e.key.IV))}, e.key.IV[:])
}
