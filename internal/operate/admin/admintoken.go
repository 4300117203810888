package admin

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

const (
	tokenPrefix     = ledger.TokenPrefix
	tokenSetting    = ledger.AdminToken
	maxTokenGrace   = 30 * 24 * time.Hour
	maxGraced       = 100 // tokens that are in their grace at once
	adminTokenBytes = 32
	hintCheckBytes  = 4
)

// adminTokens is the setting that says which admin tokens are good.
type adminTokens struct {
	Hash     []byte     `json:"hash"`             // the SHA-256 of the present one
	Sealed   []byte     `json:"sealed,omitempty"` // the same token, sealed to the operator
	Salt     string     `json:"salt,omitempty"`   // in place of that, for a token from release 0.4
	Retiring []retiring `json:"retiring,omitempty"`
}

// retiring is a replaced token in its grace.
type retiring struct {
	Hash  []byte    `json:"hash"`
	Until time.Time `json:"until"`
}

func (g *guard) adminTokens() (adminTokens, error) {
	var stored struct {
		adminTokens
		tokenSalts
	}
	err := readSetting(g.Ledger, tokenSetting, &stored)
	if err == nil && len(stored.Hash) != sha256.Size {
		return stored.hashed(g.Cluster, time.Now()), nil
	}
	return stored.adminTokens, err
}

func (t adminTokens) setting() ledger.Setting { return jsonSetting(tokenSetting, t) }

func (t adminTokens) accepts(token string, now time.Time) bool {
	return subtle.ConstantTimeCompare(t.Hash, hashOf(token)) == 1 || now.Before(t.graceEnd(token))
}

// graceEnd is zero for any token but a replaced one.
func (t adminTokens) graceEnd(token string) (end time.Time) {
	hash := hashOf(token)
	for _, r := range t.Retiring {
		if subtle.ConstantTimeCompare(r.Hash, hash) == 1 && r.Until.After(end) {
			end = r.Until
		}
	}
	return end
}

func (t adminTokens) hint() api.TokenHint {
	return api.TokenHint{Sealed: t.Sealed, Salt: t.Salt, Check: t.Hash[:hintCheckBytes]}
}

// retire gives the tokens that stay good after a rotation, none of them for longer than the grace.
// Without a grace there are none, so that no node's clock has a say.
func (t adminTokens) retire(now time.Time, grace time.Duration) (kept []retiring) {
	end := now.Add(grace)
	for _, r := range append([]retiring{{t.Hash, end}}, t.Retiring...) {
		r.Until = earlier(r.Until, end)
		if now.Before(r.Until) {
			kept = append(kept, r)
		}
	}
	return kept
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// drawToken gives a new admin token, and the setting that makes it the present one.
func (g *guard) drawToken(others []retiring) (string, ledger.Setting) {
	random := make([]byte, adminTokenBytes)
	_, _ = rand.Read(random) // never fails
	token := hex.EncodeToString(random)
	return token, adminTokens{Hash: hashOf(token), Sealed: g.Cluster.SealToken(token), Retiring: others}.setting()
}

func (h *tokenHandler) nextToken(grace time.Duration) (string, ledger.Setting, error) {
	present, err := h.adminTokens()
	kept := present.retire(time.Now(), grace)
	if len(kept) > maxGraced {
		return "", ledger.Setting{}, refusal(http.StatusConflict, "%d tokens are in their grace already: wait, or rotate with none", maxGraced)
	}
	token, setting := h.drawToken(kept)
	return token, setting, err
}

func (h *tokenHandler) rotateToken(r *http.Request, req api.RotateRequest) (api.Token, error) {
	grace := req.GraceOr(0)
	if grace < 0 || grace > maxTokenGrace.Seconds() {
		return api.Token{}, refusal(http.StatusBadRequest, "the grace must be from 0 to %d days", maxTokenGrace/(24*time.Hour))
	}
	var reply api.Token
	result, err := h.decide(r.Context(), func(cmd *ledger.Command) error { // which rests on the token's setting already
		token, setting, err := h.nextToken(time.Duration(grace * float64(time.Second)))
		reply.Token = token
		cmd.Settings = append(cmd.Settings, setting)
		return err
	})
	if err != nil {
		return api.Token{}, err
	}
	if result.Repeated {
		h.awaitFirstAnswer(r.Context())
		return api.Token{}, errSecretLost
	}
	h.Log.Info("admin token rotated", "grace_seconds", grace)
	return reply, nil
}

// readSetting leaves into as it is if there is no such setting.
func readSetting(l *ledger.Ledger, name string, into any) error {
	value, exists := l.Setting(name)
	if !exists {
		return nil
	}
	if err := json.Unmarshal(value, into); err != nil {
		return fmt.Errorf("read the setting %s: %w", name, err)
	}
	return nil
}

func jsonSetting(name string, value any) ledger.Setting {
	text, _ := json.Marshal(value) // fails only for a time past the year 9999
	return ledger.Setting{Name: name, Value: text}
}
