package demand

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/room"
)

// View is the coordinator's latest word. Without one that is current, it names no coordinator
// and no node as up.
func (c *Client) View() wire.View {
	view := *c.view.Load()
	if c.UnconfirmedFor() >= RefuseAfter {
		return wire.View{Epoch: view.Epoch}
	}
	return view
}

// SlotsAreShort reports whether new viewers get short ladders, or none.
func (c *Client) SlotsAreShort() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tables.UnservedFor(time.Now()) < RefuseAfter && c.tables.slotsAreShort()
}

// WaitsForSlot reports whether a viewer who may be playing waits for a segment whose job the coordinator has queued,
// while slots are short.
func (c *Client) WaitsForSlot(key media.Key) (waits bool) {
	c.locked(func(now time.Time) { waits = c.tables.Of(key.Title).waitsForSlot(now, key) })
	return waits
}

// UpNodes lists the nodes that are up, or none while this node is out of touch.
func (c *Client) UpNodes() member.Set { return c.View().Up }

// Up reports whether a node was up when the coordinator last said. Before it has, all may be.
// This node itself is up only while the coordinator hears it.
func (c *Client) Up(id member.ID) bool {
	if id == c.Net.Self() {
		return c.UnservedFor() < RefuseAfter && c.view.Load().Up.Has(id)
	}
	view := c.view.Load()
	return view.Epoch == 0 || view.Up.Has(id)
}

// UnconfirmedFor is the time since a majority last followed a coordinator that hears this node.
func (c *Client) UnconfirmedFor() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tables.UnconfirmedFor(time.Now())
}

// UnservedFor is the time since this node last knew that cold starts are served.
func (c *Client) UnservedFor() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tables.UnservedFor(time.Now())
}

// Room is what was last heard of the cluster's disks.
func (c *Client) Room() room.Outlook { return c.view.Load().Room }

// Fleet is what was last heard of the cluster's slots. It stands through an election, so that no autoscaler takes
// that for a lull.
func (c *Client) Fleet() wire.Fleet { return c.view.Load().Fleet }

// Workers asks the coordinator about every worker that is no member.
func (c *Client) Workers(ctx context.Context) (workers []wire.NodeState, err error) {
	err = c.call(ctx, wire.WorkersPath, struct{}{}, &workers)
	return workers, err
}

// Overview asks the coordinator about every node.
func (c *Client) Overview(ctx context.Context) (overview wire.Overview, err error) {
	err = c.call(ctx, wire.OverviewPath, struct{}{}, &overview)
	return overview, err
}

// Jobs asks the coordinator which segments of a title are queued or being encoded.
func (c *Client) Jobs(ctx context.Context, id media.TitleID) (jobs []wire.JobState, err error) {
	err = c.call(ctx, wire.JobsPath, id, &jobs)
	return jobs, err
}

func (c *Client) call(ctx context.Context, path string, request, reply any) error {
	leader, _ := c.Consensus.Leader()
	if leader == member.None {
		return ErrNoMajority
	}
	return c.Net.Call(ctx, leader, path, request, reply)
}
