// Leader measures how many viewers one coordinator can carry, on one machine. Run it in the repository's root:
//
//	go run ./test/leader -viewers 125000 -workers 1000 -faults premiere,coordinator,workers
//
// Three processes run the real Raft, ledger and coordinator. This one holds the other members and the workers, each
// with the real code that talks to the coordinator, on a TLS link of its own. Encodes are timers, and segments
// have no bytes. Titles have a real plan with sound, and a request's origin is a hash of its segment.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime/debug"
	"strings"
	"time"
)

var (
	viewers  = flag.Int("viewers", 125_000, "viewers who watch at once")
	workers  = flag.Int("workers", 1000, "workers that are no members")
	origins  = flag.Int("origins", 64, "members that viewers ask")
	slots    = flag.Int("slots", 56, "slots of each worker")
	threads  = flag.Int("threads", 0, "cores that a voter may use; 0 is all")
	titles   = flag.Int("titles", 200_000, "titles in the catalogue")
	cold     = flag.Float64("cold", 0.36, "share of viewers who watch unsaved titles; the others watch a saved head")
	gop      = flag.Duration("gop", 10*time.Second, "time between the sources' keyframes")
	settle   = flag.Duration("settle", 40*time.Second, "time before the first measurement")
	window   = flag.Duration("window", 10*time.Second, "length of the first measurement, and of a profile")
	recovery = flag.Duration("recovery", time.Minute, "length of the measurement after a fault; it should outlast viewers' buffers")
	faults   = flag.String("faults", "", "any of premiere, coordinator and workers; join with + for at once, with a comma for in turn")
	profiles = flag.String("profiles", "", "folder for the leader's profiles of CPU and allocations")
)

func main() {
	flag.Parse()
	run := measureAll
	if os.Getenv(voterSetting) != "" {
		run = vote
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func measureAll(ctx context.Context) error {
	if err := keepStacks(); err != nil {
		return err
	}
	debug.SetGCPercent(400) // the load must not be what runs out of CPU
	dir, err := os.MkdirTemp("", "wick-leader")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	f, err := startFleet(ctx, dir)
	defer f.stop()
	if err != nil {
		return err
	}
	for range *viewers {
		go f.watchAllEvening(ctx)
	}
	time.Sleep(*settle)
	if err := f.measure(ctx, "steady", *window); err != nil {
		return err
	}
	for step := range strings.FieldsFuncSeq(*faults, func(r rune) bool { return r == ',' }) {
		for fault := range strings.SplitSeq(step, "+") {
			if err := f.inject(ctx, fault); err != nil {
				return err
			}
		}
		if err := f.measure(ctx, step, *recovery); err != nil {
			return err
		}
	}
	return nil
}

func (f *fleet) inject(ctx context.Context, fault string) error {
	switch fault {
	case "premiere":
		for range *viewers * 12 / 100 {
			go f.watchPremiere(ctx)
		}
	case "coordinator":
		leader, _ := f.Leader()
		time.AfterFunc(arriveWithin/2, func() { // in the middle of a premiere
			_ = f.voters[leader-1].Process.Kill() // the epoch that is printed shows whether it died
		})
	case "workers":
		for _, vanish := range f.workers[:len(f.workers)/2] {
			go vanish()
		}
	default:
		return fmt.Errorf("%q is no fault", fault)
	}
	return nil
}
