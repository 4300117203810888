package ledger

import (
	"cmp"
	"crypto/rand"
	"maps"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A ledger that has lost a join gives the same id out again, and a revocation names only an id. So from cluster
// version 8 each join has a random name. A backup or a disk that lacks it has never heard of that member.

const (
	joinPrefix     = "joined/"
	recalledPrefix = "recalled-join/" // a join that a lost ledger made
	heardPrefix    = "heard-join/"    // with the name of such a join, whose machine may no longer have its id
)

// Join names a node's join.
func Join(id member.ID) Setting {
	return Setting{Name: joinPrefix + id.String(), Value: []byte(rand.Text())}
}

// RecallJoin puts back the name of a join that the ledger has lost.
func RecallJoin(id member.ID, name string) Setting {
	return Setting{Name: recalledPrefix + id.String(), Value: []byte(name)}
}

// Joins has the names of joins, by the nodes' ids. A join that is only heard of is filed under its own name.
type Joins map[string]string

// HearJoins gives the settings that keep the joins which a backup or a disk has and the ledger has lost. They don't
// say which machine has an id now. But without them, a later removal of that machine would pass for another's.
func (l *Ledger) HearJoins(seen Joins) (settings []Setting) {
	own := l.Joins()
	known := slices.Collect(maps.Values(own))
	for _, key := range slices.Sorted(maps.Keys(seen)) {
		if name := seen[key]; own[key] == "" && !slices.Contains(known, name) {
			settings, known = append(settings, Switch(heardPrefix+name, true)), append(known, name)
		}
	}
	return settings
}

// Differ reports whether the two sides know different machines under an id.
func (j Joins) Differ(other Joins, id string) bool {
	return j[id] != "" && other[id] != "" && j[id] != other[id]
}

// JoinedUnseen reports whether a member is known to be a stranger to whoever has seen only these joins.
// The lack of a name that was once lost proves nothing, since the others may have lost it too.
func (l *Ledger) JoinedUnseen(id member.ID, seen Joins) bool {
	if name, made := l.Setting(joinPrefix + id.String()); made {
		return cmp.Or(seen[id.String()], seen[string(name)]) != string(name)
	}
	return l.Joins().Differ(seen, id.String())
}

// Joins gives all that the ledger has seen, those of removed nodes too.
func (l *Ledger) Joins() Joins { return joinsIn(l.state.Load().settings) }

// Joins is the ledger's, at the view's moment.
func (v *View) Joins() Joins { return joinsIn(v.settings) }

func joinsIn(settings map[string][]byte) Joins {
	joins := Joins{}
	for name, value := range settings {
		if id, isJoin := strings.CutPrefix(name, joinPrefix); isJoin {
			joins[id] = string(value)
		} else if id, isRecalled := strings.CutPrefix(name, recalledPrefix); isRecalled && joins[id] == "" {
			joins[id] = string(value)
		} else if heard, isHeard := strings.CutPrefix(name, heardPrefix); isHeard {
			joins[heard] = heard
		}
	}
	return joins
}
