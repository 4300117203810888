//go:build linux

package disks_test

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

func TestATakedownWorksOnDisksWithNoByteLeft(t *testing.T) {
	rig.Parallel(t)
	const titles = 600 // so that the decisions fit in no block that the file has begun
	c := rig.Up(t, rig.Options{Nodes: 3, Catalog: rig.Titles(titles, 8)})
	disks := c.MountDisksOf("512M")
	for _, n := range c.Nodes {
		for _, path := range n.Files("raft") {
			if info, err := os.Stat(path); err == nil && info.Size() > 0 { // the move to the disk made holes of the log's own reserve
				rig.Run(t, "fallocate", "--length", strconv.FormatInt(info.Size(), 10), path)
			}
		}
	}
	page, err := c.Nodes[0].API.Titles(t.Context(), "", titles)
	require.NoError(t, err)
	withdraw := func(from, to int) {
		command := []string{"catalog", "withdraw"}
		for _, title := range page.Titles[from:to] {
			command = append(command, title.ID)
		}
		c.Wick(command...)
	}
	withdraw(0, 1)

	for _, disk := range disks {
		disk.Fill(0)
	}
	withdraw(1, titles/2)
	c.Reboot(func() {
		for _, disk := range disks {
			disk.Fill(0)
		}
	})
	withdraw(titles/2, titles)
}
