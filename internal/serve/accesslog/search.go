package accesslog

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"
)

// A search does not parse the lines, which would take a hundred times as long. It looks for a field as the log
// writes it, with its quotes. No client's text can look like that, since a quote inside a string is escaped.

// Term selects lines.
type Term string

// These select the requests that were refused, that were late, and that tell of a stall.
const (
	Refused Term = `"reason":"`
	Late    Term = `"late":true`
	Starved Term = `"starved":true`
)

// OfViewer selects the lines that have this Viewer.
func OfViewer(id string) Term { return fieldIs("viewer", id) }

// OfSubject selects the lines that have this Subject.
func OfSubject(subject string) Term { return fieldIs("subject", subject) }

// OfSession selects the lines that have this Session.
func OfSession(id string) Term { return fieldIs("session", id) }

// OfAddress selects the lines that have this Address.
func OfAddress(address string) Term { return fieldIs("address", address) }

func fieldIs(name, value string) Term {
	quoted, _ := json.Marshal(Clip(value)) // any string can be written
	return Term(`"` + name + `":` + string(quoted))
}

// Query asks for the newest lines that have any of some terms.
type Query struct {
	Terms []Term `cbor:"1,keyasint"`
	Bytes int    `cbor:"2,keyasint"` // of all the lines together, at most
}

// Found is the result of a search.
type Found struct {
	Lines   [][]byte `cbor:"1,keyasint"` // oldest first
	More    bool     `cbor:"2,keyasint"` // older ones match too
	Since   int64    `cbor:"3,keyasint"` // in Unix seconds, where the log begins; zero if it has never been rotated
	Dropped uint64   `cbor:"4,keyasint"`
	Off     bool     `cbor:"5,keyasint"` // the node keeps no log
}

// Search reads the log, with the entries that are still queued. One search runs at a time.
func (l *Log) Search(ctx context.Context, q Query) (Found, error) {
	if !l.Enabled() {
		return Found{Off: true}, nil
	}
	if err := l.searching.Acquire(ctx, 1); err != nil {
		return Found{}, err
	}
	defer l.searching.Release(1)
	files, err := l.openFiles(ctx)
	defer func() {
		for _, file := range files {
			_ = file.Close() // it was only read
		}
	}()
	if err != nil {
		return Found{}, err
	}

	s := search{Found: Found{Dropped: l.Dropped()}, room: q.Bytes}
	for _, term := range q.Terms {
		s.terms = append(s.terms, []byte(term))
	}
	if len(files) == 2 {
		s.Since = firstTime(files[0]).Unix()
	}
	for _, file := range files {
		if err := s.scan(ctx, file); err != nil {
			return Found{}, err
		}
	}
	return s.Found, nil
}

// openFiles gives those that exist, oldest first.
func (l *Log) openFiles(ctx context.Context) (files []*os.File, _ error) {
	if err := l.files.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.files.Release(1)
	l.writeQueue()
	for _, name := range []string{olderFileName, FileName} {
		file, err := os.Open(l.path(name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return files, err
		}
		files = append(files, file)
	}
	return files, nil
}

// firstTime is the Unix epoch if the first line is damaged.
func firstTime(file *os.File) time.Time {
	first := Entry{Time: time.Unix(0, 0)}
	_ = json.NewDecoder(io.NewSectionReader(file, 0, leastFileBytes)).Decode(&first)
	return first.Time
}

type search struct {
	Found
	terms [][]byte
	room  int
}

func (s *search) scan(ctx context.Context, file io.Reader) error {
	lines := bufio.NewReaderSize(file, 256<<10)
	for ctx.Err() == nil {
		line, err := lines.ReadSlice('\n')
		switch {
		case errors.Is(err, bufio.ErrBufferFull): // no entry is so long: a power cut has left zeros
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case slices.ContainsFunc(s.terms, func(term []byte) bool { return bytes.Contains(line, term) }):
			s.keep(line)
		}
	}
	return ctx.Err()
}

func (s *search) keep(line []byte) {
	s.Lines = append(s.Lines, bytes.Clone(line))
	s.room -= len(line)
	for s.room < 0 && len(s.Lines) > 0 {
		s.room += len(s.Lines[0])
		s.Lines, s.More = s.Lines[1:], true
	}
}

// Entries parses the lines, and passes over any that is damaged.
func (f Found) Entries() (entries []Entry) {
	for _, line := range f.Lines {
		var e Entry
		if json.Unmarshal(line, &e) == nil && e.Version == Version {
			entries = append(entries, e)
		}
	}
	return entries
}
