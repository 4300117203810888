//go:build linux

// Command run builds wick's tests once, and runs them on all of this machine's cores.
//
// Many tests hold real deadlines, so they fail if they share cores. Each test under test/, and each
// other package, is therefore a job: one process, with cores that no other job uses and, as root, a
// network of its own. reservations.txt says how many cores each job gets. Nothing is tried twice.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/test/programs"
)

const usage = `Usage: go run ./test/run [flags] [packages]

Runs the tests of the packages, or all tests.

`

var (
	only    = flag.String("run", "", "run only the tests whose names match this regular expression")
	changed = flag.String("changed", "", "run only the tests that the changes since this git revision can affect")
	count   = flag.Int("count", 1, "run each job so many times")
	logs    = flag.String("logs", "", "keep each job's whole output in this folder")
	compile = flag.Bool("build", false, "only build the tests")
	keep    = flag.String("folder", "", "build in this existing folder, by its absolute path, and keep it for the next run of the same code")
	steal   = flag.Float64("steal", 0, "withhold this share of each core from the jobs, as a busy host does; needs root")
	wait    = flag.Duration("wait", 0, "start jobs with deadlines only on a calm host, and wait for that for up to so long in all")
	record  = flag.Bool("record", false, "write the times of the jobs that passed to reservations.txt")
)

func main() {
	flag.Usage = func() {
		fmt.Fprint(flag.CommandLine.Output(), usage)
		flag.PrintDefaults()
	}
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(patterns []string) error {
	began := time.Now()
	names, err := regexp.Compile(*only)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	table, err := loadReservations()
	if err != nil {
		return err
	}
	host, err := inspectMachine()
	if err != nil {
		return err
	}
	packages, err := selectPackages(patterns, *changed)
	if err != nil {
		return err
	}
	if len(packages) == 0 && *changed != "" {
		fmt.Println("No change affects a test.")
		return nil
	}

	folder := *keep
	if folder == "" {
		folder, err = os.MkdirTemp("", "wick-run-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(folder)
	}
	fmt.Printf("Building the tests of %d packages.\n", len(packages))
	packages, err = chooseDetector(packages)
	if err != nil {
		return err
	}
	if err := build(packages, programs.Folder(folder)); err != nil || *compile {
		return err
	}
	jobs, err := listJobs(packages, names, table)
	if err != nil {
		return err
	}
	if len(jobs) == 0 {
		return errors.New("no test matches")
	}

	summary := newReport(host, *logs)
	var runnable []job
	for _, j := range jobs {
		fitted, fits := j.fitTo(len(host.cores))
		if !fits {
			summary.leaveOut(j.name, fmt.Sprintf("needs %d cores", j.coresEach))
			continue
		}
		for range *count {
			runnable = append(runnable, fitted)
		}
	}
	fmt.Printf("Built in %.0f s. Running %d jobs on %d cores.\n", time.Since(began).Seconds(), len(runnable), len(host.cores))
	if *steal > 0 {
		if err := imitateTheft(host.cores, min(*steal, 0.9)); err != nil {
			return err
		}
	}
	held := schedule(ctx, runnable, host.cores, *wait, host.watchTheft(), func(j job, cores []int) {
		summary.add(host.execute(ctx, j, cores, programs.Folder(folder)))
	})
	if ctx.Err() != nil {
		return errors.New("interrupted")
	}
	if held > 0 {
		fmt.Printf("Jobs waited %v for a calm host.\n", held)
	}
	if *record {
		ranAll := len(patterns) == 0 && *only == "" && *changed == ""
		if ranAll {
			table.keepOnly(jobs)
		}
		if err := table.save(summary.results); err != nil {
			return err
		}
	}
	return summary.conclude(time.Since(began))
}
