package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A node's id belongs to the process that answers at its peer address, which the kernel gives to
// one process only. Any other, such as one started on a copy of the folder, stops.
const twinCheck = 500 * time.Millisecond

var errTwin = errors.New("another process runs as this node")

// checkAddress reports whether this process is known to hold the node's address. A network may
// not let a node call itself, so only another process's answer is an error.
func (n *node) checkAddress(ctx context.Context, self member.Member) (held bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, twinCheck)
	defer cancel()
	held, err = n.net.HoldsAddress(ctx, self)
	if err == nil && !held {
		return false, fmt.Errorf(`%w: %s answers at %s; stop it first, or add a node with "wick join"`, errTwin, n.Self, self.PeerAddr)
	}
	return held, nil
}

// watchForTwin checks the address that the cluster knows until this process answers there, and
// again whenever the node is not ready, since a name may move to another machine.
func (n *node) watchForTwin(ctx context.Context) {
	var held member.Member
	for sleep.UntilTick(ctx, twinCheck) {
		self, listed := n.net.Member(n.Self)
		if !listed {
			continue
		}
		if self == held && n.unready() == nil {
			continue
		}
		switch ok, err := n.checkAddress(ctx, self); {
		case err != nil:
			n.halt(err)
		case ok:
			held = self
		}
	}
}
