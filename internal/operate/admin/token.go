package admin

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

const (
	tokenPrefix   = "token/"
	tokenSetting  = tokenPrefix + "v1"
	maxTokenGrace = 30 * 24 * time.Hour
)

// tokenSalts says which tokens are good. The zero value is that of a new cluster.
type tokenSalts struct {
	Current       string    `json:"current"`
	Previous      string    `json:"previous"`
	PreviousUntil time.Time `json:"previous_until"`
	Rotated       time.Time `json:"rotated,omitzero"` // orders the rotations of two ledgers
}

func saltsOf(l *ledger.Ledger) (salts tokenSalts, err error) {
	if value, ok := l.Setting(tokenSetting); ok {
		if err := json.Unmarshal(value, &salts); err != nil {
			return salts, fmt.Errorf("read the token setting: %w", err)
		}
	}
	return salts, nil
}

func (s tokenSalts) setting() ledger.Setting {
	value, _ := json.Marshal(s) // fails only past the year 9999
	return ledger.Setting{Name: tokenSetting, Value: value}
}

// authorize checks the token. A node that lags would honour a revoked token and refuse a new one,
// so it catches up before any change, and before it refuses. Reads need no majority, since an
// operator needs them most when there is none.
func (h *Handler) authorize(r *http.Request) error {
	token := bearer(r)
	if r.URL.Path == recoveryPath || r.URL.Path == reopenPath {
		return h.authorizeRecovery(token)
	}
	if !h.Vouch(r.Context(), time.Now().Add(barrierTimeout)) && token != "" {
		return refusal(http.StatusServiceUnavailable, "%s is catching up with the cluster", h.Self)
	}
	if err := h.checkToken(r); token == "" || (onlyReads(r) && err == nil) {
		return err
	}
	return h.authorizeAfresh(r)
}

func onlyReads(r *http.Request) bool {
	return r.Method == http.MethodGet || r.Method == http.MethodHead
}

// authorizeAfresh passes only if the node is current and the token is good.
func (h *Handler) authorizeAfresh(r *http.Request) error {
	if err := h.current(r.Context()); err != nil {
		return err
	}
	return h.checkToken(r)
}

func bearer(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return token
}

func sameToken(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }

func (h *Handler) checkToken(r *http.Request) error {
	token := bearer(r)
	salts, err := saltsOf(h.Ledger)
	if err != nil {
		return err
	}
	now := time.Now()
	for _, each := range h.Cluster.Every() {
		is := func(salt string) bool { return sameToken(token, clusterfile.Token(each.Secret, salt)) }
		if now.Before(each.Until) && (is(salts.Current) || now.Before(salts.PreviousUntil) && is(salts.Previous)) {
			return h.checkDraft(r)
		}
	}
	if h.isTitleToken(token) {
		if h.awaitsRestore() { // which may show that it was revoked
			return refusal(http.StatusServiceUnavailable, "the cluster was recovered, and waits for its backup")
		}
		if _, pattern := h.mux.Handler(r); h.aboutTitles[pattern] {
			return nil
		}
		return refusal(http.StatusForbidden, "this token manages only titles")
	}
	refused := refusal(http.StatusUnauthorized, "the admin token is missing or wrong")
	refused.TokenSalt = salts.Current
	return refused
}

func (h *Handler) rotateToken(r *http.Request) (any, error) {
	var req api.RotateRequest
	if err := readJSON(r, &req); err != nil {
		return nil, err
	}
	if req.Grace < 0 || req.Grace > maxTokenGrace.Seconds() {
		return nil, refusal(http.StatusBadRequest, "the grace must be from 0 to %d days", maxTokenGrace/(24*time.Hour))
	}
	old, err := saltsOf(h.Ledger)
	if err != nil {
		return nil, err
	}
	next := tokenSalts{Current: rand.Text(), Rotated: time.Now().UTC()}
	if !next.Rotated.After(old.Rotated) {
		next.Rotated = old.Rotated.Add(time.Nanosecond)
	}
	if req.Grace > 0 { // without one, no node's clock has a say
		next.Previous, next.PreviousUntil = old.Current, time.Now().Add(time.Duration(req.Grace*float64(time.Second)))
	}
	if err := h.set(r.Context(), next.setting()); err != nil {
		return nil, err
	}
	h.Log.Info("admin token rotated", "grace_seconds", req.Grace)
	return api.Token{Token: h.Cluster.Token(next.Current)}, nil
}
