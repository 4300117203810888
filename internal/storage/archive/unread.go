package archive

import (
	"fmt"
	"time"
)

// An earlier folder may be retired once it has nothing that is needed. So it is not probed, and counts
// as failing only after a read that no other folder could answer.

// unreadFor is how long such a read is told of, unless its folder answers sooner.
const unreadFor = 10 * time.Minute

type failedRead struct {
	folder string
	err    error
	at     time.Time
}

func (a *Archive) answered(folder string) {
	if last := a.unread.Load(); last != nil && last.folder == folder {
		a.unread.CompareAndSwap(last, nil)
	}
}

// Unread says why an earlier folder has lately failed to give a segment, or is empty.
func (a *Archive) Unread() string {
	last := a.unread.Load()
	if last == nil || time.Since(last.at) > unreadFor {
		return ""
	}
	return fmt.Sprintf("read from %s: %v", last.folder, last.err)
}
