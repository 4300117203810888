// Package transfer has what the sender of a copy and its holder share: the requests between them, the rule
// for hedging a slow transfer, and the order in which transfers get a node's disk and network.
package transfer

import (
	"cmp"
	"errors"
	"net/url"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// Route is where a copy is PUT to and fetched from, with ?copy=NAME&mode=MODE. A fetch may add &checksum=NUMBER.
const Route = "/copies/v1"

// The parts of a start go to its origin as each is made, from whichever node made it. The save then
// sends that node only the copy's name. It joins the parts itself, and the digest decides whether
// they were right. If anything goes wrong, the save sends the whole copy. A worker that no node can call
// also gets its helper's part from there.
const (
	AheadRoute = "/copies/v1/ahead" // the name has no digest yet, and the mode is the part's number
	JoinRoute  = "/copies/v1/join"
	// AheadLife is how long the origin keeps a part.
	AheadLife = 2 * time.Second
)

// The modes of a request. Three tell a holder as much of the priority as it needs, and two are
// for reads that spread a crowd.
const (
	ModeDirect     = "direct"
	modeBackground = "background"
	modePrewarm    = "prewarm"
	ModeOrRefer    = "or-refer" // the holder may name a node that has the segment in memory
	ModeReferred   = "relayed"  // to such a node: from memory, or from a fetch in progress
)

// ErrDeleted is a holder's refusal of a deleted title's copy. It travels as 410 Gone.
var ErrDeleted = errors.New("the title was deleted")

// ModeOf is the mode in which work of a priority is sent.
func ModeOf(p media.Priority) string {
	return cmp.Or(map[media.Priority]string{media.Restore: modeBackground, media.Pinned: modeBackground, media.Prewarm: modePrewarm}[p], ModeDirect)
}

// PriorityOf is the priority that a holder gives to a request.
func PriorityOf(mode string) media.Priority {
	return cmp.Or(map[string]media.Priority{modeBackground: media.Restore, modePrewarm: media.Prewarm}[mode], media.Playback)
}

// Path is the path and query of a request about a copy.
func Path(route string, c disk.Copy, mode string) string {
	return route + "?copy=" + url.QueryEscape(c.String()) + "&mode=" + mode
}
