package api

import (
	"context"
	"net/http"
	"net/url"
)

// Webhook is an address that is told of changes to titles.
type Webhook struct {
	Name    string `json:"name"`
	URL     string `json:"url"`               // without password or query
	Secret  string `json:"secret,omitempty"`  // only in the answer that adds it
	Trouble string `json:"trouble,omitempty"` // why an event has not been delivered yet
}

// Webhooks lists them.
type Webhooks struct {
	Webhooks []Webhook `json:"webhooks"`
}

// WebhookRequest adds a webhook.
type WebhookRequest struct {
	URL string `json:"url"`
}

// Webhooks asks for the cluster's webhooks.
func (c *Client) Webhooks(ctx context.Context) (Webhooks, error) {
	return get[Webhooks](ctx, c, "/api/v1/webhooks")
}

// AddWebhook gives the new webhook with its secret.
func (c *Client) AddWebhook(ctx context.Context, name, address string) (added Webhook, err error) {
	err = c.change(ctx, http.MethodPost, webhookPath(name), WebhookRequest{address}, &added)
	return added, err
}

// RemoveWebhook ends a webhook, and its undelivered events.
func (c *Client) RemoveWebhook(ctx context.Context, name string) error {
	return c.change(ctx, http.MethodDelete, webhookPath(name), nil, nil)
}

func webhookPath(name string) string { return "/api/v1/webhooks/" + url.PathEscape(name) }
