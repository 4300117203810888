package admin

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source"
)

// guard decides whether a request's token is good, and what it allows.
type guard struct {
	*view
	operationOf func(*http.Request) *api.Operation
}

// authorize checks the token. Without a read lease the node can't know whether a token was revoked, so
// only a caller with the cluster file gets an answer. With one, it may still lack a new token or a revocation
// that has not returned, so it catches up before any change, and before it refuses.
func (g *guard) authorize(r *http.Request) error {
	token := bearer(r)
	if g.operationOf(r).ByClusterFile {
		return requireOperator(r)
	}
	err := g.authorizeToken(r, token)
	if g.operationOf(r) == api.RestoreBackup.Operation && api.HasStatus(err, http.StatusServiceUnavailable) {
		return cmp.Or(g.refuseIfUnrecovered(r.Context()), err)
	}
	return err
}

func (g *guard) authorizeToken(r *http.Request, token string) error {
	needsLease := token != "" && !g.holdsClusterFile(r)
	if needsLease && !g.MayAnswer(r.Context(), time.Now().Add(barrierTimeout)) {
		why := "is catching up or reaches no majority"
		if leader, _ := g.Consensus.Leader(); leader == member.None {
			why = "reaches no majority" // the page looks for these words
		}
		return refusal(http.StatusServiceUnavailable, `%s %s, so it can't check tokens: "wick status --cluster FILE" shows what it knows`, g.Self, why)
	}
	err := g.checkToken(r)
	isAnonymous := token == "" && !isOperator(r)
	mayRead := onlyReads(r) && err == nil
	if isAnonymous || mayRead {
		return err
	}
	return g.authorizeAfresh(r)
}

// isOperator reports whether a request came to the peer port, under the operator's certificate.
func isOperator(r *http.Request) bool { return peer.Caller(r) == member.Operator }

func requireOperator(r *http.Request) error {
	if !isOperator(r) {
		return refusal(http.StatusForbidden, "this takes the operator's cluster file, not the admin token")
	}
	return nil
}

func (g *guard) holdsClusterFile(r *http.Request) bool { return isOperator(r) || g.Cluster.HeldBy(r) }

// settingOf names the setting that says whether a token is good.
func (g *guard) settingOf(token string) string {
	if name, ok := tokenName(token); ok {
		role, _ := findNamed(g.Ledger, name)
		return namedSetting(role, name)
	}
	return tokenSetting
}

func onlyReads(r *http.Request) bool {
	return r.Method == http.MethodGet || r.Method == http.MethodHead
}

// authorizeAfresh passes only if the node is current and the token is good.
func (g *guard) authorizeAfresh(r *http.Request) error {
	if err := g.current(r.Context()); err != nil {
		return err
	}
	return g.checkToken(r)
}

func bearer(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return token
}

// checkToken goes by the ledger as it is. The operator needs no token, but is held to one that it sends.
func (g *guard) checkToken(r *http.Request) error {
	token := bearer(r)
	admin, err := g.adminTokens()
	if err != nil {
		return err
	}
	byCertificate := token == "" && isOperator(r)
	if byCertificate || admin.accepts(token, time.Now()) {
		return g.checkRecoveryMode(r)
	}
	if role := roleOf(g.Ledger, token); role != "" {
		return g.checkRole(r, role)
	}
	refused := refusal(http.StatusUnauthorized, "the admin token is missing or wrong")
	if _, isNamed := tokenName(token); isNamed {
		refused.Message = "the token is wrong, or has been revoked"
	}
	refused.TokenHint = admin.hint()
	return refused
}

// confinementOf is where a request's sources must lie. It is nil for the admin token.
func (g *guard) confinementOf(r *http.Request) *source.Prefixes {
	if _, named := tokenName(bearer(r)); named {
		return &g.Settings().SourcePrefixes
	}
	return nil
}
