package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

const recordHeader = "witness record 1\n"

// Kind says what an event's request asked for.
type Kind string

// The kinds of event.
const (
	Member    Kind = "member"    // no request: names a node and its host
	Ready     Kind = "ready"     // GET /readyz
	Status    Kind = "status"    // GET /api/v1/status
	Reach     Kind = "reach"     // a lookout's report
	Import    Kind = "import"    // POST /api/v1/catalog
	Change    Kind = "change"    // an Edit of a title
	Deletions Kind = "deletions" // GET /api/v1/catalog/deletions
	Glance    Kind = "glance"    // HEAD for a file of a title that is being edited, or is down
	Master    Kind = "master"    // the multivariant playlist
	Playlist  Kind = "playlist"  // a media playlist
	Init      Kind = "init"      // an initialization segment
	Segment   Kind = "segment"   // a whole segment
	Partial   Kind = "partial"   // a Range, HEAD or If-None-Match request for a segment
	Lookup    Kind = "lookup"    // GET /api/v1/segments/…
	Unknown   Kind = "unknown"   // a title that was never imported
	NoToken   Kind = "notoken"   // an API request without the token
	Census    Kind = "census"    // no request: the segments found in one node's folder, or in the bucket
	Full      Kind = "full"      // no request: whoever makes the run offers more than the slots can take
	Recovery  Kind = "recovery"  // no request: whoever makes the run recovers the cluster, and restores its backup
)

// Time is nanoseconds since 1970 on the recorder's clock.
type Time = time.Duration

var origin = time.Now()

// now does not jump when the wall clock does.
func now() Time { return Time(origin.UnixNano()) + time.Since(origin) }

// dateOf is what the wall clock, by which nodes judge a title's dates, will show at a moment soon to come.
func dateOf(t Time) time.Time {
	date := time.Unix(0, int64(t))
	jump := Time(time.Now().UnixNano()) - now()
	if jump.Abs() < tick { // only the time between the two readings
		return date
	}
	return date.Add(jump + time.Millisecond) // since nodes round a date down
}

// Event is one request and what came back. The recorder judges nothing.
type Event struct {
	Kind  Kind
	Node  string `json:",omitempty"`
	Host  string `json:",omitempty"`
	Path  string `json:",omitempty"`
	Key   string `json:",omitempty"` // title/rendition/index
	Of    string `json:",omitempty"` // the revision that a path with a hashed name was reached through
	ByID  bool   `json:",omitempty"` // the path was built from a revision's id, so no cache may keep its reply
	Audit bool   `json:",omitempty"`

	Began Time `json:",omitempty"` // if this request is part of a start, when the start's first was sent
	Sent  Time
	Took  time.Duration `json:",omitempty"`
	Dial  time.Duration `json:",omitempty"` // the part of Took that went on connecting, if that was slow

	Code   int               `json:",omitempty"`
	Err    string            `json:",omitempty"` // with a Code, the body was cut off
	Header map[string]string `json:",omitempty"`
	Length int               `json:",omitempty"`
	Hash   string            `json:",omitempty"`
	Text   string            `json:",omitempty"` // the start of a refusal's body

	Answer   *Answer                  `json:",omitempty"`
	Edit     *Edit                    `json:",omitempty"`
	Listing  *Listing                 `json:",omitempty"`
	Position *Position                `json:",omitempty"`
	Want     *Want                    `json:",omitempty"`
	Silence  map[string]time.Duration `json:",omitempty"` // Reach: time since each host's last echo
	Found    []string                 `json:",omitempty"` // Census: short hashes
}

// Answer is the JSON of a Status, a Lookup or Deletions.
type Answer struct {
	Coordinator string   `json:"coordinator,omitempty"`
	Epoch       uint64   `json:"epoch,omitempty"`
	Saved       bool     `json:"saved,omitempty"`
	SHA256      string   `json:"sha256,omitempty"`
	Size        int      `json:"size,omitempty"`
	Holders     []string `json:"holders,omitempty"`
	Archived    bool     `json:"archived,omitempty"`
	Revisions   int      `json:"revisions,omitempty"`
}

// Listing sums up a playlist.
type Listing struct {
	Entries          int
	Ended, InOrder   bool    // variants are in order if they are the lowest renditions
	Seconds, Planned float64 // the sum of the entries, and the duration that was imported
}

// Position is where a segment begins in its title, in seconds, by the playlist and by its own bytes.
type Position struct{ Listed, Actual float64 }

// Want is the reply to a Partial request that the whole segment, fetched earlier, implies.
type Want struct {
	Code       int
	Hash, ETag string
}

func (e *Event) ended() Time { return e.Sent + e.Took }

// ok reports a whole reply with status 200.
func (e *Event) ok() bool { return e.Code == 200 && e.Err == "" }

// unsaved reports a reply that says that its segment is not saved.
func (e *Event) unsaved() bool { return e.Header["X-Wick-Saved"] == "no" }

// lateBy is how late an unsaved reply says that its commit is, or 0 if it gives another cause or none.
func (e *Event) lateBy() time.Duration {
	late, _ := time.ParseDuration(strings.TrimPrefix(e.Header["X-Wick-Unsaved"], "commit-late=") + "ms")
	return late
}

func stamp(t Time) string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000") }

func (e *Event) String() string {
	return fmt.Sprintf("%s %s %s %s: %d in %s %q", stamp(e.Sent), e.Node, e.Kind, e.Path, e.Code,
		e.Took.Round(time.Millisecond), e.Err+e.Text+e.Header["Server-Timing"])
}

// journal appends events to a record, a line of JSON each.
type journal struct {
	mu   sync.Mutex
	file *os.File
	err  error
}

func createJournal(path string) (*journal, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	_, err = file.WriteString(recordHeader)
	return &journal{file: file, err: err}, nil
}

func (j *journal) add(e *Event) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.err == nil {
		j.err = json.NewEncoder(j.file).Encode(e)
	}
}

func (j *journal) close() error { return errors.Join(j.err, j.file.Close()) }

func readEvents(r io.Reader) ([]*Event, error) {
	in := bufio.NewReader(r)
	if line, _ := in.ReadString('\n'); line != recordHeader {
		return nil, errors.New("not a witness record of version 1")
	}
	var events []*Event
	for decoder := json.NewDecoder(in); ; {
		e := new(Event)
		if err := decoder.Decode(e); errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, fmt.Errorf("event %d: %w", len(events)+1, err)
		}
		events = append(events, e)
	}
}

// readRecords merges records, in the order in which the requests were sent.
func readRecords(paths []string) ([]*Event, error) {
	var all []*Event
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		events, err := readEvents(file)
		file.Close()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, events...)
	}
	sortEvents(all)
	return all, nil
}

func sortEvents(events []*Event) {
	slices.SortStableFunc(events, func(a, b *Event) int { return cmp.Compare(a.Sent, b.Sent) })
}
