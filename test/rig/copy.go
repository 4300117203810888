package rig

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// At a BytesScale of FileScale or more, as at the default, every copy is a file of its own. At PackScale, all are in packs.
const (
	FileScale = 0.2
	PackScale = 0.005
)

// Copy is a copy of a segment on a node's disk.
type Copy struct {
	disk.Location
	t testing.TB
}

// Copies lists what is on the node's disk, sound or not.
func (n *Node) Copies() (all []Copy) {
	locations, err := disk.Inspect(filepath.Join(n.Data, "segments"))
	require.NoError(n.cluster.t, err)
	for _, at := range locations {
		all = append(all, Copy{at, n.cluster.t})
	}
	return all
}

// Is reports whether the copy is of a segment. The key may have its title's id in place of its track's name.
func (c Copy) Is(key media.Key) bool {
	own := c.Key
	if own.Title.Hashed() && !key.Title.Hashed() {
		own.Title, key.Title = own.Title.Base(), key.Title.Base()
	}
	return own == key
}

// Copy finds the node's copy of a segment.
func (n *Node) Copy(key media.Key, digest string) (Copy, bool) {
	for _, c := range n.Copies() {
		if c.Is(key) && c.Digest.String() == digest {
			return c, true
		}
	}
	return Copy{}, false
}

// Holds reports whether the node has a segment's very bytes on disk.
func (n *Node) Holds(key media.Key, digest string) bool {
	c, ok := n.Copy(key, digest)
	return ok && c.Sound()
}

// read gives zeros for what it can't read.
func (c Copy) read() []byte {
	body := make([]byte, c.Size)
	if f, err := os.Open(c.Path); err == nil {
		_, _ = f.ReadAt(body, c.Offset)
		f.Close()
	}
	return body
}

// Sound reports whether the bytes on disk match the copy's hash.
func (c Copy) Sound() bool { return media.Sum(c.read()) == c.Digest }

func (c Copy) overwrite(at int64, data []byte) {
	f, err := os.OpenFile(c.Path, os.O_WRONLY, 0)
	require.NoError(c.t, err)
	defer f.Close()
	_, err = f.WriteAt(data, c.Offset+at)
	require.NoError(c.t, err)
}

// Flip changes one bit.
func (c Copy) Flip() { c.overwrite(c.Size/2, []byte{c.read()[c.Size/2] ^ 0x10}) }

// Cut loses all but the first hundred bytes.
func (c Copy) Cut() {
	if c.Offset == 0 {
		require.NoError(c.t, os.Truncate(c.Path, 100))
	} else {
		c.overwrite(100, make([]byte, c.Size-100))
	}
}

// Delete leaves no trace of the copy, and spares others in its pack.
func (c Copy) Delete() {
	if c.Offset == 0 {
		require.NoError(c.t, os.Remove(c.Path))
	} else {
		header := c.Offset % 4096
		c.overwrite(-header, make([]byte, header+c.Size))
	}
}
