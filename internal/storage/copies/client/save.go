package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
	"github.com/wick-cluster/wick/internal/storage/copies/transfer"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	// Nodes that have just started refuse copies for a moment, so a save tries all again.
	saveRetry    = 100 * time.Millisecond
	saveRetryFor = 2 * time.Second
)

// ErrNoRoom means that too few nodes took a copy.
var ErrNoRoom = errors.New("too few nodes can take a copy")

// Save syncs two copies in two zones, or else on two hosts, and returns the claim that they support, without its epoch. body must not be
// modified afterwards.
//
// One copy stays here, if this node holds copies. The other goes where it will be asked for. That is its viewer's
// origin, or else the segment's home, which is the node that the balancer will ask. Save goes around nodes that are
// slow, full or dead, this one included. The copies share a host only when no node of another host can take one.
func (s *Client) Save(ctx context.Context, key media.Key, body []byte, priority media.Priority, origin member.ID) (claim saved.Claim, err error) {
	claim = saved.Claim{Key: key, Digest: media.Sum(body), Size: uint32(len(body)), Checksum: media.ChecksumOf(body)}
	first := s.FirstChoices(key, priority, origin)
	start := time.Now()
	for {
		p := placement{Client: s, name: disk.Copy{Key: key, Digest: claim.Digest}, body: body, priority: priority, first: first, worst: unfit}
		if priority >= media.Pinned { // prewarm can wait for room there
			p.least = s.widestSeparationFrom(first[0])
		}
		claim.Receipts, err = p.run(ctx)
		if err == nil && !priority.Background() {
			s.cfg.Metrics.SaveSeconds.Observe(time.Since(start).Seconds())
		}
		if !errors.Is(err, ErrNoRoom) {
			return claim, err
		}
		if p.deleted {
			return claim, transfer.ErrDeleted
		}
		if time.Since(start) > saveRetryFor {
			s.traffic.NoteNoRoom()
			return claim, err
		}
		time.Sleep(saveRetry)
	}
}

// FirstChoices lists the nodes that a save tries before any other.
func (s *Client) FirstChoices(key media.Key, priority media.Priority, origin member.ID) []member.ID {
	// If the viewer got the segment before from its home, the balancer will send this request to its home too.
	followsHomes := origin != member.None && priority == media.Lookahead && origin == s.HomeInZoneOf(origin, key.At(key.Index-1).String())
	switch file := key.String(); {
	case origin == member.None: // the home comes first, so that it has its copy even if it shares a host with this node
		return append([]member.ID{s.HomeOf(file), s.cfg.Self}, s.homesOf(file)...)
	case followsHomes: // the balancer may have all nodes, or those of the origin's zone
		homes := slices.Compact([]member.ID{s.HomeInZoneOf(origin, file), s.HomeOf(file)})
		return slices.Concat(homes, []member.ID{s.cfg.Self}, s.homesOf(file))
	case s.cfg.Own == nil:
		return []member.ID{origin, s.HomeOf(file)}
	case s.isNeighbour(origin): // only one of the two gets a copy
		return []member.ID{origin, s.cfg.Self}
	}
	return []member.ID{s.cfg.Self, origin}
}

// Targets says where Replicate may put a copy.
type Targets struct {
	Least member.Separation // fail rather than leave the copies closer
	Among member.Set        // if set, no other node
	Here  bool              // this node comes first
	// Holders is how many the segment should have, if that is more than Wanted. To fall short of it is no failure.
	Holders int
}

// Replicate makes, in the background, the copies that a segment lacks beside those on keep,
// and returns their receipts.
func (s *Client) Replicate(ctx context.Context, c disk.Copy, body []byte, keep []member.ID, targets Targets) ([]saved.Receipt, error) {
	receipts, err := s.replication(c, body, keep, targets).run(ctx)
	if err != nil {
		return nil, err
	}
	return s.addExtraCopies(ctx, c, body, keep, receipts, targets), nil
}

func (s *Client) replication(c disk.Copy, body []byte, keep []member.ID, targets Targets) *placement {
	p := &placement{Client: s, name: c, body: body, priority: media.Restore, worst: unreliable, least: targets.Least, among: targets.Among}
	p.first = append([]member.ID{s.HomeOf(c.Key.String())}, s.homesOf(c.Key.String())...)
	if targets.Here {
		p.first = []member.ID{s.cfg.Self}
	}
	for _, id := range keep {
		m, _ := s.cfg.Net.Member(id)
		p.held = append(p.held, attempt{node: m, kept: true})
		p.tried.Add(id)
	}
	return p
}
