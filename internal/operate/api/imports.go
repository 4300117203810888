package api

import (
	"context"
	"strconv"
)

// ProgressType is the media type in which an import reports as it goes: one ImportEvent a line.
const ProgressType = "application/x-ndjson"

// ImportProgress counts the rows of an import that have sources.
type ImportProgress struct {
	Sources   int   `json:"sources,omitempty"`
	Probed    int   `json:"probed,omitempty"`   // those that have been read, or found bad
	Imported  int   `json:"imported,omitempty"` // those that are durable
	Bad       int   `json:"bad,omitempty"`
	BytesRead int64 `json:"bytes_read,omitempty"`
	// Fraction goes from 0 to 1. Each source has an equal share of it, which fills as that is read.
	Fraction float64 `json:"fraction,omitempty"`
}

// ImportEvent is one line of an import's report. The last has Result or Error.
type ImportEvent struct {
	ImportProgress
	Result *ImportResult `json:"result,omitempty"`
	Error  *Error        `json:"failure,omitempty"`
}

// Failure is the event's Error, or nil.
func (e ImportEvent) Failure() error {
	if e.Error == nil {
		return nil
	}
	return e.Error
}

// Import is an import that a node runs, or has run.
type Import struct {
	ID    string `json:"id"`
	State string `json:"state" enum:"running,done,failed,cancelled"`
	ImportEvent
}

// The states of an Import.
const (
	ImportRunning   = "running"
	ImportDone      = "done"
	ImportFailed    = "failed"
	ImportCancelled = "cancelled"
)

// Imports lists those that are running.
type Imports struct {
	Imports []Import `json:"imports"`
	// Silent names the nodes that did not say which they run.
	Silent []string `json:"silent,omitempty"`
}

// ImportTitle is how far an import has come with one row.
type ImportTitle struct {
	ID string `json:"id"`
	// One that is read waits to be committed; one is not_imported if the import ended first, or was a dry run.
	State     string `json:"state" enum:"waiting,reading,read,imported,bad,not_imported"`
	BytesRead int64  `json:"bytes_read,omitempty"`
	Size      int64  `json:"size,omitempty"`  // of its source, once that is being read
	Cause     string `json:"cause,omitempty"` // of a bad row
}

// The states of an ImportTitle.
const (
	TitleWaiting     = "waiting"
	TitleReading     = "reading"
	TitleRead        = "read" // and not yet committed
	TitleImported    = "imported"
	TitleBad         = "bad"
	TitleNotImported = "not_imported" // the import ended first, or was a dry run
)

// ImportTitles is a run of an import's titles, in the order in which they are read.
type ImportTitles struct {
	Titles []ImportTitle `json:"titles"`
	Total  int           `json:"total"`
}

// Imports lists the imports that any node is running.
func (c *Client) Imports(ctx context.Context) (Imports, error) {
	return ListImports.call(ctx, c, None{})
}

// ImportTitles lists up to limit of an import's titles, after the first so many.
func (c *Client) ImportTitles(ctx context.Context, id string, offset, limit int) (ImportTitles, error) {
	return GetImportTitles.at(id).with("offset", strconv.Itoa(offset)).with("limit", strconv.Itoa(limit)).call(ctx, c, None{})
}

// CancelImport stops an import, and says how it ended. The titles that have gone in stay.
func (c *Client) CancelImport(ctx context.Context, id string) (Import, error) {
	return CancelImport.at(id).call(ctx, c, None{})
}
