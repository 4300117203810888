package catalog

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// A column that wick applies must have dates that leave no doubt (date.go). In one that it ignores, the question
// is only whether a cell could be a date, so this file gives every reading of the forms that other systems export.

const (
	monthPattern = `(?P<m>jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(?:uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?`
	dayPattern   = `(?P<d>\d\d?)(?:st|nd|rd|th)?`
	yearPattern  = `(?P<y>\d{4}|\d\d)`
	restPattern  = `(?P<rest>$|[^\d:].*)`
	// shortYearReach is how many years ahead a year of two digits may lie. Any further, and it is of the last century.
	shortYearReach = 25
)

var (
	// writtenDates are dates under any heading.
	writtenDates = compileAll(
		`\b(?P<y>\d{4})[-./年](?P<m>\d\d?)[-./月](?P<d>\d\d?)`+restPattern,
		`\b(?P<y>\d{4})[- ]`+monthPattern+`[- ]`+dayPattern+restPattern,
		`(?:^|[ (])(?P<d>\d\d?)[-./](?P<m>\d\d?)[-./]`+yearPattern+restPattern,
		`(?:^|[ (])(?P<m>\d\d?)[-./](?P<d>\d\d?)[-./]`+yearPattern+restPattern,
		`(?:^|[ (])`+dayPattern+`(?: of)?[-./ ]*`+monthPattern+`[-./, ]*`+yearPattern+restPattern,
		`\b`+monthPattern+`[-./ ]+`+dayPattern+`(?: [\d:]{8}(?: \S+)?)?[-/, ]+`+yearPattern+restPattern,
		`^(?P<y>\d{4})(?P<m>\d\d)(?P<d>\d\d)t\d{4}`,
	)
	// vagueDates could as well be ids or names, unless the heading speaks of time.
	vagueDates = compileAll(
		`^(?P<y>\d{4})(?P<m>\d\d)(?P<d>\d\d)(?:\d{4}|\d{6})?$`,
		`^(?P<y>\d{4})[-/](?P<m>\d\d)$`,
		`^(?P<m>\d\d?)[-./](?P<y>\d{4})$`,
		`^`+monthPattern+`[-., ]+(?P<y>\d{4})$`,
	)
	clockAndZone = regexp.MustCompile(`(\d\d?:\d\d(?::\d\d)?)(?:\.\d+)? ?([ap]m)? ?(?:(?:gmt|utc)?([-+]\d\d(?::?\d\d)?)|(z|gmt|utc)$)?`)
)

func compileAll(patterns ...string) (all []*regexp.Regexp) {
	for _, pattern := range patterns {
		all = append(all, regexp.MustCompile(pattern))
	}
	return all
}

// dateReading is a moment that a cell may mean. Without a zone, it is read as UTC.
type dateReading struct {
	at      time.Time
	hasZone bool
}

// readDates looks for each of the forms in a cell, which is in lower case.
func readDates(forms []*regexp.Regexp, cell string, now time.Time) (readings []dateReading) {
	for _, form := range forms {
		match := form.FindStringSubmatchIndex(cell)
		if match == nil {
			continue
		}
		part := func(name string) string { return string(form.ExpandString(nil, "$"+name, cell, match)) } // "" if the form has none
		year, _ := strconv.Atoi(part("y"))                                                                // they are digits
		if last := now.Year() + shortYearReach; year < 100 {
			year = last - (last-year)%100
		}
		text := fmt.Sprintf("%d %s %s", year, part("m"), cmp.Or(part("d"), "1"))
		for _, layout := range []string{"2006 1 2", "2006 Jan 2"} {
			if day, err := time.Parse(layout, text); err == nil {
				readings = append(readings, withClock(day, part("rest")))
				break
			}
		}
	}
	return readings
}

// withClock adds the time of day, if the text after the day has one.
func withClock(day time.Time, rest string) dateReading {
	if parts := clockAndZone.FindStringSubmatch(rest); parts != nil {
		clock, offset, utc := strings.ToUpper(strings.TrimSpace(parts[1]+" "+parts[2])), parts[3], parts[4]
		if at, ok := parseMoment(time.DateOnly, day.Format(time.DateOnly)+"T"+clock+offset); ok {
			return dateReading{at, offset != "" || utc != ""}
		}
	}
	return dateReading{at: day}
}

// readCount reads a number as a year, a spreadsheet's count of days, or Unix seconds or milliseconds.
func readCount(cell string) []dateReading {
	whole, _, _ := strings.Cut(cell, ".")
	n, err := strconv.ParseInt(whole, 10, 64)
	if err != nil {
		return nil
	}
	switch len(whole) {
	case 4:
		return []dateReading{{at: time.Date(int(n), 1, 1, 0, 0, 0, 0, time.UTC)}}
	case 5:
		return []dateReading{{at: time.Date(1899, 12, 30+int(n), 0, 0, 0, 0, time.UTC)}}
	case 9, 10:
		return []dateReading{{time.Unix(n, 0), true}}
	case 12, 13:
		return []dateReading{{time.UnixMilli(n), true}}
	}
	return nil
}
