package ledger

import (
	"crypto/rand"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A ledger that has lost a join gives the same id out again, and a revocation names only an id. So from cluster
// version 8 each join has a random name. A backup or a disk that lacks it has never heard of that member.

const joinPrefix = "joined/"

// Join names a node's join.
func Join(id member.ID) Setting {
	return Setting{Name: joinPrefix + id.String(), Value: []byte(rand.Text())}
}

// Joins has the names of joins, by the nodes' ids.
type Joins map[string]string

// Joins gives all that the ledger has seen, those of removed nodes too.
func (l *Ledger) Joins() Joins { return joinsIn(l.state.Load().settings) }

// Joins is the ledger's, at the view's moment.
func (v *View) Joins() Joins { return joinsIn(v.settings) }

func joinsIn(settings map[string][]byte) Joins {
	joins := Joins{}
	for name, value := range settings {
		if id, isJoin := strings.CutPrefix(name, joinPrefix); isJoin {
			joins[id] = string(value)
		}
	}
	return joins
}
