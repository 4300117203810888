package ttml

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxDepth is far deeper than any subtitles nest.
const maxDepth = 100

// node is an element, or a piece of text if it has no name.
type node struct {
	name       string
	line       int
	attributes map[string]string // by their names without a namespace
	text       string
	children   []*node // content only
	sets       []*node // the elements that change its styles for a time
	nested     []*node // the style elements of a region
	region     *node   // the one that it has inline or names, if any
	isInline   bool    // it is a region within the body
	// hasStrayText says that the element had text of its own, though it may have none. That text is no child, since
	// it would change the times of a sequence.
	hasStrayText bool

	styles styles   // those that it specifies
	active interval // from the document's start, within that of its parent
}

func (n *node) hasInlineRegion() bool { return n.region != nil && n.region.isInline }

// document is the parts of a tree that decide what is shown.
type document struct {
	root     *node   // its only child is the body
	regions  []*node // those of the head
	styles   map[string]*node
	initials []*node
	images   int
	// afterRoot is the line of the first element that follows the root's end, or 0.
	afterRoot int
	// programmeStart is the time expression at which EBU-TT says that the programme starts.
	programmeStart string
}

// unshown are TTML's elements that hold no text for viewers.
var unshown = strings.Fields("metadata desc title copyright agent item image audio data font resources animate animation profile")

// timing are the attributes that have no namespace. One of the same name in a namespace belongs to someone else.
var timing = strings.Fields("begin end dur region style timeContainer")

// contentNamespaces hold content whatever the root's namespace is. Tools mix TTML with its drafts, and with XHTML's <i>.
var contentNamespaces = []string{
	"", "http://www.w3.org/ns/ttml", "http://www.w3.org/2006/10/ttaf1", "http://www.w3.org/2006/04/ttaf1", "http://www.w3.org/1999/xhtml",
}

// treeParser reads XML as people write it by hand: with HTML's entities, a bare & or <br>, and undeclared prefixes.
type treeParser struct {
	input     *xml.Decoder // which knows the line
	tokens    *xml.Decoder
	namespace string // the root's, which differs between the drafts of TTML
	document
}

func parseTree(text string, balances bool) (*document, error) {
	input := xml.NewDecoder(strings.NewReader(text))
	p := treeParser{input: input, tokens: input, document: document{styles: map[string]*node{}}}
	p.tokens.Strict = false
	p.tokens.Entity = xml.HTMLEntity
	p.tokens.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil } // it is UTF-8 by now
	if balances {
		p.tokens = xml.NewTokenDecoder(&balancer{input: input})
	}
	if err := p.parse(); err != nil {
		line, _ := p.input.InputPos()
		return nil, unreadable(line, err)
	}
	p.afterRoot = p.nextElement()
	return &p.document, nil
}

// nextElement gives the line of the next start tag, or 0.
func (p *treeParser) nextElement() (line int) {
	for token, err := p.input.RawToken(); err == nil; token, err = p.input.RawToken() {
		if _, is := token.(xml.StartElement); is {
			line, _ = p.input.InputPos()
			return line
		}
	}
	return 0
}

func unreadable(line int, err error) error {
	return fmt.Errorf("its TTML can't be read at line %d: %.200w", line, err)
}

func (p *treeParser) parse() error {
	for {
		token, err := p.tokens.Token()
		if errors.Is(err, io.EOF) { // as in a stream's empty sample
			p.root = &node{name: "tt"}
			return nil
		}
		if err != nil {
			return err
		}
		if start, ok := token.(xml.StartElement); ok && start.Name.Local == "tt" {
			p.namespace = start.Name.Space
			p.root = p.element(start)
			if err := p.fill(p.root, 0); err != nil {
				return err
			}
			return nil
		}
	}
}

func (p *treeParser) element(start xml.StartElement) *node {
	n := &node{name: start.Name.Local}
	n.line, _ = p.input.InputPos()
	if len(start.Attr) > 0 {
		n.attributes = make(map[string]string, len(start.Attr))
	}
	for _, a := range start.Attr {
		isForeign := a.Name.Space != "" && a.Name.Space != p.namespace && slices.Contains(timing, a.Name.Local)
		if !isForeign && a.Name.Space != "xmlns" {
			n.attributes[a.Name.Local] = strings.TrimSpace(a.Value)
		}
	}
	isImage := n.name == "image" && n.attributes["src"] != ""
	if isImage || n.attributes["backgroundImage"] != "" {
		p.images++
	}
	return n
}

// fill reads an element's content, up to its end tag.
func (p *treeParser) fill(parent *node, depth int) error {
	if depth > maxDepth {
		return errors.New("it nests too deeply")
	}
	for {
		token, err := p.tokens.Token()
		if err != nil {
			return err
		}
		switch token := token.(type) {
		case xml.EndElement:
			return nil
		case xml.CharData:
			if parent.holdsText() {
				parent.children = append(parent.children, &node{text: string(token), line: parent.line})
			} else if strings.TrimSpace(string(token)) != "" {
				parent.hasStrayText = true
			}
		case xml.StartElement:
			child := p.element(token)
			if err := p.fill(child, depth+1); err != nil {
				return err
			}
			if child.name == "documentStartOfProgramme" && len(child.children) > 0 {
				p.programmeStart = strings.TrimSpace(child.children[0].text)
			}
			if token.Name.Space == p.namespace || slices.Contains(contentNamespaces, token.Name.Space) {
				p.adopt(parent, child)
			}
		}
	}
}

// holdsText is true of an unknown element too, since people write <i> and <font> in TTML.
func (n *node) holdsText() bool {
	switch n.name {
	case "tt", "head", "styling", "layout", "region", "body", "div":
		return false
	}
	return true
}

// adopt files an element of TTML's own under its parent, or in the document's head.
func (p *treeParser) adopt(parent, child *node) {
	inHead := parent.name == "layout" || parent.name == "head"
	switch {
	case child.name == "set":
		parent.sets = append(parent.sets, child)
	case child.name == "initial":
		p.initials = append(p.initials, child)
	case child.name == "style" && parent.name == "region":
		parent.nested = append(parent.nested, child)
	case child.name == "style":
		p.styles[child.attributes["id"]] = child
	case child.name == "region" && inHead:
		p.regions = append(p.regions, child)
	case child.name == "region":
		child.isInline = true
		parent.region = child
	case child.name != "head" && !slices.Contains(unshown, child.name):
		parent.children = append(parent.children, child)
	}
}
