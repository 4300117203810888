package api

import (
	"context"
	"strconv"
	"time"
)

// Usage is what a title takes, and when it was last wanted.
type Usage struct {
	SavedShare   float64 `json:"saved_share"`   // of this revision's segments, from 0 to 1
	DiskBytes    int64   `json:"disk_bytes"`    // of both copies, in all revisions
	ArchiveBytes int64   `json:"archive_bytes"` // the same for the archive
	// PrunedSegments have only their hashes, in all revisions.
	PrunedSegments int `json:"pruned_segments,omitempty"`
	// LastPlayed is when a node last sent video of it. A CDN's hits don't count.
	LastPlayed time.Time `json:"last_played,omitzero"`
}

// ByDisk is the order of a listing that begins with the largest title.
const ByDisk = "disk"

// Listing chooses a page of titles.
type Listing struct {
	After, State, Sort string
	Limit              int
}

// TitlesWithUsage gives a page of titles, with their sources and their usage.
func (c *Client) TitlesWithUsage(ctx context.Context, l Listing) (TitlePage, error) {
	return ListTitles.with("usage", "1").with("after", l.After).with("state", l.State).with("sort", l.Sort).
		with("limit", strconv.Itoa(l.Limit)).call(ctx, c, None{})
}

// TitleWithUsage is Title, with its usage.
func (c *Client) TitleWithUsage(ctx context.Context, id string) (Title, error) {
	return GetTitle.at(id).with("usage", "1").call(ctx, c, None{})
}

// Traffic is what the members have sent to viewers and CDNs, and read from sources.
type Traffic struct {
	Now   Period   `json:"now"`   // the last minute
	Hours []Period `json:"hours"` // oldest first; the last is under way
	// Unreached lists the nodes whose counts are missing.
	Unreached []string `json:"unreached,omitempty"`
}

// Period is the traffic of some time.
type Period struct {
	From    time.Time `json:"from"`
	Seconds float64   `json:"seconds"`
	// Viewers is the video that was sent, over the time: the mean number of viewers whom no CDN served.
	Viewers     float64 `json:"viewers"`
	SentBytes   uint64  `json:"sent_bytes"`
	SourceBytes uint64  `json:"source_bytes"` // workers' reads aside
}

// Traffic asks for the last so many hours.
func (c *Client) Traffic(ctx context.Context, hours int) (Traffic, error) {
	return GetTraffic.with("hours", strconv.Itoa(hours)).call(ctx, c, None{})
}
