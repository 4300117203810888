package roster

import (
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

// Removed lists the nodes that have been removed, or are about to be.
func Removed(l *ledger.Ledger) (ids []member.ID) {
	for _, setting := range l.Settings(ledger.RemovedPrefix) {
		if id, err := member.ParseID(strings.TrimPrefix(setting.Name, ledger.RemovedPrefix)); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}
