package ttml

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// property is a style that decides what text shows, or how, or where.
type property int

const (
	// These pass from a region to its content, and from an element to its children.
	fontStyle property = iota
	fontWeight
	textDecoration
	visibility
	forcedDisplay
	textAlign
	direction
	// These belong to one element.
	display
	opacity
	ruby
	origin
	extent
	position
	displayAlign
	writingMode
	properties
)

var propertyNames = [properties]string{
	"fontStyle", "fontWeight", "textDecoration", "visibility", "forcedDisplay", "textAlign", "direction",
	"display", "opacity", "ruby", "origin", "extent", "position", "displayAlign", "writingMode",
}

// styles has only the properties that are specified. It is nil for most elements.
type styles map[property]string

// with gives these styles, overridden by others. It changes neither, so elements can share theirs.
func (s styles) with(others styles) styles {
	if len(s) == 0 {
		return others
	}
	if len(others) == 0 {
		return s
	}
	merged := make(styles, len(s)+len(others))
	for p := range properties {
		if value := cmp.Or(others[p], s[p]); value != "" {
			merged[p] = value
		}
	}
	return merged
}

// resolveStyles gives each element its specified styles, and the region that it names.
func (d *document) resolveStyles() {
	r := resolver{document: d, done: map[*node]bool{}, regions: map[string]*node{}}
	for _, region := range d.regions {
		r.regions[region.attributes["id"]] = region
		r.tree(region)
	}
	delete(r.regions, "")
	for _, initial := range d.initials {
		r.tree(initial)
	}
	r.tree(d.root)
	d.root.styles = nil // its extent is the screen's
}

type resolver struct {
	*document
	regions map[string]*node
	done    map[*node]bool // the style elements that have been begun, so that a cycle ends
}

func (r *resolver) tree(n *node) {
	n.styles = r.specified(n, 0)
	if n.region != nil {
		r.tree(n.region)
	} else {
		n.region = r.regions[n.attributes["region"]]
	}
	for _, child := range slices.Concat(n.sets, n.children) {
		r.tree(child)
	}
}

// specified merges the styles that an element refers to, then those nested in it, and then its own attributes.
func (r *resolver) specified(n *node, depth int) (all styles) {
	for id := range strings.FieldsSeq(n.attributes["style"]) {
		style := r.styles[id]
		if style == nil || depth > maxDepth {
			continue
		}
		if !r.done[style] {
			r.done[style] = true
			style.styles = r.specified(style, depth+1)
		}
		all = all.with(style.styles)
	}
	for _, style := range n.nested {
		all = all.with(r.specified(style, depth+1))
	}
	for p, name := range propertyNames {
		if value := n.attributes[name]; value != "" {
			all = all.with(styles{property(p): value})
		}
	}
	return all
}

// look is the inherited styles, as they are computed for one element.
type look struct {
	bold, italic, underline bool
	invisible               bool
	forced                  bool
	rightToLeft             bool
	align                   string // empty unless the document says
}

// with gives the look of a child that has some styles of its own.
func (l look) with(s styles) look {
	for p, value := range s {
		switch p {
		case fontStyle:
			l.italic = value != "normal"
		case fontWeight:
			l.bold = value == "bold"
		case textDecoration:
			for word := range strings.FieldsSeq(value) {
				if word == "underline" || word == "noUnderline" || word == "none" {
					l.underline = word == "underline"
				}
			}
		case visibility:
			l.invisible = value == "hidden"
		case forcedDisplay:
			l.forced = value == "true" || value == "1"
		case direction:
			l.rightToLeft = value == "rtl"
		case textAlign:
			l.align = value
		}
	}
	return l
}

// hides reports whether an element with these styles shows nothing, whatever its children say.
func (s styles) hides() bool {
	alpha, err := strconv.ParseFloat(cmp.Or(s[opacity], "1"), 64)
	isClear := err == nil && alpha <= 0
	return s[display] == "none" || isClear
}
