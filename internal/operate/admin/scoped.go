package admin

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"strings"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/catalog"
)

// A title token manages titles and nothing else. It is its name, a dot and a random secret. The
// ledger keeps only its hash, under this prefix and its name.
const titleTokenPrefix = "token/titles/"

const maxTitleTokens = 1000

// titleTokenName tells a title token by its form: the admin's has no dot.
func titleTokenName(token string) (name string, ok bool) {
	dot := strings.LastIndexByte(token, '.')
	return token[:max(0, dot)], dot >= 0
}

func (h *Handler) isTitleToken(token string) bool {
	name, _ := titleTokenName(token)
	kept, _ := h.Ledger.Setting(titleTokenPrefix + name)
	hash := sha256.Sum256([]byte(token))
	return subtle.ConstantTimeCompare(kept, hash[:]) == 1
}

func (h *Handler) titleTokens(*http.Request) (any, error) {
	reply := api.TitleTokens{Names: []string{}}
	for _, setting := range h.Ledger.Settings(titleTokenPrefix) {
		reply.Names = append(reply.Names, strings.TrimPrefix(setting.Name, titleTokenPrefix))
	}
	return reply, nil
}

func (h *Handler) createTitleToken(r *http.Request) (any, error) {
	name := r.PathValue("name")
	if catalog.CheckID(name) != nil {
		return nil, refusal(http.StatusBadRequest, "a token's name has 1 to %d of A-Z, a-z, 0-9, '-', '_' and '.'", catalog.MaxIDLength)
	}
	token := name + "." + rand.Text()
	hash := sha256.Sum256([]byte(token))
	result, err := h.decide(r.Context(), func(cmd *ledger.Command) error {
		h.restOn(cmd, titleTokenPrefix+name)
		if _, taken := h.Ledger.Setting(titleTokenPrefix + name); taken {
			return refusal(http.StatusConflict, "there is a token named %q already: revoke it first", name)
		}
		if len(h.Ledger.Settings(titleTokenPrefix)) >= maxTitleTokens {
			return refusal(http.StatusConflict, "there are %d tokens already: revoke one first", maxTitleTokens)
		}
		cmd.Settings = append(cmd.Settings, ledger.Setting{Name: titleTokenPrefix + name, Value: hash[:]})
		return nil
	})
	if err != nil {
		return nil, err
	}
	if result.Repeated {
		return nil, errSecretLost
	}
	h.Log.Info("title token created", "name", name)
	return api.Token{Token: token}, nil
}

func (h *Handler) revokeTitleToken(r *http.Request) (any, error) {
	name := r.PathValue("name")
	_, err := h.decide(r.Context(), func(cmd *ledger.Command) error {
		h.restOn(cmd, titleTokenPrefix+name)
		if _, exists := h.Ledger.Setting(titleTokenPrefix + name); !exists {
			return refusal(http.StatusNotFound, "there is no token named %.100q", name)
		}
		cmd.Settings = append(cmd.Settings, ledger.Setting{Name: titleTokenPrefix + name})
		return nil
	})
	if api.HasStatus(err, http.StatusNotFound) { // an earlier attempt may have revoked it, and been cut short while it waited
		_, waitErr := h.awaitTakedown(r.Context())
		return nil, cmp.Or(waitErr, err)
	}
	if err != nil {
		return nil, err
	}
	h.Log.Info("title token revoked", "name", name)
	return h.titleTokens(r)
}
