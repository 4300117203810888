package source

import (
	"net/http"
	"regexp"
	"strings"
)

// maxNotice is the most that a server is taken to send in place of a file, to say that it is out of order.
const maxNotice = 64 << 10

// signOfCues matches something that any format of subtitles in text has: a cue's time, or its markup. Unlike
// a message's timestamp, a cue's time begins a line, follows a comma or has an arrow.
var signOfCues = regexp.MustCompile(`(?i)(^|[\r\n,])\s*\d+:\d\d:\d\d[.,:;]\d|\d\s*-->|\{\d+\}\{|WEBVTT|<(\w+:)?(tt|sami|sync)[\s>]`)

// isNotice reports whether a piece is no version of a title's file, but a server's message. A disk sends none.
func (s proven) isNotice(p piece) bool {
	_, onDisk := s.store.(file)
	switch {
	case onDisk, p.size > maxNotice, p.size == s.size:
		return false
	case s.size > maxNotice: // the length says enough, whatever the format
		return true
	}
	return int64(len(p.data)) == p.size && isProse(p.data)
}

// isProse tells a message from a small file of subtitles that was edited.
func isProse(data []byte) bool {
	return strings.HasSuffix(http.DetectContentType(data), "charset=utf-8") && !signOfCues.Match(data)
}
