package copies

import (
	"context"
	"errors"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// archivePatience is how long the archive may be silent before an encode begins beside it.
const archivePatience = 250 * time.Millisecond

// theArchive is the source after the last holder. Every save is written through to it, so a viewer's read asks it
// whatever the record says, unless it is known to fail.
var theArchive = source{node: member.None}

// Archive has a third copy of each segment, and the only one of those that the disks have no room for. It learns
// here which are in use.
type Archive interface {
	// Get gives checked bytes, and calls hear whenever some arrive.
	Get(ctx context.Context, c disk.Copy, size uint32, hear func()) ([]byte, error)
	// Used says that this node has stored its copy, or read it for a viewer.
	Used(disk.Copy)
	// Arrived says that this node has stored a copy of a segment that had no record yet.
	Arrived(disk.Copy)
	// Recall says that a viewer has got a segment which no node holds. It does not block.
	Recall(disk.Copy)
	// State says whether this node evicts, and why the archive fails if it does.
	State() (evicts bool, fault string)
	// Unread says why an earlier location has lately failed to give a segment, or is empty.
	Unread() string
}

func (s *Service) archiveWorks() bool {
	exists, fault := s.cfg.Archive.State()
	return exists && fault == ""
}

func (s *Service) archiveFails() bool {
	_, fault := s.cfg.Archive.State()
	return fault != ""
}

type noArchive struct{}

func (noArchive) Get(context.Context, disk.Copy, uint32, func()) ([]byte, error) {
	return nil, errors.New("this node has no archive")
}
func (noArchive) Used(disk.Copy)        {}
func (noArchive) Arrived(disk.Copy)     {}
func (noArchive) Recall(disk.Copy)      {}
func (noArchive) State() (bool, string) { return false, "" }
func (noArchive) Unread() string        { return "" }
