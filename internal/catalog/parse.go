package catalog

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// Parse reads a whole catalogue. It gives every row or none; bad rows come back as an *Error.
func Parse(r io.Reader, ignored ...string) ([]Row, error) {
	c, err := Read(r, ignored...)
	err = cmp.Or(err, Refuse(c.Bad))
	if err != nil {
		return nil, err
	}
	return c.Rows, nil
}

// Read reads a catalogue, and sets its bad rows apart. It fails only if the file as a whole is wrong.
// Each of ignored is a value of --ignore-column: NAME or NAME=VALUE.
func Read(r io.Reader, ignored ...string) (c Catalogue, err error) {
	text, err := readText(r)
	if err != nil {
		return c, err
	}
	h, body, err := findHeader(text)
	if err != nil {
		return c, err
	}
	p, err := newParser(h, body, ignored)
	if err != nil {
		return c, err
	}
	c.Rows = make([]Row, 0, p.rows)
	for rec := range h.records(body) {
		row, err := p.row(rec)
		if err != nil {
			problem := Problem{Line: rec.line, ID: row.ID, Cause: err.Error(), IsGarbled: rec.err != nil || h.checkWidth(rec.cells) != nil}
			if !problem.IsGarbled {
				problem.Source = h.cell(rec.cells, columnSource)
				problem.MayRestrict = h.cell(rec.cells, columnFrom) != "" || h.cell(rec.cells, columnUntil) != "" || p.others.check(rec.cells) != nil
			}
			c.Bad = append(c.Bad, problem)
		} else {
			c.Rows = append(c.Rows, row)
		}
	}
	return c, nil
}

// MostRows is quick, and never less than the rows that Read finds in a catalogue.
func MostRows(text []byte) int {
	return 1 + bytes.Count(text, []byte("\n")) + bytes.Count(text, []byte("\r")) - bytes.Count(text, []byte("\r\n"))
}

var errLongRow = fmt.Errorf("the row is over the limit of %d KiB: is a quotation mark never closed?", MaxRowBytes>>10)

// readText gives the file as UTF-8 with \n line ends.
func readText(r io.Reader) (string, error) {
	var raw strings.Builder
	if _, err := io.Copy(&raw, io.LimitReader(transform.NewReader(r, textunicode.BOMOverride(transform.Nop)), MaxBytes+1)); err != nil {
		return "", fmt.Errorf("read catalogue: %w", err)
	}
	if raw.Len() > MaxBytes {
		return "", fmt.Errorf("the catalogue is over the limit of %d MiB: split it", MaxBytes>>20)
	}
	text := strings.ReplaceAll(strings.ReplaceAll(raw.String(), "\r\n", "\n"), "\r", "\n")
	line := 0
	for content := range strings.Lines(text) {
		line++
		switch {
		case !utf8.ValidString(content) || strings.IndexByte(content, 0) >= 0:
			return "", lineError(line, errors.New(`this is not UTF-8 text: save the file as "CSV UTF-8"`))
		case len(content) > MaxRowBytes:
			return "", lineError(line, fmt.Errorf("the line is over the limit of %d KiB", MaxRowBytes>>10))
		case line > MaxLines:
			return "", lineError(line, fmt.Errorf("one file may have %d lines at most", MaxLines))
		}
	}
	return text, nil
}

// record is one row of cells, or the reason why it could not be cut into cells.
type record struct {
	line  int
	cells []string
	err   error
	text  string // the first line of a row that could not be cut
}

var (
	errStrayQuote = errors.New(`a quotation mark is stray or never closed: put the whole cell in quotes and double each one inside, as in "12"" Single"`)
	errHoldsRow   = errors.New("a quotation mark opens a cell that runs on into what looks like another row: close it on its own line")
)

// records yields the rows below the header, without blank rows, comments and repeats of the header.
// A stray quotation mark spoils only its own line.
func (h *header) records(body string) func(func(record) bool) {
	return func(yield func(record) bool) {
		buffer := bufio.NewReader(nil)
		for rest, above := body, h.line; rest != ""; {
			read := h.untilStrayQuote(rest, above, buffer, yield)
			if read == 0 {
				return
			}
			rest, above = rest[read:], above+strings.Count(rest[:read], "\n")
		}
	}
}

// untilStrayQuote yields the rows of a text that has some lines above it. If it stops at a line with a stray
// quotation mark, it gives the offset of the next, and otherwise zero.
func (h *header) untilStrayQuote(text string, above int, buffer *bufio.Reader, yield func(record) bool) int {
	// A cell costs many times its one byte of text, so the reader gets no more than a row at a time.
	rest := &io.LimitedReader{R: strings.NewReader(text)}
	buffer.Reset(rest)
	r := newReader(buffer, h.separator)
	for {
		start := len(text) - len(strings.TrimLeft(text[r.InputOffset():], "\n"))
		rest.N = int64(start) - r.InputOffset() + 2*MaxRowBytes
		cells, err := r.Read()
		end := int(r.InputOffset())
		line := func() int { return above + 1 + strings.Count(text[:start], "\n") }
		switch {
		case end-start > MaxRowBytes:
			yield(record{line: line(), err: errLongRow})
			return 0
		case errors.Is(err, io.EOF):
			return 0
		}
		first, later, _ := strings.Cut(text[start:end], "\n")
		if err != nil {
			err = errStrayQuote
		} else if h.holdsRow(later) {
			err = errHoldsRow
		}
		if err != nil {
			if !yield(record{line: line(), err: err, text: first}) {
				return 0
			}
			return min(len(text), start+len(first)+1)
		}
		for i, cell := range cells {
			if cell != "" {
				cells[i] = trim(cell)
			}
		}
		if own, _ := r.FieldPos(0); !h.skips(cells) && !yield(record{line: above + own, cells: cells}) {
			return 0
		}
	}
}

// holdsRow reports whether one of the lines that continue a cell is a row in its own right. Two stray
// quotation marks make one cell of all that lies between them.
func (h *header) holdsRow(lines string) bool {
	for line := range strings.Lines(lines) {
		cells := strings.Split(line, string(h.separator))
		cell := func(c column) string { return strings.Trim(trim(h.cell(cells, c)), `"`) }
		if len(cells) < h.width || CheckID(cell(columnID)) != nil {
			continue
		}
		_, _, number := readings(cell(columnDuration))
		if number != 0 || clockTime.MatchString(cell(columnDuration)) || source.IsVideo(cell(columnSource)) || source.IsURL(cell(columnSource)) {
			return true
		}
	}
	return false
}

func (h *header) skips(cells []string) bool {
	blankOrComment := cells[0] == "" || cells[0][0] == '#'
	if blankOrComment && !slices.ContainsFunc(cells[1:], filled) {
		return true
	}
	return slices.EqualFunc(unpadded(cells), h.cells[:h.width], strings.EqualFold)
}

// unpadded drops the empty cells at the end of a row.
func unpadded(cells []string) []string {
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

func newReader(text io.Reader, separator rune) *csv.Reader {
	r := csv.NewReader(text)
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = separator, -1, true
	r.TrimLeadingSpace = separator != '\t' // it would swallow empty cells
	return r
}

func filled(cell string) bool { return cell != "" }

// trim drops spaces, and the invisible marks that come with pasted or joined text.
func trim(cell string) string {
	return strings.TrimFunc(cell, func(c rune) bool { return unicode.IsSpace(c) || c == '\ufeff' || c == '\u200b' })
}

// ErrNoTitles is the error of a catalogue that has a good header and nothing else.
var ErrNoTitles = errors.New("the header has no titles below it")

var sumRow = regexp.MustCompile(`^(?i:(sub)?totals?|sum)$`)

type parser struct {
	*header
	others    otherColumns
	decimal   decimalMark
	order     dayOrder
	rows      int
	sourced   bool // some row has a source
	firstSeen map[media.TitleID]int
}

// newParser learns from all the rows what no single one can tell.
func newParser(h *header, body string, ignored []string) (*parser, error) {
	others, err := h.otherColumns(ignored)
	if err != nil {
		return nil, err
	}
	p := &parser{header: h, others: others, firstSeen: map[media.TitleID]int{}}
	secondHeader := 0 // its line; it does harm only if a title follows
	for rec := range h.records(body) {
		if secondHeader != 0 && h.hasMedia(rec.cells) {
			return nil, lineError(secondHeader, errSecondHeader)
		}
		if h.mayBeAnother(rec) {
			secondHeader = rec.line
		}
		p.rows++
		if p.rows > MaxTitles {
			return nil, lineError(rec.line, fmt.Errorf("one file may hold %d titles at most: split it", MaxTitles))
		}
		if errors.Is(rec.err, errLongRow) {
			return nil, lineError(rec.line, rec.err)
		}
		p.sourced = p.sourced || h.cell(rec.cells, columnSource) != ""
		if rec.err != nil || h.checkWidth(rec.cells) != nil {
			continue
		}
		others.note(rec.cells)
		p.decimal |= h.provenMarks(rec.cells)
		p.order |= provenOrder(h.cell(rec.cells, columnFrom)) | provenOrder(h.cell(rec.cells, columnUntil))
	}
	if p.rows == 0 {
		return nil, fmt.Errorf("line %d: %w", h.line, ErrNoTitles)
	}
	return p, others.refusal(p.sourced || !h.describesMedia())
}

// row gives the id with an error only if the error does not name it.
func (p *parser) row(rec record) (row Row, err error) {
	if rec.err != nil {
		return row, rec.err
	}
	if err := p.checkWidth(rec.cells); err != nil {
		return row, err
	}
	id := p.cell(rec.cells, columnID)
	if err := CheckID(id); err != nil {
		return row, err
	}
	if sumRow.MatchString(id) && p.has(columnName) && p.cell(rec.cells, columnName) == "" {
		return row, fmt.Errorf("%s with no name looks like a spreadsheet's sum: delete the row, or give the title a name", quote(id))
	}
	row = Row{Line: rec.line, ID: media.TitleID(id)}
	if line, seen := p.firstSeen[row.ID]; seen {
		return Row{}, fmt.Errorf("id %s is already on line %d", quote(id), line)
	}
	p.firstSeen[row.ID] = rec.line
	err = p.fill(&row, rec.cells)
	return row, cmp.Or(err, row.Check(), p.others.check(rec.cells))
}

// checkWidth refuses a row with cells missing or to spare: any of the others could have shifted.
func (h *header) checkWidth(cells []string) error {
	switch {
	case len(cells) < h.width:
		return fmt.Errorf("the row has %d of the header's %d cells: keep a %q for each empty one", len(cells), h.width, h.separator)
	case len(cells) > len(h.cells) && slices.ContainsFunc(cells[h.width:], filled):
		return fmt.Errorf("the row has %d cells and the header %d: put quotes around a cell that holds %q", len(cells), len(h.cells), h.separator)
	}
	return nil
}

var lineBreaks = strings.NewReplacer("\n", " ", "\t", " ")

func (p *parser) fill(row *Row, cells []string) (err error) {
	row.Name, row.Source = fromText(lineBreaks.Replace(p.cell(cells, columnName))), p.cell(cells, columnSource)
	row.HasName = row.Name != ""
	row.Layout = fromText(p.cell(cells, columnLayout))
	row.Profile = p.cell(cells, columnProfile)
	row.Take, row.Leave = p.cell(cells, columnTake), p.cell(cells, columnLeave)
	row.Listed, row.CopyOf = p.cell(cells, columnScannedAs) == string(row.ID), media.TitleID(p.cell(cells, columnCopyOf))
	row.State, row.KeepsMedia = strings.ToLower(p.cell(cells, columnState)), !p.describesMedia()
	row.ExportedDates = p.cell(cells, columnDates)
	if p.sourced && row.Source == "" && row.State == "" {
		return errNoSource
	}
	if cell := p.cell(cells, columnDuration); cell != "" {
		row.Duration, err = p.decimal.duration(cell)
		if err != nil {
			return fmt.Errorf("duration %s %w", quote(cell), err)
		}
	} else if row.Source == "" && !row.KeepsMedia {
		return errors.New("it has neither a duration nor a source")
	}
	if cell := p.cell(cells, columnPopularity); cell != "" {
		row.HasPopularity = true
		row.Popularity, err = p.decimal.popularity(cell)
		if err != nil {
			return fmt.Errorf("popularity %s %w", quote(cell), err)
		}
	}
	row.Preparation, err = p.preparation(cells)
	if err != nil {
		return err
	}
	row.From, err = p.date(cells, columnFrom, ParseFrom)
	if err != nil {
		return err
	}
	row.Until, err = p.date(cells, columnUntil, ParseUntil)
	return err
}

func (p *parser) date(cells []string, c column, parse func(string) (media.Date, error)) (*media.Date, error) {
	cell := p.cell(cells, c)
	if cell == "" {
		return nil, nil
	}
	date, err := parse(p.order.yearFirst(cell))
	if err != nil {
		return nil, fmt.Errorf("%s %s %w", columnNames[c], quote(cell), err)
	}
	return &date, nil
}
