// Package client puts the copies of a segment on two members. It needs no ledger and no disk, so a
// worker that is no member uses it too. The holder's side is package copies.
package client

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
	"github.com/wick-cluster/wick/internal/storage/copies/transfer"
	"github.com/wick-cluster/wick/internal/storage/disk"
	"github.com/wick-cluster/wick/internal/storage/room"
)

// Wanted is how many copies a saved segment has.
const Wanted = 2

// Config wires a Client.
type Config struct {
	Self member.ID
	Net  *peer.Network
	Own  *OwnDisk // nil on a node that holds no copies

	// Up, Room and Draining only order attempts, so they may be wrong.
	Up       func(member.ID) bool
	Room     func() room.Outlook
	Draining func(member.ID) bool

	// A member shares Traffic and Shunned between its saves and its fetches.
	Traffic *transfer.Traffic
	Shunned *transfer.Shunned

	Metrics transfer.Metrics
}

// OwnDisk is how a member's client reaches the holder in its own process.
type OwnDisk struct {
	Hold     func(ctx context.Context, c disk.Copy, body []byte, p media.Priority) (saved.Receipt, error)
	KeepPart func(key media.Key, part int, output []byte)
}

// Client saves the segments that one node makes.
type Client struct {
	cfg       Config
	ctx       context.Context
	traffic   *transfer.Traffic
	shunned   *transfer.Shunned
	puts      *transfer.Hedger
	ring      atomic.Pointer[ring]
	sentAhead sync.Map // media.Key to member.ID

	awaitsHost func(media.Key)
}

// New returns a Client. What it sends in the background ends with ctx.
func New(ctx context.Context, cfg Config) *Client {
	return &Client{cfg: cfg, ctx: ctx, traffic: cfg.Traffic, shunned: cfg.Shunned, puts: transfer.NewHedger(0), awaitsHost: func(media.Key) {}}
}

// OnAwaitHost has f called when a save has two copies on one host, and only waits for a slow second host. Call it
// before any Save.
func (s *Client) OnAwaitHost(f func(media.Key)) { s.awaitsHost = f }

// Tight reports whether this node makes background segments faster than it can store them.
func (s *Client) Tight() bool { return s.traffic.Behind() }
