//go:build !race

package evening_test

import (
	"fmt"
	"os"
	"regexp"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/test/evening"
)

func TestLab(t *testing.T) {
	debug.SetGCPercent(400)
	type C = evening.Config
	M := time.Minute
	flood := func(v float64, opened uint32, p bench.Players) func(*C) {
		return func(c *C) {
			c.Slots, c.Opened, c.Zipf, c.Viewers, c.Players, c.Rise, c.Ramp, c.Duration = 24, opened, 0, v, p, 0, 20*time.Second, 280*time.Second
		}
	}
	cases := []struct {
		n    string
		from int
		f    func(*C)
	}{
		{"evening", 20, func(c *C) { c.Duration = 28 * M }},
		{"1080", 20, func(c *C) { c.Mix, c.Players = [4]float64{3: 1}, bench.Fixed }},
		{"long", 12, func(c *C) { c.Session, c.Viewers, c.Duration = 40*M, 800, 22*M }},
		{"room", 0, func(c *C) { c.Slots = 24; *c = offering(t, *c, 0.85) }},
		{"crawlers", 0, func(c *C) { c.Slots, c.Crawlers = 80, 16; *c = offering(t, *c, 0.7) }},
		{"flood", 0, flood(210, 2, bench.Fixed)},
		{"deep-flood", 0, flood(210, 30, bench.Fixed)},
		{"half", 5, func(c *C) { s := c.Seed; *c = peak(); c.Seed = s; c.FaultAt, c.Lost, c.Duration = 5*M+20*time.Second, 0.475, 7*M }},
		{"slow", 4, func(c *C) { s := c.Seed; *c = peak(); c.Seed = s; c.SlowAt, c.Toil, c.Duration = 4*M, 290*time.Microsecond, 6*M }},
	}
	rows := make([]string, len(cases))
	var wg sync.WaitGroup
	for i, k := range cases {
		if !regexp.MustCompile(os.Getenv("LAB")).MatchString(k.n) {
			continue
		}
		wg.Go(func() {
			c := small()
			fmt.Sscan(os.Getenv("SEED"), &c.Seed)
			k.f(&c)
			c.CMCD = os.Getenv("CMCD") != ""
			ms, err := evening.Run(c)
			require.NoError(t, err)
			all, p := evening.Sum(ms), evening.Sum(ms[k.from:])
			best, swing := 0.0, 0.0
			for _, m := range ms[min(k.from+2, len(ms)):] {
				best = max(best, m.Bitrate())
				swing = max(swing, best-m.Bitrate())
			}
			rows[i] = fmt.Sprintf("%-13s ref %5d stall %6.3f%% whole %5.1f bits %4.1f busy %5.1f swing %2.0f p99 %4d late %d/%d shed %d slow %.3f%% play/slot %.1f toil %.2f p50 %d max %d\n", k.n, all.Arrivals[0], 100*all.Stalls(), 100*p.Share(4), 100*p.Bitrate(), 100*p.Busy/p.Slots, 100*swing,
				all.ColdAt(0.99).Milliseconds(), all.Late, all.LateSeeks, all.Shed, 100*float64(all.Slow)/float64(all.Requests), p.Played/p.Slots, p.Toiled/60/float64(len(ms)-k.from), all.ColdAt(0.5).Milliseconds(), all.ColdAt(1).Milliseconds())
			if os.Getenv("MIN") != "" {
				for j, m := range ms {
					rows[i] += fmt.Sprintf("   %2d %v stall %.3f bits %.1f busy %.1f saved %d p99 %d late %d/%d slow %d toil %.2f\n", j, m.Arrivals, 100*m.Stalls(), 100*m.Bitrate(), 100*m.Busy/m.Slots, m.Saved/60, m.ColdAt(.99).Milliseconds(), m.Late, m.LateSeeks, m.Slow, m.Toiled/60)
				}
			}
		})
	}
	wg.Wait()
	for _, r := range rows {
		fmt.Print(r)
	}
}
