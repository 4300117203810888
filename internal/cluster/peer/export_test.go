package peer

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// Detour sends this node's traffic to another through a go-between.
func (n *Network) Detour(to, via member.ID) { n.link(to).reroute(n.link(to).path(), via, time.Time{}) }

// GoBetween is the node that the traffic to another goes through, or None.
func (n *Network) GoBetween(to member.ID) member.ID { return n.link(to).path().via }
