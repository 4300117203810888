package ledger

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	fleetNodes  = 200
	fleetTitles = 40_000
)

// audience makes claims as a fleet does: many viewers, each working through a title.
type audience struct {
	random    *rand.Rand
	titles    int
	playheads []media.Key
}

func newAudience(scale int) *audience {
	a := &audience{random: rand.New(rand.NewPCG(1, 2)), titles: scale * fleetTitles, playheads: make([]media.Key, scale*5800)}
	for i := range a.playheads {
		a.playheads[i] = a.start()
	}
	return a
}

func (a *audience) start() media.Key {
	return media.Key{Title: numbered(a.random.IntN(a.titles)), Rendition: media.Rendition(a.random.IntN(4)), Index: a.random.Uint32N(1000)}
}

func (a *audience) batch(size int) []byte {
	claims := make([]Claim, size)
	for i := range claims {
		at := &a.playheads[a.random.IntN(len(a.playheads))]
		at.Index++
		if a.random.IntN(75) == 0 {
			*at = a.start()
		}
		holder := member.ID(1 + a.random.IntN(fleetNodes-1))
		claims[i] = claim(*at, at.String(), holder, holder+1)
	}
	return Command{Claims: claims}.Encode()
}

func cpuTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkApply gives the cost of a record to a node, with flushes and compactions. An operation
// is one batch: -benchtime 24000x is 20 minutes of the fleet's peak.
func BenchmarkApply(b *testing.B) { benchmarkApply(b, 1, 72, 1) }

// BenchmarkCrowdedApply is closer to many nodes on one machine: batches are as small as waiting
// viewers make them, and each replica finds the processor's caches filled by the others.
// -benchtime 8000x is nearly three minutes of peak.
func BenchmarkCrowdedApply(b *testing.B) { benchmarkApply(b, 32, 29, 1) }

// BenchmarkFivefoldApply has five times the titles, viewers and rate. -benchtime 8000x is as long.
func BenchmarkFivefoldApply(b *testing.B) { benchmarkApply(b, 8, 145, 5) }

func benchmarkApply(b *testing.B, replicas, batch, scale int) {
	first := Command{Boots: boots(fleetNodes), Titles: catalogue(scale * fleetTitles)}.Encode()
	fleet := make([]fixture, replicas)
	for i := range fleet {
		fleet[i] = onDisk(b, vfs.Default, b.TempDir())
		fleet[i].raw(first)
	}
	a, entries := newAudience(scale), make([][]byte, b.N)
	for i := range entries {
		entries[i] = a.batch(batch)
	}
	b.ReportAllocs()
	b.ResetTimer()
	before := cpuTime()
	for _, data := range entries {
		for _, f := range fleet {
			f.raw(data)
		}
	}
	b.ReportMetric(float64(cpuTime()-before)/float64(b.N*batch*replicas), "cpu-ns/record")
	b.ReportMetric(float64(len(entries[0]))/float64(batch), "log-B/record")
}

// BenchmarkImport gives the cost of an import to each node, until it is durable.
func BenchmarkImport(b *testing.B) {
	for _, titles := range []int{fleetTitles, 5 * fleetTitles} {
		data := Command{Titles: catalogue(titles)}.Encode()
		for _, again := range []bool{false, true} {
			b.Run(strconv.Itoa(titles)+"/again="+strconv.FormatBool(again), func(b *testing.B) {
				b.ReportAllocs()
				var cpu time.Duration
				for range b.N {
					b.StopTimer()
					f := onDisk(b, vfs.Default, b.TempDir())
					apply := func() {
						f.raw(data)
						if _, err := f.Flush(); err != nil {
							b.Fatal(err)
						}
					}
					if again {
						apply()
					}
					b.StartTimer()
					cpu -= cpuTime()
					apply()
					cpu += cpuTime()
				}
				b.ReportMetric(cpu.Seconds()*1000/float64(b.N), "cpu-ms/op")
				b.ReportMetric(float64(len(data))/float64(titles), "log-B/title")
			})
		}
	}
}

// BenchmarkDelete gives the cost to each node of deleting 1,000 feature films that are saved whole.
// Viewers' records wait behind each entry, so the longest one counts most. Run it with -benchtime 1x.
func BenchmarkDelete(b *testing.B) {
	for b.Loop() {
		f, titles := onDisk(b, vfs.Default, b.TempDir()), catalogue(fleetTitles)
		f.run(Command{Boots: boots(fleetNodes), Titles: titles})
		var deletion Command
		for _, t := range titles[:1000] {
			var claims []Claim
			for _, r := range media.Ladder {
				for index := range t.Plan.Segments() {
					claims = append(claims, claim(media.Key{Title: t.ID, Rendition: r, Index: index}, "", member.ID(1+index%fleetNodes), member.ID(1+(index+1)%fleetNodes)))
				}
			}
			f.claim(claims...)
			deletion.Delete = append(deletion.Delete, Deletion{ID: t.ID, Whole: true})
		}
		b.ReportMetric(float64(f.Records()), "records")
		timed := func(c Command) float64 {
			began := time.Now()
			f.run(c)
			return time.Since(began).Seconds() * 1000
		}
		b.ReportMetric(timed(deletion), "delete-ms")
		var steps []float64
		for left := f.Erasing(); len(left) > 0; left = f.Erasing() {
			steps = append(steps, timed(Command{Erase: left[:min(len(left), 64)]}))
		}
		slices.Sort(steps)
		b.ReportMetric(float64(len(steps)), "steps")
		b.ReportMetric(steps[len(steps)/2], "median-step-ms")
		b.ReportMetric(steps[len(steps)-1], "longest-step-ms")
	}
}
