package importer

import (
	"slices"
	"sync"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source"
)

// Board has the state of each of an import's rows that has a source. It may be read at any time, and outlives the import.
type Board struct {
	mu      sync.Mutex
	titles  []api.ImportTitle // the most popular first
	byID    map[media.TitleID]*api.ImportTitle
	reading map[*api.ImportTitle]string // with the location of each
	counts  api.ImportProgress
}

// Progress sums the board up.
func (b *Board) Progress() api.ImportProgress {
	b.mu.Lock()
	defer b.mu.Unlock()
	progress := b.counts
	done := float64(progress.Probed)
	for title := range b.reading {
		done += float64(title.BytesRead) / float64(max(1, title.Size))
	}
	progress.Fraction = done / float64(max(1, progress.Sources))
	return progress
}

// Titles lists up to limit titles, after the first so many.
func (b *Board) Titles(offset, limit int) []api.ImportTitle {
	b.mu.Lock()
	defer b.mu.Unlock()
	rest := b.titles[min(offset, len(b.titles)):]
	return slices.Clone(rest[:min(limit, len(rest))])
}

func (b *Board) list(rows []catalog.Row) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.titles = make([]api.ImportTitle, len(rows))
	b.byID = make(map[media.TitleID]*api.ImportTitle, len(rows))
	b.reading = map[*api.ImportTitle]string{}
	for i := range rows {
		b.titles[i] = api.ImportTitle{ID: string(rows[i].ID), State: api.TitleWaiting}
		b.byID[rows[i].ID] = &b.titles[i]
	}
	b.counts.Sources = len(rows)
}

// begin notes that a node has been asked to read a title's source.
func (b *Board) begin(id media.TitleID, location string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	title := b.byID[id]
	if title != nil && title.State == api.TitleWaiting {
		title.State = api.TitleReading
		b.reading[title] = location
	}
}

// advance takes the nodes' word on how far they have read, by location.
func (b *Board) advance(progress map[string]source.Progress) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for title, location := range b.reading {
		if p, known := progress[location]; known {
			title.Size = p.Size
			b.setRead(title, p.Read)
		}
	}
}

// setRead never goes back, though a file may be read a second time.
func (b *Board) setRead(title *api.ImportTitle, bytes int64) {
	more := max(0, bytes-title.BytesRead)
	title.BytesRead += more
	b.counts.BytesRead += more
}

// read notes that a title's source has been looked at, and what is wrong with it.
func (b *Board) read(id media.TitleID, fault error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	title := b.byID[id]
	delete(b.reading, title)
	b.counts.Probed++
	if fault != nil {
		b.setBad(title, fault.Error())
		return
	}
	title.State = api.TitleRead
}

// readWhole notes that all of a title's source has been read.
func (b *Board) readWhole(id media.TitleID, size int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if title := b.byID[id]; title != nil {
		title.Size = size
		b.setRead(title, size)
	}
}

func (b *Board) setBad(title *api.ImportTitle, cause string) {
	if title != nil && title.State != api.TitleBad {
		title.State, title.Cause = api.TitleBad, cause
		b.counts.Bad++
	}
}

func (b *Board) markBad(problems []catalog.Problem) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, problem := range problems {
		b.setBad(b.byID[problem.ID], problem.Cause)
	}
}

// markImported leaves out those of a group that are bad, or were passed over.
func (b *Board) markImported(group []finding) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, f := range group {
		if title := b.byID[f.ID]; title.State != api.TitleBad && f.passed == nil {
			title.State = api.TitleImported
			b.counts.Imported++
		}
	}
}

// end leaves no title under way.
func (b *Board) end() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.titles {
		if state := b.titles[i].State; state != api.TitleImported && state != api.TitleBad {
			b.titles[i].State = api.TitleNotImported
		}
	}
	b.byID, b.reading = nil, nil
}
