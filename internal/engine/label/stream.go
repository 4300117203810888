//go:build libav

package label

import (
	"cmp"
	"fmt"

	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

// Of labels the track that is made of a stream.
func Of(s *libav.Stream, kind media.Kind) media.Track {
	t := media.Track{Default: s.Disposition.Has(libav.Default), Forced: s.Disposition.Has(libav.Forced)}
	switch {
	case s.Disposition.Has(libav.Comment):
		t.Role = media.Commentary
	case s.Disposition.Has(libav.VisualImpaired | libav.Descriptions):
		t.Role = media.Description
	case kind == media.Subtitles && s.Disposition.Has(libav.HearingImpaired|libav.Captions):
		t.Role = media.Captions
	case kind == media.Audio && s.Disposition.Has(libav.Dub):
		t.Role = media.Dub
	}
	Complete(&t, kind, s.Metadata["language"], cmp.Or(s.Metadata["title"], s.Metadata["name"]))
	return t
}

// Mention names a stream for an operator, by the number that ffprobe gives it.
func Mention(s *libav.Stream) string {
	about := s.Codec
	if about == "none" {
		about = fmt.Sprintf("%q", s.Tag)
	}
	if language := Language(s.Metadata["language"]); language != "" {
		about += ", " + language
	}
	return fmt.Sprintf("stream %d (%s)", s.Index, about)
}
