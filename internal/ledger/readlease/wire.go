package readlease

import (
	"context"
	"errors"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
)

const (
	grantPath    = "/v1/read-lease/grant"
	takeBackPath = "/v1/read-lease/take-back"
	listPath     = "/v1/read-lease/list"
	progressPath = "/v1/news"
)

// remote is what one Keeper asks of another.
type remote interface {
	grant(ctx context.Context, to holder) (decided member.LogIndex, err error)
	takeBack(ctx context.Context, from holder) error
	listLeases(ctx context.Context) (leaseList, error)
	progress(ctx context.Context, awaited member.LogIndex) (progress, error)
}

// holder is one run of a node.
type holder struct {
	Node    member.ID      `cbor:"1,keyasint"`
	Process uint64         `cbor:"2,keyasint"`
	History member.History `cbor:"3,keyasint"`
	// Lent is what is left of its loan, as it gives its lease back.
	Lent time.Duration `cbor:"20,keyasint,omitempty"`
	// Length is the most that the lease which it asks for will last.
	Length time.Duration `cbor:"30,keyasint,omitempty"`
}

// leaseList has the last decision, and the time that is left of each lease that may not cover it.
type leaseList struct {
	Decided member.LogIndex             `cbor:"1,keyasint"`
	Left    map[member.ID]time.Duration `cbor:"2,keyasint"`
}

// progress is how far a node's ledger has come.
type progress struct {
	History member.History  `cbor:"1,keyasint"`
	Applied member.LogIndex `cbor:"2,keyasint"`
	Decided member.LogIndex `cbor:"3,keyasint"`
	// Lent is how much longer a cache may go by what the node said before.
	Lent time.Duration `cbor:"20,keyasint,omitempty"`
	// Outgrown says that its lease is from before the length rose.
	Outgrown bool `cbor:"30,keyasint,omitempty"`
}

// New returns the Keeper of a node that has just started, and serves the other nodes' calls.
// The node has no lease until Run has renewed one.
func New(cfg Config, net *peer.Network) *Keeper {
	k := newKeeper(cfg, func(id member.ID) remote { return overNetwork{net, id} })
	peer.HandleCall(net, grantPath, func(ctx context.Context, _ member.ID, to holder) (member.LogIndex, error) {
		return k.grant(ctx, to)
	})
	peer.HandleCall(net, takeBackPath, func(ctx context.Context, caller member.ID, from holder) (struct{}, error) {
		if caller == member.None || caller != from.Node {
			return struct{}{}, errors.New("a node gives back only its own lease")
		}
		return struct{}{}, k.takeBack(ctx, from)
	})
	net.OpenToAnyone("POST " + takeBackPath) // a node that was removed does so as it stops
	peer.HandleCall(net, listPath, func(ctx context.Context, _ member.ID, _ struct{}) (leaseList, error) {
		return k.listLeases(ctx)
	})
	peer.HandleCall(net, progressPath, func(ctx context.Context, _ member.ID, awaited member.LogIndex) (progress, error) {
		return k.progress(ctx, awaited)
	})
	return k
}

type overNetwork struct {
	net  *peer.Network
	node member.ID
}

func (r overNetwork) grant(ctx context.Context, to holder) (decided member.LogIndex, err error) {
	err = r.net.Call(ctx, r.node, grantPath, to, &decided)
	return decided, err
}

func (r overNetwork) takeBack(ctx context.Context, from holder) error {
	return r.net.Call(ctx, r.node, takeBackPath, from, nil)
}

func (r overNetwork) listLeases(ctx context.Context) (list leaseList, err error) {
	err = r.net.Call(ctx, r.node, listPath, struct{}{}, &list)
	return list, err
}

func (r overNetwork) progress(ctx context.Context, awaited member.LogIndex) (state progress, err error) {
	err = r.net.Call(ctx, r.node, progressPath, awaited, &state)
	return state, err
}
