// Package record is what a run of simulated viewers saw, and its file format.
//
// A record stays small because it keeps each distinct thing once: a segment that was fetched a
// million times with the same bytes is one entry, and a second entry is evidence against the cluster.
// Starts and everything that went wrong are kept one by one.
package record

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// Time is a length of time, or a moment as the time since the run began, in microseconds.
type Time int64

// TimeOf rounds d down to a Time.
func TimeOf(d time.Duration) Time { return Time(d.Microseconds()) }

// Duration converts t.
func (t Time) Duration() time.Duration { return time.Duration(t) * time.Microsecond }

// Seconds converts t.
func (t Time) Seconds() float64 { return float64(t) / 1e6 }

func (t Time) String() string { return fmt.Sprintf("%.3fs", t.Seconds()) }

// Interval is the time from From up to To.
type Interval struct{ From, To Time }

// Has reports whether t lies in the interval.
func (i Interval) Has(t Time) bool { return i.From <= t && t < i.To }

// Overlap is how much of the time from one moment to another lies in the interval.
func (i Interval) Overlap(from, to Time) Time { return max(0, min(to, i.To)-max(from, i.From)) }

// Fingerprint is the first 8 bytes of a SHA-256. Each clear body is held against its whole ETag as it arrives.
type Fingerprint uint64

// FingerprintOf shortens a digest.
func FingerprintOf(d media.Digest) Fingerprint { return Fingerprint(binary.BigEndian.Uint64(d[:])) }

func (f Fingerprint) String() string { return fmt.Sprintf("%016x", uint64(f)) }

// Record is one run, or one process's share of it.
type Record struct {
	Run      Run
	Starts   []Start
	Segments []Segment
	Unsaved  []Segment    `cbor:",omitempty"` // every reply that was marked so; Segments has the others
	Late     []LateCommit `cbor:",omitempty"` // those of them that gave a late commit as the cause
	// Encrypted has the revisions whose segments came encrypted. The ledger has the hashes of their clear bytes.
	Encrypted map[media.TitleID]bool `cbor:",omitempty"`
	Documents []Document
	Faults    []Fault
	Probes    []Probe
	Lookups   []Lookup
	Statuses  []Status
	Health    []Health
	Viewing   [Audiences]Viewing
	Timeline  Timeline
	Waits     Waits
	Groups    Groups `cbor:",omitempty"`
	Stated    []Stated
	Figures   Figures
	Shards    []Shard
	Cluster   *Cluster // from shard 0 alone
	// Parts are the records that were merged into this one, if there were several. Each has its own clock.
	Parts []*Record `cbor:"-"`
}

// NoteEncrypted adds a revision to Encrypted.
func (r *Record) NoteEncrypted(id media.TitleID) {
	if r.Encrypted == nil {
		r.Encrypted = map[media.TitleID]bool{}
	}
	r.Encrypted[id] = true
}

// Run is what all shards of a run agree on.
type Run struct {
	Began    int64 // Unix time in microseconds
	Seed     uint64
	Script   Fingerprint
	Window   Interval // the figures cover this; the ramp comes before it
	Nodes    []Node   // entries name a node by its place here
	Front    string   // the URL that viewers used instead of the nodes', if any; its place follows theirs
	Shards   int
	Titles   int     // in the catalogue
	Viewers  float64 // at once, on average, that the script aims for
	Head     int     // plays of this many top ranks...
	Fold     int     // ...go to this many warmed titles
	Rise     Time
	Session  Time
	Buffer   Time
	Players  string
	Premiere media.TitleID
	CMCD     bool `cbor:",omitempty"` // the players say when they start
}

// Figures is what whoever made the run measured beside the viewers, by name. No check reads it.
type Figures map[string][]float64

// Add keeps more values under a name.
func (f *Figures) Add(name string, values ...float64) {
	if *f == nil {
		*f = Figures{}
	}
	(*f)[name] = append((*f)[name], values...)
}

// Name gives the id of the node in a place, or says that it is the front's.
func (r *Run) Name(place uint32) string {
	if int(place) == len(r.Nodes) {
		return "the front"
	}
	return r.Nodes[place].ID
}

// Node is one member of the cluster.
type Node struct {
	ID, Host, URL string
	Slots         int
}

// Shard is one load generator's account of itself.
type Shard struct {
	Number   int
	Requests int64
	Moves    int64   // requests that were sent again, to another node
	Cores    float64 // CPU that it used during the window
	LateP99  Time    // how long after their scripted moment it sent requests
	LateMax  Time
	CutShort bool // it was interrupted
	// Ahead is how far its machine's clock was ahead of the nodes'. Its times are corrected by that.
	Ahead  Time
	Clocks []Clock // of the same nodes in every shard
}

// Audience sorts viewers by the work that they cause.
type Audience uint8

// The audiences.
const (
	WarmViewer Audience = iota // asks only for what was warmed or asked for before
	ColdViewer                 // is the first to ask for some unsaved segment
	Crowd                      // comes for the premiere, or in the flood
	Audiences
)

// Viewing adds up an audience's playback at ordinary speed during the window.
type Viewing struct {
	Watched      Time // from each first segment on, stalls included
	Stalled      Time
	Stalls       int64
	Later        int64 // segments asked for after a first one
	LaterReady   int64 // those that were saved by then
	Excused      Time  // with an empty buffer, but within the allowance of a start in mid-segment
	Fetched      Time  // play time of the video that arrived
	Lite, Source Time  // played from those rungs
}

// Outcome is how a start ended.
type Outcome uint8

// The outcomes.
const (
	Played     Outcome = iota
	TurnedAway         // 503 with Retry-After on the multivariant playlist
	Refused            // 503 with Retry-After later on, from every node tried
	Failed             // anything else
)

// Start is one start, resume or seek.
type Start struct {
	_        struct{}  `cbor:",toarray"`
	Key      media.Key // of the video that the player chose, in the revision that it was led to
	Wanted   media.Rendition
	Sound    media.Rendition // fetched beside it; of another kind if there was none
	Rungs    uint8           // the tiers that the viewer was offered: media.Tiers for any whole ladder, and 0 if it got no playlist
	Audience Audience
	Seek     bool
	Began    Time
	Took     Time // up to the last byte of the segment and its sound, or the last refusal
	Lead     Time // the part of Took before the segment's request
	Outcome  Outcome
	Cold     bool   // as either reply said
	Moves    uint8  // times that the viewer changed node
	Node     uint32 // the last one tried
	Timing   Timing
	Tries    []Try // every request, kept only if the start was slow or changed node
}

// Try is one request to one node, from when it was sent until its answer was whole or the viewer gave it up.
type Try struct {
	_        struct{} `cbor:",toarray"`
	Node     uint32
	From, To Time
}

// Timing is a reply's Server-Timing.
type Timing struct {
	_                                  struct{} `cbor:",toarray"`
	Queue, Encode, Copy, Commit, Fetch Time
}

// Segment is one body that was served whole, with status 200, for one segment.
// The other fields tell of its first reply.
type Segment struct {
	_      struct{} `cbor:",toarray"`
	Key    media.Key
	Body   Fingerprint
	Size   uint32
	Millis uint32 // play time
	Asked  Time
	Wait   Time // from Asked to the last byte
	Cold   bool
	Node   uint32
}

// Served is when the segment's last byte first arrived.
func (s *Segment) Served() Time { return s.Asked + s.Wait }

// LateCommit is an unsaved reply, with the time for which its node said that it had heard of no commit.
type LateCommit struct {
	_     struct{} `cbor:",toarray"`
	Reply Segment
	By    Time
}

// DocumentKind is a kind of reply that is not a media segment.
type DocumentKind uint8

// The kinds of document.
const (
	Multivariant DocumentKind = iota
	MediaPlaylist
	Init
)

// Document is one version of a playlist or initialization segment.
type Document struct {
	_         struct{} `cbor:",toarray"`
	Kind      DocumentKind
	Title     media.TitleID
	Rendition media.Rendition
	Path      string
	Content   Fingerprint // of a playlist's listing without URL queries, or of the bytes
	Entries   uint32
	Seen      Time
	Node      uint32
}

// FaultKind is a way in which a reply can be wrong.
type FaultKind uint8

// The kinds of fault. A broken connection is not among them: the viewer sees it, and asks again.
const (
	WrongBody    FaultKind = iota // 200, but the body does not hash to its ETag
	NoLength                      // 200 without Content-Length, so that a cut would go unseen
	BadPlaylist                   // 200, but not a complete playlist
	NotFound                      // 404 or 410 for something that is listed
	NoRetryHint                   // 503 without Retry-After
	BadStatus                     // a status that the interface does not give for the request
	Shed                          // a later segment was refused by every node tried, or never came
	BadRedirect                   // a redirect that may be cached, is not relative or does not end
	UnsavedStart                  // a viewer's first segment was marked as unsaved, and had no two copies
	BadSteering                   // a steering manifest that a shared cache may keep or that can't be read, or one that leads to a higher rung
)

// Fault is one wrong reply.
type Fault struct {
	Kind   FaultKind
	At     Time
	Since  Time // when the viewer first asked
	Node   uint32
	Title  media.TitleID // the revision that the viewer was led to
	Path   string
	Detail string
}

// Probe is what a node's ledger said of a segment.
type Probe struct {
	_       struct{} `cbor:",toarray"`
	Key     media.Key
	At      Time
	Node    uint32
	Saved   bool
	Body    Fingerprint
	Size    uint32
	Epoch   uint64
	Holders []string
}

// Lookup is what a ledger said of a segment while a start was waiting for it.
type Lookup struct {
	_               struct{} `cbor:",toarray"`
	Key             media.Key
	Asked, Answered Time
	Node            uint32
	Saved           bool
}

// InArchive stands for the holders of a segment that has left the nodes.
const InArchive = "archive"

// Pruned stands for those of a segment that has only its hash, by an operator's word.
const Pruned = "pruned"

// ProbeOf converts the API's answer.
func ProbeOf(key media.Key, s api.Segment) Probe {
	body, _ := strconv.ParseUint(s.SHA256[:min(16, len(s.SHA256))], 16, 64) // a malformed hash matches no body
	if s.Archived && len(s.Holders) == 0 {
		s.Holders = []string{InArchive}
	}
	if s.Pruned {
		s.Saved, s.Holders = true, []string{Pruned}
	}
	return Probe{Key: key, Saved: s.Saved, Body: Fingerprint(body), Size: uint32(s.Size), Epoch: s.Epoch, Holders: s.Holders}
}

// Status is what a node said of the coordinator, when that differed from its last answer.
type Status struct {
	_           struct{} `cbor:",toarray"`
	At          Time
	Node        uint32
	Coordinator string
	Epoch       uint64
}

// Health says that a node stopped answering, or served again.
type Health struct {
	_    struct{} `cbor:",toarray"`
	At   Time
	Node uint32
	Up   bool
}

// Cluster is what was read from the operators' API.
type Cluster struct {
	Offered     float64 // list price, in seconds, of the unsaved segments that the script first asks for in the window
	SlotSeconds float64 // live slot time in the window
	PeakLeases  int
	SavedBefore Saved
	// Growth has, for each node, how much each metric grew in the window; nil if the node did not answer.
	Growth  []map[string]float64
	Leading []Leading
}

// Leading is a reading of the metrics of the node that was taken for the coordinator.
type Leading struct {
	_    struct{} `cbor:",toarray"`
	At   Time
	Node uint32
	CPU  float64            // seconds that its process has used
	Busy map[string]float64 // seconds that each of its loops has been busy
	Lag  Time               // of the loop that lags most
}

// Saved lists saved segments: for each title and rendition, the indexes at which the state flips,
// starting from unsaved.
type Saved map[media.TitleID]map[media.Rendition][]uint32

// Has reports whether the segment is saved.
func (s Saved) Has(k media.Key) (saved bool) {
	for _, flip := range s[k.Title][k.Rendition] {
		if flip > k.Index {
			break
		}
		saved = !saved
	}
	return saved
}

// Set takes a rendition's state from a string with a 0 or a 1 for each segment.
func (s Saved) Set(title media.TitleID, r media.Rendition, marks string) {
	var flips []uint32
	for i, state := 0, byte('0'); i < len(marks); i++ {
		if marks[i] != state {
			flips, state = append(flips, uint32(i)), marks[i]
		}
	}
	if flips == nil {
		return
	}
	if s[title] == nil {
		s[title] = map[media.Rendition][]uint32{}
	}
	s[title][r] = flips
}
