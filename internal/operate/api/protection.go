package api

import (
	"context"
	"encoding/json"
)

// ProtectHeader carries an import's Protect, as JSON. Its body is the catalogue, and proxies log queries.
const ProtectHeader = "Wick-Protect"

// Protect says how to encrypt titles. It has either Keys or CPIX.
type Protect struct {
	Keys []GivenKey `json:"keys,omitempty"`
	CPIX *KeyServer `json:"cpix,omitempty"`
	// Scheme is cbcs unless it is cenc, or both, which gives HLS the first and DASH the second.
	Scheme string `json:"scheme,omitempty" enum:"cbcs,cenc,both"`
	// Systems, unless they are given, are widevine, playready and fairplay, and with Keys also clearkey.
	Systems []string `json:"systems,omitempty" enum:"widevine,playready,fairplay,clearkey"`
}

// GivenKey is a content key that the caller has. Its values are hexadecimal.
type GivenKey struct {
	// Tracks is audio, sd, hd or uhd. A key without it is for all the tracks that have no other, but uhd then shares the key of hd.
	Tracks string `json:"tracks,omitempty" enum:"audio,sd,hd,uhd"`
	KID    string `json:"kid"`
	Key    string `json:"key"`
	IV     string `json:"iv,omitempty"`
}

// KeyServer speaks SPEKE 2.
type KeyServer struct {
	URL     string            `json:"url"` // for a token for titles, it must lie below a --source-prefix
	Headers map[string]string `json:"headers,omitempty"`
	// NewKeys asks even for a title that already has keys from the same request.
	NewKeys bool `json:"new_keys,omitempty"`
}

// ProtectRequest names the titles to encrypt.
type ProtectRequest struct {
	IDs []string `json:"ids"` // up to 50,000
	Protect
}

// Protected names the titles that are now encrypted.
type Protected struct {
	IDs []string `json:"ids"`
	// Kept counts those that had these keys already, or keys from this server and account.
	Kept int `json:"kept,omitempty"`
}

// KeyInUse is what is public about one of a protected title's keys.
type KeyInUse struct {
	Scheme  string   `json:"scheme" enum:"cbcs,cenc"`
	Tracks  string   `json:"tracks" enum:"audio,sd,hd,uhd"`
	KID     string   `json:"kid"`
	IV      string   `json:"iv,omitempty"` // only cbcs has a constant one
	Systems []string `json:"systems"`
}

// Protect encrypts titles, and takes their other URLs down.
func (c *Client) Protect(ctx context.Context, ids []string, how Protect) error {
	_, err := c.ProtectAndCount(ctx, ids, how)
	return err
}

// ProtectAndCount is Protect, and says how many of the titles kept the keys that they had.
func (c *Client) ProtectAndCount(ctx context.Context, ids []string, how Protect) (kept int, _ error) {
	reply, err := ProtectTitles.call(ctx, c, ProtectRequest{ids, how})
	return reply.Kept, err
}

// Unprotect undoes Protect.
func (c *Client) Unprotect(ctx context.Context, ids []string) error {
	return UnprotectTitles.do(ctx, c, IDs{ids})
}

// protecting gives a client whose import encrypts its titles, unless how is nil.
func (c *Client) protecting(how *Protect) *Client {
	if how == nil {
		return c
	}
	text, _ := json.Marshal(how) // it has only text and flags
	one := *c
	one.protect = string(text)
	return &one
}
