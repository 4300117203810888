//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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

// preparedTitles is more than idle slots can prepare in a trial.
const preparedTitles = 2

// subject is one binary, with a cluster that has saved nothing.
//
// A trial plays about a quarter of the titles, and imports take longer than trials. So the cluster imports a master
// when a trial first needs it. Each trial's copy lists the others as stand-in titles, which keeps the ranks.
type subject struct {
	library   *library
	dir       string
	Imported  map[int]bool // by the titles' numbers
	ImportCPU float64      // seconds
	unplayed  []string     // the titles that a trial prepares
}

func (s *subject) path(name string) string { return filepath.Join(s.dir, name) }

// Prewarm is off, since idle slots would soon save much of so small a catalogue.
func (s *subject) cluster() *harness.Cluster {
	flags := []string{"--prewarm=off", fmt.Sprint("--nodes=", nodes), fmt.Sprint("--slots=", *cores/nodes), fmt.Sprint("--port=", *port)}
	return &harness.Cluster{Binary: *binary, Dir: s.path("data"), Log: s.path("up.log"), Flags: flags}
}

// openSubject finds what this binary has imported before, if anything.
func openSubject(l *library) (*subject, error) {
	program, programErr := os.ReadFile(*binary)
	encoder, encoderErr := os.ReadFile(filepath.Join(filepath.Dir(*binary), "wick-encoder"))
	if err := errors.Join(programErr, encoderErr); err != nil {
		return nil, err
	}
	s := &subject{library: l, Imported: map[int]bool{}, dir: filepath.Join(l.dir, fmt.Sprintf("wick-%.12s-port-%d", media.Sum(append(program, encoder...)), *port))}
	if _, err := load(s.path("import.json"), s); err != nil {
		return nil, err
	}
	return s, os.MkdirAll(s.path("empty"), 0o700)
}

// start runs a copy of the empty cluster, which imports some more rows.
func (s *subject) start(ctx context.Context, rows []byte) (*harness.Cluster, error) {
	c := s.cluster()
	if rows != nil {
		c.Flags = append(c.Flags, "--catalog", s.path("titles.csv"))
	}
	err := errors.Join(
		os.WriteFile(s.path("titles.csv"), append([]byte("id,popularity,source,duration\n"), rows...), 0o600),
		os.RemoveAll(c.Dir),
		harness.Run("", "cp", "-a", s.path("empty"), c.Dir),
	)
	if err != nil {
		return c, err
	}
	return c, c.Start(ctx)
}

// importFor imports those of a script's titles that the empty cluster lacks.
func (s *subject) importFor(ctx context.Context, config bench.Config) error {
	played, err := bench.TitlesPlayed(config, listing())
	if err != nil {
		return err
	}
	s.unplayed = nil
	for title := *titles - 1; *preparing && title >= 0 && len(s.unplayed) < preparedTitles; title-- {
		if id := fmt.Sprint("t", title); !slices.Contains(played, media.TitleID(id)) {
			s.unplayed, played = append(s.unplayed, id), append(played, media.TitleID(id))
		}
	}
	var rows []byte
	for _, id := range played {
		title, _ := titleNumber(string(id)) // it is from the listing
		if !s.Imported[title] {
			s.Imported[title] = true
			rows = fmt.Appendf(rows, "t%d,%f,%s,\n", title, popularity(title), s.library.source(title))
		}
	}
	if rows == nil {
		return nil
	}
	before := readCPU()
	c, startErr := s.start(ctx, rows)
	s.ImportCPU += readCPU().total() - before.total()
	if err := errors.Join(startErr, c.Stop()); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(s.path("empty")), os.Rename(c.Dir, s.path("empty"))); err != nil {
		return err
	}
	return save(s.path("import.json"), s)
}

// standIns gives the rows of the titles that have not been imported.
func (s *subject) standIns() (rows []byte) {
	for title := range *titles {
		if !s.Imported[title] {
			rows = fmt.Appendf(rows, "t%d,%f,,%.0f\n", title, popularity(title), titleLength().Seconds())
		}
	}
	return rows
}

// try plays one audience against a fresh copy of the empty cluster.
func (s *subject) try(ctx context.Context, audience float64) (_ trial, err error) {
	config := bench.Realistic()
	config.Viewers, config.Players, config.Seed, config.Zipf = audience, bench.Players(*players), *seed, *zipf
	config.Ramp, config.Duration, config.Ticketless, config.Televisions = *ramp, *duration, *ticketless, *televisions

	// A master is a few frames longer than its listing says, which may bring one more session into the script.
	larger := config
	larger.Viewers *= 1.03
	if err := s.importFor(ctx, larger); err != nil {
		return trial{}, fmt.Errorf("import: %w", err)
	}
	c, err := s.start(ctx, s.standIns())
	defer func() { err = errors.Join(err, c.Stop(), os.RemoveAll(c.Dir)) }()
	if err != nil {
		return trial{}, err
	}
	sleep.For(ctx, settleTime)
	if *preparing {
		if err := api.New(c.Nodes[0].URL, c.Token).WarmPrepared(ctx, s.unplayed); err != nil {
			return trial{}, err
		}
	}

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
	for _, start := range rec.Starts {
		title, _ := titleNumber(string(start.Key.Title))
		if !s.Imported[title] {
			return trial{}, fmt.Errorf("a viewer played %s, which is only a stand-in", start.Key.Title)
		}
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
