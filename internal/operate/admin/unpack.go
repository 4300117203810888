package admin

import (
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/recovery/backup"
)

// unpackPause is how long a restore may wait for a disk that is stalled.
const unpackPause = 10 * time.Second

// unpack reads a backup onto the node's disk. If that hangs, it answers 503, so that the command goes on at another node.
func (h *backupHandler) unpack(body io.Reader) (*backup.Backup, error) {
	stalled := refusal(http.StatusServiceUnavailable, "the disk of %s is stalled, so nothing was restored: use another node", h.Self)
	if h.DiskStalled() {
		return nil, stalled
	}
	var b *backup.Backup
	lent, ended := &lentReader{body: body}, make(chan error, 1)
	go func() {
		ended <- contain.Run(func() (err error) {
			b, err = backup.Read(lent, filepath.Join(h.Scratch, rand.Text()))
			if errors.Is(err, backup.ErrNotWhole) {
				return refusal(http.StatusBadRequest, "%v", err)
			}
			return err
		})
	}()
	for {
		select {
		case err := <-ended:
			return b, err
		case <-time.After(unpackPause):
		}
		if h.DiskStalled() && lent.takeBackIfIdle() {
			go func() {
				if <-ended == nil {
					b.Close()
				}
			}()
			return nil, stalled
		}
	}
}

// unlessDiskHangs waits for the restore of an unpacked backup. If the disk hangs, it answers 503 as unpack does.
// The restore then ends once the disk is back, which is harmless, since a backup may be merged twice.
func (h *backupHandler) unlessDiskHangs(restore func() (api.RestoreResult, error)) (api.RestoreResult, error) {
	var result api.RestoreResult
	ended := make(chan error, 1)
	go func() {
		ended <- contain.Run(func() (err error) {
			result, err = restore()
			return err
		})
	}()
	const poll = time.Second
	for lastSound := time.Now(); time.Since(lastSound) < unpackPause; {
		select {
		case err := <-ended:
			return result, err
		case <-time.After(poll):
		}
		if !h.DiskStalled() {
			lastSound = time.Now()
		}
	}
	return api.RestoreResult{}, refusal(http.StatusServiceUnavailable, "the disk of %s is stalled, so the restore is unfinished: repeat it at another node", h.Self)
}

// lentReader is a request's body in the hands of a goroutine that may outlive the request, and must then leave it alone.
type lentReader struct {
	mu       sync.Mutex
	body     io.Reader // nil once it is taken back
	lastRead time.Time
}

func (l *lentReader) Read(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.body == nil {
		return 0, http.ErrBodyReadAfterClose
	}
	n, err := l.body.Read(p)
	l.lastRead = time.Now()
	return n, err
}

func (l *lentReader) takeBackIfIdle() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.lastRead) >= unpackPause {
		l.body = nil
	}
	return l.body == nil
}
