package api

import (
	"context"
	"errors"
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
)

// Roles lists them.
var Roles = []Role{RoleTitles, RoleSign, RoleWorker}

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

// RevokeToken ends a named token.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	return RevokeToken.at(name).do(ctx, c, None{})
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

// TrustAuthority has every node accept the certificates of a further authority.
func (c *Client) TrustAuthority(ctx context.Context, next peer.Authority, endorsement []byte) error {
	return TrustAuthority.do(ctx, c, AuthorityRequest{Authority: next, Endorsement: endorsement})
}

// KeepAuthority ends all authorities but one, and then rotates the admin token and the signing keys.
func (c *Client) KeepAuthority(ctx context.Context, only peer.Authority, grace time.Duration) error {
	return KeepAuthority.do(ctx, c, AuthorityRequest{Authority: only, Grace: grace.Seconds()})
}

// TrustLoan names the authorities that other members still run under.
type TrustLoan struct {
	Authorities []peer.Authority `json:"authorities"`
}

// LendTrust has a node trust further authorities until its ledger is current. It needs the operator's cluster file.
func (c *Client) LendTrust(ctx context.Context, trusted []peer.Authority) error {
	return LendTrust.do(ctx, c, TrustLoan{trusted})
}
