//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/harness"
	"github.com/wick-cluster/wick/test/sources"
)

// system serves the source under ever new names.
type system interface {
	// fresh gives the multivariant playlist of a title that nobody has played.
	fresh(context.Context) (url string, _ error)
	// settle waits until it has no work left.
	settle(context.Context) error
}

// cluster is wick, with prewarm off.
type cluster struct {
	*harness.Cluster
	dir   string
	used  int
	size  int64          // of the source
	store *sources.Store // nil if the source is read as a file

	prepared []string // the titles of --preparing
}

func startCluster(ctx context.Context, binary string, port int, source, place string, titles int) (c *cluster, err error) {
	c = &cluster{Cluster: &harness.Cluster{Binary: binary}}
	c.dir, err = os.MkdirTemp("", "wick-realvideo-")
	if err != nil {
		return c, err
	}
	info, err := os.Stat(source)
	if err != nil {
		return c, err
	}
	c.size = info.Size()
	locate := func(int) string { return source }
	if place != "file" {
		delay, err := time.ParseDuration(place)
		if err != nil {
			return c, err
		}
		c.store = sources.NewStore(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, source) }))
		defer c.store.Suffer(sources.Delay(delay)) // the import is not timed
		locate = func(title int) string { return fmt.Sprintf("%s/%d%s", c.store.URL, title, filepath.Ext(source)) }
	}
	path, csv := filepath.Join(c.dir, "titles.csv"), []byte("id,source\n")
	for i := range titles + *preparing {
		csv = fmt.Appendf(csv, "t%d,%s\n", i+1, locate(i))
	}
	if err := os.WriteFile(path, csv, 0o600); err != nil {
		return c, err
	}
	c.Dir, c.Log = filepath.Join(c.dir, "data"), filepath.Join(c.dir, "up.log")
	c.Flags = []string{"--catalog", path, "--prewarm=off", fmt.Sprint("--nodes=", *nodes), fmt.Sprint("--slots=", *slots), fmt.Sprint("--port=", port)}
	if err := c.Start(ctx); err != nil {
		return c, err
	}
	sleep.For(ctx, 2*time.Second) // a node gets its encoders ready once it has real titles
	if err := c.settle(ctx); err != nil {
		return c, err
	}
	if err := c.prepare(ctx, titles+1); err != nil || !*pinned {
		return c, err
	}
	return c, c.each(func(node int, p procfs.ProcStat) {
		cores := fmt.Sprintf("%d-%d", node**slots, (node+1)**slots-1)
		_ = harness.Command("taskset", "--all-tasks", "--cpu-list", "--pid", cores, fmt.Sprint(p.PID)).Run() // it may have just ended
	})
}

func (c *cluster) close() error {
	if c.store != nil {
		defer c.store.Close()
	}
	return errors.Join(c.Stop(), os.RemoveAll(c.dir))
}

func (c *cluster) title() string {
	c.used++
	return fmt.Sprint("t", c.used)
}

func (c *cluster) fresh(context.Context) (string, error) {
	id := c.title()
	return fmt.Sprintf("%s/titles/%s/master.m3u8", c.Nodes[c.used%len(c.Nodes)].URL, id), nil
}

// each visits the nodes and their encoders.
func (c *cluster) each(visit func(node int, p procfs.ProcStat)) error {
	all, err := procfs.AllProcs()
	for _, p := range all {
		stat, err := p.Stat()
		for i, n := range c.Nodes {
			belongs := stat.PID == n.ProcessID() || stat.PPID == n.ProcessID()
			if err == nil && belongs {
				visit(i, stat)
			}
		}
	}
	return err
}

// cpu is the seconds that the nodes and all their encoders have used.
func (c *cluster) cpu() (seconds float64, err error) {
	err = c.each(func(_ int, p procfs.ProcStat) { seconds += cpuOfTree(p) })
	return seconds, err
}

// cpuOfTree counts a process and its children that have ended.
func cpuOfTree(p procfs.ProcStat) float64 {
	const ticksASecond = 100
	return p.CPUTime() + float64(p.CUTime+p.CSTime)/ticksASecond
}

func (c *cluster) settle(ctx context.Context) error {
	if c.prepared != nil { // it is never idle
		sleep.For(ctx, preparingPause)
		return ctx.Err()
	}
	return awaitIdle(ctx, c.cpu)
}

// awaitIdle waits until a clock of CPU time runs at under half of one core.
func awaitIdle(ctx context.Context, cpu func() (float64, error)) error {
	const look = 400 * time.Millisecond
	for before := -1.0; ; {
		now, err := cpu()
		if err != nil || now-before < look.Seconds()/2 {
			return err
		}
		before = now
		if !sleep.For(ctx, look) {
			return ctx.Err()
		}
	}
}

// server is a cluster on several machines, or another program on this one.
type server struct {
	url, source string
	used        int
}

func (s *server) fresh(ctx context.Context) (string, error) {
	s.used++
	stem, extension, _ := strings.Cut(filepath.Base(s.source), ".")
	name := strings.ToLower(rand.Text()) + "." + extension
	url := strings.NewReplacer("{file}", name, "{title}", fmt.Sprint(stem, "-", s.used)).Replace(s.url)
	if !strings.Contains(s.url, "{file}") {
		return url, nil
	}
	err := os.Link(s.source, filepath.Join(*folder, name))
	if err == nil { // the server probes the file, as wick's import has
		_, err = open(ctx, url, 1080)
	}
	return url, err
}

// settle watches the processes that were started from the same shell.
func (s *server) settle(ctx context.Context) error {
	sleep.For(ctx, *pause)
	session, _ := unix.Getsid(0) // its own can't fail
	return awaitIdle(ctx, func() (seconds float64, _ error) {
		all, err := procfs.AllProcs()
		for _, p := range all {
			if stat, err := p.Stat(); err == nil && stat.Session == session {
				seconds += cpuOfTree(stat)
			}
		}
		return seconds, err
	})
}
