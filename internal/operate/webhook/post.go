package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/outbound"
)

const (
	postTimeout = 10 * time.Second
	maxAnswer   = 4 << 10 // that is read, so that the connection can be used again
)

// The types of event.
const (
	ready     = "title.ready"
	broken    = "title.broken"
	withdrawn = "title.withdrawn"
	gone      = "title.gone"
	warm      = "title.warm"
	resync    = "catalog.resync"
)

// NewTransport keeps enough connections open for a round of events.
func NewTransport() http.RoundTripper {
	transport := outbound.New()
	transport.MaxIdleConnsPerHost = postsAtOnce
	return transport
}

func (h Hook) signature(id, timestamp string, body []byte) string {
	mac := hmac.New(sha256.New, h.Key)
	mac.Write([]byte(id + "." + timestamp + "."))
	mac.Write(body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

// post makes one attempt. It follows no redirect. Its error does not quote the URL, which may have a password.
func (h Hook) post(ctx context.Context, transport http.RoundTripper, id string, e api.Event) error {
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	body, err := json.Marshal(e)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, h.URL, bytes.NewReader(body))
	if err != nil {
		return errors.New("its URL is not valid")
	}
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", id)
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", h.signature(id, timestamp, body))

	client := http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	answer, err := client.Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer answer.Body.Close()
	_, _ = io.CopyN(io.Discard, answer.Body, maxAnswer)
	if answer.StatusCode/100 != 2 {
		return fmt.Errorf("it answered %d", answer.StatusCode)
	}
	return nil
}
