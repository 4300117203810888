// Leader measures how many viewers the coordinator and its deputies can carry. Run it in the repository's root:
//
//	go run ./bench/leader -viewers 125000 -workers 1000 -faults premiere,coordinator,workers
//
// The voters are processes that run the real Raft, ledger and queues, so there is one share fewer than voters at most. This one holds the other members and the workers, each
// with the real code that talks to the coordinator, on a TLS link of its own. Encodes are timers, and segments
// have no bytes. Titles have a real plan with sound, and a request's origin is a hash of its segment.
// Only the voters get the log: a leader relays one that is fast, so each further eight members would cost it one more copy.
// For several machines, see hosts.go.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

var (
	viewers  = flag.Int("viewers", 125_000, "viewers who watch at once")
	workers  = flag.Int("workers", 1000, "workers that are no members")
	voters   = flag.Int("voters", 3, "members that keep the log, and may be deputies")
	cached   = flag.Int("cached", 0, "further viewers, of saved titles behind a CDN, which then also stands before the premiere")
	premiere = flag.Int("premiere", 0, "viewers of a premiere; 0 is 12% of -viewers")
	origins  = flag.Int("origins", 64, "members that viewers ask")
	slots    = flag.Int("slots", 56, "slots of each worker")
	threads  = flag.Int("threads", 0, "cores that a voter may use; 0 is all")
	titles   = flag.Int("titles", 200_000, "titles in the catalogue")
	cold     = flag.Float64("cold", 0.36, "share of viewers who watch unsaved titles; the others watch a saved head")
	gop      = flag.Duration("gop", 10*time.Second, "time between the sources' keyframes")
	settle   = flag.Duration("settle", 40*time.Second, "time before the first measurement")
	window   = flag.Duration("window", 10*time.Second, "length of the first measurement")
	recovery = flag.Duration("recovery", time.Minute, "length of the measurement after a fault; it should outlast viewers' buffers")
	faults   = flag.String("faults", "", "any of calm, premiere, flood (twice -viewers more, in a minute), coordinator (killed), freezes (of whoever leads), deputy (killed), pause (of a deputy) and workers; join with + for at once, with a comma for in turn")
	port     = flag.Int("port", 12400, "first port; each member takes two")
	hosts    = flag.String("hosts", "", "names of the machines that all run this command, with commas between: one for each voter, and then those of the load. They need the same "+secretSetting)
	host     = flag.String("host", "", "this machine's name among -hosts")
	startAt  = flag.Int64("start-at", 0, "with -hosts, when the viewers begin, in Unix seconds; allow 90 s")
	profiles = flag.String("profiles", "", "folder for profiles of the leader, a deputy and the load")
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
	began := time.Unix(*startAt, 0)
	if *hosts == "" {
		f.awaitShares()
		began = time.Now()
	}
	time.Sleep(time.Until(began))
	if f.portion(*cached) > 0 {
		go f.watchCached(ctx)
	}
	for range f.portion(*viewers) {
		go f.watchAllEvening(ctx)
	}
	time.Sleep(*settle)
	end := began.Add(*settle + *window)
	f.measure(ctx, "steady", end)
	for step := range strings.FieldsFuncSeq(*faults, func(r rune) bool { return r == ',' }) {
		for fault := range strings.SplitSeq(step, "+") {
			if err := f.inject(ctx, fault); err != nil {
				return err
			}
		}
		end = end.Add(*recovery)
		f.measure(ctx, step, end)
	}
	time.Sleep(lastScrapes)
	return f.reports.Wait()
}

func (f *fleet) inject(ctx context.Context, fault string) error {
	switch fault {
	case "calm":
	case "premiere":
		for range f.portion(cmp.Or(*premiere, *viewers*12/100)) {
			go f.watchPremiere(ctx)
		}
	case "flood":
		for range f.portion(2 * *viewers) {
			go f.watchInFlood(ctx)
		}
	case "coordinator":
		leader, _ := f.Leader()
		time.AfterFunc(arriveWithin/2, func() { f.signal(leader, syscall.SIGKILL) }) // in the middle of a premiere
	case "freezes":
		go f.freezeLeaders()
	case "deputy", "pause":
		return f.strikeDeputy(fault == "pause")
	case "workers":
		for _, vanish := range f.workers[:len(f.workers)/2] {
			go vanish()
		}
	default:
		return fmt.Errorf("%q is no fault", fault)
	}
	return nil
}

// signal leaves a voter on another host to that host.
func (f *fleet) signal(id member.ID, s syscall.Signal) {
	if voter := f.voters[id]; voter != nil {
		_ = voter.Process.Signal(s) // it may have been killed
	}
}

// freezeLeaders stops whoever leads for a second, eight times in 40 s.
func (f *fleet) freezeLeaders() {
	for range 8 {
		leader, _ := f.Leader()
		f.freeze(leader, time.Second)
		time.Sleep(4 * time.Second)
	}
}

func (f *fleet) freeze(id member.ID, d time.Duration) {
	f.signal(id, syscall.SIGSTOP)
	time.Sleep(d)
	f.signal(id, syscall.SIGCONT)
}

// strikeDeputy kills one that does not lead, or pauses it for 30 s.
func (f *fleet) strikeDeputy(pause bool) error {
	leader, _ := f.Leader()
	for _, s := range f.Shares().Leased() {
		switch {
		case s.Deputy == leader:
		case pause:
			go f.freeze(s.Deputy, 30*time.Second)
			return nil
		default:
			f.signal(s.Deputy, syscall.SIGKILL)
			return nil
		}
	}
	return errors.New("the cluster has no deputy")
}
