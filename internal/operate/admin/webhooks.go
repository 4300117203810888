package admin

import (
	"net/http"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/webhook"
	"github.com/wick-cluster/wick/internal/source"
)

// webhookHandler manages the webhooks.
type webhookHandler struct {
	*decider
}

func (h *webhookHandler) listWebhooks(r *http.Request) (api.Webhooks, error) {
	if err := h.current(r.Context()); err != nil {
		return api.Webhooks{}, err
	}
	reply := api.Webhooks{Webhooks: []api.Webhook{}}
	for _, hook := range webhook.All(h.Ledger) {
		reply.Webhooks = append(reply.Webhooks, api.Webhook{Name: hook.Name, URL: source.Redact(hook.URL), Trouble: hook.Trouble(h.Ledger)})
	}
	return reply, nil
}

func (h *webhookHandler) addWebhook(r *http.Request, req api.WebhookRequest) (api.Webhook, error) {
	name := r.PathValue("name")
	if catalog.CheckID(name) != nil {
		return api.Webhook{}, refusal(http.StatusBadRequest, "a webhook's name has 1 to %d of A-Z, a-z, 0-9, '-', '_' and '.'", catalog.MaxIDLength)
	}
	hook, err := webhook.New(name, req.URL)
	if err != nil {
		return api.Webhook{}, refusal(http.StatusBadRequest, "%v", err)
	}
	hook.AddedAfter = h.Ledger.ColdStart()
	setting := hook.Setting()
	result, err := h.decide(r.Context(), func(cmd *ledger.Command) error {
		h.Ledger.RestOn(cmd, setting.Name)
		if _, taken := h.Ledger.Setting(setting.Name); taken {
			return h.unlessRepeated(r.Context(), cmd, "", refusal(http.StatusConflict, "there is a webhook named %q already: remove it first", name))
		}
		if !h.restOnRoom(cmd, ledger.WebhookPrefix, webhook.MaxHooks, anySetting) {
			return refusal(http.StatusConflict, "there are %d webhooks already: remove one first", webhook.MaxHooks)
		}
		cmd.Settings = append(cmd.Settings, setting)
		return nil
	})
	if err != nil {
		return api.Webhook{}, err
	}
	if result.Repeated {
		h.awaitFirstAnswer(r.Context())
		return api.Webhook{}, errSecretLost
	}
	return api.Webhook{Name: name, URL: source.Redact(hook.URL), Secret: hook.Secret()}, nil
}

func (h *webhookHandler) removeWebhook(r *http.Request) (api.None, error) {
	name := r.PathValue("name")
	_, err := h.decide(r.Context(), func(cmd *ledger.Command) error {
		h.Ledger.RestOn(cmd, ledger.WebhookPrefix+name)
		for _, hook := range webhook.All(h.Ledger) {
			if hook.Name == name {
				cmd.Settings = hook.Removal(h.Ledger)
				return nil
			}
		}
		return refusal(http.StatusNotFound, "there is no webhook named %.100q", name)
	})
	return api.None{}, err
}
