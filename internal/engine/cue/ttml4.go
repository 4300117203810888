package cue

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// forever is past the end of any title, on any source's clock.
	forever = 100 * time.Hour
	// maxDepth is far deeper than any subtitles nest.
	maxDepth = 100
)

// ttmlStyles are the attributes that wick follows, and that a style may lend.
var ttmlStyles = []string{"fontStyle", "fontWeight", "textDecoration", "ruby", "origin", "extent", "displayAlign"}

// element is what holds within an element of TTML.
type element struct {
	name       string
	start, end time.Duration
	face       face
	ruby       string // the part that it plays in ruby, if any
	place      int
	hidden     bool
	preserve   bool // line ends count
}

// ttml reads a document of TTML, which is also known as DFXP, iTT and IMSC.
type ttml struct {
	Track
	frame, tick float64                      // in seconds
	stretch     float64                      // the seconds in one second of a timecode
	lent        map[string]map[string]string // by the id of a style or a region
	region      map[string]string            // which is being defined
	path        []element

	paragraph *writer
	from, to  time.Duration // when its text shows
}

// ParseTTML4 reads TTML as recipes 3 and 4 do, and must not change. A paragraph is one cue, which shows whole for
// as long as any of it does. Later recipes use the package ttml.
func ParseTTML4(text string) (Track, error) {
	t := ttml{lent: map[string]map[string]string{}, path: []element{{end: forever}}}
	tokens := xml.NewDecoder(strings.NewReader(text))
	tokens.Strict, tokens.Entity = false, xml.HTMLEntity
	tokens.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil } // it is UTF-8 by now
	for {
		token, err := tokens.Token()
		switch token := token.(type) {
		case xml.StartElement:
			err = t.open(token)
		case xml.CharData:
			t.write(string(token))
		case xml.EndElement:
			t.close()
		}
		if errors.Is(err, io.EOF) {
			return t.Track, nil
		} else if err != nil {
			line, _ := tokens.InputPos()
			return Track{}, fmt.Errorf("its TTML can't be read at line %d: %.200w", line, err)
		}
	}
}

func (t *ttml) open(token xml.StartElement) (err error) {
	if len(t.path) > maxDepth {
		return errors.New("it nests too deeply")
	}
	own := map[string]string{}
	for _, a := range token.Attr {
		own[a.Name.Local] = strings.TrimSpace(a.Value)
	}
	all := map[string]string{}
	for id := range strings.FieldsSeq(own["region"] + " " + own["style"]) {
		maps.Copy(all, t.lent[id])
	}
	for _, key := range ttmlStyles {
		if own[key] != "" {
			all[key] = own[key]
		}
	}
	parent := t.path[len(t.path)-1]
	e := parent
	e.name = token.Name.Local
	switch e.name {
	case "tt":
		t.clocks(own)
	case "head", "metadata", "desc", "title":
		e.hidden = true
	case "region":
		t.lent[own["id"]], t.region = all, all
	case "style":
		t.lent[own["id"]] = all
		if parent.name == "region" {
			maps.Copy(t.region, all)
		}
	case "p":
		t.paragraph, t.from, t.to = &writer{}, forever, 0
	case "br":
		if t.paragraph != nil {
			t.paragraph.setReading(false)
			t.paragraph.text("\n")
		}
	}
	if e.name == "tt" || e.name == "body" || e.name == "div" {
		t.Language = cmp.Or(own["lang"], t.Language)
	}
	if own["space"] != "" {
		e.preserve = own["space"] == "preserve"
	}
	e.follow(all)
	err = t.time(&e, own)
	t.path = append(t.path, e)
	return err
}

// clocks reads the rates by which times are counted.
func (t *ttml) clocks(own map[string]string) {
	number := func(text string, usual float64) float64 {
		if n, err := strconv.Atoi(strings.TrimSpace(text)); err == nil && n > 0 {
			return float64(n)
		}
		return usual
	}
	times, over, _ := strings.Cut(own["frameRateMultiplier"], " ")
	slower := number(over, 1) / number(times, 1)
	t.frame, t.stretch = slower/number(own["frameRate"], 30), 1
	t.tick = 1 / number(own["tickRate"], 1)
	if own["tickRate"] == "" && own["frameRate"] != "" {
		t.tick = t.frame / number(own["subFrameRate"], 1)
	}
	// A timecode that drops no frames counts whole frames a second, and so runs slow.
	if own["timeBase"] == "smpte" && cmp.Or(own["dropMode"], "nonDrop") == "nonDrop" {
		t.stretch = slower
	}
	if own["timeBase"] == "smpte" {
		t.Pace = t.stretch
	}
}

func (e *element) follow(styles map[string]string) {
	if s := styles["fontStyle"]; s != "" {
		e.face.set("i", s != "normal")
	}
	if s := styles["fontWeight"]; s != "" {
		e.face.set("b", s == "bold")
	}
	if s := styles["textDecoration"]; s != "" {
		e.face.set("u", slices.Contains(strings.Fields(s), "underline"))
	}
	e.ruby = cmp.Or(styles["ruby"], e.ruby)
	e.hidden = e.hidden || styles["ruby"] == "delimiter"
	var left, top, width, height float64
	if n, _ := fmt.Sscanf(styles["origin"]+" "+styles["extent"], "%f%% %f%% %f%% %f%%", &left, &top, &width, &height); n >= 2 {
		y := top + height*map[string]float64{"center": 0.5, "after": 1}[styles["displayAlign"]]
		e.place = 8 - 3*third(y, 100)
	}
}

// time narrows an element's time, which is so far its parent's.
func (t *ttml) time(e *element, own map[string]string) error {
	base := e.start
	for _, key := range []string{"begin", "end", "dur"} {
		if own[key] == "" {
			continue
		}
		switch d, ok := t.parseTime(own[key]); {
		case !ok:
			return fmt.Errorf("%.40q is no time", own[key])
		case key == "begin":
			e.start = min(base+d, forever)
		case key == "end":
			e.end = min(e.end, base+d)
		default:
			e.end = min(e.end, e.start+d)
		}
	}
	return nil
}

var ttmlTime = regexp.MustCompile(`^(-?)(?:(\d{1,4}):(\d\d?):(\d\d?(?:[.,]\d+)?)(?:[:;](\d{1,4}(?:\.\d+)?))?|(\d{1,18}(?:\.\d+)?)(h|m|s|ms|f|t|))$`)

func (t *ttml) parseTime(text string) (time.Duration, bool) {
	m := ttmlTime.FindStringSubmatch(text)
	if m == nil || m[1] != "" {
		return 0, m != nil
	}
	unit := map[string]float64{"h": 3600, "m": 60, "s": 1, "": 1, "ms": 1e-3, "f": t.frame, "t": t.tick}[m[7]]
	seconds := 0.0
	for i, unit := range []float64{3600 * t.stretch, 60 * t.stretch, t.stretch, t.frame, unit} {
		n, _ := strconv.ParseFloat(strings.Replace(m[i+2], ",", ".", 1), 64) // each may be missing
		seconds += n * unit
	}
	return time.Duration(math.Round(min(seconds, 1e8)*1e3)) * time.Millisecond, true
}

func (t *ttml) write(text string) {
	e, w := t.path[len(t.path)-1], t.paragraph
	if w == nil || e.hidden {
		return
	}
	if !e.preserve {
		text = whiteSpace.Replace(text)
	}
	if strings.TrimSpace(text) != "" {
		t.from, t.to, w.place = min(t.from, e.start), max(t.to, e.end), e.place
	} else if e.ruby != "" { // it only lays out the document
		return
	}
	w.setReading(e.ruby == "text")
	w.face = e.face
	w.text(text)
}

func (t *ttml) close() {
	last := len(t.path) - 1
	if t.path[last].name == "p" && t.paragraph != nil {
		c := t.paragraph.cue()
		c.Start, c.End = t.from, t.to
		t.Cues, t.paragraph = append(t.Cues, c), nil
	}
	t.path = t.path[:max(1, last)]
}
