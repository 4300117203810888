package cue

import (
	"encoding/binary"
	"iter"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// TimedText reads a sample of MP4's timed text: a length, the text, and boxes that may give its styles.
func TimedText(sample []byte) Cue {
	if len(sample) < 2 {
		return Cue{}
	}
	end := min(len(sample), 2+int(binary.BigEndian.Uint16(sample)))
	decoded, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), sample[2:end]) // what is no text is marked as such
	text := []rune(string(decoded))
	faces := make([]face, len(text))
	const boxHeader, listHeader, recordSize, faceAt = 8, 10, 12, 6
	for boxes := sample[end:]; len(boxes) >= listHeader; {
		size := min(max(boxHeader, int(binary.BigEndian.Uint32(boxes))), len(boxes))
		painted := 0 // the records are in order
		for at := listHeader; string(boxes[4:8]) == "styl" && at+recordSize <= size; at += recordSize {
			painted = max(painted, int(binary.BigEndian.Uint16(boxes[at:])))
			for ; painted < min(len(text), int(binary.BigEndian.Uint16(boxes[at+2:]))); painted++ {
				faces[painted] = face(boxes[at+faceAt] & 7)
			}
		}
		boxes = boxes[size:]
	}
	var w writer
	for i, r := range text {
		w.face = faces[i]
		w.text(string(r))
	}
	return w.cue()
}

// IsForcedTimedText reports whether a sample of MP4's timed text has Apple's box that marks it as forced.
func IsForcedTimedText(sample []byte) bool {
	if len(sample) < 2 {
		return false
	}
	end := min(len(sample), 2+int(binary.BigEndian.Uint16(sample)))
	for name := range boxesIn(sample[end:]) {
		if name == "frcd" {
			return true
		}
	}
	return false
}

// Boxed reads a sample of WebVTT in MP4, which has a box for each cue that shows.
func Boxed(sample []byte) (cues []Cue) {
	for name, body := range boxesIn(sample) {
		if name != "vttc" {
			continue
		}
		parts := map[string]string{}
		for name, text := range boxesIn(body) {
			parts[name] = string(text)
		}
		cues = append(cues, WebVTT(parts["payl"], parts["sttg"]))
	}
	return cues
}

func boxesIn(data []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for len(data) >= 8 {
			size := min(max(8, int(binary.BigEndian.Uint32(data))), len(data))
			if !yield(string(data[4:8]), data[8:size]) {
				return
			}
			data = data[size:]
		}
	}
}
