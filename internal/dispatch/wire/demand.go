package wire

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
)

// DemandEvery is how often an origin restates what its viewers wait for.
const DemandEvery = 250 * time.Millisecond

// AnswerWithin is the one deadline of a request. It leaves half a second of the promised 3 s for playlists
// and the reply. The queue aims to have every segment saved by then, and an origin refuses nothing sooner.
const AnswerWithin = 2500 * time.Millisecond

// LateCommit is how long a commit may take before viewers do without. It outlasts most elections.
const LateCommit = time.Second

// StartsOutlast is how long after the last commit a start may still be given copies that are not recorded.
const StartsOutlast = 10 * time.Second

// MaxLookahead is how many of the following segments an Ask describes.
const MaxLookahead = 8

// Demand goes from an origin to the coordinator.
type Demand struct {
	Asks []Ask `cbor:"1,keyasint,omitempty"`
	// Sent, if set, is the origin's own clock, and calls for a View.
	Sent time.Duration `cbor:"3,keyasint,omitempty"`
	// Left lists the segments that the origin's viewers have stopped waiting for.
	Left     []media.Key `cbor:"4,keyasint,omitempty"`
	Arrivals []Arrival   `cbor:"5,keyasint,omitempty"`
	Nearing  []Nearing   `cbor:"7,keyasint,omitempty"`
	// Requests are those of viewers who have tickets. Asks and Nearing are of all others.
	Requests []Request `cbor:"10,keyasint,omitempty"`
	// Polls are the present caps of viewers who ask to be steered. Each calls for a Cap.
	Polls []Cap `cbor:"11,keyasint,omitempty"`
	// Booked tells a new coordinator what the last one's View said.
	Booked float64 `cbor:"12,keyasint,omitempty"`
	// Guesses are made only for viewers who have tickets.
	Guesses []Guess `cbor:"30,keyasint,omitempty"`
	// Refused goes only with Sent, and lists the starts that the origin has refused since the last.
	Refused []RefusedStart `cbor:"50,keyasint,omitempty"`
	// Playing lists viewers who have fetched saved video while slots are short.
	Playing []ViewerID `cbor:"51,keyasint,omitempty"`
}

// RefusedStart is a start with a ticket that was refused while nothing could be saved.
type RefusedStart struct {
	_      struct{} `cbor:",toarray"`
	Viewer ViewerID
	Key    media.Key
}

// Continuation is a request of a viewer who is known to be playing.
type Continuation struct {
	_      struct{} `cbor:",toarray"`
	Viewer ViewerID
	Key    media.Key
}

// MaxRefusedStarts bounds those of one message. They are few, since admission lets nobody in at such a time.
const MaxRefusedStarts = 256

// PollEvery is how often a player asks for its Cap.
const PollEvery = 4 * time.Second

// Cap is the highest rung that a viewer who is playing should use.
type Cap struct {
	Viewer ViewerID        `cbor:"1,keyasint"`
	Capped bool            `cbor:"2,keyasint,omitempty"` // or else it may use any
	Top    media.Rendition `cbor:"3,keyasint,omitempty"`
	// Throughput, if set in an answer, is the bits a second that the viewer's line has just carried.
	Throughput int `cbor:"4,keyasint,omitempty"`
	// In a poll, these are the height below which the viewer is steered only to avoid a stall, and its rank.
	Floor       int  `cbor:"40,keyasint,omitempty"`
	LowPriority bool `cbor:"41,keyasint,omitempty"`
}

// ViewerID names a viewer who has a ticket. It is 0 for any other.
type ViewerID uint64

// Request is a request for a segment that came with a ticket. One that Probes stands for the request
// for a rung's playlist, after which a CDN may hide the viewer for as long as the opening is saved.
type Request struct {
	Viewer ViewerID `cbor:"1,keyasint"`
	Ask    Ask      `cbor:"2,keyasint"`
	// In is how many saved segments follow before the next unsaved one, if any do and that is within the Horizon.
	In int `cbor:"3,keyasint,omitempty"`
	// Stated says that the ask's Start and Due are the player's own word.
	Stated bool `cbor:"4,keyasint,omitempty"`
	// HungUp says only that the viewer has stopped waiting for the segment.
	HungUp bool `cbor:"5,keyasint,omitempty"`
	// WatchesLog says that the request needs no answer: it is not refused for want of one, and its origin will find
	// the record in its own ledger. Waited is then how long it has waited.
	WatchesLog bool          `cbor:"11,keyasint,omitempty"`
	Waited     time.Duration `cbor:"12,keyasint,omitempty"`
}

// LongestRest is how long a viewer that asks for nothing is still taken to play what it has fetched.
const LongestRest = time.Minute

// Horizon is how many segments ahead of a viewer an origin looks for work to come.
const Horizon = 64

// Nearing says that a viewer will reach an unsaved segment after so many saved ones.
type Nearing struct {
	_   struct{} `cbor:",toarray"`
	Key media.Key
	In  int
	// Sure says that the viewer was admitted or has played on, where any other may have fetched only this.
	Sure bool
}

// Arrival is a viewer who asks for a title's multivariant playlist.
type Arrival struct {
	Title media.TitleID `cbor:"1,keyasint"`
	// Number calls for a Verdict. It is 0 if the origin has admitted the viewer on credit.
	Number  uint64  `cbor:"2,keyasint,omitempty"`
	Unsaved Unsaved `cbor:"5,keyasint"`
	// Cold says that a first segment is unsaved, as far as the origin knows.
	Cold bool `cbor:"6,keyasint,omitempty"`
	// Waits says that nothing of the title is saved, so that the viewer has a cold start's time to wait in line.
	Waits bool `cbor:"7,keyasint,omitempty"`
	// Viewer is the id that its ticket will have.
	Viewer ViewerID `cbor:"8,keyasint,omitempty"`
	// Had is the tiers of the ticket with which the viewer returns, as after a reload.
	Had int `cbor:"9,keyasint,omitempty"`
	// LiteShare is the price of the title's lite rung, as far as it is unsaved, over that of its lowest tier, or 0 if
	// it has none.
	LiteShare float64 `cbor:"19,keyasint,omitempty"`
	// HasSource says that the title has its source on standby, which any short ladder includes.
	HasSource bool `cbor:"20,keyasint,omitempty"`
	// Playing says that an origin has lately had a request for a segment with the ticket that the viewer returns with.
	Playing bool `cbor:"21,keyasint,omitempty"`
	// LeastRungs, unless it is 0, refuses the viewer rather than give it fewer tiers, or the lite rung.
	LeastRungs int `cbor:"40,keyasint,omitempty"`
	// LowPriority has the viewer give up quality and admission before others.
	LowPriority bool `cbor:"41,keyasint,omitempty"`
}

// UnsavedMemory is about how long a coordinator remembers a segment that a viewer got unsaved. For so long, a new one may
// lack what its predecessor knew.
const UnsavedMemory = 4 * media.SegmentLength

// Unsaved is, for a viewer of each tier, the share of requests that will find nothing saved.
type Unsaved [media.Tiers]float64

// Verdict admits or refuses an Arrival.
type Verdict struct {
	Number  uint64  `cbor:"1,keyasint"`
	Rungs   int     `cbor:"2,keyasint,omitempty"` // how many tiers of the ladder, from the lowest, the viewer may have
	Refusal Refusal `cbor:"3,keyasint,omitempty"`
	// Lite, with Rungs at 1, gives the viewer media.LastResort in place of that tier.
	Lite bool `cbor:"9,keyasint,omitempty"`
	// Delayed says that the viewer has lost time which its start may lack: it waited for room on the disks, for a
	// coordinator, or in the line of one that lags.
	Delayed bool `cbor:"10,keyasint,omitempty"`
}

// Refusal is why a viewer was not admitted.
type Refusal uint8

// The refusals.
const (
	Admitted Refusal = iota
	NoSlots
	NoRoom // on disks
	NoSource
	NoVerdict // an origin's own, when no coordinator answered
	LogIsFull // only a deputy says so
)

// Need is what a request needs from the coordinator.
type Need uint8

// The needs.
const (
	Nothing      Need = iota // a warm hit
	Segment                  // the segment is not saved, as far as the origin knows
	Rebuild                  // it is saved, but no holder can give it
	RebuildLater             // as Rebuild, but no viewer waits
)

// Ask is one request for a segment. An origin sends it even for a segment that is saved, if the coordinator should
// count the viewer or encode the segments after it.
type Ask struct {
	_    struct{} `cbor:",toarray"`
	Key  media.Key
	Need Need
	// Again marks a restatement of a request that was sent before.
	Again bool
	Start Start
	Due   time.Duration // from now until the viewer's playhead reaches the segment
	// Ahead has bit n set if the segment n+1 places on is not saved.
	Ahead uint8
	// Holders are the nodes that failed to give the segment, for Rebuild and RebuildLater.
	Holders []member.ID
}

// MayStart reports whether the request may begin playback.
func (a *Ask) MayStart() bool { return a.Start == Unsure || a.Start == Starts }

// CallsForWork reports whether the queue must hear of the request. From most warm hits, nothing follows.
func (a *Ask) CallsForWork() bool { return a.Need != Nothing || a.MayStart() || a.NearsUnsaved() }

// AudioAhead times as much audio as video is made ahead. A player fetches its first segments of audio
// in quick succession, and Shaka picks a rendition for the next 20 s by how fast they come.
const AudioAhead = 3

// NearsUnsaved reports whether a segment that should be made by now is unsaved.
func (a *Ask) NearsUnsaved() bool {
	if a.Key.Rendition.Kind() == media.Audio {
		return a.Ahead&(1<<AudioAhead-1) != 0
	}
	return a.Ahead&1 != 0
}

// Start says whether a request begins playback. The coordinator decides only what an origin can't.
type Start uint8

// The kinds of request.
const (
	Unsure    Start = iota // the origin saw no earlier request, but another origin may have
	Starts                 // the player said so
	Continues              // it follows an earlier request
	Probes                 // it is a HEAD, which nobody will watch
)

// Answers go from the coordinator to an origin.
type Answers struct {
	Epoch   member.Epoch `cbor:"1,keyasint"`
	Answers []Answer     `cbor:"2,keyasint,omitempty"`
	View    *View        `cbor:"3,keyasint,omitempty"`
	// Confirmed is a time, on the origin's clock, after which a majority followed the coordinator, and could commit.
	Confirmed time.Duration `cbor:"4,keyasint,omitempty"`
	Verdicts  []Verdict     `cbor:"5,keyasint,omitempty"`
	HoldUps   []HoldUp      `cbor:"6,keyasint,omitempty"`
	// Follow lists the restated segments to which a viewer may be playing on: the one before is saved by now, or is
	// waited for. A player may ask for several at once, each at another origin.
	Follow []media.Key `cbor:"7,keyasint,omitempty"`
	// PlayOn lists the restated requests that continue what their tickets have fetched, while the disks are full.
	PlayOn []Continuation `cbor:"54,keyasint,omitempty"`
	Caps   []Cap          `cbor:"10,keyasint,omitempty"`
	// Unrecorded lists the awaited segments that members have made and stored in this epoch, and that wait for their commit.
	Unrecorded []saved.Claim `cbor:"50,keyasint,omitempty"`
	// Followed is like Confirmed, but also counts a majority that answers and can't write.
	Followed time.Duration `cbor:"51,keyasint,omitempty"`
	// Running is a time, on the same clock, after which the queue ran under a coordinator that had reason to think that
	// a majority is up, though it may not answer. The last release neither sends it nor reads it.
	Running time.Duration `cbor:"53,keyasint,omitempty"`
	// Refused lists the starts that any origin has just refused.
	Refused []RefusedStart `cbor:"52,keyasint,omitempty"`
	// Share and Queue complete the sender's Authority.
	Share share.Number `cbor:"60,keyasint,omitempty"`
	Queue share.Lease  `cbor:"61,keyasint,omitempty"`
}

// SlightHoldUp is the time that a start can lose, and still be counted on to come in time.
const SlightHoldUp = 500 * time.Millisecond

// HoldUp answers a restated ask. It says how long ago anything but its own encode last kept a start waiting.
type HoldUp struct {
	_   struct{} `cbor:",toarray"`
	Key media.Key
	Ago time.Duration
}

// TitleDeleted is the Failure of an Answer whose title is gone. Earlier releases send the same words.
const TitleDeleted = "the title was deleted"

// Answer says that a segment is saved, or why it can't be.
type Answer struct {
	Key     media.Key    `cbor:"1,keyasint"`
	Record  saved.Record `cbor:"2,keyasint"`
	Warm    bool         `cbor:"3,keyasint,omitempty"` // it was saved before the first ask
	Timing  Timing       `cbor:"4,keyasint"`
	Failure string       `cbor:"5,keyasint,omitempty"`
	Retry   bool         `cbor:"6,keyasint,omitempty"` // the failure is the cluster's, and will pass
	// Age is at least how long ago a segment that was only looked up was recorded.
	Age time.Duration `cbor:"7,keyasint,omitempty"`
}
