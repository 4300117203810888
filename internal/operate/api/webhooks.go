package api

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Webhook is an address that is told of changes to titles.
type Webhook struct {
	Name    string `json:"name"`
	URL     string `json:"url"`               // without password or query
	Secret  string `json:"secret,omitempty"`  // only in the answer that adds it
	Trouble string `json:"trouble,omitempty"` // why an event has not been delivered yet
}

// Webhooks lists a cluster's webhooks.
type Webhooks struct {
	Webhooks []Webhook `json:"webhooks"`
}

// WebhookRequest adds a webhook.
type WebhookRequest struct {
	URL string `json:"url"`
}

// Event is the body of a request to a webhook, in the form of Standard Webhooks.
type Event struct {
	Type      string    `json:"type" enum:"title.ready,title.broken,title.warm,title.withdrawn,title.gone,catalog.resync"`
	Timestamp time.Time `json:"timestamp"` // when the coordinator noticed it
	Data      EventData `json:"data"`
}

// EventData names the title that an event is about. In a catalog.resync, the id is empty.
type EventData struct {
	ID       media.TitleID `json:"id"`
	Revision int           `json:"revision,omitempty"` // the one that viewers get; for title.warm, the one that was warmed
	Reason   string        `json:"reason,omitempty"`   // withdrawn, embargoed, expired, staged or lost; or what is wrong with its source
}

// Webhooks asks for the cluster's webhooks.
func (c *Client) Webhooks(ctx context.Context) (Webhooks, error) {
	return ListWebhooks.call(ctx, c, None{})
}

// AddWebhook gives the new webhook with its secret.
func (c *Client) AddWebhook(ctx context.Context, name, address string) (Webhook, error) {
	return AddWebhook.at(name).call(ctx, c, WebhookRequest{address})
}

// RemoveWebhook ends a webhook, and its undelivered events.
func (c *Client) RemoveWebhook(ctx context.Context, name string) error {
	return RemoveWebhook.at(name).do(ctx, c, None{})
}
