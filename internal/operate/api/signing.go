package api

import (
	"context"
	"time"
)

// The defaults of a SignRequest, which outlast a long film with pauses.
const (
	DefaultSignTTL    = 6 * time.Hour
	DefaultSignWindow = time.Hour
)

// DefaultKeyGrace outlasts every URL that was signed with those defaults.
const DefaultKeyGrace = 24 * time.Hour

// The values of SignRequest.Priority.
const (
	PriorityNormal = "normal"
	PriorityLow    = "low"
)

// SignRequest asks for a title's signed URL. Times are in seconds; zero takes the default.
type SignRequest struct {
	ID  string  `json:"id"`
	TTL float64 `json:"ttl,omitempty"` // the least time for which it works, unless the token retires sooner
	// Window is what the expiry is rounded up to. It is at most the TTL unless it is given.
	Window float64 `json:"window,omitempty"`
	// Preview lets the URL play the title under embargo, and its staged revision. It takes the admin token.
	Preview bool `json:"preview,omitempty"`
	// MaxHeight keeps larger pictures from it.
	MaxHeight int `json:"max_height,omitempty"`
	// MinHeight has its viewer admitted to a ladder that reaches so many lines, or the title's top rung, or else refused.
	MinHeight int `json:"min_height,omitempty"`
	// Priority low has its viewer give up quality and admission before others.
	Priority string `json:"priority,omitempty" enum:"normal,low"`
	// Subject ties it to an account, by up to 128 bytes of text. Whoever has the URL can read that.
	Subject string `json:"subject,omitempty"`
}

// Signed is the path of a master playlist, good at every node.
type Signed struct {
	Path    string    `json:"path"`
	Expires time.Time `json:"expires"`
}

// Keys lists the signing keys that work, the current one first.
type Keys struct {
	Keys []Key `json:"keys"`
}

// Key is one signing key.
type Key struct {
	ID      string    `json:"id"`
	Secret  string    `json:"secret,omitempty"` // hex; only if asked for
	Retires time.Time `json:"retires,omitzero"`
}

// Sign asks for a title's signed path.
func (c *Client) Sign(ctx context.Context, request SignRequest) (Signed, error) {
	return SignTitle.call(ctx, c, request)
}

// Keys asks for the signing keys, with or without their secrets.
func (c *Client) Keys(ctx context.Context, secrets bool) (Keys, error) {
	return ListKeys.with("secrets", ifSet(secrets)).call(ctx, c, None{})
}

// RotateKeys brings in a new signing key. The present ones work for the grace at most.
func (c *Client) RotateKeys(ctx context.Context, grace time.Duration) (Keys, error) {
	return RotateKeys.call(ctx, c, RotateRequest{Grace: new(grace.Seconds())})
}
