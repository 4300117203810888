package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
)

type column int

const (
	columnID column = iota
	columnName
	columnDuration
	columnPopularity
	columnSource
	columnFrom
	columnUntil
	columnLayout
	columnProfile
	columnStart
	columnEnd
	columnLoudness
	columnCues
	columnOtherPaths
	columnSameFile
	columnCount
)

var (
	columnNames = [columnCount]string{
		"id", "name", "duration", "popularity", "source", "available_from", "available_until",
		"layout", "profile", "start", "end", "loudness", "cues", "other_paths", "same_file",
	}
	underscores = strings.NewReplacer(" ", "_", "-", "_")
	separators  = []rune{',', ';', '\t', '|'}
)

// headerSearch is how many lines of titles and notes may stand above the header.
const headerSearch = 20

// header says how the rows below it are laid out.
type header struct {
	line      int
	separator rune
	cells     []string         // in lower case
	written   []string         // the cells as the file has them
	width     int              // cells up to the last one that has a name
	place     [columnCount]int // index into cells, or -1
}

// findHeader looks for the first line that names the required columns under some separator.
// It returns the text below that line too.
func findHeader(text string) (*header, string, error) {
	var closest *header // for the message, if no line will do
	number, tried, offset := 0, 0, 0
	for line := range strings.Lines(text) {
		number, offset = number+1, offset+len(line)
		if trim(line) == "" {
			continue
		}
		for _, separator := range separators {
			h := readHeader(line, number, separator)
			describesMedia := h.has(columnDuration) || h.has(columnSource)
			if h.has(columnID) && describesMedia {
				if err := h.check(); err != nil {
					return nil, "", lineError(number, err)
				}
				return h, text[offset:], nil
			}
			if closest == nil || h.known() > closest.known() {
				closest = h
			}
		}
		tried++
		if tried > headerSearch {
			break
		}
	}
	if closest == nil {
		return nil, "", errors.New("the catalogue is empty")
	}
	return nil, "", lineError(closest.line, closest.lack())
}

func readHeader(line string, number int, separator rune) *header {
	h := &header{line: number, separator: separator}
	h.cells, _ = newReader(strings.NewReader(line), separator).Read() // a line that isn't CSV is just not the header
	h.written = slices.Clone(h.cells)
	for i, cell := range h.cells {
		h.cells[i] = strings.ToLower(trim(cell))
		if h.cells[i] != "" {
			h.width = i + 1
		}
	}
	for c, name := range columnNames {
		h.place[c] = slices.IndexFunc(h.cells, func(cell string) bool { return underscores.Replace(cell) == name })
	}
	if !h.has(columnName) {
		h.place[columnName] = slices.Index(h.cells, "title")
	}
	return h
}

// isAnother reports whether a row is a different header, as where two catalogues were joined. The join may have
// spoiled its line: with a byte order mark before a quotation mark, or with the last row of a file that had no final
// newline, which is then glued to the first heading. The id is the row's, or empty if none could be read.
func (h *header) isAnother(rec record, id media.TitleID) bool {
	isHeading := slices.ContainsFunc(columnNames[:], func(name string) bool { return strings.EqualFold(string(id), name) })
	if id != "" && !isHeading {
		return false
	}
	line := cmp.Or(rec.text, strings.Join(rec.cells, string(h.separator)))
	cells := strings.Split(strings.ToLower(line), string(h.separator))
	for i, cell := range cells {
		cells[i] = trim(strings.ReplaceAll(cell, `"`, ""))
	}
	if strings.HasSuffix(strings.Join(unpadded(cells), ","), strings.Join(h.cells[:h.width], ",")) {
		return false
	}
	names := func(whole, glued column) bool {
		endsInIt := func(cell string) bool { return strings.HasSuffix(cell, columnNames[glued]) }
		return slices.Contains(cells, columnNames[whole]) && slices.ContainsFunc(cells, endsInIt)
	}
	return names(columnID, columnSource) || names(columnSource, columnID) || names(columnID, columnDuration) || names(columnDuration, columnID)
}

func (h *header) has(c column) bool { return h.place[c] >= 0 }

func (h *header) known() (n int) {
	for c := range columnCount {
		if h.has(c) {
			n++
		}
	}
	return n
}

func (h *header) cell(cells []string, c column) string {
	if !h.has(c) || h.place[c] >= len(cells) {
		return ""
	}
	return cells[h.place[c]]
}

// lack says what keeps a line from being the header.
func (h *header) lack() error {
	found := quote(strings.Join(h.cells, string(h.separator)))
	switch {
	case h.known() == 0:
		return fmt.Errorf("expected a CSV header such as id,name,duration,popularity, but found %s", found)
	case !h.has(columnID):
		return fmt.Errorf(`the header %s has no "id" column`, found)
	}
	return fmt.Errorf(`the header %s has neither a "duration" nor a "source" column`, found)
}

// check lets other columns pass, but not one that was plainly meant to be one of ours.
func (h *header) check() error {
	for i, cell := range h.cells {
		for c, name := range columnNames {
			switch spelled := underscores.Replace(cell); {
			case spelled == name && i != h.place[c]:
				return fmt.Errorf("the header has two %q columns", name)
			case h.has(column(c)):
			case oneSlipApart(spelled, name):
				return fmt.Errorf("the header has a column %s: if it means %q, spell it so, and otherwise rename it", quote(cell), name)
			}
		}
	}
	return nil
}

// passedOver names the columns that are not read, since one of them may have been meant to matter.
func (h *header) passedOver() string {
	const named = 1000
	var names []string
	for _, ignored := range h.ignoredColumns() {
		if ignored.heading != "" {
			names = append(names, quote(ignored.heading))
		}
	}
	if len(names) > named {
		names = append(names[:named], fmt.Sprintf("and %d more", len(names)-named))
	} else if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("Columns that wick does not know are ignored: %s. Only available_from and available_until say when a title plays.", strings.Join(names, ", "))
}

// oneSlipApart reports whether a letter that was dropped, added or swapped with the next turns a into b.
// A replaced letter does not count: it makes other words, such as "game" from "name".
func oneSlipApart(a, b string) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	swapped := len(a) > 1 && len(b) > 1 && a[0] == b[1] && a[1] == b[0] && a[2:] == b[2:]
	added := a != "" && a[1:] == b
	dropped := b != "" && b[1:] == a
	return swapped || added || dropped
}
