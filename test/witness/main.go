// Command witness records what a wick cluster tells its clients, and holds the record against wick's
// promises. It shares no code with wick. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const usage = `usage:
  witness record -server URL -out FILE [-duration D] [-rate N] [-seed N] [-lookout PORT] [SOURCE=SECONDS...]
  witness full -duration D -out FILE
  witness recovering -out FILE
  witness lookout -lookout PORT HOST...
  witness census -name NAME -out FILE FOLDER|BUCKET-URL...
  witness check [-examples N] FILE...
Add -h to a command for its flags`

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the audit too
	if err := run(ctx, os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "witness:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	if len(args) == 0 {
		return errors.New(usage)
	}
	flags := flag.NewFlagSet(args[0], flag.ExitOnError)
	var (
		server   = flags.String("server", "", "any node's `URL`; the token comes from WICK_TOKEN")
		out      = flags.String("out", "", "the record to create")
		duration = flags.Duration("duration", time.Minute, "how long viewers arrive, unless a signal comes first")
		rate     = flags.Float64("rate", 10, "new viewers a second")
		seed     = flags.Uint64("seed", 1, "seed of the viewers' choices")
		port     = flags.Int("lookout", 0, "the lookouts' `port`, if each host runs one")
		name     = flags.String("name", "end", "the census that these folders belong to")
		examples = flags.Int("examples", 5, "breaches to print for each promise")
	)
	_ = flags.Parse(args[1:]) // exits on error
	switch {
	case args[0] == "record" && *server != "" && *rate > 0 && *rate <= 1e6:
		return writing(*out, func(j *journal) error {
			ctx, cancel := context.WithTimeout(ctx, *duration)
			defer cancel()
			r := newRecorder(j, os.Getenv("WICK_TOKEN"), *seed)
			for _, arg := range flags.Args() {
				source, length, _ := strings.Cut(arg, "=")
				seconds, err := strconv.ParseFloat(length, 64)
				if err != nil {
					return fmt.Errorf("%q is not of the form SOURCE=SECONDS", arg)
				}
				r.sources = append(r.sources, title{source: source, seconds: seconds})
			}
			return r.record(ctx, *server, *rate, *port)
		})
	case args[0] == "full":
		return writing(*out, func(j *journal) error {
			j.add(&Event{Kind: Full, Sent: now(), Took: *duration})
			return nil
		})
	case args[0] == "recovering":
		return writing(*out, func(j *journal) error {
			began := now()
			<-ctx.Done()
			j.add(&Event{Kind: Recovery, Sent: began, Took: now() - began})
			return nil
		})
	case args[0] == "lookout" && *port != 0:
		return lookout(ctx, *port, flags.Args())
	case args[0] == "census":
		return writing(*out, func(j *journal) error { return takeCensus(j, *name, flags.Args()) })
	case args[0] == "check":
		events, err := readRecords(flags.Args())
		if err != nil {
			return err
		}
		v, err := check(events)
		if err != nil {
			return err
		}
		v.print(os.Stdout, *examples)
		if broken := v.broken(); len(broken) > 0 {
			return fmt.Errorf("broken: %v", broken)
		}
		return nil
	}
	return errors.New(usage)
}

func writing(path string, write func(*journal) error) error {
	j, err := createJournal(path)
	if err != nil {
		return err
	}
	err = write(j)
	return errors.Join(err, j.close())
}

// record plays viewers until ctx ends and then audits, probing the nodes throughout.
func (r *recorder) record(ctx context.Context, server string, rate float64, lookoutPort int) error {
	if err := r.meet(server); err != nil {
		return err
	}
	watching, stop := context.WithCancel(context.Background())
	var watcher sync.WaitGroup
	watcher.Go(func() { r.watch(watching, lookoutPort) })
	r.play(ctx, rate)
	r.audit()
	stop()
	watcher.Wait()
	return nil
}
