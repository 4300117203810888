//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/harness"
)

const (
	lossLasts   = 20 * time.Second
	packetsLost = "packets lost" // one figure from each machine that filtered
)

// harness.Filter works on one machine, and has to restart the nodes. These rules also work on several.
//
// A packet is lost where it arrives, since a sender's TCP is told of a drop on its own machine. Only the coordinator's
// machine knows which connections are the coordinator's, so it marks what it sends, and every machine loses a quarter of
// the marked packets. The mark is cleared, so that a packet is at risk once even where several hosts share a machine.
const (
	everyMachinesRules = `table ip %[1]s {
	counter lost {}
	chain lose {
		ip dscp set cs0
		numgen random mod 4 0 counter name lost drop
	}
	chain in {
		type filter hook input priority 0;
		ip dscp cs1 tcp sport { %[2]s } goto lose
		ip dscp cs1 tcp dport { %[2]s } goto lose
	}
}
`
	coordinatorsRules = `table ip %[1]s {
	set dialled { type inet_service . ipv4_addr . inet_service; }
	chain out {
		type filter hook output priority 0;
		ip saddr %[2]s tcp sport %[3]s ip dscp set cs1
		tcp sport . ip daddr . tcp dport @dialled ip dscp set cs1
	}
	chain in {
		ip daddr %[2]s tcp dport %[3]s goto lose
		tcp dport . ip saddr . tcp sport @dialled goto lose
	}
}
`
)

// tryFilter says why this machine can't lose packets, if it can't. It tries in a namespace that ends at once.
func tryFilter() error {
	try := exec.Command("nft", "-f", "-")
	try.Stdin = strings.NewReader(fmt.Sprintf(everyMachinesRules, "try", "1") + fmt.Sprintf(coordinatorsRules, "try", "127.0.0.1", "1"))
	try.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if output, err := try.CombinedOutput(); err != nil {
		return fmt.Errorf("it needs root and nft: %w %s", err, output)
	}
	return nil
}

// playWithLoss plays episodes of which one is losePackets. A cluster on one machine gets a network of its own.
func playWithLoss(ctx context.Context, o setup) error {
	err := tryFilter()
	o.filters = err == nil
	if err != nil {
		o.printf("left out   the packet loss, since %v", err)
	} else if o.clusterFile == "" {
		if _, err := harness.NewFilter(); errors.Is(err, harness.ErrSharedNetwork) {
			return againInOwnNetwork(ctx, o)
		} else if err != nil {
			return err
		}
	}
	return playing(eachEpisode)(ctx, o)
}

// losePackets loses a quarter of the packets between the coordinator and its peers, each way. Viewers reach it as
// before. No fault is stated, so nothing is excused.
func losePackets(ctx context.Context, o setup, c *cluster, window time.Time) (err error) {
	if !o.filters {
		return nil
	}
	coordinator, _, err := c.choose(ctx, o, window)
	if err != nil {
		return err
	}
	table, own := fmt.Sprint("wick_loss_", os.Getpid()), c.own(coordinator)
	rules := fmt.Sprintf(everyMachinesRules, table, peerPorts(c.members...))
	if len(own) > 0 {
		address, port, _ := net.SplitHostPort(clusterfile.ListenAddress(coordinator.PeerAddr, ""))
		if address == "" {
			address = "0.0.0.0/0"
		}
		rules += fmt.Sprintf(coordinatorsRules, table, address, port)
		o.printf("loss       on %s", coordinator.ID)
	}
	if err := harness.Run(rules, "nft", "-f", "-"); err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, c.countLost(table), harness.Run("", "nft", "delete", "table", "ip", table))
	}()
	lossy, cancel := context.WithDeadline(ctx, window.Add(faultAt+lossLasts))
	defer cancel()
	// A connection that the coordinator dials meanwhile is spared until the next look.
	for open := len(own) > 0; open; open = sleep.For(lossy, 250*time.Millisecond) {
		if err := addDialled(table, own[0].ProcessID(), c.members); err != nil {
			return err
		}
	}
	<-lossy.Done()
	return ctx.Err()
}

// addDialled tells the filter of the connections that a process has to the members' peer ports.
func addDialled(table string, pid int, members []api.Member) error {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	process, err := fs.Proc(pid)
	if err != nil {
		return err
	}
	files, filesErr := process.FileDescriptorTargets()
	sockets, err := fs.NetTCP() //nolint:staticcheck // its successor is raw netlink, for tables larger than a machine has here
	if err := errors.Join(filesErr, err); err != nil {
		return err
	}
	slices.Sort(files)
	ports := strings.Split(peerPorts(members...), ", ")
	var dialled []string
	for _, s := range sockets {
		if _, ours := slices.BinarySearch(files, fmt.Sprintf("socket:[%d]", s.Inode)); ours && slices.Contains(ports, fmt.Sprint(s.RemPort)) {
			dialled = append(dialled, fmt.Sprintf("%d . %s . %d", s.LocalPort, s.RemAddr, s.RemPort))
		}
	}
	if len(dialled) == 0 {
		return nil
	}
	return harness.Run(fmt.Sprintf("add element ip %s dialled { %s }", table, strings.Join(dialled, ", ")), "nft", "-f", "-")
}

func (c *cluster) countLost(table string) error {
	text, err := exec.Command("nft", "--json", "list", "counter", "ip", table, "lost").Output()
	var listed struct {
		Nftables []struct{ Counter *struct{ Packets float64 } }
	}
	if err := errors.Join(err, json.Unmarshal(text, &listed)); err != nil {
		return fmt.Errorf("count the lost packets: %w", err)
	}
	for _, entry := range listed.Nftables {
		if entry.Counter != nil {
			c.note(packetsLost, entry.Counter.Packets)
		}
	}
	return nil
}

// packetsWereLost keeps an episode that was left out from passing as a calm one.
func packetsWereLost(rec *record.Record) (what, got string, met bool) {
	lost := rec.Figures[packetsLost]
	return "every machine lost packets, or else this episode says nothing",
		fmt.Sprintf("%.0f, on %d of %d machines", total(lost), len(lost), len(rec.Shards)), len(lost) == len(rec.Shards) && total(lost) > 0
}
