package catalog

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

type column int

const (
	columnID column = iota
	columnName
	columnDuration
	columnPopularity
	columnSource
	columnFrom
	columnUntil
	columnLayout
	columnProfile
	columnStart
	columnEnd
	columnLoudness
	columnCues
	columnTake
	columnLeave
	columnScannedAs
	columnCopyOf
	columnState // this and the next four are an export's
	columnDates
	columnSaved
	columnDiskBytes
	columnLastPlayed
	columnOtherPaths // earlier scans have this column and the next, which are no longer read
	columnSameFile
	columnCount
)

var (
	columnNames = [columnCount]string{
		"id", "name", "duration", "popularity", "source", "available_from", "available_until",
		"layout", "profile", "start", "end", "loudness", "cues", "take", "leave", "scanned_as", "copy_of",
		"wick_state", "wick_dates", "wick_saved", "wick_disk_bytes", "wick_last_played", "other_paths", "same_file",
	}
	underscores = strings.NewReplacer(" ", "_", "-", "_")
	separators  = []rune{',', ';', '\t', '|'}
)

// headerSearch is how many lines of titles and notes may stand above the header.
const headerSearch = 20

// header says how the rows below it are laid out.
type header struct {
	line      int
	separator rune
	cells     []string         // in lower case
	width     int              // cells up to the last one that has a name
	place     [columnCount]int // index into cells, or -1
}

// findHeader looks for the first line that names the required columns under some separator.
// It returns the text below that line too.
func findHeader(text string) (*header, string, error) {
	var closest *header // for the message, if no line will do
	number, tried, offset := 0, 0, 0
	for line := range strings.Lines(text) {
		number, offset = number+1, offset+len(line)
		if trim(line) == "" {
			continue
		}
		for _, separator := range separators {
			h := readHeader(line, number, separator)
			describesTitles := h.describesMedia() || h.has(columnFrom) || h.has(columnUntil) || h.has(columnPopularity)
			if h.has(columnID) && describesTitles {
				if err := h.check(); err != nil {
					return nil, "", lineError(number, err)
				}
				return h, text[offset:], nil
			}
			if closest == nil || h.known() > closest.known() {
				closest = h
			}
		}
		tried++
		if tried > headerSearch {
			break
		}
	}
	if closest == nil {
		return nil, "", errors.New("the catalogue is empty")
	}
	return nil, "", lineError(closest.line, closest.lack())
}

func readHeader(line string, number int, separator rune) *header {
	h := &header{line: number, separator: separator}
	h.cells, _ = newReader(strings.NewReader(line), separator).Read() // a line that isn't CSV is just not the header
	for i, cell := range h.cells {
		h.cells[i] = strings.ToLower(trim(cell))
		if h.cells[i] != "" {
			h.width = i + 1
		}
	}
	for c, name := range columnNames {
		h.place[c] = slices.IndexFunc(h.cells, func(cell string) bool { return underscores.Replace(cell) == name })
	}
	if !h.has(columnName) {
		h.place[columnName] = slices.Index(h.cells, "title")
	}
	return h
}

func (h *header) has(c column) bool { return h.place[c] >= 0 }

// describesMedia is false for a catalogue that only changes known titles' values.
func (h *header) describesMedia() bool { return h.has(columnDuration) || h.has(columnSource) }

func (h *header) known() (n int) {
	for c := range columnCount {
		if h.has(c) {
			n++
		}
	}
	return n
}

func (h *header) cell(cells []string, c column) string {
	if !h.has(c) || h.place[c] >= len(cells) {
		return ""
	}
	return cells[h.place[c]]
}

// lack says what keeps a line from being the header.
func (h *header) lack() error {
	found := quote(strings.Join(h.cells, string(h.separator)))
	switch {
	case h.known() == 0:
		return fmt.Errorf("expected a CSV header such as id,name,duration,popularity, but found %s", found)
	case !h.has(columnID):
		return fmt.Errorf(`the header %s has no "id" column`, found)
	}
	return fmt.Errorf(`the header %s has neither a "duration" nor a "source" column, nor a date or a popularity for known titles`, found)
}

// check refuses a header that has one of wick's columns twice.
func (h *header) check() error {
	for i, cell := range h.cells {
		if c := slices.Index(columnNames[:], underscores.Replace(cell)); c >= 0 && i != h.place[c] {
			return fmt.Errorf("the header has two %q columns", columnNames[c])
		}
	}
	return nil
}
