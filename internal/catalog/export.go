package catalog

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// An export has five columns that only report. Their names begin with wick_, since another system's "state" may hold
// anything, and must stay unknown. An import obeys none of them. So that a title which was kept off the air does not
// come to play by way of an export, a row is bad if its title would lack a restriction that its wick_state names.
// Nor may an old export undo a later embargo, so wick_dates has the dates as they were before anybody edited the file.

// The restrictions that no other column carries.
const (
	Withdrawn     = "withdrawn"
	Staged        = "staged"
	Protected     = "protected"
	TracksRemoved = "tracks-removed"
)

// States gives the words of a title's wick_state.
func States(t api.Title) []string {
	words := []string{t.State}
	for word, applies := range map[string]bool{Staged: t.Staged, Protected: t.Protected, TracksRemoved: t.TracksRemoved} {
		if applies {
			words = append(words, word)
		}
	}
	slices.Sort(words[1:])
	return slices.Concat(words[:1], slices.DeleteFunc(words[1:], func(word string) bool { return word == t.State }))
}

// Restricts reports whether an export gave the row's title a restriction.
func (r *Row) Restricts(restriction string) bool {
	return slices.Contains(strings.Fields(r.State), restriction)
}

// IsOutdated reports whether the row is from an export that was made when its title had other dates.
func (r *Row) IsOutdated(now media.Availability) bool {
	timeOf := func(date media.Date) time.Time {
		if date == 0 {
			return time.Time{}
		}
		return date.Time()
	}
	return r.ExportedDates != "" && r.ExportedDates != bothDates(timeOf(now.From), timeOf(now.Until))
}

// ExportedLimits reports whether an export gave the row's title an embargo that still runs, and an end.
func (r *Row) ExportedLimits(now time.Time) (hasEmbargo, hasEnd bool) {
	from, until, isWhole := strings.Cut(r.ExportedDates, "/")
	start, err := time.Parse(time.RFC3339Nano, from)
	isOver := err == nil && !start.After(now)
	return isWhole && from != "none" && !isOver, isWhole && until != "none"
}

// bothDates has a form that no spreadsheet takes for a date, and rewrites.
func bothDates(from, until time.Time) string {
	return cmp.Or(moment(from), "none") + "/" + cmp.Or(moment(until), "none")
}

func checkState(cell string) error {
	for word := range strings.FieldsSeq(cell) {
		if !slices.Contains(api.States, word) && !slices.Contains([]string{Protected, TracksRemoved}, word) {
			return fmt.Errorf("its wick_state has %s, which no export writes: an import does not obey that column, so leave it as it was", quote(word))
		}
	}
	return nil
}

var exported = []column{
	columnID, columnName, columnSource, columnDuration, columnPopularity, columnFrom, columnUntil, columnProfile, columnLayout,
	columnStart, columnEnd, columnLoudness, columnCues, columnState, columnDates, columnSaved, columnDiskBytes, columnLastPlayed,
}

// Export writes titles as a catalogue.
type Export struct {
	writer *csv.Writer
}

// NewExport begins with the header.
func NewExport(to io.Writer) *Export {
	e := &Export{csv.NewWriter(to)}
	e.write(columnNames)
	return e
}

// Add takes a title that has its source and its usage.
func (e *Export) Add(t api.Title) {
	cues := make([]string, len(t.Cues))
	for i, cue := range t.Cues {
		cues[i] = number(&cue)
	}
	e.write([columnCount]string{
		columnID: t.ID, columnName: asText(t.Name), columnSource: t.Source, columnDuration: number(&t.Duration), columnPopularity: number(&t.Popularity),
		columnFrom: moment(t.AvailableFrom), columnUntil: moment(t.AvailableUntil), columnProfile: t.Profile, columnLayout: asText(t.Layout),
		columnStart: number(t.Start), columnEnd: number(t.End), columnLoudness: number(t.Loudness), columnCues: strings.Join(cues, " "),
		columnState: strings.Join(States(t), " "), columnSaved: strconv.FormatFloat(t.Usage.SavedShare, 'f', 4, 64),
		columnDiskBytes: strconv.FormatInt(t.Usage.DiskBytes, 10), columnLastPlayed: moment(t.Usage.LastPlayed),
		columnDates: bothDates(t.AvailableFrom, t.AvailableUntil),
	})
}

func (e *Export) write(row [columnCount]string) {
	cells := make([]string, len(exported))
	for i, c := range exported {
		cells[i] = row[c]
	}
	_ = e.writer.Write(cells) // Close reports it
}

// Close writes what is left.
func (e *Export) Close() error {
	e.writer.Flush()
	return e.writer.Error()
}

func number(n *float64) string {
	if n == nil {
		return ""
	}
	return strconv.FormatFloat(*n, 'f', -1, 64)
}

func moment(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	if t.Add(time.Millisecond).Year() > 9999 { // the API can't write the end of this day
		return "9999-12-31"
	}
	return t.UTC().Format(time.RFC3339Nano)
}
