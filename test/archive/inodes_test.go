//go:build linux

package archive_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestDisksThatRunOutOfInodesEvict(t *testing.T) {
	bucket := newBucket(t, 0)
	c := rig.Up(t, rig.Options{BytesScale: rig.FileScale, Flags: []string{"--archive", location}, Env: bucket.Env()})
	disks := c.MountDisksOf("512M")
	rig.Await(t, "the archive works", func() bool { return c.Metric("wick_archive_writable") == 3 })
	saved := c.Fill(6)
	written := func() float64 { return c.Metric(`wick_archive_bytes_total{direction="written"}`) }
	require.Zero(t, written(), "the disks have room")

	for n, disk := range disks { // each keeps enough inodes for its ledger
		spare := filepath.Join(n.Data, "spare")
		for i := range 500 {
			require.NoError(t, os.MkdirAll(filepath.Join(spare, strconv.Itoa(i)), 0o700))
		}
		disk.UseUpInodes()
		require.NoError(t, os.RemoveAll(spare))
	}
	rig.Await(t, "copies go to the archive", func() bool { return written() > 0 })
	saved.ServedBy(c.Nodes...)
}
