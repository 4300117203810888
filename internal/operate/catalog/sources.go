package catalog

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/source"
)

// A title without a source gets the stand-in's test picture, for good. So that nobody publishes
// that by mistake, only a catalogue that has no paths at all makes such titles.

var errNoSource = errors.New(`its "source" is empty, though other rows have one: give it, or put stand-in titles in a file of their own`)

var (
	// sourceWords are in the names that other systems give the column of media files.
	sourceWords = strings.Fields("asset file filename filepath href input key link location master media mezzanine path source src uri url video")
	// Artwork and pages also have paths, and are no title's media.
	otherExtensions = strings.Fields(".avif .gif .htm .html .jpeg .jpg .pdf .png .svg .webp")
)

// strayPath refuses a row that has what looks like its media file in a column that is not read.
func (h *header) strayPath(cells []string) error {
	for i, cell := range cells[:min(len(cells), len(h.cells))] {
		if cell == "" || slices.Contains(h.place[:], i) {
			continue
		}
		file, _, _ := strings.Cut(strings.ToLower(cell), "?")
		named := slices.ContainsFunc(wordsOf(h.cells[i]), func(word string) bool { return slices.Contains(sourceWords, word) })
		namedPath := named && strings.ContainsAny(file, `/\`) && !slices.Contains(otherExtensions, path.Ext(file))
		if source.IsVideo(file) || strings.HasPrefix(file, "s3://") || namedPath {
			return fmt.Errorf(`the column %s holds paths, but no title has a "source": name that column "source", or remove it to make stand-in titles`, quote(h.cells[i]))
		}
	}
	return nil
}

// formulaStarts are the characters with which a spreadsheet takes a cell for a formula.
const formulaStarts = "=+-@＝＋－＠"

func isFormula(cell string) bool {
	cell = trim(strings.TrimLeft(cell, "'"))
	return strings.IndexAny(cell, formulaStarts) == 0
}

// asText marks a cell as text, in the spreadsheets' own way, if it could be taken for a formula.
func asText(cell string) string {
	if isFormula(cell) {
		return "'" + cell
	}
	return cell
}

// fromText undoes asText.
func fromText(cell string) string {
	if isFormula(cell) {
		return strings.TrimPrefix(cell, "'")
	}
	return cell
}
