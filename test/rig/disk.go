//go:build linux

package rig

import (
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
)

// Disk is a sparse ext4 file system on a loop device, mounted on one node's folder.
type Disk struct {
	node       *Node
	dir, image string
}

// MountDisks is Restart, with each node's folder moved onto a disk of its own. It needs root.
func (c *Cluster) MountDisks() map[*Node]*Disk { return c.MountDisksOf("16G") }

// MountDisksOf is MountDisks with a given size, such as "512M".
func (c *Cluster) MountDisksOf(size string) map[*Node]*Disk {
	c.t.Helper()
	disks := map[*Node]*Disk{}
	c.Restart(func() {
		for _, n := range c.Nodes {
			disks[n] = n.mountDisk(n.Data, size)
		}
	})
	return disks
}

// ShareDisk is Restart, with the folders of all nodes on one disk, as on a laptop. It needs root.
func (c *Cluster) ShareDisk(size string) (d *Disk) {
	c.t.Helper()
	c.Restart(func() {
		d = c.Nodes[0].mountDisk(c.Nodes[0].Data, size)
		for _, n := range c.Nodes[1:] {
			folder := filepath.Join(c.Nodes[0].Data, n.ID)
			Run(c.t, "mv", n.Data, folder)
			require.NoError(c.t, os.Symlink(folder, n.Data))
		}
	})
	return d
}

// StopOntoDisk stops the cluster, and moves all of its --data onto one disk. It needs root.
func (c *Cluster) StopOntoDisk(size string) *Disk {
	c.t.Helper()
	c.Stop()
	return c.Nodes[0].mountDisk(c.Dir, size)
}

// MountDiskOfCopies is Restart, with one node's copies on a disk apart from its log and ledger. It needs root.
func (c *Cluster) MountDiskOfCopies(n *Node) (d *Disk) {
	c.t.Helper()
	c.Restart(func() { d = n.mountDisk(filepath.Join(n.Data, "segments"), "16G") })
	return d
}

func (n *Node) mountDisk(dir, size string) *Disk {
	t := n.cluster.t
	t.Helper()
	requireReal(t, "a mounted disk")
	if _, err := os.Stat("/dev/loop-control"); err != nil || os.Geteuid() != 0 {
		need.Missing(t, "root and loop devices")
	}
	d := &Disk{node: n, dir: dir, image: filepath.Join(n.cluster.scratch, n.ID+".ext4")}
	Run(t, need.Program(t, "mkfs.ext4"), "-q", "-m", "0", "-b", "4096", "-J", "size=16", "-E", "nodiscard,lazy_itable_init=1,assume_storage_prezeroed=1", "-d", dir, d.image, size)
	d.mount()

	// The janitor thaws and unmounts when its input ends, so it does that even if the test is killed.
	janitor := Command("sh", "-c", `trap '' INT; cat; fsfreeze -u "$0"; umount -l "$0"`, dir)
	janitor.SysProcAttr = nil
	hold, err := janitor.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, janitor.Start())
	t.Cleanup(func() {
		hold.Close()
		_ = janitor.Wait() // its thaw fails unless the disk is frozen
	})
	return d
}

func (d *Disk) mount() { Run(d.node.cluster.t, "mount", "-o", "loop,noatime", d.image, d.dir) }

// replaceImage goes on with a copy of the image. A mount namespace that some other process has made may keep the
// file system alive after it is unmounted. A mount would bring that back, though it was shut down, and it may yet write.
func (d *Disk) replaceImage() {
	t, old := d.node.cluster.t, d.image
	d.image += "+"
	Run(t, "cp", "--sparse=always", old, d.image)
	require.NoError(t, os.Remove(old))
}

// Freeze makes every write wait until Thaw.
func (d *Disk) Freeze() {
	d.node.cluster.up.Faults.Set(record.Slow, d.dir, true)
	Run(d.node.cluster.t, "fsfreeze", "-f", d.dir)
}

// Thaw undoes Freeze.
func (d *Disk) Thaw() {
	Run(d.node.cluster.t, "fsfreeze", "-u", d.dir)
	d.node.cluster.up.Faults.Set(record.Slow, d.dir, false)
}

// Free is the disk's free space in bytes.
func (d *Disk) Free() int64 {
	var usage unix.Statfs_t
	require.NoError(d.node.cluster.t, unix.Statfs(d.dir, &usage))
	return int64(usage.Bavail) * usage.Bsize
}

// Fill takes all the free space but so many bytes, until free is called.
func (d *Disk) Fill(spare int64) (free func()) {
	t := d.node.cluster.t
	t.Helper()
	ballast, err := os.CreateTemp(d.dir, "ballast")
	require.NoError(t, err)
	defer ballast.Close()
	size := d.Free() - spare
	if size <= 0 && spare > 0 {
		return func() {}
	}
	if spare == 0 {
		size += 64 << 20 // asking for too much takes all there is
	}
	if err := unix.Fallocate(int(ballast.Fd()), 0, 0, size); err != nil {
		require.ErrorIs(t, err, unix.ENOSPC)
	}
	end := d.node.cluster.up.Faults.Begin(record.Slow, ballast.Name())
	return func() {
		require.NoError(t, os.Remove(ballast.Name()))
		end()
	}
}

// UseUpInodes makes empty files until the disk takes no more. They stay until free is called.
func (d *Disk) UseUpInodes() (free func()) {
	t := d.node.cluster.t
	t.Helper()
	ballast, err := os.MkdirTemp(d.dir, "ballast")
	for i := 0; err == nil; i++ {
		err = os.WriteFile(filepath.Join(ballast, strconv.Itoa(i)), nil, 0o600)
	}
	require.ErrorIs(t, err, unix.ENOSPC)
	end := d.node.cluster.up.Faults.Begin(record.Slow, ballast)
	return func() {
		require.NoError(t, os.RemoveAll(ballast))
		end()
	}
}

// CutPower stops the disks' nodes at one moment and drops all that they have not synced.
// The nodes stay down.
func CutPower(disks map[*Node]*Disk) {
	const shutdown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	for _, d := range disks {
		d.node.Pause()
	}
	for _, d := range disks {
		t := d.node.cluster.t
		top, err := os.Open(d.dir)
		require.NoError(t, err)
		require.NoError(t, unix.IoctlSetPointerInt(int(top.Fd()), shutdown, withoutFlush))
		require.NoError(t, top.Close())
	}
	for _, d := range disks {
		d.node.Kill()
		Await(d.node.cluster.t, "the disk is unmounted", func() bool { return unix.Unmount(d.dir, 0) == nil })
		d.replaceImage()
		d.mount()
	}
}

// Wipe deletes the folder of a node that is down.
func (n *Node) Wipe() { require.NoError(n.cluster.t, os.RemoveAll(n.Data)) }

// Backup copies the node's folder as it is at one moment. Restore puts it back while the node is down.
func (n *Node) Backup() (restore func()) {
	t := n.cluster.t
	t.Helper()
	backup := filepath.Join(n.cluster.scratch, n.ID+".backup")
	if simulated() {
		synctest.Wait() // and the clock stands still while cp runs
	} else {
		n.Pause()
		defer n.Resume()
	}
	Run(t, "cp", "-a", n.Data, backup)
	return func() {
		n.Wipe()
		require.NoError(t, os.Rename(backup, n.Data))
	}
}

// Files lists the node's files under a folder of its own, such as "segments".
func (n *Node) Files(folder string) (paths []string) {
	_ = filepath.WalkDir(filepath.Join(n.Data, folder), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil // files come and go under a running node
	})
	return paths
}

// GoodCopies counts a segment's recorded holders that have its very bytes on disk, as this node sees it.
func (n *Node) GoodCopies(key media.Key) (count int) {
	record := n.Record(key)
	for _, holder := range record.Holders {
		if n.cluster.Node(holder).Holds(key, record.SHA256) {
			count++
		}
	}
	return count
}
