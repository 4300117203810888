package cue

import (
	"iter"
	"regexp"
	"strconv"
	"strings"
)

// Styles is the styles of an ASS or SSA script, by name.
type Styles map[string]style

// row is a line of one of a script's tables, by its columns' names in lower case.
type row map[string]string

const (
	wholeLine    = ","  // is no column's name
	lineNumber   = ",#" // nor is this
	eventColumns = "layer,start,end,style,name,marginl,marginr,marginv,effect,text"
)

// rows gives the lines of a script that start with a word such as "style". The columns are those of
// the Format line before them, or else the usual ones.
func rows(script, kind, usual string) iter.Seq[row] {
	return func(yield func(row) bool) {
		columns := strings.Split(usual, ",")
		number := 0
		for line := range strings.Lines(script) {
			number++
			word, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
			word = strings.ToLower(word)
			switch {
			case strings.HasPrefix(word, "["):
				columns = strings.Split(usual, ",")
			case word == "format":
				columns = strings.Split(strings.ToLower(rest), ",")
			case word == kind:
				r := row{}
				for i, cell := range strings.SplitN(rest, ",", len(columns)) {
					r[strings.TrimSpace(columns[i])] = strings.TrimSpace(cell)
				}
				r[wholeLine], r[lineNumber] = line, strconv.Itoa(number)
				if !yield(r) {
					return
				}
			}
		}
	}
}

// StylesIn reads a script's header. A style's boldness is left out: it is mostly there to suit a font.
func StylesIn(script string) Styles {
	old := strings.Contains(strings.ToLower(script), "[v4 styles]")
	styles := Styles{}
	for r := range rows(script, "style", "name") {
		var s style
		s.face.set("i", r["italic"] != "" && r["italic"] != "0")
		s.face.set("u", r["underline"] != "" && r["underline"] != "0")
		s.place, _ = strconv.Atoi(r["alignment"])
		if old {
			s.place = keypad(s.place)
		}
		styles[r["name"]] = s
	}
	return styles
}

// keypad turns SSA's numbers for places into those of ASS.
func keypad(n int) int { return n&3 + [...]int{0, 6, 3, 0}[n>>2&3] }

var (
	assMarkup = regexp.MustCompile(`\{([^{}]*)\}|\\([Nnh{}])`)
	assCodes  = map[string]string{"N": "\n", "n": " ", "h": "\u00a0", "{": "{", "}": "}"}
	assTag    = regexp.MustCompile(`^(an|a|b|i|u|p)(\d*)\s*$`)
)

// write writes the text of an event in the style with the given name.
func (s Styles) write(name, text string) *writer {
	w := &writer{style: s[strings.TrimLeft(name, "* ")]}
	w.base = w.style
	scan(text, assMarkup, w.text, func(m []string) {
		w.override(m[1])
		w.text(assCodes[m[2]])
	})
	return w
}

// packetCells reads an event as Matroska holds it.
func packetCells(data string) (style, text string) {
	const styleColumn, columns = 2, 9
	if cells := strings.SplitN(data, ",", columns); len(cells) == columns {
		return cells[styleColumn], cells[columns-1]
	}
	return "", ""
}

// override follows the tags between a pair of braces.
func (w *writer) override(tags string) {
	for _, tag := range strings.Split(tags, `\`)[1:] {
		if strings.HasPrefix(tag, "r") {
			w.face = w.base.face
		}
		m := assTag.FindStringSubmatch(tag)
		if m == nil {
			continue
		}
		switch n, _ := strconv.Atoi(m[2]); m[1] {
		case "an":
			w.place = n
		case "a":
			w.place = keypad(n)
		case "p":
			w.hidden = n > 0
		default:
			w.face.set(m[1], n == 1 || n > 500) // boldness may be a weight
		}
	}
}
