package api

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/serve/accesslog"
)

// Story is what all nodes' access logs have of one viewer.
type Story struct {
	Requests []accesslog.Entry `json:"requests"`       // oldest first
	Findings []Finding         `json:"findings"`       // oldest first
	Gaps     []string          `json:"gaps,omitempty"` // why requests may be missing
}

// Finding is one time that a viewer waited or was refused.
type Finding struct {
	Time    time.Time `json:"time"`
	Kind    string    `json:"kind" enum:"start,slow,stall,refusal"`
	Seconds float64   `json:"seconds"`
	// Cause is a refusal's reason, or what took most of the time: admission, queue, encode, copy, commit, fetch, send,
	// refused (earlier attempts), unmade (the segment did not come), node (the node itself), or elsewhere (wick answered in time).
	Cause string `json:"cause"`
	Text  string `json:"text"`
}

// The kinds of a Finding.
const (
	FoundStart   = "start"   // playback began, at first or after a seek
	FoundSlow    = "slow"    // admission was slow, or a request outlasted the player's buffer
	FoundStall   = "stall"   // the player reported that its buffer ran dry
	FoundRefusal = "refusal" // one or more requests in a row were refused
)

// TroubledViewers lists the viewers who have lately been late, stalled or refused, most recent first.
type TroubledViewers struct {
	Viewers []TroubledViewer `json:"viewers"`
	Gaps    []string         `json:"gaps,omitempty"` // why some may be missing
}

// TroubledViewer counts what went wrong for one viewer.
type TroubledViewer struct {
	Viewer   string    `json:"viewer"` // its ticket's id, or else its CMCD session id, its subject or its address
	Subject  string    `json:"subject,omitempty"`
	Title    string    `json:"title"`
	Last     time.Time `json:"last"`
	Late     int       `json:"late"`
	Stalls   int       `json:"stalls"`
	Refusals int       `json:"refusals"`
}

// Story gathers a viewer's requests. The viewer is a ticket, a URL with one, its id, a subject, a CMCD session id or an address.
func (c *Client) Story(ctx context.Context, viewer string) (Story, error) {
	return GetStory.with("viewer", viewer).call(ctx, c, None{})
}

// TroubledViewers asks whose story is worth reading.
func (c *Client) TroubledViewers(ctx context.Context) (TroubledViewers, error) {
	return ListTroubledViewers.call(ctx, c, None{})
}
