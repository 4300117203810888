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
	"github.com/wick-cluster/wick/internal/operate/admin/backup"
)

// unpackPause is how long a backup's unpacking may stand still on a disk that is stalled.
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
