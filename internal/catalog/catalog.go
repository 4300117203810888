// Package catalog reads catalogues: CSV files with a header and one title a row.
//
// It accepts the forms that spreadsheets and people save. Where a form could mean two things it
// does not guess, because a title's media never changes once it is imported.
package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode"

	"github.com/wick-cluster/wick/internal/encode/layout"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/media"
)

// The limits of one catalogue file and its rows.
const (
	MaxBytes        = 32 << 20
	MaxTitles       = 500_000
	MaxLines        = 1_100_000 // a spreadsheet can save all of its rows, however empty
	MaxRowBytes     = 256 << 10
	MaxIDLength     = 64
	MaxNameLength   = 1024 // bytes
	MaxSourceLength = 4096 // bytes
	MaxDuration     = media.MaxLength
	MaxPopularity   = 1e15
)

// Row is one title as a catalogue gives it.
type Row struct {
	Line       int // where the row starts in the file, from 1
	ID         media.TitleID
	Name       string
	Duration   time.Duration // zero only if there is a Source, or it KeepsMedia
	Popularity float64
	Source     string
	Layout     string // what the source's audio channels are; see package layout
	Profile    string // names its ladder
	Preparation
	// Take and Leave have codes of new tracks, with spaces between them.
	Take, Leave string

	// An optional cell that is absent or empty leaves a known title's value as it is.
	HasName, HasPopularity bool
	From, Until            *media.Date

	// KeepsMedia says that the row changes only a known title's name, popularity and dates. It then has no Source.
	KeepsMedia bool
	// State is the wick_state that an export gave it.
	State string
	// ExportedDates is the wick_dates that an export gave it.
	ExportedDates string

	// Listed says that a listing made up the id, which it declares by repeating that in the column scanned_as.
	Listed bool
	// CopyOf names a title with the same film, and says that this one is not meant to share its restrictions.
	CopyOf media.TitleID
}

// Catalogue is the rows of a file or a folder.
type Catalogue struct {
	Rows  []Row
	Bad   []Problem // of the rows that can't be read, in order of line
	Notes []string  // on what was passed over
}

// Problem is what is wrong with one row, or with one file of a folder.
type Problem struct {
	Line  int // zero if there is no line to look at
	ID    media.TitleID
	Cause string
	// A bad row may be the one that restricts a film. So it has its Source, unless it IsGarbled and that can't be read.
	Source    string
	IsGarbled bool
	// MayRestrict says that it has a date, or a value that no --ignore-column accepts.
	MayRestrict bool
}

func (p Problem) String() string {
	text := p.Cause
	if p.ID != "" {
		text = fmt.Sprintf("title %s: %s", p.ID, text)
	}
	if p.Line != 0 {
		text = fmt.Sprintf("line %d: %s", p.Line, text)
	}
	return text
}

// Error lists what is wrong with a catalogue, in order of line.
type Error struct {
	Problems []Problem // the first few
	More     int       // how many are left out
}

const listedProblems = 20

// Refuse is the *Error for some problems, or nil if there are none.
func Refuse(problems []Problem) error {
	if len(problems) == 0 {
		return nil
	}
	listed := min(len(problems), listedProblems)
	return &Error{Problems: problems[:listed], More: len(problems) - listed}
}

func (e *Error) Error() string {
	lines := make([]string, 0, len(e.Problems)+1)
	for _, p := range e.Problems {
		lines = append(lines, p.String())
	}
	if e.More > 0 {
		lines = append(lines, fmt.Sprintf("and %d more bad rows", e.More))
	}
	return strings.Join(lines, "\n")
}

func lineError(line int, cause error) error {
	return Refuse([]Problem{{Line: line, Cause: cause.Error()}})
}

var trackCode = regexp.MustCompile(`^[a-z2-7]{8}(=\w+)?$`)

// Check says what is wrong with a row's values.
func (r *Row) Check() error {
	if err := cmp.Or(CheckID(string(r.ID)), checkText("name", r.Name, MaxNameLength), checkText("source", r.Source, MaxSourceLength)); err != nil {
		return err
	}
	if err := checkState(r.State); err != nil {
		return err
	}
	if err := CheckID(string(cmp.Or(r.CopyOf, r.ID))); err != nil {
		return fmt.Errorf("its copy_of: %w", err)
	}
	for code := range strings.FieldsSeq(r.Take + " " + r.Leave) {
		if !trackCode.MatchString(code) {
			return fmt.Errorf("its take or leave has %s, which is not the code of a track: a refused --replace prints those", quote(code))
		}
	}
	if _, err := layout.Parse(r.Layout); err != nil {
		return fmt.Errorf("its layout %w", err)
	}
	if r.Layout != "" && r.Source == "" {
		return errors.New("it has a layout but no source")
	}
	if r.Profile != "" && r.Source == "" {
		return errors.New("it has a profile but no source")
	}
	if err := profile.CheckName(cmp.Or(r.Profile, profile.Standard)); err != nil {
		return err
	}
	if err := r.check(r.Source != ""); err != nil {
		return err
	}
	if !(r.Popularity >= 0 && r.Popularity <= MaxPopularity) {
		return fmt.Errorf("its popularity must be from 0 to %g", float64(MaxPopularity))
	}
	if r.From != nil && r.Until != nil {
		return CheckAvailability(media.Availability{From: *r.From, Until: *r.Until})
	}
	return nil
}

func checkText(column, text string, limit int) error {
	if len(text) > limit {
		return fmt.Errorf("its %s has %d bytes, and the limit is %d", column, len(text), limit)
	}
	for _, c := range text {
		if unicode.IsControl(c) {
			return fmt.Errorf("its %s holds the control character %q", column, c)
		}
	}
	return nil
}

// CheckID says why id can't name a title. An id that passes is safe, as it stands, in a URL, a
// playlist, a file name and a command line.
func CheckID(id string) error {
	if id == "" {
		return errors.New("the id is empty")
	}
	for i, c := range id {
		inWord := unicode.IsLetter(c) || unicode.IsDigit(c) || c == '_'
		switch {
		case c < unicode.MaxASCII && inWord:
		case c != '-' && c != '.':
			return fmt.Errorf("id %s holds %q: ids go in URLs, so use only A-Z, a-z, 0-9, '-', '_' and '.'", quote(id), c)
		case i == 0:
			return fmt.Errorf("id %s may not start with %q", quote(id), c)
		}
	}
	if len(id) > MaxIDLength {
		return fmt.Errorf("id %s has %d characters, and the limit is %d", quote(id), len(id), MaxIDLength)
	}
	return nil
}

// quote shows a user's text in a message, escaped and of a bounded length.
func quote(text string) string {
	const shown = 60
	if cut := fmt.Sprintf("%.*s", shown, text); cut != text {
		text = cut + "…"
	}
	return fmt.Sprintf("%q", text)
}
