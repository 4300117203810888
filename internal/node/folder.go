package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/wick-cluster/wick/internal/ledger"
)

// markPrefix begins the name of an empty file that says which cluster a folder belongs to. A name,
// unlike a file's content, is written in one step and does not rot.
const markPrefix = "cluster-"

// markFolder marks the folder as this cluster's, unless it is another's. Two clusters' logs can
// agree in every index and term, so consensus would take the one for an old copy of the other.
// The segments have a mark of their own, since they may be on a disk of their own.
func (n *node) markFolder() error {
	own, segments := n.folderMark(), filepath.Join(n.Dir, segmentsDir)
	mark, err := markOf(n.Dir, own)
	if err != nil {
		return err
	} else if mark != "" && mark != own {
		return fmt.Errorf("%s belongs to another cluster: give that cluster's file, or an empty folder", n.Dir)
	}
	// The store reports a disk that fails, and the node runs without it.
	if other, _ := markOf(segments, own); other != "" && other != own {
		// An operator who has lost the cluster file takes the mark off a folder, and means its segments too.
		if _, unused := os.Stat(filepath.Join(n.Dir, ledgerDir)); mark != "" || unused != nil {
			return fmt.Errorf("%s belongs to another cluster: give this node its own or an empty one, or delete %s in it if only the cluster file is new", segments, other)
		}
		if err := os.Remove(filepath.Join(segments, other)); err != nil {
			return err
		}
	}
	if os.MkdirAll(segments, 0o700) == nil {
		_ = touch(filepath.Join(segments, own))
	}
	return touch(filepath.Join(n.Dir, own))
}

func (n *node) folderMark() string { return markPrefix + n.Cluster.Identity().FolderMark }

// diskStalled reports whether a disk of the folder is known to hang. Commands need both, if segments/ has its own.
func (n *node) diskStalled() bool { return n.store.Stalled() || n.ledgerDisk.Stalled() }

// diskHangs is diskStalled, after a test of each disk.
func (n *node) diskHangs() bool { return n.store.Hangs() || n.ledgerDisk.Hangs() }

// markOf gives a folder's mark, or "". If it has several, that is not the given one.
func markOf(dir, own string) (mark string, _ error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		name := entry.Name()
		if len(name) != len(own) || !strings.HasPrefix(name, markPrefix) {
			continue
		}
		if mark == "" || name != own {
			mark = name
		}
	}
	return mark, err
}

func touch(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}

// openLedger sets a damaged ledger aside and starts an empty one, which consensus then fills from
// the log or from a peer. The node keeps its copies of segments.
func (n *node) openLedger() (*ledger.Ledger, error) {
	dir, aside := filepath.Join(n.Dir, ledgerDir), filepath.Join(n.Dir, damagedDir)
	l, damage := ledger.OpenOn(n.Disk, dir, n.Log)
	if !errors.Is(damage, ledger.ErrDamaged) {
		return l, damage
	}
	if err := errors.Join(os.RemoveAll(aside), os.Rename(dir, aside)); err != nil {
		return nil, fmt.Errorf("%w, and can't be set aside: %w", damage, err)
	}
	n.Log.Error("set a damaged ledger aside; it can be deleted once this node is ready", "folder", aside, "error", damage)
	return ledger.OpenOn(n.Disk, dir, n.Log)
}

func (n *node) ledgerDamaged() bool {
	select {
	case <-n.ledger.Damaged():
		return true
	default:
		return false
	}
}
