package api

import (
	"context"
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/peer"
)

// Role is all that a named token may do.
type Role string

// The roles.
const (
	RoleTitles Role = "titles" // manage titles
	RoleSign   Role = "sign"   // sign URLs
	RoleWorker Role = "worker" // run workers
	RoleEdge   Role = "edge"   // check signed URLs at a CDN
)

// Roles lists them.
var Roles = []Role{RoleTitles, RoleSign, RoleWorker, RoleEdge}

// NamedTokens lists the tokens that have a name and a role.
type NamedTokens struct {
	Names []string        `json:"names"`
	Roles map[string]Role `json:"roles"` // by name
}

// NamedTokens asks for every token but the admin's.
func (c *Client) NamedTokens(ctx context.Context) (NamedTokens, error) {
	return ListTokens.call(ctx, c, None{})
}

// CreateToken gives a new token with a role.
func (c *Client) CreateToken(ctx context.Context, name string, role Role) (string, error) {
	created, err := CreateToken.at(name).with("role", string(role)).call(ctx, c, None{})
	return created.Token, err
}

// RevokeToken ends a named token, and the URLs that it has signed.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	return c.RevokeTokenWithGrace(ctx, name, 0)
}

// RevokeTokenWithGrace ends a named token at once, and the URLs that it has signed within the grace.
func (c *Client) RevokeTokenWithGrace(ctx context.Context, name string, grace time.Duration) error {
	seconds := "" // a node of version 9 knows no such parameter
	if grace != 0 {
		seconds = strconv.Itoa(int(math.Ceil(grace.Seconds())))
	}
	return RevokeToken.at(name).with("grace", seconds).do(ctx, c, None{})
}

// A worker has no cluster file, so its token ends in the authority by which it knows the members.
const authorityMark = "~"

// WorkerToken adds the authority to a token.
func WorkerToken(token string, authority peer.Authority) string {
	return token + authorityMark + authority.String()
}

// WorkerTokenAuthority reads the authority from a worker's token.
func WorkerTokenAuthority(token string) (peer.Authority, error) {
	_, text, _ := strings.Cut(token, authorityMark)
	authority, err := peer.ParseAuthority(text)
	if err != nil {
		return authority, errors.New(`this is no worker's token: "wick token create NAME --role worker" prints one`)
	}
	return authority, nil
}

// TokenHint lets the holder of the operator's cluster file work out the admin token. It tells nobody else anything.
type TokenHint struct {
	Sealed []byte `json:"token_sealed,omitempty"` // a random token, sealed to the operator
	Salt   string `json:"token_salt,omitempty"`   // of a token that derives from the secret
	Check  []byte `json:"token_check,omitempty"`  // the start of the token's SHA-256
}

// AuthorityRequest is a step in the rotation of the cluster's secret.
type AuthorityRequest struct {
	Authority peer.Authority `json:"authority"`
	Grace     float64        `json:"grace,omitempty"` // seconds
	// Endorsement is the outgoing secret's signature of the authority, for workers that miss the rotation.
	Endorsement []byte `json:"endorsement,omitempty"`
}

// RotationResult is the end of a rotation.
type RotationResult struct {
	// LeftOut lists the members that were down. They can return only with their new files.
	LeftOut []string `json:"left_out,omitempty"`
}

// BeginRotation readies the cluster for files of the next authority. It changes nobody's trust.
func (c *Client) BeginRotation(ctx context.Context, next peer.Authority, endorsement []byte) error {
	return BeginRotation.do(ctx, c, AuthorityRequest{Authority: next, Endorsement: endorsement})
}

// FinishRotation ends all authorities but one, and then rotates the admin token and the signing keys.
func (c *Client) FinishRotation(ctx context.Context, only peer.Authority, grace time.Duration) (RotationResult, error) {
	return FinishRotation.call(ctx, c, AuthorityRequest{Authority: only, Grace: grace.Seconds()})
}
