package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	jsonType   = "application/json"
	binaryType = "application/octet-stream"
)

// maxErrorBody bounds what is read of a refusal, which may have an import's result.
const maxErrorBody = 64 << 20

// Client calls one node. A refusal comes back as an *Error.
type Client struct {
	HTTP *http.Client
	// Patience is how long a call is repeated while the node answers 503. Zero means one try.
	Patience time.Duration
	// OnUnsettled, if set, hears why a rotation of the admin token is not final yet.
	OnUnsettled func(why string)

	server, token         string
	place, idempotencyKey string
	protect               string    // the value of ProtectHeader
	failover              *failover // nil if the client keeps to its node
}

// New returns a client of the node at the given URL.
func New(server, token string) *Client {
	transport := Transport{HTTPS: strings.HasPrefix(strings.ToLower(server), "https://")}
	return &Client{HTTP: &http.Client{Transport: transport}, server: strings.TrimRight(server, "/"), token: token}
}

// NewInClear is New for a network that is trusted with the token.
func NewInClear(server, token string) *Client {
	client := New(server, token)
	client.HTTP.Transport = Transport{InClear: true}
	return client
}

// At returns a like client that calls only the given node.
func (c *Client) At(server string) *Client {
	other := *c
	other.server = strings.TrimRight(server, "/")
	other.failover = nil
	return &other
}

// Server is the URL of the node that the client calls.
func (c *Client) Server() string {
	if c.failover != nil {
		return *c.failover.server.Load()
	}
	return c.server
}

// HasStatus reports whether err is a refusal with the given HTTP status.
func HasStatus(err error, status int) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && refusal.Status == status
}

// Ready returns nil if the node has caught up and serves.
func (c *Client) Ready(ctx context.Context) error {
	return c.Call(ctx, http.MethodGet, "/readyz", nil, nil)
}

// commandsProbe is /readyz, but for a recovered cluster that waits for its backup.
const commandsProbe = "/readyz?for=commands"

// TakesCommands returns nil if the node has caught up, even if it serves no viewers before a restore.
func (c *Client) TakesCommands(ctx context.Context) error {
	return c.Call(ctx, http.MethodGet, commandsProbe, nil, nil)
}

// Status asks for the cluster as the node knows it.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return GetStatus.call(ctx, c, None{})
}

// Cluster asks for every node and the coordinator's queues.
func (c *Client) Cluster(ctx context.Context) (Cluster, error) {
	return GetCluster.call(ctx, c, None{})
}

// Health is Cluster, with what every node's viewers have lately met.
func (c *Client) Health(ctx context.Context) (Cluster, error) {
	return GetCluster.with("health", "1").call(ctx, c, None{})
}

// Segment asks whether a segment is saved.
func (c *Client) Segment(ctx context.Context, id, rendition string, index int) (Segment, error) {
	return GetSegment.at(id, rendition, strconv.Itoa(index)).call(ctx, c, None{})
}

// Call sends request, unless it is nil, as JSON, and reads the answer into reply, unless it is nil.
func (c *Client) Call(ctx context.Context, method, path string, request, reply any) error {
	var body Content
	if request != nil {
		text, err := json.Marshal(request)
		if err != nil {
			return err
		}
		body = bytes.NewReader(text)
	}
	if method == http.MethodGet || c.OnUnsettled == nil {
		return c.exchange(ctx, call{method, path, jsonType, jsonType, body}, c.into(reply))
	}
	return c.exchange(ctx, call{method, path, jsonType, jsonType, body}, func(body io.Reader) error {
		var text bytes.Buffer
		var lacking Unconfirmed
		err := c.into(reply)(io.TeeReader(body, &text))
		if json.Unmarshal(text.Bytes(), &lacking) == nil && lacking.Unsettled != "" {
			c.OnUnsettled(lacking.Unsettled)
		}
		return err
	})
}

// Unconfirmed is part of the answer to a takedown or a revocation.
type Unconfirmed struct {
	// Unsettled says why a rotation of the admin token must be repeated, with the new token, before it is final.
	Unsettled string `json:"unsettled,omitempty"`
}

// into reads an answer as JSON, or discards it if reply is nil.
func (c *Client) into(reply any) func(io.Reader) error {
	return func(body io.Reader) error {
		if reply == nil {
			_, err := io.Copy(io.Discard, body)
			return err
		}
		if err := json.NewDecoder(body).Decode(reply); err != nil {
			return fmt.Errorf("read the answer of %s: %w", c.Server(), err)
		}
		return nil
	}
}

// Content is a request's body, which can be sent more than once.
type Content interface {
	io.ReaderAt
	Size() int64
}

type call struct {
	method, path, bodyType, accept string
	body                           Content
}

// exchange makes one call, and repeats it while it gets a 503 and patience lasts. A client that can fail over
// also repeats one that got no answer, since no other node is ready until they have chosen a new coordinator.
func (c *Client) exchange(ctx context.Context, call call, read func(io.Reader) error) error {
	const election = 5 * time.Second
	began := time.Now()
	var silentSince time.Time
	for {
		err := c.anywhere(ctx, call, read)
		again := HasStatus(err, http.StatusServiceUnavailable) && time.Since(began) < c.Patience
		if c.failover != nil && isNoAnswer(err) {
			silentSince = cmp.Or(silentSince, time.Now())
			began, again = silentSince, time.Since(silentSince) < min(c.Patience, election)
		}
		if !again || !sleep.For(ctx, 250*time.Millisecond) {
			return err
		}
	}
}

func (c *Client) attempt(ctx context.Context, call call, read func(io.Reader) error) error {
	err := c.once(ctx, call, read)
	// net/http repeats no call whose connection was closed between its headers and its body.
	cut, isCut := errors.AsType[*net.OpError](err)
	if isCut && slices.Contains([]string{"write", "readfrom"}, cut.Op) {
		return c.once(ctx, call, read)
	}
	return err
}

// StepsUp reports whether a path has a "..", which a server or a front would take for the parent.
func StepsUp(path string) bool { return slices.Contains(strings.Split(path, "/"), "..") }

func (c *Client) once(ctx context.Context, call call, read func(io.Reader) error) error {
	req, err := http.NewRequestWithContext(ctx, call.method, c.server+call.path, nil)
	if err != nil {
		return err
	}
	if StepsUp(req.URL.EscapedPath()) {
		return errors.New(`nothing can be named ".."`)
	}
	req.Header.Set("Accept", call.accept)
	// A node that stops closes its idle connections, perhaps just as a call goes out on one. Every call
	// is safe to repeat, and this has net/http do so on another connection. An empty header is not sent.
	req.Header[IdempotencyHeader] = nil
	if c.idempotencyKey != "" {
		req.Header.Set(IdempotencyHeader, c.idempotencyKey)
	}
	if call.body != nil {
		req.Header.Set("Content-Type", call.bodyType)
		req.GetBody = func() (io.ReadCloser, error) {
			return io.NopCloser(io.NewSectionReader(call.body, 0, call.body.Size())), nil
		}
		req.Body, _ = req.GetBody()
		req.ContentLength = call.body.Size()
	}
	if c.protect != "" {
		req.Header.Set(ProtectHeader, c.protect)
	}
	if c.place != "" {
		req.Header.Set(PlaceHeader, c.place)
	}
	if c.token != "" && strings.HasPrefix(call.path, "/api/") {
		req.Header.Set("Authorization", "Bearer "+c.token)
	}
	resp, err := c.HTTP.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 == 2 {
		return read(resp.Body)
	}
	refusal := &Error{}
	said, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorBody)) // the status will do without it
	if json.Unmarshal(said, refusal) != nil || refusal.Message == "" {
		refusal.Message = fmt.Sprintf("%s answered %s", c.server, resp.Status)
		if strings.HasPrefix(resp.Header.Get("Content-Type"), "text/plain") {
			refusal.Message += fmt.Sprintf(": %.200q", bytes.TrimSpace(said))
		}
	}
	refusal.Status = resp.StatusCode
	return refusal
}

// Token is the token that the client sends.
func (c *Client) Token() string { return c.token }
