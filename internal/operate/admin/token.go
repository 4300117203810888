package admin

import (
	"net/http"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
)

// authorize checks the token. Without a read lease the node can't know whether a token was revoked, so
// only a caller with the cluster file gets an answer. With one, it may still lack a new token or a revocation
// that has not returned, so it catches up before any change, and before it refuses.
func (h *Handler) authorize(r *http.Request) error {
	token := bearer(r)
	if isRecovery(r) {
		return requireOperator(r)
	}
	needsLease := token != "" && !h.holdsClusterFile(r)
	if needsLease && !h.MayAnswer(r.Context(), time.Now().Add(barrierTimeout)) {
		return refusal(http.StatusServiceUnavailable, `%s is catching up or reaches no majority, so it can't check tokens: "wick status --cluster FILE" shows what it knows`, h.Self)
	}
	err := h.checkToken(r)
	isAnonymous := token == "" && !isOperator(r)
	mayRead := onlyReads(r) && err == nil
	if isAnonymous || mayRead {
		return err
	}
	return h.authorizeAfresh(r)
}

// isOperator reports whether a request came to the peer port, under the operator's certificate.
func isOperator(r *http.Request) bool { return peer.Caller(r) == member.Operator }

func requireOperator(r *http.Request) error {
	if !isOperator(r) {
		return refusal(http.StatusForbidden, "this takes the operator's cluster file, not the admin token")
	}
	return nil
}

func (h *Handler) holdsClusterFile(r *http.Request) bool { return isOperator(r) || h.Cluster.HeldBy(r) }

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

// checkToken goes by the ledger as it is. The operator needs no token, but is held to one that it sends.
func (h *Handler) checkToken(r *http.Request) error {
	token := bearer(r)
	admin, err := h.adminTokens()
	if err != nil {
		return err
	}
	byCertificate := token == "" && isOperator(r)
	if byCertificate || admin.accepts(token, time.Now()) {
		return h.checkDraft(r)
	}
	if role := roleOf(h.Ledger, token); role != "" {
		return h.checkRole(r, role)
	}
	refused := refusal(http.StatusUnauthorized, "the admin token is missing or wrong")
	refused.TokenHint = admin.hint()
	return refused
}
