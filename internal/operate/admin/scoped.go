package admin

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// A named token has one role, and can do nothing else. It is its name, a dot and a random secret.
// The ledger keeps only its hash, in the setting token/ROLE/NAME. No two roles share a name.

const maxNamedTokens = 1000

func namedSetting(role api.Role, name string) string { return tokenPrefix + string(role) + "/" + name }

// parseNamedSetting reads what namedSetting wrote.
func parseNamedSetting(setting string) (role api.Role, name string, ok bool) {
	text, name, ok := ledger.ParseNamedToken(setting)
	return api.Role(text), name, ok
}

func isNamedToken(setting ledger.Setting) bool {
	_, _, named := parseNamedSetting(setting.Name)
	return named
}

// tokenName tells a named token by its form: the admin's has no dot.
func tokenName(token string) (name string, ok bool) {
	dot := strings.LastIndexByte(token, '.')
	return token[:max(0, dot)], dot >= 0
}

// findNamed gives the role and the hash of the token with a name, or "" and nil.
func findNamed(l *ledger.Ledger, name string) (api.Role, []byte) {
	for _, role := range api.Roles {
		if hash, exists := l.Setting(namedSetting(role, name)); exists {
			return role, hash
		}
	}
	return "", nil
}

func hashOf(token string) []byte {
	hash := sha256.Sum256([]byte(token))
	return hash[:]
}

// roleOf is the role of a named token, or "" if it is not good.
func roleOf(l *ledger.Ledger, token string) api.Role {
	name, _ := tokenName(token)
	role, kept := findNamed(l, name)
	if subtle.ConstantTimeCompare(kept, hashOf(token)) != 1 {
		return ""
	}
	return role
}

// IsEdge reports whether a token is good, and that of an edge function.
func IsEdge(l *ledger.Ledger, token string) bool { return roleOf(l, token) == api.RoleEdge }

// WorkerGrant checks a worker's token. The grant stands for that token in the worker's certificate, and is no secret.
func WorkerGrant(l *ledger.Ledger, token string) (grant string, ok bool) {
	name, _ := tokenName(token)
	return grantFor(name, hashOf(token)), roleOf(l, token) == api.RoleWorker
}

// GrantHolds reports whether the token behind a grant is still good. A later token of the same name does not count.
func GrantHolds(l *ledger.Ledger, grant string) bool {
	name, _ := tokenName(grant)
	hash, exists := l.Setting(namedSetting(api.RoleWorker, name))
	return exists && grant == grantFor(name, hash)
}

func grantFor(name string, hash []byte) string { return fmt.Sprintf("%s.%.8x", name, hash) }

// checkRole lets a named token use only its role's routes.
func (g *guard) checkRole(r *http.Request, role api.Role) error {
	if g.awaitsRestore() { // which may show that it was revoked
		return refusal(http.StatusServiceUnavailable, "the cluster was recovered, and waits for its backup")
	}
	operation := g.operationOf(r)
	if operation.Role == role || operation == noRoute {
		return nil
	}
	switch role {
	case api.RoleTitles:
		return refusal(http.StatusForbidden, "this token manages only titles")
	case api.RoleSign:
		return refusal(http.StatusForbidden, "this token only signs URLs")
	case api.RoleEdge:
		return refusal(http.StatusForbidden, "this token is only for the edge function")
	default:
		return refusal(http.StatusForbidden, `this token is only for "wick work"`)
	}
}

// tokenHandler rotates the admin token, and manages the named ones.
type tokenHandler struct {
	*decider
	takedowns *takedowns
}

func (h *tokenHandler) namedTokens() api.NamedTokens {
	roles := map[string]api.Role{}
	for _, setting := range h.Ledger.Settings(tokenPrefix) {
		if role, name, ok := parseNamedSetting(setting.Name); ok {
			roles[name] = role
		}
	}
	names := slices.AppendSeq([]string{}, maps.Keys(roles))
	slices.Sort(names)
	return api.NamedTokens{Names: names, Roles: roles}
}

func (h *tokenHandler) listTokens(r *http.Request) (api.NamedTokens, error) {
	if err := h.current(r.Context()); err != nil {
		return api.NamedTokens{}, err
	}
	return h.namedTokens(), nil
}

// restOnName makes a command depend on which token has a name, and returns that token's role.
func (h *tokenHandler) restOnName(cmd *ledger.Command, name string) api.Role {
	for _, role := range api.Roles {
		h.Ledger.RestOn(cmd, namedSetting(role, name))
	}
	role, _ := findNamed(h.Ledger, name)
	return role
}

func (h *tokenHandler) createToken(r *http.Request) (api.Token, error) {
	name := r.PathValue("name")
	if catalog.CheckID(name) != nil {
		return api.Token{}, refusal(http.StatusBadRequest, "a token's name has 1 to %d of A-Z, a-z, 0-9, '-', '_' and '.'", catalog.MaxIDLength)
	}
	if err := h.needPlace(r.Context(), fmt.Sprintf("create the token %q", name)); err != nil {
		return api.Token{}, err
	}
	role := cmp.Or(api.Role(r.URL.Query().Get("role")), api.RoleTitles)
	token := name + "." + rand.Text()
	if role == api.RoleWorker {
		token = api.WorkerToken(token, h.Net.Authority())
	}
	result, err := h.decide(r.Context(), func(cmd *ledger.Command) error {
		if h.restOnName(cmd, name) != "" {
			return h.unlessRepeated(r.Context(), cmd, "", refusal(http.StatusConflict, "there is a token named %q already: revoke it first", name))
		}
		if !h.restOnRoom(cmd, tokenPrefix, maxNamedTokens, isNamedToken) {
			return refusal(http.StatusConflict, "there are %d tokens already: revoke one first", maxNamedTokens)
		}
		cmd.Settings = append(cmd.Settings, ledger.Setting{Name: namedSetting(role, name), Value: hashOf(token)})
		return nil
	})
	if err != nil {
		return api.Token{}, err
	}
	if result.Repeated {
		h.awaitFirstAnswer(r.Context())
		return api.Token{}, errSecretLost
	}
	return api.Token{Token: token}, nil
}

func (h *tokenHandler) revokeToken(r *http.Request) (api.NamedTokens, error) {
	name := r.PathValue("name")
	seconds, err := strconv.Atoi(cmp.Or(r.URL.Query().Get("grace"), "0"))
	if err != nil {
		return api.NamedTokens{}, refusal(http.StatusBadRequest, "the grace must be a whole number of seconds")
	}
	grace, err := signedLife("grace", float64(seconds))
	if err != nil {
		return api.NamedTokens{}, err
	}
	_, err = h.decide(r.Context(), func(cmd *ledger.Command) error {
		role := h.restOnName(cmd, name)
		if role == "" {
			return h.unlessRepeated(r.Context(), cmd, "", refusal(http.StatusNotFound, "there is no token named %.100q", name))
		}
		cmd.Settings = append(cmd.Settings, ledger.Setting{Name: namedSetting(role, name)})
		if _, hash := findNamed(h.Ledger, name); role == api.RoleSign {
			cmd.Settings = append(cmd.Settings, signing.RevokeToken(signing.TokenIDOf(hash), time.Now(), grace))
		}
		return nil
	})
	if api.HasStatus(err, http.StatusNotFound) { // an earlier attempt may have revoked it, and been cut short while it waited
		waitErr := h.takedowns.awaitTakedown(r.Context())
		return api.NamedTokens{}, cmp.Or(waitErr, err)
	}
	if err != nil {
		return api.NamedTokens{}, err
	}
	return h.namedTokens(), nil
}
