package catalog

import (
	"errors"
	"strings"
)

// A title without a source gets the stand-in's test picture, for good. So that nobody publishes
// that by mistake, only a catalogue that has no source at all makes such titles.

var errNoSource = errors.New(`its "source" is empty, though other rows have one: give it, or put stand-in titles in a file of their own`)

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
