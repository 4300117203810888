package catalog

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Other systems export embargoes and takedowns under headings of their own, such as "Available From (UTC)" or
// "status". To ignore such a column would put the film on air, and to guess its meaning might too. So a catalogue is
// refused if a cell that wick does not read could keep its film off the air, now or later. A heading alone never does.
//
// A date in the future always could. A past one could only if it ends something. No list has every language's word
// for an expiry, so it is taken for one unless the heading is known to mean a start, or mere history.

const (
	// furthestZone is how far ahead of UTC a local time can be, such as that of a row's last edit.
	furthestZone = 14 * time.Hour
	// clockSkew is how far ahead the clock of the system that wrote the catalogue may be.
	clockSkew = time.Minute
)

var (
	availableFrom = regexp.MustCompile(`\bavailab(le|ility) ?(from|since|start|at|on|after|date)`)
	yearsOfPeriod = regexp.MustCompile(`\b(until|till?|to|through|end of|ends|ended|expire[sd]|\d{4} ?-) ?\d{4}\b`)
	// prose begins with more words than any date does.
	prose = regexp.MustCompile(`^(\pL+[^\pL\d]+){4}`)
	// endOfTime is how databases say "never".
	endOfTime = regexp.MustCompile(`^(9999-12-31|31.12.9999|12/31/9999)`)
)

// dateMeaning is what a heading says of the dates below it.
type dateMeaning int

const (
	unknownDate dateMeaning = iota
	historyDate
	startDate
	endDate // or either end of a period
)

// ignoredColumn is one that wick does not read.
type ignoredColumn struct {
	at                                       int
	heading                                  string
	dates                                    dateMeaning
	isRestriction, isState, isTime, isNumber bool
	// "For ever" restricts nothing in an expiry or a scope. "Never" restricts only in an opening, which says when playing begins.
	isExpiry, isScope, isOpening bool
	// saysIfItPlays is true of a state or a start, such as "published", but not of "last published" or "DVD release".
	saysIfItPlays bool
	// isOnlyState is true of a heading that ends with a state, such as "rights status", but not of "public description".
	isOnlyState bool
}

func (h *header) ignoredColumns() (columns []ignoredColumn) {
	for i, heading := range h.cells {
		if slices.Contains(h.place[:], i) {
			continue
		}
		written := spaced(plainText(h.written[i]))
		words := strings.Join(wordsOf(written), " ")
		c := ignoredColumn{at: i, heading: heading, dates: historyDate, isNumber: numberHeading.MatchString(words)}
		if !otherSubject.MatchString(written) {
			c.interpret(words)
		}
		columns = append(columns, c)
	}
	return columns
}

func (c *ignoredColumn) interpret(heading string) {
	isFree := freeHeading.MatchString(heading)
	c.isRestriction = !isFree && restrictingHeading.MatchString(heading)
	c.isState = isFree || stateHeading.MatchString(heading)
	if c.isRestriction { // "DRM enabled" restricts with a yes, but "available on web" with a no
		c.isState = strings.HasPrefix(strings.TrimPrefix(heading, "is "), "availab")
	}
	lastWord := heading[strings.LastIndex(heading, " ")+1:]
	c.isOnlyState = c.isState && stateHeading.MatchString(lastWord)
	if !c.isNumber {
		c.dates = meaningOfDates(heading)
		c.isTime = c.dates == startDate || c.dates == endDate || timeHeading.MatchString(heading)
	}
	isEnd, isBar := c.dates == endDate && expiryHeading.MatchString(heading), barHeading.MatchString(heading)
	endsBar := isEnd && isBar
	c.isExpiry, c.isOpening = isEnd && !isBar, endsBar || c.dates == startDate
	isStateOrStart := c.isState || c.dates == startDate
	c.saysIfItPlays = isStateOrStart && !c.isExpiry && !notAboutPlaying.MatchString(heading)
	c.isScope = scopeHeading.MatchString(heading)
}

func meaningOfDates(heading string) dateMeaning {
	switch {
	case embargoHeading.MatchString(heading) && !fromHeading.MatchString(heading):
		return startDate
	case endHeading.MatchString(heading), restrictingHeading.MatchString(availableFrom.ReplaceAllString(heading, "")):
		return endDate
	case availableFrom.MatchString(heading), fromHeading.MatchString(heading):
		return startDate
	case periodHeading.MatchString(heading) && !paperworkHeading.MatchString(heading):
		return endDate
	case startHeading.MatchString(heading):
		return startDate
	case isHistory(heading):
		return historyDate
	}
	return unknownDate
}

func (c *ignoredColumn) checkCell(row []string, now time.Time) error {
	if c.at >= len(row) || row[c.at] == "" || !c.restricts(row[c.at], now) { // a row may end before the columns with no heading
		return nil
	}
	return fmt.Errorf(`the column %s, with %s, looks like a restriction, which wick would not apply: if it says when titles play, call it "available_from" or `+
		`"available_until". Otherwise remove the column, and any rows that must not play`, quote(c.heading), quote(row[c.at]))
}

func (c *ignoredColumn) restricts(cell string, now time.Time) bool {
	switch {
	case c.isState && len(cell) <= maxStateLength && closedState.MatchString(spaced(cell)):
		return true
	case len(cell) > maxStateLength && c.opensWithClosedState(cell):
		return true
	case len(cell) > maxDatedLength && c.hasRestrictingFigures(cell, now):
		return true
	case c.dates == startDate && undecidedDate.MatchString(strings.ToLower(cell)):
		return true
	case c.saysIfItPlays && len(cell) <= maxStateLength && vagueRefusal.MatchString(spaced(cell)):
		return true
	case endOfTime.MatchString(cell):
		return !c.isExpiry
	}
	if len(cell) <= maxDatedLength {
		text := strings.ToLower(plainText(cell))
		if c.dates == endDate && yearsOfPeriod.MatchString(text) {
			return true
		}
		readings := c.datesIn(text, now)
		if slices.ContainsFunc(readings, func(r dateReading) bool { return c.isAhead(r, now) }) {
			return true
		}
		if slices.ContainsFunc(readings, func(r dateReading) bool { return !r.isGuess }) {
			return c.mayHaveEnded(text, readings)
		}
	}
	return c.isRestriction && !c.isUnset(cell)
}

func (c *ignoredColumn) isUnset(cell string) bool {
	switch strings.ToLower(cell) {
	case "never":
		return !c.isOpening
	case "unlimited", "perpetual":
		return c.isExpiry || c.isScope
	case "worldwide":
		return c.isScope
	}
	if c.isState && setFlag.MatchString(spaced(cell)) {
		return true
	}
	return unsetFlag.MatchString(spaced(cell)) && !strings.ContainsAny(cell, "*?!•")
}

func (c *ignoredColumn) datesIn(text string, now time.Time) []dateReading {
	isCode := c.isNumber && !fullYear.MatchString(text)
	if isCode || !strings.ContainsAny(text, "0123456789") {
		return nil
	}
	readings := readDates(formsFor(text), text, now)
	if c.isTime && len(readings) == 0 {
		readings = append(readDates(vagueDates, text, now), readCount(text)...)
	}
	standsAlone := c.dates == unknownDate && opensAsDate.MatchString(text) && !frameSize.MatchString(text)
	if !c.isTime && !standsAlone { // as in "Top 10 Goals 2031"
		readings = slices.DeleteFunc(readings, func(r dateReading) bool { return r.isGuess })
	}
	return readings
}

func (c *ignoredColumn) isAhead(r dateReading, now time.Time) bool {
	switch {
	case r.zone == unknownZone && c.dates == startDate:
		return r.at.After(now.Add(-furthestZone))
	case r.zone == knownZone, c.dates == startDate:
		return r.at.After(now.Add(clockSkew))
	}
	return r.at.After(now.Add(furthestZone))
}

// mayHaveEnded judges a cell whose dates are all past.
func (c *ignoredColumn) mayHaveEnded(text string, readings []dateReading) bool {
	switch c.dates {
	case historyDate:
		return false
	case unknownDate:
		return !prose.MatchString(text)
	case startDate:
		isPeriod := slices.ContainsFunc(readings, func(r dateReading) bool { return r.isSecond })
		mayStillHold := c.isRestriction && !c.isState && slices.ContainsFunc(wordsOf(text), isNoPartOfDate)
		before := text[:strings.IndexAny(text, "0123456789")]
		return isPeriod || mayStillHold || endHeading.MatchString(before) || restrictingHeading.MatchString(before)
	default:
		return true
	}
}
