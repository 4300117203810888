package api

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"time"
)

// Process asks the node about itself.
func (c *Client) Process(ctx context.Context) (Process, error) {
	return get[Process](ctx, c, "/api/v1/node")
}

// Restart has the node restart in place. It returns the process that is being replaced.
func (c *Client) Restart(ctx context.Context) (old Process, err error) {
	err = c.Call(ctx, http.MethodPost, "/api/v1/node/restart", nil, &old)
	return old, err
}

// PausePrewarm pauses or resumes background prewarm.
func (c *Client) PausePrewarm(ctx context.Context, paused bool) error {
	if paused {
		return c.change(ctx, http.MethodPost, "/api/v1/prewarm/pause", nil, nil)
	}
	return c.change(ctx, http.MethodPost, "/api/v1/prewarm/resume", nil, nil)
}

// AddNode makes m, which has no id yet, a member. It returns m with its id.
func (c *Client) AddNode(ctx context.Context, m Member) (added Member, err error) {
	err = c.change(ctx, http.MethodPost, "/api/v1/nodes", m, &added)
	return added, err
}

// Drain begins to move a node's copies to others.
func (c *Client) Drain(ctx context.Context, id string) error {
	return c.change(ctx, http.MethodPut, nodePath(id)+"/drain", nil, nil)
}

// Undrain puts a node back in service.
func (c *Client) Undrain(ctx context.Context, id string) error {
	return c.change(ctx, http.MethodDelete, nodePath(id)+"/drain", nil, nil)
}

// RemoveNode removes a node that holds no copy, or, with force, one that is down.
func (c *Client) RemoveNode(ctx context.Context, id string, force bool) error {
	path := nodePath(id)
	if force {
		path += "?force=1"
	}
	return c.change(ctx, http.MethodDelete, path, nil, nil)
}

func nodePath(id string) string { return "/api/v1/nodes/" + url.PathEscape(id) }

// RotateToken gives a new admin token. The present one stays good for the grace.
func (c *Client) RotateToken(ctx context.Context, grace time.Duration) (string, error) {
	var next Token
	err := c.change(ctx, http.MethodPost, "/api/v1/token/rotate", RotateRequest{Grace: grace.Seconds()}, &next)
	return next.Token, err
}

// Backup has read take a backup of the ledger.
func (c *Client) Backup(ctx context.Context, read func(io.Reader) error) error {
	return c.exchange(ctx, call{method: http.MethodGet, path: "/api/v1/ledger", accept: binaryType}, read)
}

// Restore merges a backup into the ledger.
func (c *Client) Restore(ctx context.Context, backup Content) (result RestoreResult, err error) {
	err = c.exchange(ctx, call{http.MethodPost, "/api/v1/ledger", binaryType, jsonType, backup}, c.into(&result))
	return result, err
}

// Remains asks what the node has of the ledger. It needs the operator's cluster file.
func (c *Client) Remains(ctx context.Context) (Remains, error) {
	return get[Remains](ctx, c, "/api/v1/recovery")
}

// Found has a new node begin a cluster. It needs the operator's cluster file.
func (c *Client) Found(ctx context.Context, members ...Member) error {
	return c.Call(ctx, http.MethodPost, "/api/v1/recovery/found", MembersRequest{members}, nil)
}

// AcceptLoss lets the node recover without a majority of folders. It needs the operator's cluster file.
// othersMayRun says that nodes which are not among the members may still be running.
func (c *Client) AcceptLoss(ctx context.Context, members []Member, othersMayRun bool) error {
	path := "/api/v1/recovery"
	if othersMayRun {
		path += "?others=1"
	}
	return c.Call(ctx, http.MethodPost, path, MembersRequest{members}, nil)
}

// Reopen has a recovered cluster serve media without a backup. It needs the operator's cluster file.
func (c *Client) Reopen(ctx context.Context) error {
	return c.Call(ctx, http.MethodPost, "/api/v1/recovery/reopen", nil, nil)
}

// RevokeOthers ends the certificate of every id up to that of newest, unless it is a member's. It needs the operator's cluster file.
func (c *Client) RevokeOthers(ctx context.Context, newest Member) error {
	return c.Call(ctx, http.MethodPost, "/api/v1/recovery/revoke", newest, nil)
}
