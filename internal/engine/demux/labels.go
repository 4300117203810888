//go:build libav

package demux

import (
	"cmp"
	"io"
	"regexp"
	"strings"

	"github.com/wick-cluster/wick/internal/engine/libav"
)

const (
	idTrackType     = "\x83"
	idEnabled       = "\xb9"
	idCodec         = "\x86"
	idLanguageBCP47 = "\x22\xb5\x9d"
)

// label adds what a container says of its streams, and libavformat does not tell.
func (s *Scan) label(in *libav.Input, layout mp4Layout) {
	s.Timecode = cmp.Or(s.Video.Metadata["timecode"], in.Metadata()["timecode"])
	handlers := map[string]bool{}
	for _, t := range s.Tracks {
		s.Timecode = cmp.Or(s.Timecode, t.Metadata["timecode"])
		if t.Kind == libav.Audio {
			handlers[t.Metadata["handler_name"]] = true
		}
	}
	for n, track := range layout.tracks[:min(len(layout.tracks), len(s.Tracks))] {
		labelMP4(s.Source, track, &s.Tracks[n].Stream, len(handlers) > 1)
	}
	if s.format != matroska {
		return
	}
	entries := matroskaTracks(s.Source)
	for n, entry := range entries[:min(len(entries), len(s.Tracks))] {
		t := s.Tracks[n]
		if tag := textOf(s.Source, element(s.Source, entry, idLanguageBCP47)); tag != "" && tag != "und" {
			t.Metadata["language"] = tag
		}
		if flag := bodyOf(s.Source, element(s.Source, entry, idEnabled)); flag != "" && number([]byte(flag)) == 0 {
			t.Disposition = t.Disposition&^libav.Default | libav.Disabled
		}
		if textOf(s.Source, element(s.Source, entry, idCodec)) == "S_TEXT/WEBVTT" {
			t.Codec = "webvtt"
		}
	}
}

// matroskaTracks lists the entries that libavformat makes streams of, in their order.
func matroskaTracks(source Source) (entries []box) {
	const video, audio, subtitles, metadata = "\x01", "\x02", "\x11", "\x21"
	for entry := range elements(source, element(source, segmentOf(source), idTracks)) {
		switch strings.TrimLeft(bodyOf(source, element(source, entry, idTrackType)), "\x00") {
		case video, audio, subtitles, metadata:
			if entry.name == idTrackEntry && element(source, entry, idCodec).name != "" {
				entries = append(entries, entry)
			}
		}
	}
	return entries
}

// toolsName matches the names that programs give a track's handler when nobody has named the track.
var toolsName = regexp.MustCompile(`(?i)handle|core media|iso ?media|gpac|bento4|l-smash|lavf|apple|produced by|[#@:/\\]|\.\w{3}$|` +
	`^\W*((mp4|timed|media|track|text|sound|audio|subtitles?|sbtl|subt)[\W\d]*)*$`)

// labelMP4 believes the name of a handler of audio only if the file has others, since cameras put their own on theirs.
func labelMP4(file io.ReaderAt, track box, s *libav.Stream, others bool) {
	const fullHeader, listHeader, entryHeader = 4, 8, 8
	language := child(file, track, "mdia", "elng")
	language.body += fullHeader
	if tag := textOf(file, language); tag != "" && tag != "und" {
		s.Metadata["language"] = tag
	}
	mayUseHandler := others || s.Kind != libav.Audio
	if name := s.Metadata["handler_name"]; mayUseHandler && s.Metadata["name"] == "" && !toolsName.MatchString(name) {
		s.Metadata["name"] = name
	}
	extras := child(file, track, "udta")
	for b := range boxes(file, extras.body, extras.end) {
		switch text := textOf(file, b); {
		case b.name == "name" && text != "":
			s.Metadata["name"] = text
		case b.name == "tagc":
			s.Disposition |= characteristics[text]
		}
	}
	list := child(file, track, "mdia", "minf", "stbl", "stsd")
	for entry := range boxes(file, list.body+listHeader, list.end) {
		const allForced = 0x80 // in the first byte of timed text's flags
		if body := bodyOf(file, entry); entry.name == "tx3g" && len(body) > entryHeader && body[entryHeader]&allForced != 0 {
			s.Disposition |= libav.Forced
		}
		break
	}
}

var characteristics = map[string]libav.Disposition{
	"public.subtitles.forced-only":                   libav.Forced,
	"public.accessibility.describes-music-and-sound": libav.HearingImpaired,
	"public.accessibility.describes-video":           libav.VisualImpaired,
	"public.translation.dubbed":                      libav.Dub,
}

// bodyOf reads the start of a box.
func bodyOf(file io.ReaderAt, b box) string {
	body := make([]byte, min(max(0, b.end-b.body), 512))
	n, _ := file.ReadAt(body, b.body) // the source's owner knows of a failure
	return string(body[:n])
}

func textOf(file io.ReaderAt, b box) string {
	text, _, _ := strings.Cut(bodyOf(file, b), "\x00")
	return text
}
