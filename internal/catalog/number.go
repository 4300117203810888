package catalog

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// decimalMark is the set of decimal marks that a file may be using.
type decimalMark uint8

const (
	point decimalMark = 1 << iota
	comma
)

// Under each mark, a number may group its thousands with the other one, a space or an apostrophe.
var (
	pointNumber = regexp.MustCompile(`^[-+]?(\d*|[1-9]\d{0,2}([,'’ \x{a0}\x{202f}]\d{3})+)(\.\d*)?([eE][-+]?\d+)?$`)
	commaNumber = regexp.MustCompile(`^[-+]?(\d*|[1-9]\d{0,2}([.'’ \x{a0}\x{202f}]\d{3})+)(,\d*)?([eE][-+]?\d+)?$`)
	clockTime   = regexp.MustCompile(`^(\d{1,6}):([0-5]?\d):([0-5]?\d(?:[.,]\d+)?)$`)
	shortClock  = regexp.MustCompile(`^\d+:\d\d$`)

	errNotNumber = errors.New("is not a number")
)

// readings gives what a cell is worth under each mark, and the marks under which it is a number.
func readings(cell string) (underPoint, underComma float64, fits decimalMark) {
	if n, err := strconv.ParseUint(cell, 10, 53); err == nil {
		return float64(n), float64(n), point | comma
	}
	var ok bool
	underPoint, ok = read(cell, pointNumber, '.')
	if ok {
		fits |= point
	}
	underComma, ok = read(cell, commaNumber, ',')
	if ok {
		fits |= comma
	}
	return underPoint, underComma, fits
}

func read(cell string, form *regexp.Regexp, mark rune) (float64, bool) {
	if !strings.ContainsAny(cell, "0123456789") || !form.MatchString(cell) {
		return 0, false
	}
	n, err := strconv.ParseFloat(strings.Map(func(c rune) rune {
		switch {
		case c == mark:
			return '.'
		case strings.ContainsRune("0123456789eE+-", c):
			return c
		}
		return -1
	}, cell), 64)
	return n, err == nil || errors.Is(err, strconv.ErrRange)
}

// provenMarks gives the marks that a row's numbers prove its file to use: 5412,5 can only have a
// decimal comma, while 9,120 proves nothing.
func (h *header) provenMarks(cells []string) (proven decimalMark) {
	for _, c := range []column{columnDuration, columnPopularity, columnStart, columnEnd} {
		cell := h.cell(cells, c)
		if _, _, fits := readings(cell); fits != point|comma {
			proven |= fits
		}
		// Spreadsheets save with semicolons where the comma is the decimal mark. Anywhere else,
		// a point is a decimal point unless another number contradicts it.
		if h.separator != ';' && strings.Contains(cell, ".") && !strings.Contains(cell, ",") {
			proven |= point
		}
	}
	return proven
}

func (m decimalMark) number(cell string) (float64, error) {
	underPoint, underComma, fits := readings(cell)
	if fits == point|comma && underPoint != underComma {
		if m != point && m != comma {
			small, large := min(underPoint, underComma), max(underPoint, underComma)
			return 0, fmt.Errorf("could mean %v or %.0f: write %.4f or %.0f", small, large, small, large)
		}
		fits = m
	}
	switch {
	case fits&point != 0:
		return underPoint, nil
	case fits&comma != 0:
		return underComma, nil
	}
	return 0, errNotNumber
}

func (m decimalMark) popularity(cell string) (float64, error) {
	n, err := m.number(cell)
	switch {
	case err != nil:
		return 0, err
	case n < 0:
		return 0, errors.New("is negative")
	case n > MaxPopularity:
		return 0, fmt.Errorf("is over the limit of %g", float64(MaxPopularity))
	}
	return math.Abs(n), nil // not -0
}

func (m decimalMark) duration(cell string) (time.Duration, error) {
	seconds, err := m.seconds(cell)
	if err != nil {
		return 0, err
	}
	return Duration(seconds)
}

// Duration is a title's length, if so many seconds are within the limits.
func Duration(seconds float64) (time.Duration, error) {
	switch {
	case seconds < time.Millisecond.Seconds():
		return 0, errors.New("must be above zero, at least 0.001 s")
	case seconds > MaxDuration.Seconds():
		return 0, fmt.Errorf("is over the limit of %.0f hours (a plain number counts seconds)", MaxDuration.Hours())
	}
	return time.Duration(math.Round(seconds * float64(time.Second))), nil
}

func (m decimalMark) seconds(cell string) (seconds float64, err error) {
	if !strings.Contains(cell, ":") {
		seconds, err = m.number(cell)
		if !errors.Is(err, errNotNumber) {
			return seconds, err
		}
	}
	if shortClock.MatchString(cell) {
		return 0, errors.New("could be hours and minutes, or minutes and seconds: write H:MM:SS")
	}
	parts := clockTime.FindStringSubmatch(cell)
	if parts == nil {
		return 0, errors.New("is neither seconds, such as 5412.5, nor H:MM:SS, such as 1:30:12")
	}
	for _, part := range parts[1:] {
		n, _ := strconv.ParseFloat(strings.Replace(part, ",", ".", 1), 64) // the pattern vouches for it
		seconds = seconds*60 + n
	}
	return seconds, nil
}
