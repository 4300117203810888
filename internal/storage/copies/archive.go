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

// theArchive is the source after the last holder, for a record that says so.
var theArchive = source{node: member.None}

// Archive holds the segments that the disks have no room for, and learns here which are in use.
type Archive interface {
	// Get gives checked bytes, and calls hear whenever some arrive.
	Get(ctx context.Context, c disk.Copy, size uint32, hear func()) ([]byte, error)
	// Used says that this node has stored its copy, or read it for a viewer.
	Used(disk.Copy)
	// Recall says that a viewer has got a segment which no node holds. It does not block.
	Recall(disk.Copy)
	// State says whether this node evicts, and why the archive fails if it does.
	State() (evicts bool, fault string)
	// Unread says why an earlier location has lately failed to give a segment, or is empty.
	Unread() string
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
func (noArchive) Recall(disk.Copy)      {}
func (noArchive) State() (bool, string) { return false, "" }
func (noArchive) Unread() string        { return "" }
