package catalog

import (
	"errors"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/source"
)

// Where two catalogues were joined, the second one's rows would be read under the first one's header, and a film
// could lose its dates. To leave the second header out as a bad row is therefore not enough. Its headings may be any
// words, so a line is taken for a header unless it shows that it is a title's row.

var errSecondHeader = errors.New(`this may be another header, since it has no number, date, URL or video's path where one belongs, and the rows below it would be misread. ` +
	`If it is, import them as a file of their own. If not, correct or remove it: a path may begin with "./"`)

// typedColumns hold values that can be told from headings.
var typedColumns = []column{columnDuration, columnSource, columnPopularity, columnFrom, columnUntil, columnStart, columnEnd}

// mayBeAnother reports whether a line may be a different header, or end in one: a file with no final newline has its
// last cell glued to the next file's first heading.
func (h *header) mayBeAnother(rec record) bool {
	cells := rec.cells
	if rec.err != nil {
		cells = strings.Split(strings.ReplaceAll(rec.text, `"`, ""), string(h.separator))
		for i, cell := range cells {
			cells[i] = trim(cell)
		}
	}
	endsInOne := len(unpadded(cells)) >= len(h.cells)+h.width-1 && h.hasOnlyWords(append([]string{"glued"}, cells[len(h.cells):]...))
	isSuspect := endsInOne || h.hasOnlyWords(cells)
	return isSuspect && !strings.HasSuffix(strings.ToLower(strings.Join(unpadded(cells), ",")), strings.Join(h.cells[:h.width], ","))
}

// hasOnlyWords reports whether a line has text for its duration or its source, and no typed value.
func (h *header) hasOnlyWords(cells []string) bool {
	if len(cells) < h.width || !h.hasMedia(cells) {
		return false
	}
	if !h.describesMedia() && slices.ContainsFunc([]column{columnFrom, columnUntil}, func(c column) bool { return isDate(h.cell(cells, c)) }) {
		return false
	}
	if len(unpadded(cells)) > h.width { // a stray separator may have moved the values
		return !slices.ContainsFunc(cells, isValue)
	}
	return !slices.ContainsFunc(typedColumns, func(c column) bool { return isValue(h.cell(cells, c)) })
}

func (h *header) hasMedia(cells []string) bool {
	if !h.describesMedia() { // its other values then tell a row from a header
		return slices.ContainsFunc(typedColumns, func(c column) bool { return h.cell(cells, c) != "" })
	}
	return h.cell(cells, columnDuration) != "" || h.cell(cells, columnSource) != ""
}

// isValue reports whether a cell begins as a number, a date or a path does, or is a URL or a video's name.
func isValue(cell string) bool {
	return strings.IndexAny(cell, "0123456789+-./") == 0 || source.IsVideo(cell) || source.IsURL(cell)
}

// isDate also knows those that begin with a word, such as "none".
func isDate(cell string) bool {
	_, err := ParseFrom(cell)
	return err == nil
}
