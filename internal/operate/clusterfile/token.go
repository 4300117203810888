package clusterfile

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// Nodes know the admin token only by its hash, yet the operator's file can always get it back. A cluster's
// first token derives from the secret. Each later one is random, and the ledger has a copy that is sealed
// to the operator.

const tokenLabel = "admin token"

// FirstToken is the admin token of a cluster that has never rotated it.
func (f *File) FirstToken() string { return DerivedToken(f.Secret, "") }

// DerivedToken is an admin token as releases up to 0.4 made them, with a new salt at each rotation.
func DerivedToken(secret peer.Secret, salt string) string {
	return hex.EncodeToString(secret.Derive("admin token " + salt))
}

// SealToken gives the copy of an admin token that only the operator's file opens.
func (f *File) SealToken(token string) []byte {
	return f.Identity().TokenKey.Seal(tokenLabel, []byte(token))
}

// RecoveryKey is the token that a node of release 0.4 wants for a recovery. Later ones go by the operator's certificate.
func (f *File) RecoveryKey() string { return hex.EncodeToString(f.Secret.Derive("recovery key")) }

// CurrentToken works out the admin token from what a node says with every 401. It gives "" if the file
// can't, as when it has replaced a lost one. A Client needs no token.
func (f *File) CurrentToken(ctx context.Context, server string) (string, error) {
	_, err := api.New(server, "").Status(ctx)
	refusal, ok := errors.AsType[*api.Error](err)
	switch {
	case ok && refusal.Status == http.StatusUnauthorized:
		return f.openToken(refusal.TokenHint), nil
	case err == nil:
		return "", fmt.Errorf("%s is not a wick node", server)
	}
	return "", err
}

func (f *File) openToken(hint api.TokenHint) string {
	for _, secret := range f.newestFirst() {
		token, opens := tokenKey(secret).Open(tokenLabel, hint.Sealed)
		if !opens {
			token = []byte(DerivedToken(secret, hint.Salt))
		}
		hash := sha256.Sum256(token)
		if bytes.HasPrefix(hash[:], hint.Check) {
			return string(token)
		}
	}
	return ""
}
