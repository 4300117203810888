package ledger

import (
	"errors"
	"log/slog"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// After a failed write of its manifest, Pebble can't tell which of two sets of tables the disk names, and asks
// to end the process. If it goes on, it takes the older set for true, and deletes the newer. So the folder is
// sealed instead. It then stays as a power cut would have left it, and the next opening finds either set whole.

// closesWithin is how long a sealed ledger waits to be closed. A write that was waiting for room in memory
// never ends, and then only the end of the process will do.
const closesWithin = time.Minute

var (
	manifestFailure = regexp.MustCompile(`^MANIFEST (create|next record write|write|flush|sync|set current) failed`)
	errSealed       = errors.New("the disk failed a write of the ledger's manifest, so the ledger must be opened again")
)

type seal struct {
	log    *slog.Logger
	onSeal func()
	opened atomic.Bool // Pebble's opening has ended
	once   sync.Once
	sealed chan struct{}
	closed chan struct{} // the store has let go of the folder
}

func newSeal(log *slog.Logger, onSeal func()) *seal {
	return &seal{log: log, onSeal: onSeal, sealed: make(chan struct{}), closed: make(chan struct{})}
}

func (s *seal) set() {
	s.once.Do(func() {
		close(s.sealed)
		s.onSeal()
		go func() {
			select {
			case <-s.closed:
			case <-time.After(closesWithin):
				s.log.Error("the ledger does not close, so this process ends", "error", errSealed)
				os.Exit(1)
			}
		}()
	})
}

func (s *seal) err() error {
	select {
	case <-s.sealed:
		return errSealed
	default:
		return nil
	}
}

// over gives a file system that changes nothing once the seal is set.
func (s *seal) over(fs vfs.FS) vfs.FS {
	guarded := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileClose || op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		return s.err()
	}))
	return sealingFS{guarded, s}
}

// sealingFS sets the seal when the sync of a folder fails. Pebble must not hear of that failure, since it
// panics if it was changing to a new manifest. So whoever relies on a write checks the seal afterwards.
type sealingFS struct {
	vfs.FS
	seal *seal
}

func (fs sealingFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return sealingDir{dir, fs.seal}, nil
}

type sealingDir struct {
	vfs.File
	seal *seal
}

func (d sealingDir) Sync() error {
	if err := d.File.Sync(); err != nil && d.seal.err() == nil {
		d.seal.log.Error("could not sync the ledger's folder", "error", err)
		d.seal.set()
	}
	return nil
}

// open gives up once the seal is set, since Pebble would retry its first flush for ever.
func (s *seal) open(dir string, options *pebble.Options) (*pebble.DB, error) {
	var (
		db  *pebble.DB
		err error
	)
	done := make(chan struct{})
	go func() {
		defer close(done)
		db, err = pebble.Open(dir, options)
	}()
	select {
	case <-done:
	case <-s.sealed:
	}
	if s.err() != nil {
		close(s.closed)
		return nil, errSealed
	}
	s.opened.Store(true)
	return db, err
}

// stopIfAbandoned halts a goroutine of Pebble's for good, if its opening was given up.
func (s *seal) stopIfAbandoned() {
	if s.err() != nil && !s.opened.Load() {
		select {}
	}
}
