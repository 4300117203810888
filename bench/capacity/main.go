//go:build linux

// Command capacity finds the most viewers of real video that some cores carry, from an empty cluster.
//
// Each trial plays one audience against a fresh copy of an imported cluster, and holds the result against the floors
// of quality. Trials are kept in --dir, so a later call goes on with the search where the last one stopped.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/test/harness"
)

const nodes = 3

var (
	binary      = pflag.String("wick", "bin/wick", "the `BINARY` to measure, of release 0.4 or later, with wick-encoder beside it")
	perViewer   = pflag.Bool("ffmpeg", false, "measure one ffmpeg for each viewer instead")
	workDir     = pflag.String("dir", filepath.Join(os.TempDir(), "wick-capacity"), "the folder that keeps masters, imported clusters and trials")
	cores       = pflag.Int("cores", 24, "cores for the cluster and the viewers together; a multiple of 3")
	titles      = pflag.Int("titles", 200, "titles in the catalogue")
	length      = pflag.Duration("length", 5*time.Minute, "length of a title")
	aligned     = pflag.Bool("aligned", false, "give the masters fixed GOPs of 2 s, so that a source can be a rung")
	trials      = pflag.Int("trials", 5, "trials to add to the search; 0 only makes the masters")
	viewers     = pflag.Float64Slice("viewers", nil, "the audiences of the first trials (default: one viewer a core)")
	zipf        = pflag.Float64("zipf", 1, "exponent of the titles' popularity")
	players     = pflag.String("players", string(bench.Mixed), "how viewers choose their rungs: fixed, hls.js, shaka or mixed")
	ticketless  = pflag.Float64("ticketless", bench.Realistic().Ticketless, "share of viewers who carry no ticket and obey no steering")
	televisions = pflag.Float64("televisions", 0, "share of viewers who want the top rung, watch for 20 minutes and ignore steering")
	preparing   = pflag.Bool("preparing", false, "have idle slots prepare the ladders of titles that nobody plays")
	seed        = pflag.Uint64("seed", 1, "seed of the viewers' script")
	ramp        = pflag.Duration("ramp", 90*time.Second, "time in which the audience builds up")
	duration    = pflag.Duration("duration", 150*time.Second, "time measured, after the ramp")
	port        = pflag.Int("port", 8400, "first port")
	verbose     = pflag.Bool("verbose", false, "print the whole report of each trial")
)

func main() {
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "capacity:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	if *cores < nodes || *cores%nodes != 0 {
		return errors.New("--cores must be a multiple of 3")
	}
	if err := keepToCores(*cores); err != nil {
		return err
	}
	dir, err := filepath.Abs(filepath.Join(*workDir, fmt.Sprintf("%d-titles-of-%s-aligned-%v", *titles, *length, *aligned)))
	if err != nil {
		return err
	}
	library, err := makeLibrary(ctx, dir)
	if err != nil {
		return fmt.Errorf("make the masters: %w", err)
	}
	subject, err := openSubject(library)
	if err != nil {
		return err
	}
	return search(ctx, subject)
}

// keepToCores confines this process, and all that it starts, to the first of the cores that it may use.
func keepToCores(count int) error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	if allowed.Count() < count {
		return fmt.Errorf("this machine has %d cores: give a smaller --cores", allowed.Count())
	}
	var chosen []string
	for core := 0; len(chosen) < count; core++ {
		if allowed.IsSet(core) {
			chosen = append(chosen, strconv.Itoa(core))
		}
	}
	return harness.Run("", "taskset", "--all-tasks", "--cpu-list", "--pid", strings.Join(chosen, ","), strconv.Itoa(os.Getpid()))
}

// load reads a file of JSON, and reports whether it exists.
func load(path string, into any) (found bool, _ error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, json.Unmarshal(data, into)
}

func save(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}
