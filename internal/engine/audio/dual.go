//go:build libav

package audio

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/engine/label"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

// A broadcast may carry two programmes, usually two languages, in one stream of two channels. FFmpeg's decoders
// call that stereo. The codec says so in each packet, and a transport stream's table may list both languages.
// A recording can change between the two at any packet, as where advertisements in stereo break into a film.

// isDual reports whether a packet says that it holds two programmes of one channel each.
func isDual(codec string, header, packet []byte) bool {
	const longestHeader = 12
	if len(packet) < longestHeader {
		return false
	}
	switch codec {
	case "mp1", "mp2", "mp3":
		const dualChannel = 2
		return packet[0] == 0xff && packet[3]>>6 == dualChannel
	case "ac3", "eac3":
		const lastAC3, onePlusOne = 10, 0
		mode := packet[6] >> 5
		if version := packet[5] >> 3; version > lastAC3 {
			mode = packet[4] >> 1 & 7
		}
		return string(packet[:2]) == "\x0b\x77" && mode == onePlusOne
	case "dts":
		const aPlusB = 1
		return string(packet[:4]) == "\x7f\xfe\x80\x01" && (packet[7]&0xf)<<2|packet[8]>>6 == aPlusB
	case "aac":
		return isDualAAC(header, packet)
	}
	return false
}

// isDualAAC knows two channels that are coded apart. They have no standard configuration, so a programme
// config element (PCE) lists them, and each is a single channel element (SCE). A caller must check their number.
func isDualAAC(header, packet []byte) bool {
	const sce, pce = 0, 5
	var configuration byte
	switch {
	case packet[0] == 0xff: // ADTS, with a checksum or without
		configuration = (packet[2]&1)<<2 | packet[3]>>6
		packet = packet[9-2*(packet[1]&1):]
	case len(header) >= 2:
		configuration = header[1] >> 3 & 0xf
	default:
		return false
	}
	element := packet[0] >> 5
	frontElements := (packet[1]&7)<<1 | packet[2]>>7
	declaresTwo := element == pce && frontElements == 2
	separate := element == sce || declaresTwo
	return configuration == 0 && separate
}

// twins compares the two channels of a stream's dual packets.
type twins struct {
	frames             int
	energy, difference float64
}

func (t *twins) hear(f *libav.Frame) {
	left, right := make([]float32, f.Samples()), make([]float32, f.Samples())
	f.Floats(0, left)
	f.Floats(1, right)
	t.frames++
	for i, l := range left {
		r := right[i]
		t.energy += float64(float32(l*l) + float32(r*r))
		t.difference += float64((l - r) * (l - r))
	}
}

// differ reports whether they are two programmes, and not one that is sent twice. A few frames may be damage.
func (t *twins) differ() bool {
	const fewest, audible = 20, 0.003
	return t.frames >= fewest && t.difference > audible*t.energy
}

// languages lists those that a transport stream's table gives a stream.
func (s *stream) languages() []string { return strings.Split(s.Metadata["language"], ",") }

// sameLanguage knows that some languages have two codes, as German has "ger" and "deu".
func sameLanguage(a, b string) bool {
	return cmp.Or(label.Language(a), a) == cmp.Or(label.Language(b), b)
}

// splitDual makes two mixes of each that is one stream with two programmes.
func splitDual(mixes []mix, advice string) (all []mix, notes []string) {
	for _, m := range mixes {
		s := m[0]
		languages := s.languages()
		listed := len(languages) == 2 && !sameLanguage(languages[0], languages[1]) && s.total == 2 && s.twins.frames == 0
		whole := len(m) == 1 && len(s.names) == s.total
		bilingual := listed || s.twins.differ()
		if !whole || !bilingual {
			all = append(all, m)
			continue
		}
		for n := range 2 {
			programme := *s
			if listed {
				programme = s.channel(n)
				programme.names = []string{"FC"}
			} else {
				programme.feed.Programme = n + 1
			}
			programme.label = s.programmeLabel(n)
			all = append(all, mix{&programme})
		}
		notes = append(notes, fmt.Sprintf(`Sound %s holds two programmes, one in each channel, so each is a track. `+
			`If it is stereo after all, %s`, label.Mention(&s.Stream), advice))
	}
	return all, notes
}

// programmeLabel labels the first or second programme. libavformat merges their roles, and the first is the main one.
func (s *stream) programmeLabel(n int) media.Track {
	own := s.Stream
	own.Metadata = map[string]string{"title": s.title()}
	if languages := s.languages(); n < len(languages) {
		own.Metadata["language"] = languages[n]
	}
	if n == 0 && len(s.languages()) > 1 {
		own.Disposition &^= libav.VisualImpaired | libav.Descriptions
	}
	if slices.Contains(narration, own.Metadata["language"]) {
		own.Disposition |= libav.VisualImpaired
		delete(own.Metadata, "language")
	}
	return label.Of(&own, media.Audio)
}
