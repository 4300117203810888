//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/harness"
)

// partRules lose what the nodes of another machine send to those of this one. Viewers still reach both.
const partRules = `table ip wick_part {
	chain in {
		type filter hook input priority 0;
		ip saddr %[1]s tcp dport { %[2]s } drop
		ip saddr %[1]s tcp sport { %[2]s } drop
	}
}
`

// partMachines has the coordinator's machine and one other lose each other, while the rest reach both.
// No fault is stated, since every node is still up.
func partMachines(ctx context.Context, o setup, c *cluster, window time.Time) error {
	if o.Shards < 3 {
		o.printf("left out   the partial partition, which needs three machines")
		return nil
	}
	coordinator, others, err := c.choose(ctx, o, window)
	if err != nil {
		return err
	}
	hosts := hostsFrom(coordinator, others)
	far, parted := map[string]string{hosts[0]: hosts[1], hosts[1]: hosts[0]}[o.host]
	if !parted {
		return nil
	}
	address, err := net.ResolveIPAddr("ip4", far)
	if err != nil {
		return err
	}
	if err := harness.Run(fmt.Sprintf(partRules, address, peerPorts(c.members...)), "nft", "-f", "-"); err != nil {
		return err
	}
	return errors.Join(sleepUntil(ctx, time.Now().Add(faultLast)), harness.Run("", "nft", "delete", "table", "ip", "wick_part"))
}

func peerPorts(members ...api.Member) string {
	var ports []string
	for _, n := range members {
		ports = append(ports, n.PeerAddr[strings.LastIndexByte(n.PeerAddr, ':')+1:])
	}
	slices.Sort(ports)
	return strings.Join(slices.Compact(ports), ", ")
}

// mountDisk gives a node a filesystem of its own, in memory, so that it can fill while its neighbours' does not.
func mountDisk(folder string) (unmount func(), err error) {
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	if err := unix.Mount("tmpfs", folder, "tmpfs", 0, "size=4g,mode=0700"); err != nil {
		return nil, fmt.Errorf("mount a disk, which takes root: %w", err)
	}
	return func() { _ = unix.Unmount(folder, unix.MNT_DETACH) }, nil
}

// fillDisks leaves the first node of each machine less than its ledger's reserve, so that it can store no copy.
func fillDisks(ctx context.Context, o setup, c *cluster, window time.Time) error {
	const spare = 100 << 20
	if err := sleepUntil(ctx, window.Add(faultAt)); err != nil {
		return err
	}
	ballast, err := os.Create(filepath.Join(c.Dir, o.fills, "ballast"))
	if err != nil {
		return err
	}
	defer os.Remove(ballast.Name())
	defer ballast.Close()
	var disk unix.Statfs_t
	if err := unix.Fstatfs(int(ballast.Fd()), &disk); err != nil {
		return err
	}
	if err := unix.Fallocate(int(ballast.Fd()), 0, 0, int64(disk.Bavail)*disk.Bsize-spare); err != nil {
		return err
	}
	if err := sleepUntil(ctx, window.Add(faultAt+faultLast)); err != nil {
		return err
	}
	seen, err := c.api.Cluster(ctx)
	for _, n := range seen.Nodes {
		if n.ID == o.fills {
			o.printf("full disk  %s says %q, and encodes on %v slots", n.ID, n.Fault, n.Busy)
		}
	}
	return err
}
