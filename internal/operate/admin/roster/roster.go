// Package roster adds and removes members, and lets them stop, on behalf of any node.
//
// The coordinator decides each change alone and in turn, so that two operators can't take the same
// id, or together leave the cluster without a majority.
package roster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/raft"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/commit"
)

const changePath = "/v1/roster"

// notice is the time between a node's mark and its removal, in which the node is unready but still
// works. Afterwards it can't get a viewer a cold segment.
const notice = 2 * time.Second

// Leaving reports whether a node is about to be removed, or has been.
func Leaving(l *ledger.Ledger, id member.ID) bool {
	_, marked := l.Setting(ledger.RemovedPrefix + id.String())
	return marked
}

// Consensus holds the membership.
type Consensus interface {
	Members() []member.Member
	Joining() []member.ID
	Spare(ctx context.Context, ids ...member.ID) error
	AddMember(ctx context.Context, m member.Member) error
	RemoveMember(ctx context.Context, id member.ID) error
	SetZones(ctx context.Context, zoneOfHost map[string]string) error
	Resign(ctx context.Context) error
	Barrier(ctx context.Context) error
}

// Config wires a Roster.
type Config struct {
	Net       *peer.Network
	Consensus Consensus
	Commit    *commit.Client
	Ledger    *ledger.Ledger
	View      func() wire.View
	Emptied   func() bool // reports whether this node's folder has no byte of a copy
	// AwaitsRestore reports whether the cluster is in recovery mode.
	AwaitsRestore func() bool
	// RotateKeys gives the settings that bring in a new signing key.
	RotateKeys func() ([]ledger.Setting, error)
}

// Roster changes who the members are. Every change is safe to repeat.
type Roster struct {
	Config
	turn     chan struct{}          // is full while a change is decided, which takes commits
	markedAt map[member.ID]sighting // guarded by turn
}

// Refusal is a change that must not be made.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// errOlderCoordinator is on the wire, and must not be reworded.
const errOlderCoordinator Refusal = "the coordinator runs an older version that does not know this change"

// ErrOvertaken refuses a change that was asked for before a decision that it would undo. It is on the wire too.
const ErrOvertaken Refusal = "another change of that node came first"

type action uint8

const (
	add action = iota + 1
	drain
	undrain
	remove
	forceRemove
	stop
	// Only the coordinator asks itself for these.
	finishRemoval
	abandonRemoval

	setZones
	followZones // which also only the coordinator asks for
)

type change struct {
	Action action        `cbor:"1,keyasint"`
	Member member.Member `cbor:"2,keyasint"`
	// Since is how far the asker's ledger had come. A cut can hold the change up for any time.
	Since member.LogIndex   `cbor:"3,keyasint,omitempty"`
	Zones map[string]string `cbor:"4,keyasint,omitempty"` // by host
}

type outcome struct {
	Member  member.Member `cbor:"1,keyasint"`
	Refusal Refusal       `cbor:"2,keyasint,omitempty"`
	// RotatesKeys is unset from a coordinator of version 9, which leaves that part of a forced removal to the asker.
	RotatesKeys bool `cbor:"3,keyasint,omitempty"`
}

// New returns a roster, and decides other nodes' changes whenever this one leads.
func New(cfg Config) *Roster {
	r := &Roster{Config: cfg, turn: make(chan struct{}, 1), markedAt: map[member.ID]sighting{}}
	peer.HandleCall(cfg.Net, changePath, func(ctx context.Context, _ member.ID, c change) (outcome, error) {
		return r.decide(ctx, c)
	})
	peer.HandleCall(cfg.Net, emptiedPath, r.serveEmptied)
	peer.HandleCall(cfg.Net, runsPath, serveRuns)
	return r
}

// Add makes m a member under the next free id, and returns it with that id.
func (r *Roster) Add(ctx context.Context, m member.Member) (member.Member, error) {
	out, err := r.ask(ctx, change{Action: add, Member: m})
	return out.Member, err
}

// Drain has a node's copies moved to others, and keeps new work from it.
func (r *Roster) Drain(ctx context.Context, id member.ID) error { return r.askOf(ctx, drain, id) }

// Undrain puts a node back in service.
func (r *Roster) Undrain(ctx context.Context, id member.ID) error { return r.askOf(ctx, undrain, id) }

// Remove ends the membership of a node that holds no copy. With force, a node that is down goes
// whatever it holds, and repair replaces its copies afterwards. The signing keys, which its folder has, are then rotated.
func (r *Roster) Remove(ctx context.Context, id member.ID, force bool) error {
	if !force {
		return r.askOf(ctx, remove, id)
	}
	out, err := r.ask(ctx, change{Action: forceRemove, Member: member.Member{ID: id}})
	if err != nil || out.RotatesKeys {
		return err
	}
	rotation, err := r.RotateKeys()
	if err != nil {
		return err
	}
	return r.set(ctx, rotation...)
}

func (r *Roster) askOf(ctx context.Context, a action, id member.ID) error {
	_, err := r.ask(ctx, change{Action: a, Member: member.Member{ID: id}})
	return err
}

type askedKey struct{}

// AskedAt gives a context whose changes undo no decision after an index. Zero stands for the present.
func AskedAt(ctx context.Context, at member.LogIndex) context.Context {
	return context.WithValue(ctx, askedKey{}, at)
}

func (r *Roster) ask(ctx context.Context, c change) (outcome, error) {
	asked, _ := ctx.Value(askedKey{}).(member.LogIndex)
	c.Since = cmp.Or(asked, r.Ledger.Applied())
	var out outcome
	err := r.Commit.AtLeader(ctx, func(ctx context.Context, leader member.ID) (err error) {
		if leader == r.Net.Self() {
			out, err = r.decide(ctx, c)
			return err
		}
		return r.Net.Call(ctx, leader, changePath, c, &out)
	})
	if err == nil && out.Refusal != "" {
		err = out.Refusal
	}
	return out, err
}

// decide runs on the leader. An error means that the change should be asked for again.
func (r *Roster) decide(ctx context.Context, c change) (outcome, error) {
	if c.Action == drain || c.Action == remove || c.Action == forceRemove {
		if err := r.awaitReports(ctx, c); err != nil {
			return outcome{}, err
		}
	}
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return outcome{}, ctx.Err()
	}
	s, err := r.currentState(ctx)
	if err != nil {
		return outcome{}, err
	}
	id := c.Member.ID
	switch c.Action {
	case add:
		m, refusal := s.admit(c.Member)
		if refusal != "" {
			return outcome{Member: m, Refusal: refusal}, nil
		}
		if slices.Contains(s.members, m) {
			return outcome{Member: m}, r.keep(ctx, m.ID)
		}
		if err := r.checkNoRemovalSince(c, s); err != nil {
			return verdict(err)
		}
		if !s.has(m.ID) {
			if _, err := r.Commit.Commit(ctx, ledger.Command{Settings: []ledger.Setting{ledger.Join(m.ID)}}); err != nil {
				return outcome{}, err
			}
		}
		return outcome{Member: m}, r.Consensus.AddMember(ctx, m)
	case drain:
		if refusal := s.mayDrain(id); refusal != "" {
			return outcome{Refusal: refusal}, nil
		}
		return verdict(r.mark(ctx, c, true, ledger.DrainPrefix))
	case undrain:
		if !s.has(id) {
			return outcome{Refusal: unknown(id)}, nil
		}
		// A removal that was cut short has left its mark.
		return verdict(r.mark(ctx, c, false, ledger.RemovedPrefix, forcedPrefix, ledger.DrainPrefix))
	case remove, forceRemove:
		if refusal := s.mayRemove(id, r.Ledger.Held(id), c.Action == forceRemove); refusal != "" {
			if s.has(id) && slices.Contains(s.removed, id) { // by an attempt that was cut short
				r.unmark(ctx, ledger.RemovedPrefix+id.String())
			}
			return outcome{Refusal: refusal}, nil
		}
		out, err := verdict(r.remove(ctx, c, s))
		out.RotatesKeys = true
		return out, err
	case finishRemoval:
		if !s.mayFinishRemoval(id, r.Ledger.Held(id)) {
			return outcome{}, nil
		}
		return verdict(r.remove(ctx, c, s))
	case abandonRemoval:
		if s.has(id) {
			r.unmark(ctx, ledger.RemovedPrefix+id.String())
		}
		return outcome{}, nil
	case setZones:
		return r.decideZones(ctx, c, s)
	case followZones:
		return outcome{}, r.changeZones(ctx, s, r.misplacedHosts(s))
	case stop:
		return verdict(r.stop(ctx, id))
	}
	return outcome{Refusal: errOlderCoordinator}, nil
}

// keep takes the repeat of an addition as the operator's word that the member was not the one that was removed.
func (r *Roster) keep(ctx context.Context, id member.ID) error {
	if settings := r.Ledger.KeepMember(id); len(settings) > 0 {
		return r.set(ctx, settings...)
	}
	return nil
}

func (r *Roster) currentState(ctx context.Context) (state, error) {
	if err := r.Consensus.Barrier(ctx); err != nil {
		return state{}, err
	}
	view := r.View()
	if view.Coordinator != r.Net.Self() {
		return state{}, fmt.Errorf("%s does not know yet which nodes are up", r.Net.Self())
	}
	return r.state(view), nil
}

func (r *Roster) state(view wire.View) state {
	var bequeathing []member.ID
	unrecorded := map[member.ID]string{}
	for _, id := range nodesUnder(r.Ledger, ledger.SurvivorsPrefix) {
		unrecorded[id] = r.Ledger.AwaitedTitles(id)
		if r.Ledger.Bequeaths(id) {
			bequeathing = append(bequeathing, id)
		}
	}
	return state{
		members: r.Consensus.Members(), up: view.Up, joining: r.Consensus.Joining(), stopping: r.stopping(),
		draining: nodesUnder(r.Ledger, ledger.DrainPrefix), unrecorded: unrecorded, bequeathing: bequeathing,
		removed: Removed(r.Ledger), revoked: Revoked(r.Ledger), forced: nodesUnder(r.Ledger, forcedPrefix),
	}
}

// verdict tells a change that must not be made from one that should be asked for again.
func verdict(err error) (outcome, error) {
	if errors.Is(err, raft.ErrNoMajority) || errors.Is(err, ErrOvertaken) {
		return outcome{Refusal: Refusal(err.Error())}, nil
	}
	return outcome{}, err
}

// checkNoRemovalSince keeps a late addition from bringing back a node that was added and removed meanwhile.
func (r *Roster) checkNoRemovalSince(c change, s state) error {
	for _, id := range s.removed {
		name := ledger.RemovedPrefix + id.String()
		mark, _ := r.Ledger.Setting(name)
		if peerAddr, url, _ := strings.Cut(string(mark), " "); peerAddr != c.Member.PeerAddr && url != c.Member.URL {
			continue
		}
		if at, err := r.Ledger.Switched(name); err != nil {
			return err
		} else if c.Since != 0 && at > c.Since {
			return ErrOvertaken
		}
	}
	return nil
}

func (r *Roster) remove(ctx context.Context, c change, s state) error {
	id := c.Member.ID
	if id == r.Net.Self() {
		if err := r.Consensus.Resign(ctx); err != nil {
			return err
		}
		return fmt.Errorf("%s has handed over to another coordinator", id)
	}
	// The mark keeps viewers off the node, so whoever asked can't leave the removal half done.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), notice+emptiedPatience+unmarkPatience)
	defer cancel()
	spent := []ledger.Setting{ledger.Switch(ledger.DrainPrefix+id.String(), false), ledger.Switch(stoppingPrefix+id.String(), false)}
	if i := slices.IndexFunc(s.members, func(m member.Member) bool { return m.ID == id }); i >= 0 {
		mark := ledger.Setting{Name: ledger.RemovedPrefix + id.String(), Value: []byte(s.members[i].PeerAddr + " " + s.members[i].URL)}
		marking := ledger.Command{Since: c.Since, Settings: []ledger.Setting{mark}}
		if c.Action != finishRemoval && !slices.Contains(s.revoked, id) { // a restore only repeats an earlier removal
			marking.Settings = append(marking.Settings, ledger.Switch(forcedPrefix+id.String(), c.Action == forceRemove))
		}
		if err := r.commitInOrder(ctx, marking); err != nil {
			return err
		}
		if s.up.Has(id) {
			time.Sleep(notice)
			if r.leavesNothing(ctx, id) {
				spent = append(spent, ledger.ForgetFolder(id))
			}
		}
		err := r.Consensus.RemoveMember(ctx, id)
		if errors.Is(err, raft.ErrNoMajority) { // after any other error, the removal may yet be committed
			r.unmark(ctx, ledger.RemovedPrefix+id.String())
		}
		if err != nil {
			return err
		}
	}
	return r.revoke(ctx, c, spent)
}

// revoke is the last step of a removal. If that was forced, the same command rotates the signing keys.
func (r *Roster) revoke(ctx context.Context, c change, spent []ledger.Setting) error {
	id := c.Member.ID
	cmd := ledger.Command{Settings: append(spent, r.Ledger.RevokeNode(id)...)}
	forced, rotated := forcedPrefix+id.String(), rotatedPrefix+id.String()
	_, wasForced := r.Ledger.Setting(forced)
	_, hasRotated := r.Ledger.Setting(rotated)
	isFirstForce := c.Action == forceRemove && !hasRotated
	if wasForced || isFirstForce {
		rotation, err := r.RotateKeys()
		if err != nil {
			return err
		}
		cmd.If = []ledger.Setting{ledger.Switch(forced, wasForced), ledger.Switch(rotated, hasRotated)} // or another coordinator has done all of this
		cmd.Settings = slices.Concat(cmd.Settings, rotation, []ledger.Setting{ledger.Switch(forced, false), ledger.Switch(rotated, true)})
	}
	_, err := r.Commit.Commit(ctx, cmd)
	return err
}

// mark turns switches of the change's node on or off, unless they have been decided otherwise since it was asked for.
func (r *Roster) mark(ctx context.Context, c change, on bool, prefixes ...string) error {
	cmd := ledger.Command{Since: c.Since}
	for _, prefix := range prefixes {
		cmd.Settings = append(cmd.Settings, ledger.Switch(prefix+c.Member.ID.String(), on))
	}
	return r.commitInOrder(ctx, cmd)
}

func (r *Roster) commitInOrder(ctx context.Context, cmd ledger.Command) error {
	result, err := r.Commit.Commit(ctx, cmd)
	if err == nil && result.Overtaken {
		return ErrOvertaken
	}
	return err
}

func (r *Roster) set(ctx context.Context, settings ...ledger.Setting) error {
	_, err := r.Commit.Commit(ctx, ledger.Command{Settings: settings})
	return err
}

// unmarkPatience bounds the attempt to take a mark back, during which other changes wait.
const unmarkPatience = 15 * time.Second

// unmark takes back the mark of a change that was not made, even if whoever asked has gone.
func (r *Roster) unmark(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unmarkPatience)
	defer cancel()
	_ = r.set(ctx, ledger.Switch(name, false)) // the caller has the change's own error to report
}
