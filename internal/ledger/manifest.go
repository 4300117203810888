package ledger

import (
	"errors"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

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
	onSeal  func()
	allowed atomic.Bool // once Pebble is open: until then it would retry for ever
	once    sync.Once
	sealed  chan struct{}
	closed  chan struct{} // the store has let go of the folder
}

func newSeal(onSeal func()) *seal {
	return &seal{onSeal: onSeal, sealed: make(chan struct{}), closed: make(chan struct{})}
}

func (s *seal) set() {
	s.once.Do(func() {
		close(s.sealed)
		s.onSeal()
		go func() {
			select {
			case <-s.closed:
			case <-time.After(closesWithin):
				panic(errSealed)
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
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileClose || op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		return s.err()
	}))
}
