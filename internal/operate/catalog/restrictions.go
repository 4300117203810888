package catalog

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// Other systems export embargoes and takedowns under headings of their own, such as "Available From (UTC)" or
// "status". To ignore such a column would put the film on air, and to guess its meaning might too. So a catalogue is
// refused if a column that wick does not read looks like a restriction, by its heading or by its cells.

var (
	// restrictingHeading is enough by itself. A heading is matched in lower case, with spaces between its words.
	restrictingHeading = regexp.MustCompile(`embargo|expir|withdr[ae]w|take ?n? ?down|unpublish|hold ?back|blackout|geo ?block|restrict|encrypt|` +
		`availab(le|ility) ?(from|since|start|at|on|after|until|til|to|through|thru|end|date|window)|` +
		`^(is ?|has ?)?(drm|protect|protected|protection|hidden|private|blocked|deleted|disabled|draft|unavailable|unlisted)$`)
	// windowHeading is enough if the column holds anything like a date.
	windowHeading = regexp.MustCompile(`avail|valid|licen[cs]|rights|window|publish|schedul|visib|sunrise|sunset|online|offline|live|delet|remov|` +
		`start|begin|until|(^| )(from|since|after|before|to|till?|thru|through|ends?|stops?|ab|von|bis|fin|hasta|desde)(date|time|at)?( |$)`)
	dateLike = regexp.MustCompile(`\d{4}|\d[-./]\w+[-./]\d`)
	// stateHeading is enough if a cell is one of the closedStates.
	stateHeading = regexp.MustCompile(`status|state|visib|privacy|access|avail|publish|public|released|playable|active|enabled|live|online|on ?air`)
	closedStates = strings.Fields(`0 archived blocked deleted disabled draft embargo embargoed expired f false hidden inactive n no off offline
		pending private removed restricted scheduled takedown unavailable unlisted unpublished unreleased withdrawn`)

	year = regexp.MustCompile(`\b\d{4}\b`)
)

const (
	// maxDateLength is that of the longest cell that may be a date.
	maxDateLength = 48
	// furthestZone is how far ahead of UTC a local time can be, such as that of a row's last edit.
	furthestZone = 14 * time.Hour
)

// ignoredColumn is one that wick does not read.
type ignoredColumn struct {
	at                int
	heading, words    string
	isWindow, isState bool
}

func (h *header) ignoredColumns() (columns []ignoredColumn) {
	for i, heading := range h.cells[:h.width] {
		if slices.Contains(h.place[:], i) {
			continue
		}
		words := strings.Join(wordsOf(heading), " ")
		columns = append(columns, ignoredColumn{i, heading, words, windowHeading.MatchString(words), stateHeading.MatchString(words)})
	}
	return columns
}

func wordsOf(heading string) []string {
	return strings.FieldsFunc(heading, func(c rune) bool { return !unicode.IsLetter(c) })
}

func (c ignoredColumn) checkHeading() error {
	if restrictingHeading.MatchString(c.words) {
		return c.refuse("")
	}
	return nil
}

func (c ignoredColumn) checkCell(cell string, now time.Time) error {
	if cell == "" || len(cell) > maxDateLength {
		return nil
	}
	setsWindow := c.isWindow && dateLike.MatchString(cell)
	closes := c.isState && slices.Contains(closedStates, strings.ToLower(cell))
	if setsWindow || closes || isFutureDate(cell, now) {
		return c.refuse(", with " + quote(cell) + ",")
	}
	return nil
}

func (c ignoredColumn) refuse(evidence string) error {
	return fmt.Errorf(`the column %s%s looks like a restriction, which wick would not apply: if it says when titles play, call it "available_from" or `+
		`"available_until". Otherwise remove the column, and any rows that must not play`, quote(c.heading), evidence)
}

// isFutureDate finds an embargo or an expiry under a heading in any language.
func isFutureDate(cell string, now time.Time) bool {
	written, _ := strconv.Atoi(year.FindString(cell)) // zero if there is none
	if written < now.Year() {
		return false
	}
	// The first word is the day, if a time follows it in a form that wick does not read.
	day, _, _ := strings.Cut(cell, " ")
	for _, text := range []string{dayFirst.yearFirst(cell), monthFirst.yearFirst(cell), dayFirst.yearFirst(day)} {
		date, err := ParseFrom(text)
		if err == nil && date.Time().After(now.Add(furthestZone)) {
			return true
		}
	}
	return false
}
