//go:build linux

package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// usage is what the operating system says of a cluster at one moment.
type usage struct {
	at        time.Time
	cpu       map[int]float64 // seconds, of each node with its encoders
	cores     int
	machine   float64   // busy seconds of all cores
	megabytes []float64 // resident, of each node with its encoders, ascending
}

func (c *cluster) usage() (u usage, err error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return u, err
	}
	stat, err := fs.Stat()
	if err != nil {
		return u, err
	}
	all := stat.CPUTotal
	u.at, u.machine = time.Now(), all.User+all.Nice+all.System+all.IRQ+all.SoftIRQ
	u.cores = len(stat.CPU)
	processes, err := fs.AllProcs()
	if err != nil {
		return u, err
	}
	places := map[int]int{}
	for i, n := range c.Nodes {
		if pid := n.ProcessID(); pid != 0 {
			places[pid] = i
		}
	}
	for i, w := range c.workers {
		if !w.Ended() {
			places[w.Pid] = len(c.Nodes) + i
		}
	}
	u.cpu, u.megabytes = map[int]float64{}, make([]float64, max(1, len(c.Nodes)+len(c.workers)))
	for _, p := range processes {
		s, err := p.Stat()
		if err != nil {
			continue // it has ended
		}
		for _, pid := range []int{s.PID, s.PPID} {
			if i, ours := places[pid]; ours {
				const ticksASecond = 100
				u.cpu[i] += s.CPUTime() + float64(s.CUTime+s.CSTime)/ticksASecond
				u.megabytes[i] += float64(s.ResidentMemory()) / 1e6
			}
		}
	}
	slices.Sort(u.megabytes)
	return u, nil
}

// watchUsage describes the cluster's use of the machine between two moments.
func (c *cluster) watchUsage(ctx context.Context, from time.Time, length time.Duration) (string, error) {
	const readings = 5
	var seen []usage
	var medians, largest []string
	for i := range time.Duration(readings) {
		if err := sleepUntil(ctx, from.Add(length*i/(readings-1))); err != nil {
			return "", err
		}
		u, err := c.usage()
		if err != nil {
			return "", err
		}
		seen = append(seen, u)
		medians = append(medians, fmt.Sprintf("%.0f", u.megabytes[len(u.megabytes)/2]))
		largest = append(largest, fmt.Sprintf("%.0f", slices.Max(u.megabytes)))
	}
	first, last := seen[0], seen[readings-1]
	seconds := last.at.Sub(first.at).Seconds()
	cpu := 0.0 // of the nodes that lived to the end
	for node, used := range last.cpu {
		cpu += used - first.cpu[node]
	}
	return fmt.Sprintf("%.1f of %d cores busy, %.2f by wick; MB a node over time: median %v, largest %v",
		(last.machine-first.machine)/seconds, last.cores, cpu/seconds, medians, largest), nil
}
