package admin

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

const (
	tokenPrefix   = ledger.TokenPrefix
	tokenSetting  = tokenPrefix + "v1"
	maxTokenGrace = 30 * 24 * time.Hour
	maxGraced     = 100 // tokens that are in their grace at once
)

// tokenSalts says which tokens are good. The zero value is that of a new cluster.
type tokenSalts struct {
	Current       string    `json:"current"`
	Previous      string    `json:"previous"`
	PreviousUntil time.Time `json:"previous_until"`
	Rotated       time.Time `json:"rotated,omitzero"` // orders the rotations of two ledgers
	// Earlier has the tokens before Previous that may still be in their grace.
	Earlier []graced `json:"earlier,omitempty"`
}

type graced struct {
	Salt  string    `json:"salt"`
	Until time.Time `json:"until"`
}

// inGrace lists the replaced tokens that are still good.
func (s tokenSalts) inGrace(now time.Time) []graced {
	all := append([]graced{{s.Previous, s.PreviousUntil}}, s.Earlier...)
	return slices.DeleteFunc(all, func(g graced) bool { return !now.Before(g.Until) })
}

// rotate ends every present token within the grace, as a rotation of the signing keys does.
func (s tokenSalts) rotate(now time.Time, grace time.Duration) tokenSalts {
	next := tokenSalts{Current: rand.Text(), Rotated: now.UTC()}
	if !next.Rotated.After(s.Rotated) {
		next.Rotated = s.Rotated.Add(time.Nanosecond)
	}
	if grace > 0 { // without one, no node's clock has a say
		next.Previous, next.PreviousUntil, next.Earlier = s.Current, now.Add(grace), s.inGrace(now)
	}
	for i, g := range next.Earlier {
		if g.Until.After(next.PreviousUntil) {
			next.Earlier[i].Until = next.PreviousUntil
		}
	}
	return next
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

// authorize checks the token. Without a read lease the node can't know whether a token was revoked, so
// only a caller with the cluster file gets an answer. With one, it may still lack a new token or a revocation
// that has not returned, so it catches up before any change, and before it refuses.
func (h *Handler) authorize(r *http.Request) error {
	token := bearer(r)
	if isRecovery(r) {
		return h.authorizeRecovery(token)
	}
	needsLease := token != "" && !h.holdsClusterFile(r)
	if needsLease && !h.MayAnswer(r.Context(), time.Now().Add(barrierTimeout)) {
		return refusal(http.StatusServiceUnavailable, `%s is catching up or reaches no majority, so it can't check tokens: "wick status --cluster FILE" shows what it knows`, h.Self)
	}
	if err := h.checkToken(r); token == "" || (onlyReads(r) && err == nil) {
		return err
	}
	return h.authorizeAfresh(r)
}

func (h *Handler) holdsClusterFile(r *http.Request) bool {
	return peer.Caller(r) != member.None || h.Cluster.HeldBy(r)
}

// settingOf names the setting that says whether a token is good.
func (h *Handler) settingOf(token string) string {
	if name, ok := tokenName(token); ok {
		role, _ := findNamed(h.Ledger, name)
		return namedSetting(role, name)
	}
	return tokenSetting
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
		is := func(g graced) bool { return sameToken(token, clusterfile.Token(each.Secret, g.Salt)) }
		if now.Before(each.Until) && (is(graced{Salt: salts.Current}) || slices.ContainsFunc(salts.inGrace(now), is)) {
			return h.checkDraft(r)
		}
	}
	if role := roleOf(h.Ledger, token); role != "" {
		return h.checkRole(r, role)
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
	var next tokenSalts
	result, err := h.decide(r.Context(), func(cmd *ledger.Command) error { // which rests on the token's setting already
		old, err := saltsOf(h.Ledger)
		if next = old.rotate(time.Now(), time.Duration(req.Grace*float64(time.Second))); len(next.Earlier) >= maxGraced {
			return refusal(http.StatusConflict, "%d tokens are in their grace already: wait, or rotate with none", maxGraced)
		}
		cmd.Settings = append(cmd.Settings, next.setting())
		return err
	})
	if err != nil {
		return nil, err
	}
	if result.Repeated {
		return nil, errSecretLost
	}
	h.Log.Info("admin token rotated", "grace_seconds", req.Grace)
	return api.Token{Token: h.Cluster.Token(next.Current)}, nil
}
