//go:build linux

// Package recovery draws decisions and disasters at random for a cluster of real processes. After each, an oracle
// checks that nothing confirmed is destroyed, and that nothing that was taken down plays.
package recovery

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/wick-cluster/wick/internal/ledger/merge/mergetest"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

var (
	firstSeed = flag.Uint64("recovery.seed", 100, "the first seed of TestFurtherSeeds")
	seeds     = flag.Int("recovery.seeds", 1, "how many seeds TestFurtherSeeds runs")
	rounds    = flag.Int("recovery.rounds", 4, "disasters for each seed")
)

func TestSeed1(t *testing.T) { play(t, 1) }
func TestSeed2(t *testing.T) { play(t, 2) }

func TestFurtherSeeds(t *testing.T) {
	for i := range uint64(*seeds) {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) { play(t, *firstSeed+i) })
	}
}

var titles = []string{"a", "b", "c"}

// story is a cluster, and what the oracle says that it knows.
type story struct {
	*rig.Cluster
	t      *testing.T
	random *rand.Rand

	knows     mergetest.Knowledge
	films     []film // a film's number is its length in seconds, and its place here plus one
	tokens    map[string]string
	backups   []keepsake
	snapshots []keepsake
}

// film is one import's media, and the first segment that a viewer got of it.
type film struct {
	title  string
	path   string
	digest string
}

// keepsake is a backup's file, or a folder with a copy of each node's.
type keepsake struct {
	path  string
	knows mergetest.Knowledge
}

func play(t *testing.T, seed uint64) {
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{BytesScale: 0.01, Catalog: "id,duration\nother,4\n"})
	s := &story{Cluster: c, t: t, random: rand.New(rand.NewPCG(seed, 0)), tokens: map[string]string{}}
	c.Unbundle(nil)
	c.ShortenLease()
	s.knows = s.knows.Decide(mergetest.Open, "other", 0) // the backups and snapshots have this in their past
	s.backUp()
	s.snapshot()
	for range *rounds {
		for range 5 {
			s.decide(s.Nodes[s.random.IntN(len(s.Nodes))])
			s.check()
			s.sometimes(4, s.backUp)
			s.sometimes(8, s.restoreLate)
		}
		s.sometimes(2, s.snapshot)
		s.sometimes(4, s.decideBehindPartition)
		s.decide(s.Nodes[0])
		s.check()
		s.disaster()
		s.check()
		s.sometimes(2, s.restoreLate)
	}
}

func (s *story) sometimes(oneIn int, step func()) {
	if s.random.IntN(oneIn) == 0 {
		step()
		s.check()
	}
}

func pick[T any](s *story, from []T) T { return from[s.random.IntN(len(from))] }
