// Package audit finds a machine that makes wrong bytes, by encoding a sample of its segments twice.
//
// A segment's hash is that of its first encode, so nothing else can show that a faulty machine got it wrong.
// The node that made a segment, its maker, therefore asks a member to repeat it now and then (sample.go).
// If the two differ, that member asks another for a third encode (judge.go). Whoever is outvoted has erred:
// it says so in its reports, which puts it out of service, and hands in the tracks that it has worked on.
//
// This trusts every node to follow the protocol. It finds faults, not fraud. The coordinator has no
// part in it, so a check outlives an election, and costs the queue nothing.
package audit

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/media"
)

// The calls that a member answers. Workers make the first two.
const (
	checkPath   = "/v5/audit/check"   // a sample in, a verdict out
	suspectPath = "/v5/audit/suspect" // names of the caller's tracks in
	repeatPath  = "/v5/audit/repeat"  // a key in, a digest out
)

// checkWithin bounds a whole check, of up to three encodes on one slot each.
const checkWithin = 10 * time.Minute

// A sample is a segment as its maker made it.
type sample struct {
	Key    media.Key    `cbor:"1,keyasint"`
	Digest media.Digest `cbor:"2,keyasint"`
}

// A verdict ends a check. Its values are sent between nodes, and label wick_checks_total.
type verdict string

const (
	agreed       verdict = "agreed"
	makerErred   verdict = "maker_erred"
	checkerErred verdict = "checker_erred"
	undecided    verdict = "undecided" // no third encode could be had, or it matched neither
)

// Config wires an Auditor.
type Config struct {
	Members *rendezvous.Nodes
	// CheckFirst has the first segment checked, as suits a worker, which may not live long. Otherwise
	// the node begins as if it had just been checked.
	CheckFirst bool
	// Notebook, if set, is a file in which the names of the node's tracks outlast its process.
	Notebook string
	// Host, if set, is the name under which members keep them for a node with no Notebook.
	Host string
	Log  *slog.Logger
}

// Auditor has a sample of one node's segments checked.
type Auditor struct {
	Config
	samples chan sample
	guilty  chan struct{} // closed once erred is set

	mu        sync.Mutex
	tracks    map[media.TitleID]struct{} // that the node has worked on, and not handed in
	unwritten []media.TitleID            // those that the Notebook or the members lack
	erred     string
	busy      bool      // a sample is being checked
	earliest  time.Time // no sample is taken before this
	latest    time.Time // from then on, one is taken however few segments were made
	made      int       // segments since the last check
}

// New returns an Auditor, which works once Run is called.
func New(c Config) *Auditor {
	a := &Auditor{Config: c, samples: make(chan sample, 1), guilty: make(chan struct{}), tracks: map[media.TitleID]struct{}{}}
	if c.Notebook != "" {
		a.readNotebook()
	}
	if !c.CheckFirst {
		a.noteChecked(time.Now())
	}
	return a
}

// Inherit takes over what an earlier Auditor of the same process knew, once that has stopped. Call it before Run.
// A worker that joins again has a new id, and is still the same machine.
func (a *Auditor) Inherit(earlier *Auditor) {
	earlier.mu.Lock()
	defer earlier.mu.Unlock()
	maps.Copy(a.tracks, earlier.tracks)
	a.erred, a.unwritten = earlier.erred, earlier.unwritten
	if a.erred != "" {
		close(a.guilty)
	}
}

// Run has samples checked until ctx ends.
func (a *Auditor) Run(ctx context.Context) {
	if a.Notebook != "" {
		go a.keepNotebook(ctx) // a disk that hangs must not hold up a stop
	}
	var running sync.WaitGroup
	defer running.Wait()
	depositing, stopDepositing := context.WithCancel(ctx)
	defer stopDepositing()
	if a.deposits() {
		running.Go(func() { a.keepDepositing(depositing) })
	}
	for {
		select {
		case s := <-a.samples:
			a.submit(ctx, s)
		case <-a.guilty:
			stopDepositing()
			running.Wait() // or a deposit could follow the recall, and be listed again at a later conviction
			if a.Host != "" {
				running.Go(func() { a.recallDeposits(ctx) })
			}
			a.handInTracks(ctx)
			return
		case <-ctx.Done():
			return
		}
	}
}

// Erred says how this node was found to make wrong bytes, or is empty. It lasts until the process ends.
func (a *Auditor) Erred() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.erred
}

// convict notes that two members have outvoted this node.
func (a *Auditor) convict(key media.Key) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.erred != "" {
		return
	}
	a.erred = "it made wrong bytes for " + key.String() + ", as two other encodes showed"
	a.Log.Error("this machine makes wrong bytes, and is out of service until it is restarted", "segment", key)
	close(a.guilty)
}

// membersUp lists the members that are up, but for one, in random order.
func (a *Auditor) membersUp(but member.ID) (ids []member.ID) {
	for _, m := range a.Members.Net.Members() {
		if m.ID != but && a.Members.Up(m.ID) {
			ids = append(ids, m.ID)
		}
	}
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}

// call asks a member for something that may take an encode, and gives up if the member goes down.
func (a *Auditor) call(ctx context.Context, to member.ID, path string, request, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, checkWithin)
	defer cancel()
	ctx, stop := a.Members.WhileUp(ctx, to)
	defer stop()
	return a.Members.Net.Call(ctx, to, path, request, reply)
}
