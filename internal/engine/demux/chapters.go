//go:build libav

package demux

import (
	"fmt"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
)

// A Matroska file may be a playlist as well as a film. An edition with ordered chapters lists the stretches
// to play, of this file or of others, and libavformat ignores it. wick plays a file as it is stored. So it
// refuses one whose edition would skip or reorder anything, and names whatever lies in other files.

const (
	idSeekHead       = "\x11\x4d\x9b\x74"
	idSeekID         = "\x53\xab"
	idSeekPosition   = "\x53\xac"
	idInfo           = "\x15\x49\xa9\x66"
	idSegmentUID     = "\x73\xa4"
	idPreviousUID    = "\x3c\xb9\x23"
	idNextUID        = "\x3e\xb9\x23"
	idChapters       = "\x10\x43\xa7\x70"
	idEdition        = "\x45\xb9"
	idEditionDefault = "\x45\xdb"
	idEditionOrdered = "\x45\xdd"
	idChapter        = "\xb6"
	idChapterStart   = "\x91"
	idChapterEnd     = "\x92"
	idChapterEnabled = "\x45\x98"
	idChapterSegment = "\x6e\x67"
)

// chapter is one stretch of an ordered edition.
type chapter struct {
	from, to time.Duration // to is 0 if the chapter does not say
	linked   bool          // it lies in another file
}

// checkEditions refuses a Matroska file that is not meant to be played as it is stored.
func (s *Scan) checkEditions() error {
	if s.format != matroska {
		return nil
	}
	info := topLevel(s.Source, idInfo)
	if element(s.Source, info, idPreviousUID).name != "" || element(s.Source, info, idNextUID).name != "" {
		s.Remarks = append(s.Remarks, "It is one of several linked Matroska files, and the others are left out: append them with mkvmerge.")
	}
	chapters, others := orderedChapters(s.Source)
	if others > 0 {
		s.Remarks = append(s.Remarks, fmt.Sprintf("Only its default edition plays, and %d more with ordered chapters are left out.", others))
	}
	var own []chapter
	var missing time.Duration
	for _, c := range chapters {
		if c.linked {
			missing += max(0, c.to-c.from)
		} else {
			own = append(own, c)
		}
	}
	if len(chapters) > 0 && !playsThrough(own, s.Video.Start, s.Video.End) {
		return encode.Fault(`its ordered chapters play another cut than is stored (%s): make that cut a file of its own, `+
			`or have it play as stored with mkvpropedit FILE --chapters ""`, describe(chapters))
	}
	if linked := len(chapters) - len(own); linked > 0 {
		s.Remarks = append(s.Remarks, fmt.Sprintf("Its ordered chapters link to other files, so %d of them, of %s in all, are left out.",
			linked, missing.Round(100*time.Millisecond)))
	}
	return nil
}

// playsThrough reports whether chapters follow each other from one time to another.
func playsThrough(chapters []chapter, start, end time.Duration) bool {
	const slack = 250 * time.Millisecond // a chapter may end at the start of its last frame, or with the audio
	reached, open := start, false
	for i, c := range chapters {
		skips := c.from > reached+slack && !open
		repeats := c.from < reached-slack && i > 0
		if skips || repeats {
			return false
		}
		reached, open = max(c.from, c.to), c.to == 0
	}
	return open || reached >= end-slack
}

func describe(chapters []chapter) string {
	const named = 4
	var parts []string
	for _, c := range chapters[:min(named, len(chapters))] {
		part := fmt.Sprintf("%s to %s", c.from.Round(100*time.Millisecond), c.to.Round(100*time.Millisecond))
		if c.linked {
			part += " of another file"
		}
		parts = append(parts, part)
	}
	if len(chapters) > named {
		parts = append(parts, "and more")
	}
	return strings.Join(parts, ", ")
}

// orderedChapters lists the enabled chapters of the default edition, if that is ordered, and counts the other ordered editions.
func orderedChapters(source Source) (chapters []chapter, others int) {
	value := func(parent box, id string) int64 { return number([]byte(bodyOf(source, element(source, parent, id)))) }
	var chosen box
	for edition := range elements(source, topLevel(source, idChapters)) {
		if edition.name != idEdition {
			continue
		}
		if value(edition, idEditionOrdered) != 0 {
			others++
		}
		if chosen.name == "" || value(edition, idEditionDefault) > value(chosen, idEditionDefault) {
			chosen = edition
		}
	}
	if value(chosen, idEditionOrdered) == 0 {
		return nil, others
	}
	self := bodyOf(source, element(source, topLevel(source, idInfo), idSegmentUID))
	for atom := range elements(source, chosen) {
		disabled := element(source, atom, idChapterEnabled).name != "" && value(atom, idChapterEnabled) == 0
		if atom.name != idChapter || disabled {
			continue
		}
		segment := bodyOf(source, element(source, atom, idChapterSegment))
		chapters = append(chapters, chapter{
			from:   time.Duration(value(atom, idChapterStart)),
			to:     time.Duration(value(atom, idChapterEnd)),
			linked: segment != "" && segment != self,
		})
	}
	return chapters, others - 1
}

// topLevel finds a child of the segment. One that lies after the clusters is listed in a seek head, or in a
// second one to which the first leads.
func topLevel(source Source, id string) box {
	segment := segmentOf(source)
	if found := element(source, segment, id); found.name != "" {
		return found
	}
	listed := func(head box, id string) box {
		for seek := range elements(source, head) {
			position := number([]byte(bodyOf(source, element(source, seek, idSeekPosition))))
			if bodyOf(source, element(source, seek, idSeekID)) == id && position > 0 && position < source.Size() {
				return element(source, box{body: segment.body + position, end: segment.end}, id)
			}
		}
		return box{}
	}
	head := element(source, segment, idSeekHead)
	if found := listed(head, id); found.name != "" {
		return found
	}
	return listed(listed(head, idSeekHead), id)
}
