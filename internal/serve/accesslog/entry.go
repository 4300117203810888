package accesslog

import (
	"strings"
	"time"
)

// Version is that of a line's format. It rises when a field changes its meaning, and not when one is added.
const Version = 1

// Entry is one viewer's request, and one line of the access log. It holds no signature, ticket or query.
type Entry struct {
	Version int       `json:"v"`
	Time    time.Time `json:"time"` // when the request arrived
	Node    string    `json:"node"`

	Viewer  string `json:"viewer,omitempty"`  // the id inside the viewer's ticket
	Subject string `json:"subject,omitempty"` // the account that the URL was signed for
	Session string `json:"session,omitempty"` // the player's CMCD session id
	Address string `json:"address,omitempty"` // the nearest that is no trusted proxy's; of IPv6, the /64
	Agent   string `json:"agent,omitempty"`   // the User-Agent, only where a title is opened

	Method string `json:"method"`
	Path   string `json:"path,omitempty"` // from /titles/ onward; left out if it is not a path of wick's
	Status int    `json:"status"`
	Bytes  int    `json:"bytes,omitempty"` // the length of the reply's body, so 0 for a HEAD
	// Reason is why the request was refused, as in the metric wick_origin_refusals_total.
	Reason  string `json:"reason,omitempty"`
	Message string `json:"message,omitempty"` // the refusal in words
	Left    bool   `json:"left,omitempty"`    // the viewer hung up before the reply began

	Start   string `json:"start,omitempty"`     // of a segment: warm if it was saved before the request, and else cold
	Unsaved bool   `json:"unsaved,omitempty"`   // the segment was sent before it was saved
	Begins  bool   `json:"begins,omitempty"`    // playback begins with this segment, at the start or after a seek
	Starved bool   `json:"starved,omitempty"`   // the player says that its buffer ran dry since its last request
	Buffer  Millis `json:"buffer_ms,omitempty"` // what the player says that it has left to play
	// Late says that a start took longer than promised, or another request longer than the player's buffer lasts.
	Late bool `json:"late,omitempty"`

	Wait Millis `json:"wait_ms"`           // until the reply began
	Send Millis `json:"send_ms,omitempty"` // from then until the network had taken all of it
	// Queue is how long the segment's encode waited for a slot. That may have begun before the request.
	Queue  Millis `json:"queue_ms,omitempty"`
	Encode Millis `json:"encode_ms,omitempty"`
	Copy   Millis `json:"copy_ms,omitempty"`   // to store the segment on two nodes
	Commit Millis `json:"commit_ms,omitempty"` // to record it in the ledger
	Fetch  Millis `json:"fetch_ms,omitempty"`  // to read it from a disk, another node or the archive
}

// Millis is a length of time in milliseconds.
type Millis float64

// MillisOf rounds down to a tenth of a millisecond.
func MillisOf(d time.Duration) Millis { return Millis(max(0, d)/(100*time.Microsecond)) / 10 }

// Duration converts back.
func (m Millis) Duration() time.Duration {
	return time.Duration(float64(m) * float64(time.Millisecond))
}

// Took is the time from the request's arrival to the end of its reply.
func (e *Entry) Took() time.Duration { return (e.Wait + e.Send).Duration() }

// maxText bounds each field that a client chooses.
const maxText = 256

// Clip cuts a client's text to the length that the log keeps of it. The copy lets the rest of the request be freed.
func Clip(text string) string { return strings.Clone(text[:min(len(text), maxText)]) }
