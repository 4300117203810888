package audit

// A machine may have been faulty long before it is found out, and may have restarted since. So a node keeps the
// names of its tracks in its folder, if it has one, until it has handed them in. The file has one a line.

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// writeEvery bounds both the syncs that the file costs, and the work that a crash leaves out of it.
const writeEvery = time.Second

// note counts a track among those that the node has worked on. The caller holds the lock.
func (a *Auditor) note(track media.TitleID) {
	if _, known := a.tracks[track]; !known && a.keepsNames() {
		a.unwritten = append(a.unwritten, track)
	}
	a.tracks[track] = struct{}{}
}

func (a *Auditor) keepsNames() bool { return a.Notebook != "" || a.deposits() }

func (a *Auditor) readNotebook() {
	tracks, err := readTracks(a.Notebook)
	if err != nil {
		a.Log.Warn("can't read which tracks this node worked on before it started", "error", err)
	}
	for _, name := range tracks {
		a.tracks[name] = struct{}{}
	}
}

// keepNotebook writes until ctx ends, and once more then.
func (a *Auditor) keepNotebook(ctx context.Context) {
	for more := true; more; {
		more = sleep.UntilTick(ctx, writeEvery)
		if err := a.writeNotebook(); err != nil {
			a.Log.Debug("can't note which tracks this node has worked on yet", "error", err)
		}
	}
}

func (a *Auditor) writeNotebook() error {
	a.mu.Lock()
	names, handedIn := a.unwritten, a.erred != "" && len(a.tracks) == 0
	a.mu.Unlock()
	if handedIn {
		return os.RemoveAll(a.Notebook)
	}
	if len(names) == 0 {
		return nil
	}
	file, err := os.OpenFile(a.Notebook, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(lines(names))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unwritten = a.unwritten[len(names):]
	return nil
}
