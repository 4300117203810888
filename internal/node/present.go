package node

import (
	"context"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/raft"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/node/present"
	"github.com/wick-cluster/wick/internal/operate/admin"
	"github.com/wick-cluster/wick/internal/serve/origin"
	"github.com/wick-cluster/wick/internal/storage/provenance"
)

// A node answers only from a present that it can vouch for. It can't while its ledger is in doubt or
// behind, in a history that the cluster has left, or in one that lacks its backup.

const newsPath = "/v1/news"

func (n *node) followPresent() {
	n.unsettled = sync.OnceValue(func() *ledger.Unsettled { return ledger.ReadUnsettled(n.consensus.Unsettled()) })
	n.note.Store(provenance.Open(n.store, nil, nil).Restrictions())
	n.present = present.New(present.Config{
		Self: n.Self, Consensus: n.consensus, Ledger: n.ledger, Access: admin.CredentialPrefixes, Forgetful: n.lacksNote,
		Ask: func(ctx context.Context, other member.ID, awaited member.LogIndex) (news present.News, err error) {
			err = n.net.Call(ctx, other, newsPath, awaited, &news)
			return news, err
		},
	})
	peer.HandleCall(n.net, newsPath, func(ctx context.Context, _ member.ID, awaited member.LogIndex) (present.News, error) {
		return n.present.Tell(ctx, awaited), nil
	})
	n.spawn(n.present.Beat, n.present.Confirm)
}

// vouchForMedia is an origin.Present.
func (n *node) vouchForMedia(ctx context.Context, until time.Time) (*ledger.Unsettled, error) {
	switch vouches := !n.consensus.Superseded() && n.present.Await(ctx, until); {
	case n.consensus.Superseded():
		return nil, origin.ErrSuperseded
	case !vouches:
		return nil, origin.ErrCatchingUp
	case n.awaitsRestore():
		return nil, origin.ErrAwaitsRestore
	case n.consensus.Standing() != raft.Current:
		return n.unsettled(), nil
	}
	return nil, nil
}

func (n *node) awaitsRestore() bool { return n.ledger.AwaitsRestore(n.consensus.History()) }

// lacksNote reports whether the ledger has yet to take in the restrictions that the disk had noted when the
// node started. A recovery serves nothing anyway, and takes in all the notes as it ends.
func (n *node) lacksNote() bool {
	note := n.note.Load()
	if note == nil || n.awaitsRestore() {
		return false
	}
	seen, _ := n.ledger.HasSeen(note) // in doubt, the restriction wins
	if seen {
		n.note.Store(nil)
	}
	return !seen
}
