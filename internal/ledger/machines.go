package ledger

import (
	"crypto/rand"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A ledger that has lost a join gives the same id out again. So each join has a random name, which is in the ledger,
// the operator's file and the node's certificate, and a removal names that. Removals only accumulate, and what they
// mean for a member is worked out when it is asked, so it does not depend on the order in which they arrived.

const (
	joinPrefix     = "joined/"
	recalledPrefix = "recalled-join/" // a join that a lost ledger made
	// revokedIDPrefix starts the names that Revoke gives, and no others.
	revokedIDPrefix = RevokedPrefix + "n"
	// revokedMachinePrefix is followed by an id, a slash and the name of a join, which may be empty.
	revokedMachinePrefix = RevokedPrefix + "machine/"
	// keptPrefix is followed by the same. The operator has said that this removal was not of the present member.
	keptPrefix = "kept/"
)

// Machine is one of the nodes that have had an id.
type Machine struct {
	ID member.ID
	// Join is empty for a founder, for a node that joined before cluster version 8, and where the name was lost.
	Join string
}

func (m Machine) path() string { return m.ID.String() + "/" + m.Join }

// Revocation says that the machine was removed.
func (m Machine) Revocation() Setting { return Switch(revokedMachinePrefix+m.path(), true) }

// RevokedMachine reads the name of a Revocation.
func RevokedMachine(setting string) (_ Machine, ok bool) {
	path, found := strings.CutPrefix(setting, revokedMachinePrefix)
	name, join, _ := strings.Cut(path, "/")
	id, err := member.ParseID(name)
	return Machine{id, join}, found && err == nil
}

// RevokedID reads the name of the setting that Revoke gives.
func RevokedID(setting string) (_ member.ID, ok bool) {
	name, found := strings.CutPrefix(setting, RevokedPrefix)
	id, err := member.ParseID(name)
	return id, found && err == nil
}

// RevokedIDs lists those that Revoke has ended.
func (l *Ledger) RevokedIDs() (ids []member.ID) {
	for _, s := range l.Settings(revokedIDPrefix) {
		if id, ok := RevokedID(s.Name); ok {
			ids = append(ids, id)
		}
	}
	return ids
}

// MachinesRevokedBy reads the names of a ledger's or a disk's settings. Up to cluster version 9 a removal had only
// an id, and meant the machine that the same ledger's joins name.
func MachinesRevokedBy(settings []string, joins Joins) (revoked []Machine) {
	var named member.Set
	for _, name := range settings {
		if m, ok := RevokedMachine(name); ok {
			revoked = append(revoked, m)
			named.Add(m.ID)
		}
	}
	for _, name := range settings {
		if id, ok := RevokedID(name); ok && !named.Has(id) {
			revoked = append(revoked, Machine{id, joins[id.String()]})
		}
	}
	return revoked
}

// RevokedMachines lists all that the ledger knows to have been removed.
func (l *Ledger) RevokedMachines() []Machine {
	var names []string
	for _, s := range l.SettingsUnder(revokedMachinePrefix, revokedIDPrefix) {
		names = append(names, s.Name)
	}
	return MachinesRevokedBy(names, l.Joins())
}

// NameOldRemovals gives a Revocation for each removal that has only an id. A merge must write those, since another
// machine's removal under that id would hide it.
func (l *Ledger) NameOldRemovals() (settings []Setting) {
	for _, removed := range l.RevokedMachines() {
		if _, written := l.Setting(removed.Revocation().Name); !written {
			settings = append(settings, removed.Revocation())
		}
	}
	return settings
}

// Machine is the one that has an id, as far as the ledger knows.
func (l *Ledger) Machine(id member.ID) Machine {
	name, joined := l.Setting(joinPrefix + id.String())
	if !joined {
		name, _ = l.Setting(recalledPrefix + id.String())
	}
	return Machine{id, string(name)}
}

// RevokeNode gives the settings that end an id, and the machine that has it.
func (l *Ledger) RevokeNode(id member.ID) []Setting {
	return []Setting{Revoke(id), l.Machine(id).Revocation()}
}

// RemovalsInDoubt lists those that may be of the machine that has their id now, or of another, since one of the two
// has no name.
func (l *Ledger) RemovalsInDoubt() []Machine {
	return slices.DeleteFunc(l.RevokedMachines(), func(removed Machine) bool {
		present := l.Machine(removed.ID)
		_, isRevoked := l.Setting(present.Revocation().Name)
		_, isKept := l.Setting(keptPrefix + removed.path())
		return isRevoked || isKept || (removed.Join == "") == (present.Join == "")
	})
}

// KeepMember gives the settings that end the doubts about a member.
func (l *Ledger) KeepMember(id member.ID) (settings []Setting) {
	for _, removed := range l.RemovalsInDoubt() {
		if removed.ID == id {
			settings = append(settings, Switch(keptPrefix+removed.path(), true))
		}
	}
	return settings
}

// ReplacedJoins names the removed machines whose ids others have now. Only the name tells their certificates apart.
func (l *Ledger) ReplacedJoins() (names []string) {
	for _, removed := range l.RevokedMachines() {
		if present := l.Machine(removed.ID).Join; removed.Join != "" && present != "" && present != removed.Join {
			names = append(names, removed.Join)
		}
	}
	return names
}

// Join names a node's join.
func Join(id member.ID) Setting {
	return Setting{Name: joinPrefix + id.String(), Value: []byte(rand.Text())}
}

// RecallJoin gives the setting that puts back the name of a join, or none unless the ledger has lost it.
func (l *Ledger) RecallJoin(m Machine) []Setting {
	if m.Join == "" || l.Machine(m.ID).Join != "" {
		return nil
	}
	return []Setting{{Name: recalledPrefix + m.ID.String(), Value: []byte(m.Join)}}
}

// Joins has the names of joins, by the nodes' ids.
type Joins map[string]string

// Joins gives all that the ledger has seen, those of removed nodes too.
func (l *Ledger) Joins() Joins { return joinsIn(l.state.Load().settings) }

// Joins is the ledger's, at the view's moment.
func (v *View) Joins() Joins { return joinsIn(v.settings) }

func joinsIn(settings settingTree) Joins {
	joins := Joins{}
	for _, prefix := range []string{recalledPrefix, joinPrefix} { // the ledger's own join has the last word
		for s := range settings.under(prefix) {
			joins[strings.TrimPrefix(s.Name, prefix)] = string(s.Value)
		}
	}
	return joins
}
