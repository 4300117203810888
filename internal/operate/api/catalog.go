package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Title is one revision of an entry of the catalogue. Listings leave out the fields from Source onward, or with
// `usage` those from Encoder onward.
type Title struct {
	ID         string  `json:"id"`
	Revision   int     `json:"revision"`
	Name       string  `json:"name"`
	Duration   float64 `json:"duration"` // seconds
	Popularity float64 `json:"popularity"`
	Segments   int     `json:"segments"` // in each rendition
	// SegmentDuration is that of every segment but the last and those beside a cue, in seconds.
	SegmentDuration float64   `json:"segment_duration"`
	State           string    `json:"state" enum:"available,withdrawn,embargoed,expired,staged,deleted"`
	AvailableFrom   time.Time `json:"available_from,omitzero"`
	AvailableUntil  time.Time `json:"available_until,omitzero"`
	Protected       bool      `json:"protected,omitempty"` // it plays only encrypted
	Staged          bool      `json:"staged,omitempty"`    // only a preview plays this revision
	// LiveRevision is the one that viewers get while another is staged.
	LiveRevision int `json:"live_revision,omitempty"`

	Source string `json:"source,omitempty"` // without password or query
	// Locations lists every place at which that file is known, with Source first. Any one of them will do.
	Locations []string `json:"locations,omitempty"`
	// SourceDigested says that the source has been read through, so that a touch or a move costs nothing.
	SourceDigested bool `json:"source_digested,omitempty"`
	// Layout is what its import was told of the source's audio channels.
	Layout  string `json:"layout,omitempty"`
	Profile string `json:"profile,omitempty"`
	Preparation
	TracksRemoved bool   `json:"tracks_removed,omitempty"` // it lacks some that its source has
	Usage         *Usage `json:"usage,omitempty"`          // only if it is asked for

	Encoder   string     `json:"encoder,omitempty"`
	Tracks    []Track    `json:"tracks,omitempty"`
	Keys      []KeyInUse `json:"keys,omitempty"`
	Revisions []int      `json:"revisions,omitempty"` // those that are not deleted
	// Saved has, for each rendition, one character a segment: 1 if it is saved, else 0.
	Saved map[string]string `json:"saved,omitempty"`
	// OutOfReach has, for each rendition, the saved segments that only the nodes in the request's "down" hold.
	OutOfReach    map[string][]uint32 `json:"out_of_reach,omitempty"`
	SavedSegments int                 `json:"saved_segments,omitempty"`
	SavedBytes    int64               `json:"saved_bytes,omitempty"` // of one copy
	// LoneCopies counts the saved segments that have lost one of their two copies, and wait for repair.
	LoneCopies int     `json:"lone_copies,omitempty"`
	Health     *Health `json:"health,omitempty"`
	// Prepared has the ladders that idle slots make. Saved and its totals leave their segments out.
	Prepared []PreparedLadder `json:"prepared,omitempty"`
}

// PreparedLadder is a title's ladder in a form that takes fewer bits.
type PreparedLadder struct {
	Form          string `json:"form"`     // h264 or av1
	Wanted        bool   `json:"wanted"`   // its profile prepares it
	Offered       bool   `json:"offered"`  // and every segment has a copy in reach, so new viewers get it
	Segments      int    `json:"segments"` // of all rungs
	SavedSegments int    `json:"saved_segments"`
	SavedBytes    int64  `json:"saved_bytes"`       // of one copy
	Failure       string `json:"failure,omitempty"` // why a segment of it can't be made, which does not break its title
}

// ChangedTitle is a title in full, after a change.
type ChangedTitle struct {
	Title
	Unconfirmed
}

// The states of a title. Only an available one plays.
const (
	Available = "available"
	Withdrawn = "withdrawn"
	Embargoed = "embargoed"
	Expired   = "expired"
	Staged    = "staged"  // it has no live revision yet
	Deleted   = "deleted" // only in the answer to a change that a deletion has followed
)

// States lists them all.
var States = []string{Available, Withdrawn, Embargoed, Expired, Staged}

// StateOf is the state of a title at some time.
func StateOf(title *media.Title, now time.Time) string {
	switch a := title.Availability; {
	case a.Withdrawn:
		return Withdrawn
	case !a.Warmable(now):
		return Expired
	case !a.Plays(now):
		return Embargoed
	case title.Staged && title.Live == "":
		return Staged
	}
	return Available
}

// Track is one rendition of a title.
type Track struct {
	Rendition string `json:"rendition"` // such as 720p or audio1
	Kind      string `json:"kind" enum:"video,sound,subtitles"`
	// ID is the name under which its segments are served and stored. It stays for as long as its bytes do.
	ID string `json:"id"`
	// Source is its file, if that is not the title's own. It has no password or query.
	Source   string `json:"source,omitempty"`
	Language string `json:"language,omitempty"`
	Name     string `json:"name,omitempty"`
	Role     string `json:"role,omitempty" enum:"commentary,description,captions,dub"`
	Channels int    `json:"channels,omitempty"` // of audio: 2 for stereo, and 6 for 5.1
	Codec    string `json:"codec,omitempty"`    // of audio, as in a playlist: mp4a.40.2, ac-3 or ec-3
	Default  bool   `json:"default,omitempty"`
	Forced   bool   `json:"forced,omitempty"`
	Standby  bool   `json:"standby,omitempty"` // it is offered only when slots are short
	Copied   bool   `json:"copied,omitempty"`  // it is the source's own, and takes no encode
}

// Health says whether a title is known to be in trouble.
type Health struct {
	// A degraded title lacks a second copy of some segments, or has a failure that may pass. A broken one has segments that can't be made.
	State  string `json:"state" enum:"ok,degraded,broken,unknown"`
	Reason string `json:"reason,omitempty"` // with ok, any gaps in the audio that the import missed
}

// The states of Health.
const (
	Healthy       = "ok"
	Degraded      = "degraded" // some saved segments are short of a copy, or its source has begun to fail
	Broken        = "broken"   // segments can't be made
	HealthUnknown = "unknown"
)

// TitlePage is a run of titles, most popular first. A walk lists once each title that does not change meanwhile.
type TitlePage struct {
	Titles []Title `json:"titles"`
	// DiskBytes is what all titles take of the disks. It comes with `sort=disk`.
	DiskBytes int64 `json:"disk_bytes,omitempty"`
	// Unreached lists the nodes whose plays the `usage` lacks.
	Unreached []string `json:"unreached,omitempty"`
	Next      string   `json:"next"` // the value of "after" for the next page; empty on the last
}

// TitleChange adds or changes one title. A field that is left out keeps its value.
type TitleChange struct {
	Name       *string  `json:"name,omitempty"`
	Popularity *float64 `json:"popularity,omitempty"`
	// Source is an absolute path that every node can read, or an http, https or s3 URL.
	// For a token for titles, it must lie below a --source-prefix.
	Source  *string  `json:"source,omitempty"`
	Layout  string   `json:"layout,omitempty"`  // of the source's audio channels, such as "5.1 stereo"; it needs Source
	Profile string   `json:"profile,omitempty"` // the name of its ladder, or "standard"; it needs Source
	CopyOf  string   `json:"copy_of,omitempty"` // a title with the same film, whose restrictions this one is not meant to share
	Take    []string `json:"take,omitempty"`    // the codes of the new tracks that go in, if a refusal has asked about them; it needs Source
	Leave   []string `json:"leave,omitempty"`   // the codes of those that stay out
	Preparation
	Duration       *float64 `json:"duration,omitempty"`        // the seconds of a stand-in title
	AvailableFrom  Date     `json:"available_from,omitempty"`  // such as 2031-03-01T20:00:00+01:00; null removes it
	AvailableUntil Date     `json:"available_until,omitempty"` // a day alone is the last on which it plays
	Withdrawn      *bool    `json:"withdrawn,omitempty"`
	Replace        bool     `json:"replace,omitempty"`  // other media becomes a new revision, and is not refused with 409
	Undelete       bool     `json:"undelete,omitempty"` // a deleted id comes back as a new revision, and is not refused with 409
	Reencode       bool     `json:"reencode,omitempty"` // with Replace, the same media becomes a new revision too
	Stage          bool     `json:"stage,omitempty"`    // like Replace, but viewers get no new revision until it is promoted
	Protect        *Protect `json:"protect,omitempty"`
}

// Preparation is what is done to a title's master. In a change, 0 removes a value.
type Preparation struct {
	// Seconds of the master to skip; in a change, this and the next two need a source, and 0 removes each.
	Start    *float64  `json:"start,omitempty"`
	End      *float64  `json:"end,omitempty"`      // the second of the master at which the title ends
	Loudness *float64  `json:"loudness,omitempty"` // the target in LUFS, such as -23
	Cues     []float64 `json:"cues,omitzero"`      // seconds of the master, for advertisements; an empty list removes them
}

// Date is a date as a catalogue has it. In JSON, null is the same as "none".
type Date string

// UnmarshalJSON tells null from a field that is left out.
func (d *Date) UnmarshalJSON(text []byte) error {
	if string(text) == "null" {
		*d = "none"
		return nil
	}
	if err := json.Unmarshal(text, (*string)(d)); err != nil || *d != "" {
		return err
	}
	return errors.New("a date is empty: give it, leave it out to keep it, or give null to remove it")
}

// IDs names titles. An id such as film~1 names one revision.
//
// A change is made to all of them. After a 412 it was made to all but the titles which that lists, and after any
// other 4xx to none. After a 503 it may have been made, and is safe to repeat.
type IDs struct {
	IDs []string `json:"ids"` // up to 500,000 unless the operation states a lower limit, in up to 32 MiB
}

// Catalog is something to import: a catalogue file, or the videos under a prefix of a bucket.
type Catalog struct {
	CSV    []byte
	Base   string // the absolute path of the folder in which relative sources lie
	Prefix string
	// Profile, in place of those, stands for the titles that have an earlier definition of that profile.
	Profile string
	// IgnoreColumns names columns of the CSV that wick does not read, each as NAME or NAME=VALUE.
	IgnoreColumns []string
	// Take and Leave have the codes of the new tracks that a refusal asked about.
	Take, Leave []string

	Replace  bool // other media under a known id becomes a new revision
	Undelete bool // so does any media under a deleted id
	SkipBad  bool // bad rows are left out, and the rest go in
	Reencode bool // with Replace, the same media becomes a new revision too
	DryRun   bool // nothing goes in, and the result says what would
	Stage    bool // like Replace, but viewers get no new revision until it is promoted

	// Confirm is the code of an earlier refusal, and says that none of the files which that named is a restricted film.
	Confirm string
	// Protect, if set, encrypts the titles from their first moment.
	Protect *Protect
	// Defaults has a known title keep its name, popularity and dates, and get only a date that it never had.
	Defaults bool
}

// ImportResult says what an import did. Its lists end at 10,000.
type ImportResult struct {
	Added     int      `json:"added"`
	Updated   int      `json:"updated"`
	Unchanged int      `json:"unchanged"`
	Replaced  int      `json:"replaced"`
	Skipped   int      `json:"skipped"`
	LeftOut   []BadRow `json:"left_out,omitempty"`
	Taken     []Taken  `json:"taken,omitempty"`
	// Unverified counts the updated and unchanged titles whose source may have other content than before.
	Unverified int `json:"unverified,omitempty"`
	// Outdated counts those that keep an earlier release's recipe, or that a replacement left with an older encoder.
	Outdated    int      `json:"outdated,omitempty"`
	OutdatedIDs []string `json:"outdated_ids,omitempty"`
	// Overtaken has the titles that keep a name, popularity or date that was set after the import's place.
	Overtaken []string `json:"overtaken,omitempty"`
	// Differing counts the titles that an import of defaults left with other values than their rows have.
	Differing    int      `json:"differing,omitempty"`
	DifferingIDs []string `json:"differing_ids,omitempty"`

	Changes []Change `json:"changes,omitempty"` // only of a dry run
	Notes   []string `json:"notes,omitempty"`   // such as which files were passed over
}

// Change is what an import would do to one title.
type Change struct {
	ID      string `json:"id"`
	Outcome string `json:"outcome" enum:"added,updated,replaced"`
}

// The outcomes of a Change.
const (
	Added    = "added"
	Updated  = "updated"
	Replaced = "replaced"
)

// BadRow is a row that was left out.
type BadRow struct {
	Line  int    `json:"line,omitempty"`
	ID    string `json:"id,omitempty"`
	Cause string `json:"cause"`
}

// Taken says what a new revision has of its source.
type Taken struct {
	ID       string   `json:"id"`
	Revision int      `json:"revision"`
	Tracks   []Track  `json:"tracks"`
	Notes    []string `json:"notes,omitempty"` // such as which streams were left out, and why
}

// Title asks for a title and which of its segments are saved.
func (c *Client) Title(ctx context.Context, id string) (Title, error) {
	return GetTitle.at(id).call(ctx, c, None{})
}

// StaleTitle is Title from the node's own ledger, which may be a little behind. It costs the coordinator nothing.
func (c *Client) StaleTitle(ctx context.Context, id string) (Title, error) {
	return GetTitle.at(id).with("stale", "1").call(ctx, c, None{})
}

// Titles asks for up to limit titles that follow the one named by after, or for the first if it is empty.
func (c *Client) Titles(ctx context.Context, after string, limit int) (TitlePage, error) {
	return ListTitles.with("after", after).with("limit", strconv.Itoa(limit)).call(ctx, c, None{})
}

// PutTitle adds or changes a title.
func (c *Client) PutTitle(ctx context.Context, id string, change TitleChange) (Title, error) {
	changed, err := PutTitle.at(id).call(ctx, c, change)
	return changed.Title, err
}

// PatchTitle changes a title that exists.
func (c *Client) PatchTitle(ctx context.Context, id string, change TitleChange) (Title, error) {
	changed, err := PatchTitle.at(id).call(ctx, c, change)
	return changed.Title, err
}

// Warm puts titles at the head of prewarm.
func (c *Client) Warm(ctx context.Context, ids []string) error {
	return WarmTitles.do(ctx, c, IDs{ids})
}

// WarmPrepared is Warm for the titles' prepared ladders.
func (c *Client) WarmPrepared(ctx context.Context, ids []string) error {
	return PrepareTitles.do(ctx, c, IDs{ids})
}

// CancelWarm undoes Warm and WarmPrepared.
func (c *Client) CancelWarm(ctx context.Context, ids []string) error {
	return UnpinTitles.do(ctx, c, IDs{ids})
}

// Withdraw stops the playing of titles.
func (c *Client) Withdraw(ctx context.Context, ids []string) error {
	return WithdrawTitles.do(ctx, c, IDs{ids})
}

// Release undoes Withdraw.
func (c *Client) Release(ctx context.Context, ids []string) error {
	return ReleaseTitles.do(ctx, c, IDs{ids})
}

// Delete deletes titles, or revisions that were replaced, for good.
func (c *Client) Delete(ctx context.Context, ids []string) error {
	return DeleteTitles.do(ctx, c, IDs{ids})
}

func (c Catalog) query() string {
	query := url.Values{"base": {c.Base}, "ignore_column": c.IgnoreColumns, "take": c.Take, "leave": c.Leave}
	if c.Prefix != "" {
		query.Set("prefix", c.Prefix)
	}
	if c.Confirm != "" {
		query.Set("confirm", c.Confirm)
	}
	if c.Profile != "" {
		query.Set("profile", c.Profile)
	}
	for name, set := range map[string]bool{
		"replace": c.Replace, "undelete": c.Undelete, "skip_bad": c.SkipBad, "reencode": c.Reencode, "dry_run": c.DryRun,
		"defaults": c.Defaults, "stage": c.Stage,
	} {
		if set {
			query.Set(name, "true")
		}
	}
	return "?" + query.Encode()
}

// Import adds or updates titles. It calls progress, which may be nil, as sources are probed.
// A value that is set while it runs stands. The import then fails with a status of 412, and gives its result too.
func (c *Client) Import(ctx context.Context, catalog Catalog, progress func(ImportProgress)) (result ImportResult, err error) {
	c, err = c.forChange(ctx)
	if err != nil {
		return result, err
	}
	err = c.protecting(catalog.Protect).exchange(ctx, call{ImportCatalog.Method, ImportCatalog.Path + catalog.query(), "text/csv", ProgressType, bytes.NewReader(catalog.CSV)}, func(body io.Reader) error {
		for events := json.NewDecoder(body); ; {
			var event ImportEvent
			switch err := events.Decode(&event); {
			case err != nil:
				return fmt.Errorf("the import's outcome is unknown, and it is safe to repeat: %w", err)
			case event.Error != nil:
				return event.Error
			case event.Result != nil:
				result = *event.Result
				return nil
			case progress != nil:
				progress(event.ImportProgress)
			}
		}
	})
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Result != nil {
		return *refusal.Result, err
	}
	return result, err
}
