package ttml

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/engine/cue"
)

// maxSteps bounds the work on one document, to a few seconds. A paragraph is drawn again at each of its changes,
// so a small document can ask for far more.
const maxSteps = 50_000_000

var errTooComplex = errors.New("its TTML changes too often within its paragraphs to be read")

// flow finds what each paragraph shows. It keeps the forced text apart as well.
type flow struct {
	screen  screen
	root    *node
	initial styles
	// fallback is the default region. It exists only if no content names another.
	fallback *node

	all, forced []cue.Block
	languages   map[string]int // how much text each has
	unplaced    int            // the first line with text in no region, or 0
	steps       int
}

func newFlow(d *document, film cue.Film) *flow {
	f := &flow{screen: newScreen(d.root, film), root: d.root, languages: map[string]int{}}
	for _, initial := range d.initials {
		f.initial = f.initial.with(initial.styles)
	}
	// Strictly, any region in the head removes the default one. But a document that would then show nothing is a mistake.
	if !namesRegion(d.root) {
		f.fallback = &node{name: "region", active: interval{0, forever}}
	}
	return f
}

func namesRegion(n *node) bool {
	isNamed := n.region != nil && !n.hasInlineRegion()
	return isNamed || slices.ContainsFunc(n.children, namesRegion)
}

func (f *flow) run() error {
	f.descend([]*node{f.root})
	if f.steps > maxSteps {
		return errTooComplex
	}
	return nil
}

// descend looks for paragraphs below the last element of a path from the root.
func (f *flow) descend(path []*node) {
	n := path[len(path)-1]
	if n.active.isEmpty() || f.steps > maxSteps {
		return
	}
	if n.name == "p" {
		f.paragraph(path)
		return
	}
	for _, child := range n.children {
		f.descend(append(path, child))
	}
}

// firstOutsideParagraphs gives the first line with text that descend never reaches, or 0.
func firstOutsideParagraphs(n *node) int {
	if n.name == "p" {
		return 0
	}
	if n.hasStrayText || strings.TrimSpace(n.text) != "" {
		return n.line
	}
	for _, child := range n.children {
		if line := firstOutsideParagraphs(child); line > 0 {
			return line
		}
	}
	return 0
}

// paragraph adds a block for each region of a paragraph, and each stretch of time in which nothing of it changes.
func (f *flow) paragraph(path []*node) {
	p := path[len(path)-1]
	var outer *node
	for _, n := range path {
		outer = cmp.Or(n.region, outer)
	}
	for _, region := range f.regionsOf(p, outer, nil) {
		span := p.active.within(region.active)
		if span.isEmpty() {
			continue
		}
		times := f.changes(path, region, span)
		for i := 0; i+1 < len(times) && f.steps <= maxSteps; i++ {
			f.draw(path, region, interval{times[i], times[i+1]})
		}
	}
}

// regionsOf adds the regions that have some of an element's text to a list. outer is its ancestors' region.
func (f *flow) regionsOf(n, outer *node, list []*node) []*node {
	f.steps += 1 + len(list)
	if f.steps > maxSteps {
		return nil
	}
	outer = cmp.Or(n.region, outer)
	for _, child := range n.children {
		list = f.regionsOf(child, outer, list)
	}
	if strings.TrimSpace(n.text) == "" {
		return list
	}
	region := cmp.Or(outer, f.fallback)
	if region == nil {
		f.unplaced = cmp.Or(f.unplaced, n.line)
	} else if !slices.Contains(list, region) {
		list = append(list, region)
	}
	return list
}

// changes lists, in order, the times within a span at which a paragraph may look different. The span's ends are among them.
func (f *flow) changes(path []*node, region *node, span interval) []time.Duration {
	times := []time.Duration{span.start, span.end}
	note := func(n *node) {
		f.steps++
		for _, t := range []time.Duration{n.active.start, n.active.end} {
			if span.contains(t) {
				times = append(times, t)
			}
		}
	}
	noteSets := func(n *node) {
		for _, set := range n.sets {
			note(set)
		}
	}
	var noteContent func(*node)
	noteContent = func(parent *node) {
		for _, n := range parent.children {
			note(n)
			noteSets(n)
			noteContent(n)
		}
	}
	noteSets(region)
	for _, n := range path {
		noteSets(n)
	}
	noteContent(path[len(path)-1])
	slices.Sort(times)
	return slices.Compact(times)
}

// stylesAt gives an element's specified styles, as its animations have changed them at some time.
func (f *flow) stylesAt(n *node, at time.Duration) styles {
	const perChange = 16 // steps, since it copies a map
	s := n.styles
	f.steps += 1 + len(n.sets)
	for _, set := range n.sets {
		if set.active.contains(at) {
			s = s.with(set.styles)
			f.steps += perChange
		}
	}
	return s
}

// context is what an element inherits.
type context struct {
	look
	region   *node // the nearest that an ancestor names
	language string
	preserve bool // line ends count
	reading  bool // it is in the text of ruby
}

// drawing is what one paragraph shows in one region at one moment.
type drawing struct {
	*flow
	region      *node
	at          time.Duration
	all, forced []cue.Span
}

func (f *flow) draw(path []*node, region *node, during interval) {
	d := drawing{flow: f, region: region, at: during.start}
	area := f.initial.with(f.stylesAt(region, d.at))
	if area.hides() {
		return
	}
	c := context{look: look{rightToLeft: strings.HasPrefix(area[writingMode], "rl")}.with(area)}
	for _, n := range path {
		var own styles
		var shows bool
		c, own, shows = d.enter(n, c)
		if !shows {
			return
		}
		// In TTML 2, and in many conversions of CEA-608, a block of content moves its region.
		area = area.with(own.moving())
	}
	p := path[len(path)-1]
	d.content(p, p.styles, c)

	block := f.screen.place(area, c.look, d.all)
	block.Start, block.End = during.start, during.end
	block.Payload = cue.Payload(d.all)
	if block.Payload != "" {
		f.all = append(f.all, block)
		f.languages[c.language] += len(block.Payload)
	}
	block.Payload = cue.Payload(d.forced)
	if block.Payload != "" {
		f.forced = append(f.forced, block)
	}
	const perBlock = 100 // steps, which bounds their memory
	f.steps += perBlock
}

// enter gives an element's context and its own styles, unless it shows nothing in this region at this moment.
func (d *drawing) enter(n *node, c context) (_ context, own styles, shows bool) {
	own = d.stylesAt(n, d.at)
	isElsewhere := n.region != nil && n.region != d.region && !n.hasInlineRegion() && !d.region.isInline
	if !n.active.contains(d.at) || own.hides() || own[ruby] == "delimiter" || isElsewhere {
		return c, nil, false
	}
	c.look = c.with(own)
	c.region = cmp.Or(n.region, c.region)
	c.language = cmp.Or(n.attributes["lang"], c.language)
	if space := n.attributes["space"]; space != "" {
		c.preserve = space == "preserve"
	}
	c.reading = c.reading || own[ruby] == "text"
	return c, own, true
}

// content draws the children of a paragraph or of a span.
func (d *drawing) content(parent *node, parentStyles styles, outer context) {
	// White space between the parts of ruby only lays out the document.
	isRubyFrame := strings.HasSuffix(strings.ToLower(parentStyles[ruby]), "container")
	for _, n := range parent.children {
		c, own, shows := d.enter(n, outer)
		switch {
		case !shows:
		case n.name == "br":
			c.reading = false
			d.write("\n", c)
			d.content(n, own, c) // what follows a <br> that is never closed
		case n.name != "":
			if own[ruby] == "textContainer" { // a word may have a reading on each side, and each gets its brackets
				d.write("", c)
			}
			d.content(n, own, c)
		case isRubyFrame && strings.TrimSpace(n.text) == "":
		case c.preserve:
			d.write(n.text, c)
		default:
			d.write(strings.ReplaceAll(n.text, "\n", " "), c)
		}
	}
}

func (d *drawing) write(text string, c context) {
	if cmp.Or(c.region, d.fallback) != d.region {
		return
	}
	d.steps += len(text)
	span := cue.Span{Text: text, Bold: c.bold, Italic: c.italic, Underline: c.underline, Ruby: c.reading}
	// Text that is not seen still takes its room, so it parts its neighbours.
	blank := cue.Span{Text: " " + strings.Repeat("\n", strings.Count(text, "\n"))}
	if c.invisible {
		span = blank
	}
	d.all = append(d.all, span)
	if !c.forced {
		span = blank
	}
	d.forced = append(d.forced, span)
}

// mainLanguage is the one that has the most text, of those that the document names.
func (f *flow) mainLanguage() string {
	delete(f.languages, "")
	main := ""
	for _, language := range slices.Sorted(maps.Keys(f.languages)) {
		if f.languages[language] > f.languages[main] {
			main = language
		}
	}
	return main
}

// languagesBeside lists those with enough text to be a translation of the main one, and not just a quotation.
func (f *flow) languagesBeside(main string) (others []string) {
	for _, language := range slices.Sorted(maps.Keys(f.languages)) {
		if !strings.EqualFold(language, main) && 3*f.languages[language] > f.languages[main] {
			others = append(others, language)
		}
	}
	return others
}
