package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/wick-cluster/wick/internal/ledger"
)

// openLedger sets a damaged ledger aside and starts an empty one, which consensus then fills from
// the log or from a peer. The node keeps its copies of segments.
func (n *node) openLedger() (*ledger.Ledger, error) {
	dir, aside := filepath.Join(n.Dir, ledgerDir), filepath.Join(n.Dir, damagedDir)
	l, damage := ledger.Open(dir, n.Log)
	if !errors.Is(damage, ledger.ErrDamaged) {
		return l, damage
	}
	if err := errors.Join(os.RemoveAll(aside), os.Rename(dir, aside)); err != nil {
		return nil, fmt.Errorf("%w, and can't be set aside: %w", damage, err)
	}
	n.Log.Error("set a damaged ledger aside; it can be deleted once this node is ready", "folder", aside, "error", damage)
	return ledger.Open(dir, n.Log)
}

func (n *node) ledgerDamaged() bool {
	select {
	case <-n.ledger.Damaged():
		return true
	default:
		return false
	}
}
