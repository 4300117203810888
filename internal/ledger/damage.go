package ledger

import (
	"errors"
	"io/fs"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged means that a ledger's files have rotted or gone missing. Opening it again won't help.
var ErrDamaged = errors.New("the ledger's files are damaged")

// damageMark is the file that keeps a damaged ledger from being opened again. Rot deep in a table
// shows only when it is read, so the next start would not notice it.
const damageMark = "DAMAGED"

// Damaged is closed once a read has met damage. That read, and any other of the same place, fails.
// It is also closed once the folder is sealed, or a snapshot has not fitted on the disk. The ledger must then be opened again.
func (l *Ledger) Damaged() <-chan struct{} { return l.damaged }

// isDamage tells bad files from a disk that is full or forbidden, and from a newer format.
func isDamage(err error) bool {
	if err == nil {
		return false
	}
	// Pebble has no error type for a table that is cut short, or for rot in its file of options.
	untyped := strings.Contains(err.Error(), "object size mismatch") || strings.Contains(err.Error(), "name from file")
	return untyped || pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, errCorrupt)
}

// damageAlarm marks a ledger's folder, and closes a channel, at the first damage.
type damageAlarm struct {
	disk   vfs.FS
	mark   string
	once   sync.Once
	raised chan struct{}
}

func newDamageAlarm(disk vfs.FS, dir string) *damageAlarm {
	return &damageAlarm{disk: disk, mark: disk.PathJoin(dir, damageMark), raised: make(chan struct{})}
}

func (a *damageAlarm) raisedBefore() bool {
	_, err := a.disk.Stat(a.mark)
	return err == nil
}

// raiseUnmarked is for trouble that leaves the files sound.
func (a *damageAlarm) raiseUnmarked() { a.once.Do(func() { close(a.raised) }) }

func (a *damageAlarm) raise() {
	a.once.Do(func() {
		// If the mark is lost, the damage is only found again.
		if file, err := a.disk.Create(a.mark, vfs.WriteCategoryUnspecified); err == nil {
			_ = file.Close()
		}
		close(a.raised)
	})
}
