package admin

import (
	"net/http"

	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/catalog"
	"github.com/wick-cluster/wick/internal/operate/webhook"
)

func (h *Handler) listWebhooks(r *http.Request) (any, error) {
	if err := h.current(r.Context()); err != nil {
		return nil, err
	}
	reply := api.Webhooks{Webhooks: []api.Webhook{}}
	for _, hook := range webhook.All(h.Ledger) {
		reply.Webhooks = append(reply.Webhooks, api.Webhook{Name: hook.Name, URL: source.Redact(hook.URL), Trouble: hook.Trouble(h.Ledger)})
	}
	return reply, nil
}

// failingWebhooks lists the names of those that have an event which failed.
func (h *Handler) failingWebhooks() (names []string) {
	for _, hook := range webhook.All(h.Ledger) {
		if hook.Trouble(h.Ledger) != "" {
			names = append(names, hook.Name)
		}
	}
	return names
}

func (h *Handler) addWebhook(r *http.Request) (any, error) {
	var req api.WebhookRequest
	if err := readJSON(r, &req); err != nil {
		return nil, err
	}
	name := r.PathValue("name")
	if catalog.CheckID(name) != nil {
		return nil, refusal(http.StatusBadRequest, "a webhook's name has 1 to %d of A-Z, a-z, 0-9, '-', '_' and '.'", catalog.MaxIDLength)
	}
	hook, err := webhook.New(name, req.URL)
	if err != nil {
		return nil, refusal(http.StatusBadRequest, "%v", err)
	}
	setting := hook.Setting()
	result, err := h.decide(r.Context(), func(cmd *ledger.Command) error {
		h.restOn(cmd, setting.Name)
		if _, taken := h.Ledger.Setting(setting.Name); taken {
			return refusal(http.StatusConflict, "there is a webhook named %q already: remove it first", name)
		}
		if len(webhook.All(h.Ledger)) >= webhook.MaxHooks {
			return refusal(http.StatusConflict, "there are %d webhooks already: remove one first", webhook.MaxHooks)
		}
		cmd.Settings = append(cmd.Settings, setting)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if result.Repeated {
		return nil, errSecretLost
	}
	return api.Webhook{Name: name, URL: source.Redact(hook.URL), Secret: hook.Secret()}, nil
}

func (h *Handler) removeWebhook(r *http.Request) (any, error) {
	name := r.PathValue("name")
	_, err := h.decide(r.Context(), func(cmd *ledger.Command) error {
		h.restOn(cmd, ledger.WebhookPrefix+name)
		for _, hook := range webhook.All(h.Ledger) {
			if hook.Name == name {
				cmd.Settings = hook.Removal(h.Ledger)
				return nil
			}
		}
		return refusal(http.StatusNotFound, "there is no webhook named %.100q", name)
	})
	return done{}, err
}
