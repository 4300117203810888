package catalog

import (
	"cmp"
	"errors"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// noDate is the cell that takes a title's date away. An empty cell keeps it.
const noDate = "none"

var (
	// A day is written year first, or with its month's name. The rest is a time of day.
	dayLayouts   = []string{"2006-1-2", "2006/1/2", "2 Jan 2006", "2 January 2006", "2-Jan-2006", "Jan 2, 2006", "January 2, 2006"}
	clockLayouts = []string{"15:04:05", "15:04", "3:04:05 PM", "3:04 PM"}
	zoneLayouts  = []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " UTC", " GMT"}

	yearLast = regexp.MustCompile(`^(\d{1,2})[-./](\d{1,2})[-./](\d{2,4})(\D.*)?$`)
)

// dayOrder is the set of orders that a file's dates with the year last prove it to use.
type dayOrder uint8

const (
	dayFirst dayOrder = 1 << iota
	monthFirst
)

// provenOrder gives the order in which alone a cell is a date, as 30/01/2026 is.
func provenOrder(cell string) dayOrder {
	parts := yearLast.FindStringSubmatch(cell)
	if parts == nil || len(parts[3]) != 4 {
		return 0
	}
	first, _ := strconv.Atoi(parts[1]) // they are digits
	second, _ := strconv.Atoi(parts[2])
	switch {
	case first > 12 && first <= 31 && second <= 12:
		return dayFirst
	case second > 12 && second <= 31 && first <= 12:
		return monthFirst
	}
	return 0
}

// yearFirst turns a date round, if the cell or else its file leaves no doubt of its order.
func (o dayOrder) yearFirst(cell string) string {
	parts := yearLast.FindStringSubmatch(cell)
	if parts == nil || len(parts[3]) != 4 {
		return cell
	}
	day, month := parts[1], parts[2]
	switch order := cmp.Or(provenOrder(cell), o); {
	case order == monthFirst:
		day, month = month, day
	case order != dayFirst && strings.TrimLeft(day, "0") != strings.TrimLeft(month, "0"):
		return cell
	}
	return parts[3] + "-" + month + "-" + day + parts[4]
}

// ParseFrom reads the moment at which a title becomes available. Without a zone, it is in UTC.
func ParseFrom(text string) (media.Date, error) { return parseDate(text, 0) }

// ParseUntil reads the moment at which a title's availability ends. A day alone is its last day.
func ParseUntil(text string) (media.Date, error) { return parseDate(text, 24*time.Hour) }

func parseDate(text string, intoDay time.Duration) (media.Date, error) {
	if strings.EqualFold(text, noDate) {
		return 0, nil
	}
	text = dayOrder(0).yearFirst(strings.ToUpper(strings.Join(strings.Fields(text), " ")))
	for _, day := range dayLayouts {
		t, err := time.Parse(day, text)
		if err == nil {
			return date(t.Add(intoDay)), nil
		}
		if failure, ok := errors.AsType[*time.ParseError](err); !ok || !strings.Contains(failure.Message, "extra text") {
			continue
		}
		if t, ok := parseMoment(day, text); ok {
			return date(t), nil
		}
	}
	if yearLast.MatchString(text) {
		return 0, errors.New("could have the day or the month first: write the year first, as in 2031-03-01")
	}
	return 0, errors.New(`is not a date such as 2031-03-01 or 2031-03-01T20:00:00+01:00, nor "none"`)
}

func parseMoment(day, text string) (time.Time, bool) {
	for _, between := range []string{"T", " "} {
		for _, clock := range clockLayouts {
			for _, zone := range zoneLayouts {
				if t, err := time.Parse(day+between+clock+zone, text); err == nil {
					return t, true
				}
			}
		}
	}
	return time.Time{}, false
}

// date keeps the start of 1970, which some systems write for "long ago", from meaning no date.
func date(t time.Time) media.Date { return max(1, media.DateOf(t)) }

// CheckAvailability refuses dates between which a title would never play.
func CheckAvailability(a media.Availability) error {
	if a.Crosses(media.Availability{}) {
		return media.ErrCrossed
	}
	return nil
}
