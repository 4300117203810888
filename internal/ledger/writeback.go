package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"syscall"
)

// WriteBack stores a ledger that took a snapshot while it was InMemory, so that it opens no older. No log can rebuild
// such a ledger, and it may be the last that is left. Any other needs no writing. The ledger stays InMemory.
//
// If the error is ENOSPC, the disk has its old ledger still, and MayReturnToDisk asks for more room from then on.
func (l *Ledger) WriteBack(log *slog.Logger) error {
	o := l.overlay
	if o == nil || !o.restored.Load() {
		return nil
	}
	err := l.copyToDisk(log)
	if errors.Is(err, syscall.ENOSPC) {
		o.wanted.Add(o.wanted.Load()/2 + roomToReturn.bytes)
	}
	if err != nil {
		return fmt.Errorf("write the ledger to its disk: %w", err)
	}
	_, marks := wantedRoom(o.disk, o.dir)
	for _, mark := range marks {
		_ = o.disk.Remove(mark) // one that stays only sends the ledger to memory sooner
	}
	return nil
}

// copyToDisk may replace the tables on disk, since a ledger that was restored reads none of them.
func (l *Ledger) copyToDisk(log *slog.Logger) error {
	_, stream, err := l.Snapshot()
	if err != nil {
		return err
	}
	defer stream.Close()
	o := l.overlay
	db, err := openPebble(o.disk, o.dir, log, newDamageAlarm(o.disk, o.dir))
	if err != nil {
		return err
	}
	err = db.replace(func(put func(key, value []byte) error) error { return readSnapshot(stream, put) })
	return errors.Join(err, db.close())
}
