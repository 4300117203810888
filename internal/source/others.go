package source

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// others lists the other nodes that are up.
func (l *Library) others() []member.ID {
	if l.config.Nodes == nil {
		return nil
	}
	return l.config.Nodes.Others()
}

// peerPatience is how long a node is waited for, if to do without it would take longer.
func (l *Library) peerPatience() time.Duration { return max(time.Second, l.heardWithin) }
