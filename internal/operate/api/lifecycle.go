package api

import (
	"context"
	"io"
	"time"
)

// Process asks the node about itself.
func (c *Client) Process(ctx context.Context) (Process, error) {
	return GetNode.call(ctx, c, None{})
}

// Restart has the node restart in place. It returns the process that is being replaced.
func (c *Client) Restart(ctx context.Context) (Process, error) {
	return RestartNode.call(ctx, c, None{})
}

// PausePrewarm pauses or resumes background prewarm.
func (c *Client) PausePrewarm(ctx context.Context, paused bool) error {
	if paused {
		return PausePrewarm.do(ctx, c, None{})
	}
	return ResumePrewarm.do(ctx, c, None{})
}

// AddNode makes m, which has no id yet, a member. It returns m with its id.
func (c *Client) AddNode(ctx context.Context, m Member) (Member, error) {
	return AddNode.call(ctx, c, m)
}

// Drain begins to move a node's copies to others.
func (c *Client) Drain(ctx context.Context, id string) error {
	return DrainNode.at(id).do(ctx, c, None{})
}

// Undrain puts a node back in service.
func (c *Client) Undrain(ctx context.Context, id string) error {
	return UndrainNode.at(id).do(ctx, c, None{})
}

// RemoveNode removes a node that holds no copy, or, with force, one that is down.
func (c *Client) RemoveNode(ctx context.Context, id string, force bool) error {
	return RemoveNode.at(id).with("force", ifSet(force)).do(ctx, c, None{})
}

// RotateToken gives a new admin token. The present one stays good for the grace.
func (c *Client) RotateToken(ctx context.Context, grace time.Duration) (string, error) {
	next, err := RotateToken.call(ctx, c, RotateRequest{Grace: new(grace.Seconds())})
	return next.Token, err
}

// Backup has read take a backup of the ledger.
func (c *Client) Backup(ctx context.Context, read func(io.Reader) error) error {
	return c.exchange(ctx, call{method: GetBackup.Method, path: GetBackup.Path, accept: binaryType}, read)
}

// Restore merges a backup into the ledger.
func (c *Client) Restore(ctx context.Context, backup Content) (result RestoreResult, err error) {
	err = c.exchange(ctx, call{RestoreBackup.Method, RestoreBackup.Path, binaryType, jsonType, backup}, c.into(&result))
	return result, err
}

// Remains asks what the node has of the ledger. It needs the operator's cluster file.
func (c *Client) Remains(ctx context.Context) (Remains, error) {
	return GetRemains.call(ctx, c, None{})
}

// Found has a new node begin a cluster. It needs the operator's cluster file.
func (c *Client) Found(ctx context.Context, members ...Member) error {
	return FoundCluster.do(ctx, c, MembersRequest{members})
}

// AcceptLoss lets the node recover without a majority of folders. It needs the operator's cluster file.
// othersMayRun says that nodes which are not among the members may still be running.
func (c *Client) AcceptLoss(ctx context.Context, members []Member, othersMayRun bool) error {
	return AcceptLoss.with("others", ifSet(othersMayRun)).do(ctx, c, MembersRequest{members})
}

// Reopen has a recovered cluster serve media without a backup. It needs the operator's cluster file.
func (c *Client) Reopen(ctx context.Context) (ReopenResult, error) {
	return Reopen.call(ctx, c, None{})
}

// OthersRequest names the node with the highest id that anyone has heard of.
type OthersRequest struct {
	Member
	// Joins has the names of joins in the operator's cluster file, by id, for a ledger that has lost them.
	Joins map[string]string `json:"joins,omitempty"`
}

// Machine is one of the nodes that have had an id.
type Machine struct {
	ID   string `json:"id"`
	Join string `json:"join,omitempty"` // the random name of its join; a founder has none
}

// RevokeOthers ends the certificate of every id up to that of newest, unless it is a member's. It needs the operator's cluster file.
func (c *Client) RevokeOthers(ctx context.Context, newest Member, joins map[string]string) error {
	return RevokeOthers.do(ctx, c, OthersRequest{newest, joins})
}
