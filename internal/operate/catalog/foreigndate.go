package catalog

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// A column that wick applies must have dates that leave no doubt (date.go). In one that it ignores, the question
// is only whether a cell could be a date, so this file gives every reading of the forms that other systems export.

const (
	monthPattern = `(?P<m>jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(?:uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?`
	dayPattern   = `(?P<d>\d\d?)(?:st|nd|rd|th|er|o)?`
	// wordPattern may be a month in any language, or a season.
	wordPattern     = `(?P<m>[\pL\pM]+)`
	fullYearPattern = `(?P<y>(?:19|20)\d\d)`
	yearPattern     = `(?P<y>\d{4}|\d\d)`
	restPattern     = `(?P<rest>$|[^\d:].*)`
	// shortYearReach is how many years ahead a year of two digits may lie. Any further, and it is of the last century.
	shortYearReach = 25
)

var (
	// writtenDates are dates under any heading. The first is that of ISO 8601.
	writtenDates = compileAll(
		`\b(?P<y>\d{4})[-./年](?P<m>\d\d?)[-./月](?P<d>\d\d?)`+restPattern,
		`\b(?P<y>\d{4})[- ]`+monthPattern+`[- ]`+dayPattern+restPattern,
		`(?:^|[ (])(?P<d>\d\d?)[-./](?P<m>\d\d?)[-./]`+yearPattern+restPattern,
		`(?:^|[ (])(?P<m>\d\d?)[-./](?P<d>\d\d?)[-./]`+yearPattern+restPattern,
		`(?:^|[ (])`+dayPattern+`(?: of)?[-./ ]*`+monthPattern+`[-./, ]*`+yearPattern+restPattern,
		`\b`+monthPattern+`[-./ ]+`+dayPattern+`(?: [\d:]{8}(?: \S+)?)?[-/, ]+`+yearPattern+restPattern,
		`^(?P<y>\d{4})(?P<m>\d\d)(?P<d>\d\d)(?:t\d{4}|(?P<rest>[t ]\d\d:.*))`,
		`\b`+fullYearPattern+`(?:[ _]| ?[-./年년] ?)(?P<m>\d\d?)(?:[ _]| ?[-./月월] ?)(?P<d>\d\d?)`+restPattern,
		`\b(?P<d>\d\d?)(?: | ?[-./] ?| tháng )(?P<m>\d\d?)(?: | ?[-./] ?| năm )`+fullYearPattern+restPattern,
		`\b`+dayPattern+`(?: de| of)?[-./ ]+`+wordPattern+`(?: del?)?[-./, ]+`+fullYearPattern+restPattern,
		`^`+fullYearPattern+`\.(?: m\.)? `+wordPattern+`\.? (?P<d>\d\d?)`+restPattern,
		`^`+wordPattern+`\.? `+dayPattern+`, `+fullYearPattern+restPattern,
		`^(?P<d>\d\d?)(?:-|\. )`+wordPattern+`\.?[- ](?P<y>\d\d)$`,
		`令和(?P<reiwa>\d\d?)年(?P<m>\d\d?)月(?P<d>\d\d?)`+restPattern,
	)
	// vagueDates could as well be ids or names, unless the heading speaks of time.
	vagueDates = compileAll(
		`^(?P<y>\d{4})(?P<m>\d\d)(?P<d>\d\d)(?:\d{4}|\d{6})?$`,
		`^(?P<y>\d{4})[-/](?P<m>\d\d)$`,
		`^(?P<m>\d\d?)[-./](?P<y>\d{4})$`,
		`^(?P<d>\d\d)(?P<m>\d\d)`+fullYearPattern+`$`,
		`^(?P<m>\d\d)(?P<d>\d\d)`+fullYearPattern+`$`,
		`^(?:\pL+ )??(?P<m>[\pL\pM]+|[qh]\d|k?w ?\d\d?)(?: de)?[-.,/ ]+`+fullYearPattern+`$`,
		`^`+fullYearPattern+`[- ]?(?P<m>[qhw]\d\d?)\b`,
		`^`+fullYearPattern+`[年년] ?(?P<m>\d\d?)[月월]`,
	)
	isoMoment    = regexp.MustCompile(`^\d{4}-\d\d-\d\d([t ]\d\d:[-+\d:.z]+)?$`)
	opensAsDate  = regexp.MustCompile(`^((\pL+\.?, )?\d+\pL{0,2}[-./ ]|\pL+\.? \d\d?[.,] )`)
	frameSize    = regexp.MustCompile(`\d{4} ?[x×] ?\d`)
	dateFiller   = regexp.MustCompile(`^(t|st|nd|rd|th|er|of|de|at|[ap]m|uhr|h|[年月日년월일]|(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?)$`)
	fullYear     = regexp.MustCompile(`\b\d{4}\b`)
	clockAndZone = regexp.MustCompile(`(\d\d?:\d\d(?::\d\d)?)(?:\.\d+)? ?(?:([ap]m)\b|uhr|h\b)? ?(?:(?:gmt|utc)? ?([-+])(\d\d?):?(\d\d)?\b|[(\[]?(\pL+))?`)

	// months has the beginnings of their names in the languages of Europe that agree on them.
	months = compileAll(
		`^(jan|jän|ene|gen|янв)`, `^(feb|f[eé]v|фев)`, `^(mar($|[^r])|mär|már|maar|mrt|mrz|мар)`, `^([aá][pbv]r|апр)`, `^(ma[iyjg]|máj|mei|ма[йя])`, `^(j[uú]n|juin|giu|июн)`,
		`^(j[uú]l|juil|lug|июл)`, `^(aug|ago|ao[uû]|авг)`, `^(se[pt]|szep|сен)`, `^(o[ckut]t|окт)`, `^(nov|ноя)`, `^(d[eé][czs]|dic|дек)`,
	)
	// zoneHours has how far zones are ahead of UTC. It leaves out names that several share, such as CST and IST.
	zoneHours = map[string]time.Duration{
		"z": 0, "utc": 0, "gmt": 0, "wet": 0, "bst": 1, "cet": 1, "mez": 1, "cest": 2, "mesz": 2, "eet": 2, "eest": 3, "msk": 3, "sgt": 8, "hkt": 8,
		"jst": 9, "kst": 9, "aest": 10, "aedt": 11, "brt": -3, "edt": -4, "est": -5, "cdt": -5, "mdt": -6, "mst": -7, "pdt": -7, "pst": -8,
	}
)

func compileAll(patterns ...string) (all []*regexp.Regexp) {
	for _, pattern := range patterns {
		all = append(all, regexp.MustCompile(pattern))
	}
	return all
}

// plainText has ASCII's digits, hyphens and single spaces in place of other scripts'.
func plainText(text string) string {
	return strings.Join(strings.Fields(strings.Map(func(c rune) rune {
		if c <= unicode.MaxASCII {
			return c
		}
		for _, zero := range "٠۰०০๐" {
			if zero <= c && c <= zero+9 {
				return '0' + c - zero
			}
		}
		if unicode.Is(unicode.Dash, c) {
			return '-'
		}
		return c
	}, norm.NFKC.String(text))), " ")
}

type zoneKind int

const (
	noZone zoneKind = iota
	knownZone
	unknownZone // a word follows the time of day
)

// dateReading is a moment that a cell may mean. Without a known zone, it is read as UTC.
type dateReading struct {
	at   time.Time
	zone zoneKind
	// isGuess says that an unknown word stands for the month. It is read as December, but may be no date at all.
	isGuess bool
	// isSecond says that another date comes before it in the cell.
	isSecond bool
}

// formsFor spares the commonest cells a search for all writtenDates, since a catalogue can have millions.
func formsFor(cell string) []*regexp.Regexp {
	switch {
	case strings.Trim(cell, "0123456789") == "":
		return nil
	case isoMoment.MatchString(cell):
		return writtenDates[:1]
	}
	return writtenDates
}

// readDates looks for each of the forms in a cell, which is in lower case.
func readDates(forms []*regexp.Regexp, cell string, now time.Time) (readings []dateReading) {
	for _, form := range forms {
		for rest, found := cell, 0; rest != ""; {
			match := form.FindStringSubmatchIndex(rest)
			if match == nil {
				break
			}
			part := func(name string) string { return string(form.ExpandString(nil, "$"+name, rest, match)) } // "" if the form has none
			month, isGuess := readMonth(part("m"))
			text := fmt.Sprintf("%d %d %s", readYear(part("y"), part("reiwa"), now), month, cmp.Or(part("d"), "1"))
			if day, err := time.Parse("2006 1 2", text); err == nil {
				at, zone := withClock(day, part("rest"))
				readings = append(readings, dateReading{at: at, zone: zone, isGuess: isGuess, isSecond: found > 0})
				found++
			}
			rest = part("rest")
		}
	}
	return readings
}

// readYear takes the digits of a common year, or else of one in Japan's present era.
func readYear(common, reiwa string, now time.Time) int {
	const beforeReiwa = 2018
	year, _ := strconv.Atoi(cmp.Or(common, reiwa)) // they are digits
	if common == "" {
		return beforeReiwa + year
	}
	if last := now.Year() + shortYearReach; year < 100 {
		return last - (last-year)%100
	}
	return year
}

func readMonth(text string) (month int, isGuess bool) {
	if number, err := strconv.Atoi(text); err == nil {
		return number, false
	}
	if at := slices.IndexFunc(months, func(name *regexp.Regexp) bool { return name.MatchString(text) }); at >= 0 {
		return at + 1, false
	}
	return int(time.December), true
}

func isNoPartOfDate(word string) bool {
	_, isNoMonth := readMonth(word)
	_, isZone := zoneHours[word]
	return isNoMonth && !isZone && !dateFiller.MatchString(word)
}

// withClock adds the time of day, if the text after the day has one.
func withClock(day time.Time, rest string) (time.Time, zoneKind) {
	parts := clockAndZone.FindStringSubmatch(rest)
	if parts == nil {
		return day, noZone
	}
	clock, sign, word := strings.ToUpper(strings.TrimSpace(parts[1]+" "+parts[2])), parts[3], parts[6]
	at, ok := parseMoment(time.DateOnly, day.Format(time.DateOnly)+"T"+clock)
	hours, isKnown := zoneHours[word]
	switch {
	case !ok:
		return day, noZone
	case sign != "":
		offset, _ := time.ParseDuration(sign + parts[4] + "h" + cmp.Or(parts[5], "0") + "m") // they are digits
		return at.Add(-offset), knownZone
	case isKnown:
		return at.Add(-hours * time.Hour), knownZone
	case word != "":
		return at, unknownZone
	}
	return at, noZone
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
		return []dateReading{{at: time.Unix(n, 0), zone: knownZone}}
	case 12, 13:
		return []dateReading{{at: time.UnixMilli(n), zone: knownZone}}
	}
	return nil
}
