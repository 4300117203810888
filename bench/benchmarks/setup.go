//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/test/harness"
)

// setup is a cluster and its audience.
type setup struct {
	bench.Config

	tier, wick, data, keep, prewarm string
	nodes, slots, titles, port      int
	prices                          string
	burn, bytesScale                float64
	filter                          *harness.Filter // see losing
	workers, workerSlots            int
	hosts, zones, tries             int
	scale, timeScale                float64
	clusterFile, host               string // of a cluster on separate machines
	file                            *clusterfile.File
	viewerHosts                     []string
	warmGB                          float64
	startAt                         int64
	mix                             []float64
	startsEmpty                     bool // nothing is saved when the viewers begin
	opened                          bool // but for every title's opening
	filters                         bool // this machine can lose packets
	opening                         int  // segments
	evenly                          bool // the catalogue calls all titles about as popular
	hold, episodeLasts              time.Duration
	flood                           float64
	sources                         []string
	derive                          func(*setup) // sets what follows from the flags
	endsAtMiss                      bool
	goals                           []goal
	episodes                        []episode
	deletes                         bool   // titles are saved beforehand, to be deleted
	fills                           string // the node here whose disk will fill
	upFlags                         []string
	loads                           []float64
	out                             io.Writer
}

// tiers sets the cluster's size and the audience that suits it.
var tiers = map[string]func(*setup){
	// Emulated: real counts and rates, with little CPU burnt and small segments.
	"fleet": func(o *setup) {
		o.nodes, o.slots, o.burn, o.bytesScale = 200, 10, 0.001, 0.005
		o.Viewers, o.Fold = 25_000, 5
	},
	// Real CPU and real bitrates, on separate machines of 8 cores.
	"real": func(o *setup) { o.nodes, o.slots, o.burn, o.bytesScale, o.Viewers, o.Fold = 25, 8, 1, 1, 2500, 8 },
	// Real CPU and real bitrates. Short sessions make more cold starts of the same load.
	"machine": func(o *setup) {
		o.nodes, o.slots, o.burn, o.bytesScale = 3, 8, 1, 1
		o.Session, o.Ramp, o.Duration = time.Minute, time.Minute, 20*time.Minute
	},
}

func (o *setup) addFlags(f *pflag.FlagSet) {
	f.SortFlags = false
	f.StringVar(&o.wick, "wick", o.wick, "the `BINARY` under test (default ./wick)")
	f.StringVar(&o.tier, "tier", o.tier, "fleet, real or machine; with the scenario, it sets the defaults of the flags below")
	f.Float64Var(&o.scale, "scale", o.scale, "multiplies the defaults of nodes, titles, viewers and the crowd")
	f.Float64Var(&o.timeScale, "time-scale", o.timeScale, "multiplies the defaults of the rise and the duration")
	f.IntVar(&o.nodes, "nodes", o.nodes, "node processes")
	f.IntVar(&o.hosts, "hosts", o.hosts, "as for wick up")
	f.IntVar(&o.zones, "zones", o.zones, "as for wick up")
	f.IntVar(&o.slots, "slots", o.slots, "slots a node")
	f.IntVar(&o.workers, "workers", o.workers, "processes of wick work on this machine")
	f.IntVar(&o.workerSlots, "worker-slots", o.workerSlots, "slots a worker (default those of a node)")
	f.IntVar(&o.titles, "titles", o.titles, "titles in the catalogue")
	f.Float64Var(&o.burn, "burn", o.burn, "as for wick up")
	f.Float64Var(&o.bytesScale, "bytes-scale", o.bytesScale, "as for wick up")
	f.StringVar(&o.prices, "prices", o.prices, "as for wick up")
	f.StringVar(&o.prewarm, "prewarm", o.prewarm, "on or off")
	f.IntVar(&o.port, "port", o.port, "first port")
	f.StringSliceVar(&o.upFlags, "up", o.upFlags, "further `FLAGS` for wick up")
	f.StringVar(&o.data, "data", o.data, "`DIR` in which to make the cluster's folder (default the temporary one)")
	f.Float64Var(&o.Load, "load", o.Load, "offered load")
	f.Float64SliceVar(&o.loads, "loads", o.loads, "offered loads of a sweep")
	f.Float64Var(&o.Viewers, "viewers", o.Viewers, "viewers at once; 0 solves for the load")
	f.IntVar(&o.Fold, "fold", o.Fold, "warmed titles that stand for the head")
	f.IntVar(&o.Premiere.Viewers, "crowd", o.Premiere.Viewers, "viewers in the premiere's crowd")
	f.DurationVar(&o.Session, "session", o.Session, "mean session")
	f.DurationVar(&o.Ramp, "ramp", o.Ramp, "time left out of the figures")
	f.DurationVar(&o.Duration, "duration", o.Duration, "time measured")
	f.DurationVar(&o.Rise, "rise", o.Rise, "time in which the audience grows from nobody")
	f.DurationVar(&o.hold, "hold", o.hold, "time at the peak between the rise and the episodes; it sets the duration")
	f.DurationVar(&o.episodeLasts, "episode", o.episodeLasts, "time that each part of a bad night lasts")
	f.Float64Var(&o.flood, "flood", o.flood, "what a flood's newcomers want at list price, as a multiple of the slots")
	f.DurationVar(&o.FloodOver, "flood-over", o.FloodOver, "time in which they come")
	f.IntVar(&o.opening, "opening", o.opening, "`SEGMENTS` of each title's highest rendition that prewarm must have saved, where a scenario waits for that")
	f.StringSliceVar(&o.sources, "source", o.sources, "video `FILES` that the titles take in turn (default the stand-in encoder)")
	f.Float64Var(&o.Impatient, "impatient", o.Impatient, "as for wick bench")
	f.Float64Var(&o.Televisions, "televisions", o.Televisions, "as for wick bench")
	f.DurationVar(&o.Buffer, "buffer", o.Buffer, "as for wick bench")
	f.Float64Var(&o.Seeks, "seeks", o.Seeks, "as for wick bench")
	f.Float64Var(&o.Zipf, "zipf", o.Zipf, "as for wick bench")
	f.Float64SliceVar(&o.mix, "mix", o.mix, "as for wick bench")
	f.Float64Var(&o.Misranked, "misranked", o.Misranked, "as for wick bench")
	f.StringVar((*string)(&o.Players), "players", string(o.Players), "as for wick bench")
	f.Float64Var(&o.Line, "line", o.Line, "as for wick bench")
	f.IntVar(&o.tries, "tries", o.tries, "runs of a search")
	f.BoolVar(&o.CMCD, "cmcd", o.CMCD, "viewers send CMCD")
	f.Uint64Var(&o.Seed, "seed", o.Seed, "seed of the viewers' script (default a fresh one)")
	f.StringVar(&o.keep, "keep", o.keep, "keep records and logs in `DIR`, and pool the start times of all records there")
	f.StringVar(&o.clusterFile, "cluster", o.clusterFile, "cluster `FILE` from wick init: run the same command on each of its machines")
	f.StringVar(&o.host, "host", o.host, "this machine's `NAME` in that file")
	f.StringSliceVar(&o.viewerHosts, "viewer-hosts", o.viewerHosts, "in a real scenario, the `NAMES` of further machines, which play the viewers")
	f.Float64Var(&o.warmGB, "warm-gb", o.warmGB, "in a real scenario, gigabytes of warm copies for each node")
	f.Int64Var(&o.startAt, "start-at", o.startAt, "when the viewers of all machines begin, in Unix `SECONDS`")
}

// resolve applies the tier, then the scenario, then the scales, then the flags that were given.
func resolve(s scenario, asked *setup, given *pflag.FlagSet) (setup, error) {
	o := setup{Config: bench.Standard(), tier: cmp.Or(asked.tier, s.tier), wick: "./wick", prewarm: "on", titles: 40_000, port: 8400, tries: 5, opening: 2, warmGB: 2.5}
	o.Load = 0.8
	size, ok := tiers[o.tier]
	if !ok {
		return o, fmt.Errorf("--tier %q: use fleet, real or machine", o.tier)
	}
	size(&o)
	if s.defaults != nil {
		s.defaults(&o)
	}
	if err := o.shrink(cmp.Or(asked.scale, 1), cmp.Or(asked.timeScale, 1)); err != nil {
		return o, err
	}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	o.addFlags(flags)
	var err error
	given.Visit(func(f *pflag.Flag) {
		if list, ok := f.Value.(pflag.SliceValue); ok {
			err = cmp.Or(err, flags.Lookup(f.Name).Value.(pflag.SliceValue).Replace(list.GetSlice()))
		} else {
			err = cmp.Or(err, flags.Set(f.Name, f.Value.String()))
		}
	})
	if o.mix != nil && copy(o.Mix[:], o.mix) != max(len(o.Mix), len(o.mix)) {
		return o, errors.New("--mix takes four weights")
	}
	risen := max(0, o.Rise-o.Ramp)
	if given.Changed("hold") {
		o.Duration = risen + o.hold + o.episodesTake()
	}
	if o.Duration < risen+o.episodesTake() {
		return o, fmt.Errorf("--duration includes the rise of %s and the episodes, which take %s", risen, o.episodesTake())
	}
	err = cmp.Or(err, o.takeShard())
	if o.derive != nil {
		o.derive(&o)
	}
	return o, err
}

func (o *setup) shrink(size, pace float64) error {
	if size <= 0 || pace <= 0 {
		return errors.New("a scale must be above 0")
	}
	nodes := max(3, int(math.Round(size*float64(o.nodes))))
	workers := int(math.Round(size * float64(o.workers)))
	size = float64(nodes+workers) / float64(o.nodes+o.workers) // so that each slot keeps its share
	o.workers = workers
	o.nodes, o.titles, o.Viewers = nodes, int(size*float64(o.titles)), size*o.Viewers
	o.Premiere.Viewers = int(size * float64(o.Premiere.Viewers))
	paced := func(d time.Duration) time.Duration { return time.Duration(pace * float64(d)).Round(time.Second) }
	o.Rise, o.Duration = paced(o.Rise), paced(o.Duration-o.episodesTake())+o.episodesTake()
	return nil
}

// takeShard gives each machine of a cluster file an equal share of the viewers, unless they have machines of their own.
func (o *setup) takeShard() error {
	if o.clusterFile == "" {
		return nil
	}
	file, err := clusterfile.Load(o.clusterFile)
	if err != nil {
		return err
	}
	var hosts []string
	for _, m := range file.Members {
		if !slices.Contains(hosts, m.Host) {
			hosts = append(hosts, m.Host)
			if o.fills != "" && m.Host == o.host {
				o.fills = m.ID.String()
			}
		}
	}
	players := hosts
	if len(o.viewerHosts) > 0 {
		players, hosts = o.viewerHosts, append(hosts, o.viewerHosts...)
	}
	o.file, o.nodes, o.StartAt = file, len(file.Members), time.Unix(o.startAt, 0)
	o.Shard, o.Shards = slices.Index(players, o.host), len(players)
	if !slices.Contains(hosts, o.host) || o.Seed == 0 || o.startAt == 0 || o.keep == "" {
		return fmt.Errorf("--cluster needs --seed, --start-at, --keep, and a --host among %v", hosts)
	}
	return nil
}

func (o *setup) printf(format string, args ...any) { fmt.Fprintf(o.out, format+"\n", args...) }

// keepIn names a folder under keep, for runs whose start times must not be pooled with the others.
func (o *setup) keepIn(name string) string {
	if o.keep == "" {
		return ""
	}
	return filepath.Join(o.keep, name)
}
