package decisions

import (
	"errors"
	"syscall"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// A takedown waits for the files, and must work though some other program has filled the disks. So the disk sets
// room aside at the file's end. While it has none for a rewrite, the file goes on by appends alone.

const (
	leastRoom = 1 << 20
	// roomPerTitle lets one command withdraw the whole catalogue.
	roomPerTitle = 256
)

// reserve renews the room once a part of it is used.
func (f *File) reserve(titles int) {
	room := leastRoom + titles*roomPerTitle
	if f.size == 0 || f.reserved-f.size >= room-leastRoom/2 {
		return
	}
	if f.store.ReserveNote(fileName, room) == nil { // or else the next update tries again
		f.reserved = f.size + room
	}
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// appendDifferences is append, for a ledger that can't say which titles have changed.
func (f *File) appendDifferences(view *ledger.View) error {
	source, err := f.source()
	if err != nil {
		return err
	}
	kept := map[media.TitleID]media.Digest{}
	for title, err := range source.Walk {
		if err != nil {
			return err
		}
		if _, hasLater := kept[title.ID]; !hasLater {
			kept[title.ID] = digestOf(title)
		}
	}
	var changed []media.TitleID
	for id, idErr := range view.IDs() {
		title, err := view.Restrictions(id)
		if err := errors.Join(idErr, err); err != nil {
			return err
		}
		title = title.WithHolds()
		if !title.IsEmpty() && kept[id] != digestOf(title) {
			changed = append(changed, id)
		}
	}
	return f.append(view, changed)
}

func digestOf(title merge.Title) media.Digest {
	data, _ := cbor.Marshal(title) // plain data
	return media.Sum(data)
}
