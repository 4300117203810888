package disk

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// To evacuate a pack takes room for its copies until the pack is deleted. On a disk that is nearly full that room is
// the ledger's, which stops when it can't write. Yet a deletion must end there too, since it is how operators make room.
// So such a pack stays, and all but its copies is turned to zeros, which a reader skips as it does any bad entry.

// moveShare is how many times its size must be free for a move. Several nodes may be at it on one disk.
const moveShare = 4

func (p *packs) hasRoomToMove(residents map[Copy]extent) bool {
	if len(residents) == 0 {
		return true
	}
	usage, err := p.disk.GetDiskUsage(p.dir)
	return err != nil || usage.AvailBytes >= moveShare*uint64(bytesOf(residents)+zeroAhead)
}

func bytesOf(residents map[Copy]extent) (total int32) {
	for _, e := range residents {
		total += e.end() - e.start
	}
	return total
}

// blank leaves nothing in a sealed pack but its residents, even after a power cut. It needs compacting.
func (p *packs) blank(k *pack, residents map[Copy]extent) error {
	live := bytesOf(residents)
	if live == k.blankedAround {
		return nil
	}
	file, err := p.disk.OpenReadWrite(k.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(zeroAround(file, residents), file.Sync(), file.Close()); err != nil {
		return err
	}
	k.blankedAround = live
	return nil
}

func zeroAround(file vfs.File, residents map[Copy]extent) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var from int64
	for _, e := range slices.SortedFunc(maps.Values(residents), func(a, b extent) int { return cmp.Compare(a.start, b.start) }) {
		if err := zero(file, from, min(int64(e.start), info.Size())); err != nil {
			return err
		}
		from = int64(e.end())
	}
	return zero(file, from, info.Size())
}

// zero frees the blocks too, if the file system can.
func zero(file vfs.File, from, to int64) error {
	if from >= to || punchHole(file, from, to-from) {
		return nil
	}
	_, err := file.WriteAt(make([]byte, to-from), from)
	return err
}
