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
	"github.com/wick-cluster/wick/internal/media"
)

// Backup is a backup that has been read whole and found sound.
type Backup struct {
	*ledger.Ledger
	scratch string
	// file has the records, if they were not unpacked.
	file *io.SectionReader
}

// ErrNotWhole matches the error for a file that is damaged, cut short or no backup at all.
var ErrNotWhole = errors.New("not a whole backup of a wick ledger")

// Read unpacks a backup into the folder scratch, which it empties first and removes on Close.
func Read(r io.Reader, scratch string) (*Backup, error) {
	return unpack(scratch, func(l *ledger.Ledger) error {
		_, err := l.Restore(r)
		return err
	})
}

// Check is Read for a backup that is only to be counted and compared. It leaves the records in the file, and so takes
// little room. The file must stay open.
func Check(file *io.SectionReader, scratch string) (*Backup, error) {
	b, err := unpack(scratch, func(l *ledger.Ledger) error { return l.RestoreWithoutRecords(fromStart(file)) })
	if err == nil {
		b.file = file
	}
	return b, err
}

func fromStart(file *io.SectionReader) io.Reader { return io.NewSectionReader(file, 0, file.Size()) }

// eachHash visits the records in order, those of pruned segments too.
func (b *Backup) eachHash(visit func(media.Key, ledger.Record) bool) error {
	if b.file != nil {
		return b.ScanSnapshot(fromStart(b.file), visit)
	}
	return b.ScanHashes(nil, visit)
}

func unpack(scratch string, fill func(*ledger.Ledger) error) (*Backup, error) {
	if err := os.RemoveAll(scratch); err != nil {
		return nil, err
	}
	l, err := ledger.Open(scratch, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	b := &Backup{Ledger: l, scratch: scratch}
	if err := fill(l); err != nil {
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
