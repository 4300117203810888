package node

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/dispatch/directory"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin"
	"github.com/wick-cluster/wick/internal/recovery/merger"
	"github.com/wick-cluster/wick/internal/source"
)

// tokenPatience is how long the node tries to confirm that it is current, before it judges a worker's token.
const tokenPatience = 2 * time.Second

// welcomeWorkers lets workers join by this node, and follow the cluster through it.
func (n *node) welcomeWorkers(flawed func(media.TitleID, string)) {
	publisher := directory.Publish(n.net, n.directory, n.grantWorker)
	n.consensus.OnLeader(func(member.ID, member.Epoch) { publisher.Hurry() })
	n.ledger.Watch(func(change ledger.Change) {
		if change.Shares {
			publisher.Hurry()
		}
	})
	peer.HandleCall(n.net, source.FlawPath, func(_ context.Context, _ member.ID, f source.Flaw) (struct{}, error) {
		flawed(f.Track, f.Reason)
		return struct{}{}, nil
	})
	n.net.OpenToWorkers("POST " + source.FlawPath)
}

func (n *node) directory() directory.Directory {
	d := directory.Directory{History: n.consensus.History(), Members: n.net.Members(), Room: n.demand.Room(), Builds: n.popularBuilds()}
	d.Coordinator, d.Epoch = n.consensus.Leader()
	d.Shares = n.ledger.Shares()
	d.Authority, d.Authorities = n.net.Authority(), append(n.net.Outgoing(), n.net.Authority())
	for _, m := range d.Members {
		if n.demand.Up(m.ID) {
			d.Up.Add(m.ID)
		}
		if n.copies.Draining(m.ID) {
			d.Draining.Add(m.ID)
		}
	}
	return d
}

// serveSuccessions gives them with 503 while a recovery may yet bring more.
func (n *node) serveSuccessions(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	if !n.mayAnswer(r.Context(), time.Now()) || n.awaitsRestore() {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(w).Encode(merger.Successions(n.ledger)) // the worker asks again
}

// grantWorker judges a worker's token. A refusal ends the worker, so only a ledger that is proved current gives one.
func (n *node) grantWorker(ctx context.Context, token string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, tokenPatience)
	defer cancel()
	if !n.mayAnswer(ctx, time.Now().Add(tokenPatience)) || n.awaitsRestore() {
		return "", errCatchingUp
	}
	if grant, known := admin.WorkerGrant(n.ledger, token); known {
		return grant, nil
	}
	if n.consensus.Barrier(ctx) != nil {
		return "", errCatchingUp
	}
	if grant, known := admin.WorkerGrant(n.ledger, token); known {
		return grant, nil
	}
	return "", directory.ErrRefused
}
