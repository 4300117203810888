package catalog

import (
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
)

// A long cell may be prose, such as a synopsis that is set in 2099, or a link that expires. But it may also list a
// date for each country, or give the reason for a takedown. So only what is plain counts in one: a date in figures,
// or a state that opens the cell.

const (
	// maxStateLength is that of the longest cell that is searched for any state, and maxDatedLength for any date.
	maxStateLength = 48
	maxDatedLength = 80
)

var (
	// figures is a whole run of digits and their separators, with any time that follows it.
	figures = regexp.MustCompile(`\d+([-./]\d+)+(T[\d:.]+(Z|[+-][\d:]+)?)?`)
	// dateInFigures has a year of four digits, which is not the 9999 that stands for "never".
	dateInFigures = regexp.MustCompile(`^([12]\d{3}[-./]\d\d?[-./]\d\d?|\d\d?[-./]\d\d?[-./][12]\d{3})(T|$)`)
)

// opensWithClosedState reports whether a cell says no from its first or second word, as "On hold until the trial" does.
func (c *ignoredColumn) opensWithClosedState(cell string) bool {
	if !c.isOnlyState {
		return false
	}
	text := spaced(cell)
	secondWord := strings.Index(text, " ") + 1
	found := closedState.FindStringIndex(text)
	return found != nil && found[0] <= secondWord
}

// hasRestrictingFigures reports whether a cell has a date in figures that is ahead, or that its heading makes an end.
func (c *ignoredColumn) hasRestrictingFigures(cell string, now time.Time) bool {
	restricts := func(r dateReading) bool { return c.dates == endDate || c.isAhead(r, now) }
	for word := range strings.FieldsFuncSeq(cell, func(r rune) bool { return unicode.IsSpace(r) || r == '"' }) {
		if !strings.ContainsAny(word, "12") || strings.Contains(word, "://") {
			continue
		}
		for _, text := range figures.FindAllString(word, -1) {
			if dateInFigures.MatchString(text) && slices.ContainsFunc(c.datesIn(strings.ToLower(text), now), restricts) {
				return true
			}
		}
	}
	return false
}
