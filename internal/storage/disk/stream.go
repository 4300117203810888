package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/buffer"
)

// pieceSize stays in a processor's cache from its read, through its check, until it is encrypted.
const pieceSize = 256 << 10

// Stream is Read for a receiver that checks the bytes itself. It gives them to send in pieces, each
// with the size of the whole, until send reports false. The last piece of a damaged copy is withheld.
func (s *Store) Stream(c Copy, quick media.Checksum, send func(piece []byte, size int) bool) error {
	if size, err := s.Size(c); err == nil && quick != 0 && size > pieceSize {
		return readError(c, s.streamFile(s.files.path(c), int(size), quick, send))
	}
	body, err := s.Read(c, quick)
	if err == nil {
		send(body.Bytes(), len(body.Bytes()))
		body.Release()
	}
	return err
}

// streamFile holds only the reads against the disk, and not the wait for a slow receiver.
func (s *Store) streamFile(path string, size int, quick media.Checksum, send func([]byte, int) bool) error {
	var file vfs.File
	if err := s.monitor.watch(func() (err error) {
		file, err = s.disk.Open(path)
		return err
	}); err != nil {
		return err
	}
	defer file.Close()
	room, sum := buffer.New(pieceSize), media.NewChecksummer()
	defer room.Release()
	for at := 0; at < size; at += pieceSize {
		piece := room.Bytes()[:min(pieceSize, size-at)]
		if err := s.monitor.watch(func() error { return readFull(file, piece, int64(at)) }); err != nil {
			return err
		}
		sum.Add(piece)
		if at+len(piece) == size && sum.Checksum() != quick {
			return ErrCorrupt
		}
		if !send(piece, size) {
			break
		}
	}
	return nil
}
