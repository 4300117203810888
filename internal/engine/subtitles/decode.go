//go:build libav

package subtitles

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/engine/ttml"
)

// The formats of a stream's packets, as a recipe names them.
const (
	subRip         = "subrip"
	webVTT         = "webvtt"
	ass            = "ass"
	timedText      = "mov_text"
	boxedWebVTT    = "wvtt"
	timedXML       = "ttml"
	closedCaptions = "eia_608"
	inVideo        = "a53" // closed captions in the packets of video
)

// formatOf is empty for a stream that is not of a known kind of text.
func formatOf(s *libav.Stream) string {
	return cmp.Or(map[string]string{"stpp": timedXML, "dfxp": timedXML, "wvtt": boxedWebVTT}[s.Tag], map[string]string{
		subRip: subRip, "srt": subRip, "text": subRip, webVTT: webVTT, ass: ass, "ssa": ass,
		timedText: timedText, timedXML: timedXML, closedCaptions: closedCaptions,
	}[s.Codec])
}

// found is some cues that are made together, and the places of all the packets that they need.
type found struct {
	cues        []cue.Cue
	first, last int64
}

func (f found) run() recipe.Run {
	return recipe.Run{
		From: f.cues[0].Start.Milliseconds(), To: (f.cues[len(f.cues)-1].End + time.Millisecond - 1).Milliseconds(),
		First: f.first, Last: f.last,
	}
}

// decoder collects a stream's packets, in the order of the file.
type decoder interface {
	add(p *libav.Packet, place int64)
	// size is about the bytes that it holds.
	size() int
	// parts names the tracks that it has met.
	parts() []string
	// cues passes on those of one part. Unless the stream has ended, one whose end is not yet known is left out.
	cues(part string, ended bool, take func(found)) error
}

func newDecoder(c *recipe.Container, track *recipe.Subtitles, rule recipe.Cues, s libav.Stream) decoder {
	switch track.Format {
	case closedCaptions, inVideo:
		d := captionsUnder(rule)
		d.inVideo, d.modes = track.Format == inVideo, track.Modes
		if rule >= recipe.ComposedCues {
			d.repeatWithin = repeatWindow(track.FrameRate)
			d.counted = c.Counted
		}
		return d
	case ass:
		return &texts{format: ass, script: cue.ScriptIn(string(s.Extradata))}
	}
	return &texts{format: track.Format, film: filmOf(track), rule: rule}
}

// mayMarkForced reports whether some of a stream's cues may be marked as forced.
func mayMarkForced(format string, s *libav.Stream) bool {
	const someForced = 0x40 // in the first byte of timed text's flags
	saysSo := format == timedText && len(s.Extradata) > 0 && s.Extradata[0]&someForced != 0
	return saysSo || format == timedXML
}

// texts decodes the formats whose packets each hold whole cues.
type texts struct {
	format string
	script *cue.Script
	film   cue.Film
	rule   recipe.Cues

	events  []cue.Event
	places  [][2]int64
	partOf  []string // each event
	open    int      // how many of the last events show until the next packet
	bytes   int
	garbled bool // some text is not UTF-8
	err     error
}

// maxPacket bounds what every segment may have to parse. One document of TTML may hold a whole film.
const maxPacket = 2 << 20

func (d *texts) add(p *libav.Packet, place int64) {
	start, end := p.Time(), p.Time()+p.Duration
	for ; d.open > 0; d.open-- {
		i := len(d.events) - d.open
		d.events[i].End, d.places[i][1] = min(d.events[i].End, start), place
	}
	if p.Duration == 0 && d.format != ass { // as with the last sample of each fragment of an MP4
		end = unknown
	}
	whole, forced := d.decode(p)
	d.keep("", whole, start, end, place)
	d.keep(cue.ForcedPart, forced, start, end, place)
}

// keep adds the events of a packet that lasts from start to end.
func (d *texts) keep(part string, events []cue.Event, start, end time.Duration, place int64) {
	for _, e := range events {
		if d.format != timedXML { // whose cues have times of their own, within those of their packet
			e.Start, e.End = start, end
		}
		e.Start, e.End = max(e.Start, start), min(e.End, end)
		if e.Payload != "" && e.End > e.Start {
			const overhead = 200
			d.events, d.places, d.bytes = append(d.events, e), append(d.places, [2]int64{place, place}), d.bytes+overhead+len(e.Payload)
			d.partOf = append(d.partOf, part)
			if end == unknown {
				d.open++
			}
		}
	}
}

const unknown = time.Duration(1<<63 - 1)

// decode gives all of a packet's events, and those that are marked as forced.
func (d *texts) decode(p *libav.Packet) (events, forced []cue.Event) {
	data := p.Data()
	text, _, _ := strings.Cut(string(data), "\x00") // Matroska lets a zero end a text
	var cues []cue.Cue
	switch d.format {
	case ass:
		events = []cue.Event{d.script.Packet(text)}
	case subRip:
		cues = []cue.Cue{cue.SubRip(text)}
	case webVTT:
		settings, _, _ := strings.Cut(p.CueSettings()+p.Addition(), "\n")
		cues = []cue.Cue{cue.WebVTT(text, settings)}
	case timedText:
		cues = []cue.Cue{cue.TimedText(data)}
		if d.rule >= recipe.ComposedCues && cue.IsForcedTimedText(data) {
			forced = eventsOf(cues)
		}
	case boxedWebVTT:
		cues = cue.Boxed(data)
	case timedXML:
		if len(data) > maxPacket {
			d.err = fmt.Errorf("it has a document of more than %d MiB", maxPacket>>20)
			break
		}
		tracks, err := d.parseTTML(data)
		d.err = cmp.Or(d.err, err)
		for _, t := range tracks {
			if t.Part == cue.ForcedPart {
				forced = eventsOf(t.Cues)
			} else {
				cues = t.Cues
			}
		}
	}
	events = append(events, eventsOf(cues)...)
	for _, e := range events {
		d.garbled = d.garbled || strings.ContainsRune(e.Payload, utf8.RuneError)
	}
	return events, forced
}

func (d *texts) parseTTML(document []byte) ([]cue.Track, error) {
	if d.rule < recipe.ComposedCues {
		track, err := cue.ParseTTML4(string(document))
		return []cue.Track{track}, err
	}
	return composeTTML(string(ttml.InUTF8(document)), d.film, d.rule)
}

func eventsOf(cues []cue.Cue) (events []cue.Event) {
	for _, c := range cues {
		events = append(events, cue.Event{Cue: c})
	}
	return events
}

func (d *texts) size() int { return d.bytes }

func (d *texts) parts() []string {
	if slices.Contains(d.partOf, cue.ForcedPart) {
		return []string{"", cue.ForcedPart}
	}
	return []string{""}
}

// gap says that the next packet is not the one that follows the last.
func (d *texts) gap(ended bool) {
	for ; d.open > 0; d.open-- {
		if e := &d.events[len(d.events)-d.open]; e.End == unknown && ended {
			e.End = e.Start + cue.Unended
		} else if !ended {
			e.End = e.Start
		}
	}
}

func (d *texts) cues(part string, ended bool, take func(found)) error {
	d.gap(ended)
	if d.format == ass {
		return d.script.Arrange(d.events, func(members []int, cues []cue.Cue) {
			f := found{cues, d.places[members[0]][0], d.places[members[0]][1]}
			for _, i := range members {
				f.first, f.last = min(f.first, d.places[i][0]), max(f.last, d.places[i][1])
			}
			take(f)
		})
	}
	for i, e := range d.events {
		if e.End > e.Start && d.partOf[i] == part {
			take(found{[]cue.Cue{e.Cue}, d.places[i][0], d.places[i][1]})
		}
	}
	return d.err
}
