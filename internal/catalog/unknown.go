package catalog

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// Every filled column is read, or the operator has named it as ignored. Other systems export embargoes and takedowns
// under any heading and in any words, so wick never judges what a cell of theirs means.

// descriptive are the headings that are ignored without being named.
var descriptive = []string{"genre", "year", "director", "cast", "description", "synopsis", "poster"}

// A refusal is bounded, whatever the file holds.
const (
	shownColumns = 200
	shownValues  = 3
	longestWord  = 80 // bytes of a heading or a value in a flag
)

// otherColumn is one that wick does not read. Columns with the same heading are one.
type otherColumn struct {
	name string // as --ignore-column takes it
	// A column is ignored whatever it holds, or only for the accepted values, or is unknown.
	isIgnored bool
	accepted  []string
	values    []string // the first few of an unknown column, without repeats
}

// otherColumns has an entry for each cell of the header, which is nil where wick reads the column.
type otherColumns []*otherColumn

// otherColumns applies the values of --ignore-column, each NAME or NAME=VALUE. One may name a column that this file lacks.
func (h *header) otherColumns(ignored []string) (otherColumns, error) {
	columns, byName := make(otherColumns, len(h.cells)), map[string]*otherColumn{}
	for i, name := range h.cells {
		if slices.Contains(h.place[:], i) {
			continue
		}
		if name == "" || name[0] == '#' || strings.Contains(name, "=") || !canBeTyped(name) {
			name = "#" + strconv.Itoa(i+1)
		}
		if byName[name] == nil {
			byName[name] = &otherColumn{name: name}
		}
		columns[i] = byName[name]
	}
	for _, flag := range ignored {
		name, value, hasValue := strings.Cut(flag, "=")
		name = strings.ToLower(trim(name))
		c := byName[name]
		switch at := slices.Index(h.cells, name); {
		case at >= 0 && columns[at] == nil:
			return nil, fmt.Errorf("wick reads the column %s, so it can't be ignored: remove it from the file", quote(name))
		case c == nil:
		case hasValue:
			c.accepted = append(c.accepted, trim(value))
		default:
			c.isIgnored = true
		}
	}
	for _, name := range descriptive {
		if c := byName[name]; c != nil && c.accepted == nil {
			c.isIgnored = true
		}
	}
	return columns, nil
}

// filledIn yields the cells of a row that are neither read nor ignored outright.
func (columns otherColumns) filledIn(cells []string) func(func(*otherColumn, string) bool) {
	return func(yield func(*otherColumn, string) bool) {
		for i, cell := range cells[:min(len(cells), len(columns))] {
			if c := columns[i]; cell != "" && c != nil && !c.isIgnored && !yield(c, cell) {
				return
			}
		}
	}
}

// note keeps what a row has in unknown columns.
func (columns otherColumns) note(cells []string) {
	for c, cell := range columns.filledIn(cells) {
		if c.accepted == nil && len(c.values) <= shownValues && !slices.Contains(c.values, cell) {
			c.values = append(c.values, cell)
		}
	}
}

// check refuses a row with a value that the operator has not accepted.
func (columns otherColumns) check(cells []string) error {
	for c, cell := range columns.filledIn(cells) {
		if !slices.Contains(c.accepted, cell) {
			return fmt.Errorf("its %s is %s, which no --ignore-column accepts: remove the row if it must not play, or add %s", c.name, quote(cell), c.flag(cell))
		}
	}
	return nil
}

// refusal is the *UnknownColumnsError for all that was noted, or nil.
func (columns otherColumns) refusal(hasSources bool) error {
	refusal, seen := &UnknownColumnsError{hasSources: hasSources}, map[*otherColumn]bool{}
	for _, c := range columns {
		if c != nil && len(c.values) > 0 && !seen[c] {
			refusal.columns, seen[c] = append(refusal.columns, c), true
		}
	}
	if len(refusal.columns) == 0 {
		return nil
	}
	return refusal
}

// flag ignores a column that has these values. For a single value it accepts only that one, so that a script which was
// written for status=published stops at a later draft.
func (c *otherColumn) flag(values ...string) string {
	word := c.name
	if len(values) == 1 && canBeTyped(values[0]) {
		word += "=" + values[0]
	}
	if !plainWord.MatchString(word) {
		word = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}
	return "--ignore-column " + word
}

// plainWord needs no quotes in a shell.
var plainWord = regexp.MustCompile(`^[\w.:/+-][\w.:/+=-]*$`)

func canBeTyped(text string) bool {
	return len(text) <= longestWord && !strings.ContainsFunc(text, func(c rune) bool { return !unicode.IsPrint(c) })
}

// UnknownColumnsError refuses a catalogue that has filled columns which are neither read nor ignored.
type UnknownColumnsError struct {
	columns    []*otherColumn
	hasSources bool
}

func (e *UnknownColumnsError) Error() string {
	lines := []string{"wick does not read these columns, so it would not obey them:"}
	var flags []string
	for _, c := range e.columns[:min(len(e.columns), shownColumns)] {
		values := make([]string, len(c.values))
		for i, value := range c.values {
			values[i] = quote(value)
		}
		if len(values) > shownValues {
			values[shownValues] = "…"
		}
		lines = append(lines, fmt.Sprintf("  %s: %s", c.name, strings.Join(values, ", ")))
		flags = append(flags, c.flag(c.values...))
	}
	if more := len(e.columns) - shownColumns; more > 0 {
		lines = append(lines, fmt.Sprintf("  and %d more", more))
	}
	if !e.hasSources {
		lines = append(lines, `These rows would make stand-in titles, which show a test picture: if a column has the media files, name it "source".`)
	}
	return strings.Join(append(lines,
		`If one says when titles play, name it "available_from" or "available_until". Remove any row that must not play.`,
		"To ignore the columns, add this. NAME=VALUE lets only rows with that value or an empty cell pass.",
		"  "+strings.Join(flags, " ")), "\n")
}
