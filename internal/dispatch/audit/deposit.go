package audit

// A worker with no folder forgets its tracks when it stops, and has a new id at its next start. So it deposits their
// names with members, under the name of its host. If a worker of that host is convicted, it has every member hand in
// what it holds for the host. This file is the worker's side, and deposits.go the members'.

import (
	"context"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	depositPath = "/v10/audit/deposit" // a deposit in
	recallPath  = "/v10/audit/recall"  // a host's name in

	// depositCopies is how many members get each name, so that it outlives the loss of one.
	depositCopies = 2
	depositWithin = 5 * time.Second
	recallWithin  = time.Minute
	// lastDepositWithin is short, since a worker that stops waits for it.
	lastDepositWithin = 250 * time.Millisecond
)

type deposit struct {
	Host   string          `cbor:"1,keyasint"`
	Tracks []media.TitleID `cbor:"2,keyasint"`
}

func (a *Auditor) deposits() bool { return a.Notebook == "" && a.Host != "" }

// keepDepositing deposits until ctx ends, and once more then.
func (a *Auditor) keepDepositing(ctx context.Context) {
	var keepers []member.ID
	for sleep.UntilTick(ctx, writeEvery) {
		keepers = a.depositSome(ctx, keepers)
	}
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastDepositWithin)
	defer cancel()
	a.depositSome(last, keepers)
}

// depositSome returns the members that took the names. The next go to the same, so that they need no new connections.
func (a *Auditor) depositSome(ctx context.Context, keepers []member.ID) (took []member.ID) {
	a.mu.Lock()
	names := a.unwritten[:min(len(a.unwritten), tracksPerCall)]
	a.mu.Unlock()
	if len(names) == 0 {
		return keepers
	}
	up := a.membersUp(member.None)
	wanted := min(depositCopies, len(up))
	others := slices.DeleteFunc(up, func(id member.ID) bool { return slices.Contains(keepers, id) })
	for _, id := range slices.Concat(keepers, others)[:wanted] {
		attempt, cancel := context.WithTimeout(ctx, depositWithin)
		if a.call(attempt, id, depositPath, deposit{a.Host, names}, nil) == nil {
			took = append(took, id)
		}
		cancel()
	}
	if len(took) == wanted && wanted > 0 {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.unwritten = a.unwritten[len(names):]
	}
	return took
}

// recallDeposits has each member hand in this host's tracks, until ctx ends. One that is down does so when it is back.
func (a *Auditor) recallDeposits(ctx context.Context) {
	var done member.Set
	for more := true; more; more = sleep.For(ctx, handInEvery) {
		for _, id := range slices.DeleteFunc(a.membersUp(member.None), done.Has) {
			attempt, cancel := context.WithTimeout(ctx, recallWithin)
			if a.call(attempt, id, recallPath, a.Host, nil) == nil {
				done.Add(id)
			}
			cancel()
		}
	}
}
