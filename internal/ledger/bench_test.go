package ledger

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/member"
)

const (
	fleetNodes  = 200
	fleetTitles = 40_000
	fleetBatch  = 72 // 50 ms of 1,450 records a second
)

// audience makes claims as a fleet does: many viewers, each working through a stretch of a title.
type audience struct {
	random    *rand.Rand
	playheads []media.Key
}

func newAudience() *audience {
	a := &audience{random: rand.New(rand.NewPCG(1, 2)), playheads: make([]media.Key, 5800)}
	for i := range a.playheads {
		a.playheads[i] = a.start()
	}
	return a
}

func (a *audience) start() media.Key {
	return media.Key{Title: numbered(a.random.IntN(fleetTitles)), Rendition: media.Rendition(a.random.IntN(4)), Index: a.random.Uint32N(1000)}
}

func (a *audience) batch() []byte {
	claims := make([]Claim, fleetBatch)
	for i := range claims {
		at := &a.playheads[a.random.IntN(len(a.playheads))]
		if at.Index++; a.random.IntN(75) == 0 {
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

// BenchmarkApply gives the cost of a record to each node, with flushes and compactions. An
// operation is one batch: -benchtime 24000x is 20 minutes of the fleet's peak.
func BenchmarkApply(b *testing.B) {
	f := onDisk(b, vfs.Default, b.TempDir())
	f.run(Command{Boots: boots(fleetNodes), Titles: catalogue(fleetTitles)})
	a, entries := newAudience(), make([][]byte, b.N)
	for i := range entries {
		entries[i] = a.batch()
	}
	b.ReportAllocs()
	b.ResetTimer()
	before := cpuTime()
	for _, data := range entries {
		f.raw(data)
	}
	records := float64(b.N * fleetBatch)
	b.ReportMetric(float64(cpuTime()-before)/records, "cpu-ns/record")
	b.ReportMetric(float64(len(entries[0]))/fleetBatch, "log-B/record")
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
