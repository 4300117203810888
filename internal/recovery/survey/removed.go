package survey

import (
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// A recovery can give an id out again, so the removal of an earlier machine must not hide the ledger of the one that
// has the id now. Where a removal may be either's, the node counts. The recovered cluster then asks the operator.

// isRemoved reports whether the machine that now has an id was removed.
func isRemoved(id string, listed ledger.Joins, best api.Remains, heard map[string]*Node) bool {
	var removed []string // the names of joins
	for _, n := range heard {
		for _, m := range revokedMachines(n.Remains) {
			if m.ID == id {
				removed = append(removed, m.Join)
			}
		}
	}
	if slices.Contains(best.Removed, id) && !slices.Contains(IDs(best.Members), id) {
		removed = append(removed, best.Joins[id])
	}
	// The cluster file and the best ledger may each be out of date, so only the node's own word overrules them.
	mayBe := []string{listed[id], best.Joins[id]}
	if n := heard[id]; n != nil && n.Remains.Joins[id] != "" {
		mayBe = []string{n.Remains.Joins[id]}
	}
	return len(removed) > 0 && !slices.ContainsFunc(mayBe, func(join string) bool { return join != "" && !slices.Contains(removed, join) })
}

// revokedMachines also reads the answer of a node of cluster version 9, which gives only ids.
func revokedMachines(r api.Remains) (revoked []api.Machine) {
	if r.RevokedMachines != nil {
		return r.RevokedMachines
	}
	for _, id := range r.Revoked {
		revoked = append(revoked, api.Machine{ID: id, Join: r.Joins[id]})
	}
	return revoked
}
