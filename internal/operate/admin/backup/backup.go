// Package backup seals and checks a backup of the ledger, and merges one into a running cluster.
//
// A backup is a snapshot of the ledger. It comes back through the log, like any other change.
// Replacing the ledger instead would forget every segment saved since the backup, and let such a
// segment be saved again with other bytes.
package backup

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"syscall"

	"github.com/wick-cluster/wick/internal/ledger"
)

// Backup is a backup that has been read whole and found sound.
type Backup struct {
	*ledger.Ledger
	scratch string
}

// ErrNotWhole matches the error for a file that is damaged, cut short or no backup at all.
var ErrNotWhole = errors.New("not a whole backup of a wick ledger")

// Read unpacks a backup into the folder scratch, which it empties first and removes on Close.
func Read(r io.Reader, scratch string) (*Backup, error) {
	if err := os.RemoveAll(scratch); err != nil {
		return nil, err
	}
	l, err := ledger.Open(scratch, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	b := &Backup{l, scratch}
	if _, err := l.Restore(r); err != nil {
		return nil, errors.Join(blame(err), b.Close())
	}
	return b, nil
}

// blame tells a fault of the backup from one of this machine's disk, such as being full.
func blame(err error) error {
	_, isOfAFile := errors.AsType[*os.PathError](err)
	if isOfAFile || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("could not unpack the backup, which may well be sound: %w", err)
	}
	return fmt.Errorf("%w: %w", ErrNotWhole, err)
}

// Close removes the unpacked backup.
func (b *Backup) Close() error { return errors.Join(b.Ledger.Close(), os.RemoveAll(b.scratch)) }
