package admin

import (
	"cmp"
	"encoding/hex"
	"math"
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// maxSignedLife bounds a URL's life, its window, and the grace of a key.
const maxSignedLife = 366 * 24 * time.Hour

const previewLife = 15 * time.Minute

func signedLife(name string, seconds float64) (time.Duration, error) {
	if seconds < 0 || seconds > maxSignedLife.Seconds() {
		return 0, refusal(http.StatusBadRequest, "the %s must be from 0 to %d days", name, maxSignedLife/(24*time.Hour))
	}
	return time.Duration(math.Ceil(seconds * float64(time.Second))), nil
}

// signingHandler signs URLs, and manages the keys for that.
type signingHandler struct {
	*decider
	catalog *titleHandler
}

func (h *signingHandler) sign(r *http.Request, req api.SignRequest) (api.Signed, error) {
	// A shop that passes on its customers' wishes must not be able to open what is under embargo.
	_, named := tokenName(bearer(r))
	if named && req.Preview {
		return api.Signed{}, refusal(http.StatusForbidden, "only the admin token signs a preview, since that plays what is staged or under embargo")
	}
	ttl, badTTL := signedLife("ttl", req.TTL)
	window, badWindow := signedLife("window", req.Window)
	if err := cmp.Or(badTTL, badWindow); err != nil {
		return api.Signed{}, err
	}
	ttl = cmp.Or(ttl, api.DefaultSignTTL)
	window = cmp.Or(window, min(ttl, api.DefaultSignWindow))

	if err := h.current(r.Context()); err != nil { // the body may have come late
		return api.Signed{}, err
	}
	title, err := h.catalog.findWholeTitle(r.Context(), req.ID)
	if err != nil {
		return api.Signed{}, err
	}
	ring, err := h.keyringFor(r)
	if err != nil {
		return api.Signed{}, err
	}
	terms, err := h.termsOf(r.Context(), req, title)
	if err != nil {
		return api.Signed{}, err
	}
	if err := h.addSubject(r, &terms, req.Subject); err != nil {
		return api.Signed{}, err
	}
	if named && h.Ledger.Upgraded() { // a node of version 9 would refuse the URL
		terms.Token = signing.TokenIDOf(hashOf(bearer(r)))
	}
	expires, err := h.withinGrace(r, signing.Expiry(time.Now(), ttl, window))
	if err != nil {
		return api.Signed{}, err
	}
	return api.Signed{Path: ring.SignWith(terms, title.ID.Base(), expires), Expires: expires.UTC()}, nil
}

// preview signs without a majority, as the page must in an outage. This node may not have heard
// that the token was revoked, so the URL is brief and works on no other node.
func (h *signingHandler) preview(r *http.Request) (api.Signed, error) {
	title, err := h.catalog.findTitle(r.Context(), r.PathValue("id"))
	if err != nil {
		return api.Signed{}, err
	}
	ring, err := h.keyringFor(r)
	if err != nil {
		return api.Signed{}, err
	}
	expires, err := h.withinGrace(r, signing.Expiry(time.Now(), previewLife, 0))
	if err != nil {
		return api.Signed{}, err
	}
	return api.Signed{Path: signing.Keyring{ring.Local(h.Self)}.SignWith(signing.Terms{Preview: title.Staged}, title.ID, expires), Expires: expires.UTC()}, nil
}

func (h *signingHandler) keys(r *http.Request) (api.Keys, error) {
	// A token that was revoked while this node lagged must not read the keys that followed.
	if err := h.current(r.Context()); err != nil {
		return api.Keys{}, err
	}
	ring, err := h.keyringFor(r)
	return liveKeys(ring, asksForSecrets(r)), err
}

func asksForSecrets(r *http.Request) bool { return r.URL.Query().Get("secrets") == "1" }

func liveKeys(ring signing.Keyring, secrets bool) (reply api.Keys) {
	for _, key := range ring.Live(time.Now()) {
		entry := api.Key{ID: string(key.ID), Retires: key.Retires}
		if secrets {
			entry.Secret = hex.EncodeToString(key.Secret)
		}
		reply.Keys = append(reply.Keys, entry)
	}
	return reply
}

func (h *signingHandler) rotateKeys(r *http.Request, req api.RotateRequest) (api.Keys, error) {
	grace, err := signedLife("grace", req.GraceOr(api.DefaultKeyGrace))
	if err != nil {
		return api.Keys{}, err
	}
	if err := h.needPlace(r.Context(), "retire the present signing keys"); err != nil {
		return api.Keys{}, err
	}
	_, err = h.decide(r.Context(), func(cmd *ledger.Command) error { return h.addKeyRotation(cmd, grace) })
	if err != nil {
		return api.Keys{}, err
	}
	h.Log.Info("signing key rotated", "grace_seconds", grace.Seconds())
	ring, err := h.keyring()
	return liveKeys(ring, false), err
}
