//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/harness"
)

// settleTime lets the nodes get their encoders ready.
const settleTime = 3 * time.Second

// subject is one binary, with a cluster that has imported the library and saved nothing.
type subject struct {
	library   *library
	dir       string
	ImportCPU float64 // seconds
}

func (s *subject) path(name string) string { return filepath.Join(s.dir, name) }

// Prewarm is off, since idle slots would soon save much of so small a catalogue.
func (s *subject) cluster(flags ...string) *harness.Cluster {
	flags = append(flags, "--prewarm=off", fmt.Sprint("--nodes=", nodes), fmt.Sprint("--slots=", *cores/nodes), fmt.Sprint("--port=", *port))
	return &harness.Cluster{Binary: *binary, Dir: s.path("data"), Log: s.path("up.log"), Flags: flags}
}

// importLibrary imports the catalogue, unless this binary has before.
func importLibrary(ctx context.Context, l *library) (*subject, error) {
	program, programErr := os.ReadFile(*binary)
	encoder, encoderErr := os.ReadFile(filepath.Join(filepath.Dir(*binary), "wick-encoder"))
	if err := errors.Join(programErr, encoderErr); err != nil {
		return nil, err
	}
	s := &subject{library: l, dir: filepath.Join(l.dir, fmt.Sprintf("wick-%.12s-port-%d", media.Sum(append(program, encoder...)), *port))}
	if found, err := load(s.path("import.json"), s); found || err != nil {
		return s, err
	}
	if err := errors.Join(os.RemoveAll(s.dir), os.Mkdir(s.dir, 0o755)); err != nil {
		return nil, err
	}
	c := s.cluster("--catalog", l.catalogue())
	before := readCPU()
	startErr := c.Start(ctx)
	s.ImportCPU = readCPU().total() - before.total()
	if err := errors.Join(startErr, c.Stop()); err != nil {
		return nil, err
	}
	if err := os.Rename(c.Dir, s.path("empty")); err != nil {
		return nil, err
	}
	return s, save(s.path("import.json"), s)
}

// try plays one audience against a fresh copy of the empty cluster.
func (s *subject) try(ctx context.Context, audience float64) (_ trial, err error) {
	c := s.cluster()
	if err := errors.Join(os.RemoveAll(c.Dir), harness.Run("", "cp", "-a", s.path("empty"), c.Dir)); err != nil {
		return trial{}, err
	}
	defer func() { err = errors.Join(err, c.Stop(), os.RemoveAll(c.Dir)) }()
	if err := c.Start(ctx); err != nil {
		return trial{}, err
	}
	sleep.For(ctx, settleTime)

	config := bench.Realistic()
	config.Viewers, config.Players, config.Seed, config.Zipf = audience, bench.Mixed, *seed, *zipf
	config.Ramp, config.Duration = *ramp, *duration
	if *perViewer { // the cluster then only lists the titles
		front := newTranscoder(s.library, filepath.Join(c.Dir, "ffmpeg"))
		defer front.close()
		config.Front = front.URL
	}
	used := make(chan cpuTime, 1)
	config.OnBegin = func(began time.Time) {
		go func() { used <- cpuDuring(ctx, began.Add(*ramp), *duration) }()
	}
	rec, err := bench.Run(ctx, api.New(c.Nodes[0].URL, c.Token), config)
	if err := errors.Join(err, ctx.Err()); err != nil {
		return trial{}, err
	}
	return judge(audience, rec, <-used, s.library), nil
}

// cpuTime is in seconds.
type cpuTime struct{ Nodes, Encoders float64 }

func (c cpuTime) total() float64 { return c.Nodes + c.Encoders }

func cpuDuring(ctx context.Context, from time.Time, span time.Duration) cpuTime {
	sleep.For(ctx, time.Until(from))
	before := readCPU()
	sleep.For(ctx, span)
	after := readCPU()
	return cpuTime{Nodes: after.Nodes - before.Nodes, Encoders: after.Encoders - before.Encoders}
}

// readCPU adds up the descendants of this process. Those that have ended count as encoders.
func readCPU() (used cpuTime) {
	const ticksASecond = 100
	children := map[int][]procfs.ProcStat{}
	var pending []procfs.ProcStat
	all, _ := procfs.AllProcs() // Linux has /proc
	for _, process := range all {
		stat, err := process.Stat()
		if err != nil {
			continue // it has just ended
		}
		children[stat.PPID] = append(children[stat.PPID], stat)
		if stat.PID == os.Getpid() {
			pending = append(pending, stat)
		}
	}
	for len(pending) > 0 {
		p := pending[0]
		pending = append(pending[1:], children[p.PID]...)
		used.Encoders += float64(p.CUTime+p.CSTime) / ticksASecond
		switch {
		case p.PID == os.Getpid(): // the viewers
		case p.Comm == filepath.Base(*binary):
			used.Nodes += p.CPUTime()
		default:
			used.Encoders += p.CPUTime()
		}
	}
	return used
}
