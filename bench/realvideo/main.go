//go:build linux

// Command realvideo times real video, from outside: cold starts and seeks, the first picture in real players, and the
// CPU time of watching and of warming. It scores the picture too. It takes turns among the wick binaries and other HLS
// servers that it is given.
package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/pflag"
)

var (
	wicks   = pflag.StringArray("wick", nil, "a `BINARY` to run as a fresh cluster; repeatable")
	servers = pflag.StringArray("server", nil, "a multivariant playlist's `URL` on a running server; repeatable. {file} in it stands for a fresh link to\n"+
		"the source in --folder, and {title} for the next of titles imported as SOURCE-1, SOURCE-2 and so on")
	folder = pflag.String("folder", "", "the `DIR` that those servers serve")
	pause  = pflag.Duration("pause", 0, "time after each run on such a server, for its other machines to fall idle")
	places = pflag.StringSlice("from", []string{"file"}, "where clusters read the source: file, or an HTTP server's time to first byte, such as 100ms")
	asked  = pflag.StringSlice("cases", []string{"start", "seek"}, "any of start, seek, crowd, titles, busy, watch, warm, read and picture;\n"+
		"or hls.js, shaka or dash.js, alone, with -resume, or with -hinted for a resume whose position is in the URL")
	vmaf      = pflag.String("vmaf", "", "libvmaf's `PROGRAM`, to score the picture by VMAF as well as SSIM")
	rounds    = pflag.Int("rounds", 3, "runs of each case")
	nodes     = pflag.Int("nodes", 4, "nodes of a cluster")
	slots     = pflag.Int("slots", 8, "slots a node")
	pinned    = pflag.Bool("pin", false, "give each node as many cores of its own as it has slots")
	preparing = pflag.Int("preparing", 0, "further titles, whose ladders a cluster's idle slots prepare meanwhile")
	port      = pflag.Int("port", 8400, "first port")

	viewers  = pflag.Int("viewers", 24, "how many watch in the case busy")
	watchFor = pflag.Duration("watch", 0, "how long a player goes on after its first picture")
	trace    = pflag.Bool("trace", false, "print each request of a player")
)

func main() {
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	for _, source := range pflag.Args() {
		if err == nil {
			err = compare(ctx, source)
		}
	}
	stop()
	if err := errors.Join(err, chromium.close()); err != nil {
		fmt.Fprintln(os.Stderr, "realvideo:", err)
		os.Exit(1)
	}
}

// compare prints each case's median and range on each system, and the last median over the first.
func compare(ctx context.Context, source string) (err error) {
	source, err = filepath.Abs(source)
	if err != nil {
		return err
	}
	timed := slices.DeleteFunc(slices.Clone(*asked), func(name string) bool { return name == "picture" })
	var scoredRungs []int
	if len(timed) < len(*asked) {
		scoredRungs = []int{480, 1080}
	}
	titles := len(scoredRungs)
	for _, name := range timed {
		if cases[name].run == nil {
			return fmt.Errorf("there is no case %q", name)
		}
		titles += *rounds * cases[name].titles
		if name == "busy" {
			titles += *rounds * *viewers
		}
	}
	var systems []system
	for _, url := range *servers {
		systems = append(systems, &server{url: url, source: source})
	}
	for _, binary := range *wicks {
		for _, place := range *places {
			c, startErr := startCluster(ctx, binary, *port+100*len(systems), source, place, titles)
			defer func() { err = errors.Join(err, c.close()) }()
			if startErr != nil {
				return startErr
			}
			systems = append(systems, c)
		}
	}
	for _, height := range scoredRungs {
		if err := scorePicture(ctx, source, systems, height); err != nil {
			return err
		}
	}
	for _, name := range timed {
		runs := make([][][]figure, len(systems))
		for range *rounds {
			for i, s := range systems {
				figures, err := cases[name].run(ctx, s)
				if err == nil {
					err = s.settle(ctx)
				}
				if err != nil {
					return fmt.Errorf("%s on system %d: %w", name, i+1, err)
				}
				runs[i] = append(runs[i], figures)
			}
		}
		ratio := median(column(runs[len(runs)-1], 0)) / median(column(runs[0], 0))
		fmt.Printf("%s %s: ratio %.2f\n", filepath.Base(source), name, ratio)
		for i := range systems {
			fmt.Printf("  %d: %s\n", i+1, summarize(runs[i]))
		}
	}
	return checkPreparing(ctx, systems)
}

// summarize gives the median of each figure, and the range of the first.
func summarize(runs [][]figure) string {
	var row []string
	for n, f := range runs[0] {
		row = append(row, strings.TrimSpace(fmt.Sprintf("%s %.4g", f.name, math.Round(1000*median(column(runs, n)))/1000)))
	}
	row[0] += fmt.Sprintf(" (%.2f-%.2f)", slices.Min(column(runs, 0)), slices.Max(column(runs, 0)))
	return strings.Join(row, ", ")
}

// column lists the nth figure of each run.
func column(runs [][]figure, n int) (values []float64) {
	for _, figures := range runs {
		values = append(values, figures[n].value)
	}
	return values
}

func median(figures []float64) float64 { return slices.Sorted(slices.Values(figures))[len(figures)/2] }
