package admin

import (
	"cmp"
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// A replaced admin token has a grace, so that services can move to the new one. It may have been replaced
// because it leaked, so it gets nothing that would outlive the grace: no token, key, webhook or member, and
// no signed URL with a later expiry.

var errRetiring = refusal(http.StatusForbidden, "this admin token has been replaced, so it gets nothing that would outlive it: use the new one, or give --cluster")

// givesCredential reports whether a request would leave its caller with a way in of its own.
func (g *guard) givesCredential(r *http.Request) bool {
	switch g.operationOf(r) {
	case api.RotateToken.Operation, api.CreateToken.Operation, api.AddWebhook.Operation, api.AddNode.Operation:
		return true
	case api.RestoreBackup.Operation: // a backup brings tokens and keys
		return true
	case api.ListKeys.Operation:
		return asksForSecrets(r)
	}
	return false
}

// graceEnd is when the request's token retires. It is zero unless that has been replaced, and the caller has no
// cluster file by which to get the new one.
func (g *guard) graceEnd(r *http.Request) (time.Time, error) {
	if g.holdsClusterFile(r) {
		return time.Time{}, nil
	}
	tokens, err := g.adminTokens()
	return tokens.graceEnd(bearer(r)), err
}

// checkRetiring is no part of checkToken, since the repeat of a rotation must still find the answer that was
// kept under its Idempotency-Key.
func (g *guard) checkRetiring(r *http.Request) error {
	if !g.givesCredential(r) {
		return nil
	}
	end, err := g.graceEnd(r)
	if !end.IsZero() {
		return errRetiring
	}
	return err
}

// withinGrace shortens the life of a URL that a retiring token signs.
func (g *guard) withinGrace(r *http.Request, expires time.Time) (time.Time, error) {
	end, err := g.graceEnd(r)
	if end.IsZero() {
		return expires, cmp.Or(err, g.checkToken(r)) // it may have been revoked just now
	}
	return earlier(expires, end.Truncate(time.Second)), nil
}
