package node

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/admin"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// A node is ready when a balancer should send it viewers, which is what /readyz answers. It draws a random boot
// number at each start, and is not ready before it has committed that to the ledger and applied it. That proves
// that it has caught up, and ends the receipts that it gave before the restart.

const (
	// electionGrace keeps a node ready through most elections, which every node sees at once. It
	// leaves a viewer of a node that is cut off the time to start on another.
	electionGrace = 1300 * time.Millisecond
	// maxLag is how far the ledger of a node that is ready may trail the coordinator's.
	maxLag      = 2 * time.Second
	bootTimeout = 5 * time.Second
)

// The reasons for which a node is not ready.
var (
	errLeaving     = errors.New("stopping")
	errRemoved     = errors.New("being removed from the cluster")
	errCatchingUp  = errors.New("catching up with the cluster, so what it knows may be stale")
	errNoLeader    = errors.New("no coordinator is in reach")
	errLagging     = errors.New("its ledger lags behind the coordinator's")
	errDegraded    = errors.New("it keeps answering the coordinator late: check its network, CPU and disk")
	errSuperseded  = errors.New("the cluster went on from another history than this folder's: keep a copy of the folder, empty it but for segments/, and start the node again")
	errInDoubt     = errors.New(`a lost ledger may have removed this node: "wick status" says what to do`)
	errUnrestored  = errors.New(`the cluster was recovered, and waits for "wick ledger restore"`)
	errUnconfirmed = errors.New(`the cluster was restored, and waits for "wick recover --serve"`)
	errUnfounded   = errors.New(`it knows no cluster yet: it waits for the other members to call, or for "wick found" if the cluster is new, or for "wick recover" if most folders are lost`)
)

// isCurrent reports whether the ledger names this boot, and has a version from which the node may work.
func (n *node) isCurrent() bool { return n.noted.Load() && !n.ledger.TooOld() }

// unavailable says why the node takes no encodes, or "" if it does.
func (n *node) unavailable() string {
	switch {
	case n.leaving.Load():
		return errLeaving.Error()
	case !n.isCurrent():
		return errCatchingUp.Error()
	case n.copies.Draining(n.Self):
		return "draining"
	}
	return ""
}

// heartbeat describes the node as a holder of copies.
func (n *node) heartbeat() wire.Holder {
	described := n.copies.Disk()
	described.Voteless = n.consensus.Voteless()
	described.InOneZone, described.CountedIn = n.repairer.InOneZone()
	return wire.Holder{Disk: described, UnderReplicated: n.repairer.UnderReplicated(), Unfit: n.unavailable() != ""}
}

// unreadyForViewers says why the node should get no viewers, or nil if it should.
func (n *node) unreadyForViewers() error {
	err := n.unreadyAfter(n.demand.UnservedFor())
	if err == nil && n.mayBeRemoved.Load() {
		return errInDoubt
	}
	if err == nil && n.ledger.AwaitsServe(n.consensus.History()) {
		return errUnconfirmed
	}
	if err == nil && n.servesNothing() {
		return errUnrestored
	}
	return err
}

// unreadyForSaved is unreadyForViewers for a balancer that uses no node at all when all are unready. A lost majority
// makes every node unready at once, so that reason counts only once the node has stopped serving saved segments.
// Any other is the node's own, and the rest can take its viewers.
func (n *node) unreadyForSaved(ctx context.Context) error {
	err := n.unreadyForViewers()
	if errors.Is(err, errNoLeader) && n.mayAnswerViewers(ctx, time.Now()) == nil {
		return nil
	}
	return err
}

// unreadyForCommands says why a command should prefer another node. Unlike a viewer, it may need this one's disk.
func (n *node) unreadyForCommands() error {
	err := n.unready()
	if err == nil && n.diskStalled() {
		return disk.ErrStalled
	}
	return err
}

// unready says why the node should get no commands, such as the restore that it may await. Those need commits, which
// viewers can do without for a while.
func (n *node) unready() error { return n.unreadyAfter(n.demand.UnconfirmedFor()) }

// unreadyAfter takes the time for which the coordinator has been of no use.
func (n *node) unreadyAfter(outage time.Duration) error {
	switch {
	case n.leaving.Load():
		return errLeaving
	case roster.Leaving(n.ledger, n.Self):
		return errRemoved
	case n.consensus.Superseded():
		return errSuperseded
	case !n.consensus.Founded():
		return errUnfounded
	case !n.isCurrent() || n.lacksTakedowns():
		return errCatchingUp
	case outage > electionGrace:
		return errNoLeader
	case n.consensus.Lag() > maxLag:
		return errLagging
	case n.readLease.Left() == 0:
		return errCatchingUp
	case n.demand.Room().Degraded.Has(n.Self):
		return errDegraded
	}
	return nil
}

func (n *node) describe() api.Process {
	p := api.Process{Node: n.Self.String(), Version: n.Version, Started: n.started, Ready: true, History: n.consensus.History().String()}
	if err := n.unready(); err != nil {
		p.Ready, p.Unready = false, err.Error()
	}
	p.Authority = n.net.Authority().String()
	if onDisk := n.fileOnDisk().Own; onDisk != (peer.Authority{}) {
		p.AuthorityOnDisk = onDisk.String()
	}
	for _, id := range n.consensus.Apart() {
		p.Apart = append(p.Apart, id.String())
	}
	return p
}

func newBoot() member.Boot {
	var b [8]byte
	_, _ = rand.Read(b[:]) // documented never to fail
	return member.Boot(binary.BigEndian.Uint64(b[:]) | 1)
}

// keepBootNoted puts this boot in the ledger, which voids the receipts of earlier ones: the disk
// may have been wiped or rolled back since. If another boot displaces it, a second process has
// voted and taken copies in this node's name. That is a rollback too, so the node starts again.
func (n *node) keepBootNoted(ctx context.Context) {
	changed := n.watchLedger(func(c ledger.Change) bool { return c.Boots || c.Restored })
	select {
	case <-n.consensus.Ready():
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		noted := n.ledger.Boot(n.Self) == n.boot
		switch was := n.noted.Swap(noted); {
		case was && !noted:
			n.Log.Error("another process has run as this node; starting again")
			n.halt(ErrRestart)
			return
		case !noted:
			n.noteBoot(ctx)
			continue
		case !was:
			n.Log.Info("ready", "after", time.Since(n.started))
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (n *node) noteBoot(ctx context.Context) {
	attempt, cancel := context.WithTimeout(ctx, bootTimeout)
	defer cancel()
	note := n.ledger.NoteBoot(n.Self, n.boot)
	note.Settings = append(note.Settings, n.ledger.RecallJoin(n.machine())...)
	note.Settings = append(note.Settings, admin.SecretNote(n.Self, n.Cluster)...)
	note.Settings = append(note.Settings, n.ledger.NoteFolder(n.Self, n.folder, n.beganEmpty, n.consensus.History())...)
	note.Settings = append(note.Settings, n.Flags.Note(n.ledger, n.Self)...)
	if n.mayStartCold(attempt) {
		n.ledger.NoteColdStart(&note, n.boot, n.archiveLocation() != "")
	}
	_, err := n.commit.Commit(attempt, note)
	if err == nil {
		err = n.consensus.Barrier(attempt)
	}
	if err != nil && ctx.Err() == nil {
		n.Log.Warn("could not note this start in the ledger yet", "error", err)
	}
}
